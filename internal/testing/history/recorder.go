package history

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"
)

// Options say where a [Recorder] sends its load. Only Seeds is required.
type Options struct {
	// Seeds are the client addresses of the nodes.
	Seeds []string
	// Gateway, if set, gets a share of the clients.
	Gateway  string
	Password string
	TLS      *tls.Config
	// Seed fixes each client's random choices. It also names the keys, so a cluster needs a new one for each run.
	Seed uint64
	// Clients is the number of callers, each with one request at a time. The default is 16.
	Clients int
	// Pause is each caller's rest between requests. The default is 4 ms.
	Pause time.Duration
	// Timeout is how long one attempt may take. The default is 3 s.
	Timeout time.Duration
	// IDRetention is the cluster's. The default is that of `tallow init`.
	IDRetention time.Duration
	// HashTag, if set, puts all keys in one slot, and stands before their names.
	HashTag string
	// NoKeptIDs is for a cluster that may be below feature level 6, or have a gateway of release 0.4.
	NoKeptIDs bool
}

const (
	// liveGroups are in use at a time. A group retires after maxAttempts, or after
	// maxDoubts writes that no retry can settle, since each doubles the checker's search.
	liveGroups  = 16
	maxAttempts = 300
	maxDoubts   = 4
	// replayAge is the oldest request that is sent again.
	replayAge = 2 * time.Minute
)

// A Recorder keeps a load on a cluster, and a record of every attempt.
type Recorder struct {
	options Options
	started time.Time
	stop    context.CancelFunc
	callers sync.WaitGroup

	mutex    sync.Mutex
	attempts []Attempt
	groups   []*group
	live     [liveGroups]*group
	settled  []int // the indexes of answered attempts with an ID
	writes   int   // acknowledged
}

type group struct {
	name             string
	attempts, doubts int
	versions         [len(keyLetters)]string
}

// Start begins the load. It writes only keys that start with "{history-", or with its HashTag.
func Start(options Options) (*Recorder, error) {
	options.Clients = cmp.Or(options.Clients, 16)
	options.Pause = cmp.Or(options.Pause, 4*time.Millisecond)
	options.Timeout = cmp.Or(options.Timeout, 3*time.Second)
	options.IDRetention = cmp.Or(options.IDRetention, 10*time.Minute)
	ctx, stop := context.WithCancel(context.Background())
	r := &Recorder{options: options, started: time.Now(), stop: stop}
	for number := range options.Clients {
		c, err := r.newCaller(number)
		if err != nil {
			r.Stop()
			return nil, err
		}
		r.callers.Go(func() { c.run(ctx) })
	}
	return r, nil
}

func (r *Recorder) now() time.Duration {
	return time.Duration(r.started.UnixNano()) + time.Since(r.started)
}

// Writes counts the writes that have been acknowledged so far.
func (r *Recorder) Writes() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.writes
}

// SortedSets returns the keys of those that the load uses at present.
func (r *Recorder) SortedSets() (keys []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, g := range r.live {
		if g != nil {
			keys = append(keys, keyName(g.name, 'z'))
		}
	}
	return keys
}

// Stop ends the load, and waits for the attempts in flight.
func (r *Recorder) Stop() {
	r.stop()
	r.callers.Wait()
}

// Finish ends the load, reads back every group that it ever used, and returns the
// record. It needs the whole cluster to serve again before ctx ends.
func (r *Recorder) Finish(ctx context.Context) ([]Attempt, error) {
	r.Stop()
	auditor, err := r.newCaller(0)
	if err != nil {
		return nil, err
	}
	defer auditor.driver.close()
	for _, g := range r.groups {
		for last := (Result{}); last.Outcome != Answered; last = auditor.attempt(auditor.audit(g.name), g) {
			if ctx.Err() != nil {
				return r.attempts, fmt.Errorf("group %s could not be read back: %s", g.name, last.Error)
			}
		}
	}
	return r.attempts, nil
}

// next returns a new request on a live group, or now and then an old one to send again.
func (r *Recorder) next(g generator) (Request, *group) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.settled) > 0 && g.oneIn(10) {
		if old := r.attempts[pick(g, r.settled)]; r.now()-old.Call < replayAge {
			if g.oneIn(4) {
				return misuse(old.Request), nil
			}
			return old.Request, nil
		}
	}
	place := &r.live[g.random.IntN(liveGroups)]
	if *place == nil || (*place).attempts >= maxAttempts || (*place).doubts >= maxDoubts {
		*place = &group{name: fmt.Sprintf("history-%d-%d", r.options.Seed, len(r.groups))}
		if tag := r.options.HashTag; tag != "" {
			(*place).name = "{" + tag + "}" + (*place).name
		}
		r.groups = append(r.groups, *place)
	}
	(*place).attempts++
	return g.request((*place).name, (*place).versions), *place
}

// record notes an attempt. Its group is nil if it repeats a settled request.
func (r *Recorder) record(a Attempt, g *group) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.attempts = append(r.attempts, a)
	switch first := a.Commands[0]; {
	case g == nil:
	case a.Outcome == Expired, a.Outcome == Unknown && a.writes() && a.ID == "":
		g.doubts++
	case a.Outcome != Answered:
	case first.name() == "VERSION" && a.Error == "":
		g.versions[keyIndex(first.key())] = a.Replies[0]
	case a.writes():
		r.writes++
		if a.ID != "" {
			r.settled = append(r.settled, len(r.attempts)-1)
		}
	}
}

// caller is one client.
type caller struct {
	generator
	recorder *Recorder
	number   int
	driver   driver
}

func (r *Recorder) newCaller(number int) (*caller, error) {
	g := generator{random: rand.New(rand.NewPCG(r.options.Seed, uint64(number))), now: r.now, noKeptIDs: r.options.NoKeptIDs}
	d, err := newDriver(r.options, number, g)
	return &caller{generator: g, recorder: r, number: number, driver: d}, err
}

// run repeats a request with an ID until it is answered, as the manual tells users to.
func (c *caller) run(ctx context.Context) {
	defer c.driver.close()
	for ctx.Err() == nil {
		request, g := c.recorder.next(c.generator)
		if request.ID == "" && request.writes() && (c.driver.resendsBlindly() || c.oneIn(2)) {
			request.ID = c.requestID()
		}
		for again := true; again && ctx.Err() == nil; time.Sleep(c.recorder.options.Pause) {
			outcome := c.attempt(request, g).Outcome
			again = outcome != Answered && outcome != Expired && request.ID != "" && g != nil
		}
	}
}

func (c *caller) attempt(request Request, g *group) Result {
	ctx, cancel := context.WithTimeout(context.Background(), c.recorder.options.Timeout)
	defer cancel()
	a := Attempt{Request: request, Client: c.number, Via: c.driver.name(), Call: c.now()}
	a.Result = c.driver.do(ctx, request)
	a.Return = c.now()
	a.allowExpiry(c.recorder.options.IDRetention)
	c.recorder.record(a, g)
	return a.Result
}
