package clientsim

import (
	"flag"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

var (
	firstSeed = flag.Uint64("sim.first", 0, "the first seed")
	seedCount = flag.Uint64("sim.seeds", 400, "how many seeds to run")
)

const timeout = 4 * time.Second

// A fault of these kinds strikes one request.
const (
	overload = iota
	unavailability
	earlyLimit // before the log
	lateLimit  // as the entry is applied
	doubt
	requestFaults
)

// A world is the cluster, the network and the callers of one seed.
type world struct {
	mu     sync.Mutex
	random *rand.Rand
	// isCalm says that nothing goes wrong. Otherwise each fault strikes one request in so many, or none if that is zero.
	isCalm bool
	rarity [requestFaults]int
	// favoursLateAttempts makes it common that a delayed first attempt arrives after its resend has been refused.
	favoursLateAttempts bool

	links       []*link
	frozenUntil [nodeCount]time.Time
	partitions  [partitionCount]*partition
	version     clustermap.Version
	watches     []func()
	// limited has the keys of the writes that a limit has stopped as they were applied.
	limited map[string]bool

	client *driver.Client
	hasIDs bool
	calls  []*call
	// attempts has what became of each request at the nodes, by its key.
	attempts map[string][]attempt
}

// at runs an event under the mutex.
func (w *world) at(when time.Time, event func()) {
	time.AfterFunc(time.Until(when), func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		event()
	})
}

func (w *world) upTo(most time.Duration) time.Duration {
	return 1 + time.Duration(w.random.Int64N(int64(most)))
}

// span returns a time that is far below the timeout, near it or beyond it.
func (w *world) span() time.Duration {
	return w.upTo([]time.Duration{5 * time.Millisecond, 300 * time.Millisecond, 2 * timeout}[w.random.IntN(3)])
}

func (w *world) strikes(fault int) bool {
	return !w.isCalm && w.rarity[fault] > 0 && w.random.IntN(w.rarity[fault]) == 0
}

// causeFault starts one of the faults that last, or that strike a whole connection.
func (w *world) causeFault() {
	p, until := w.partitions[w.random.IntN(partitionCount)], time.Now().Add(w.span())
	switch kind := w.random.IntN(8); {
	case kind == 0:
		w.failOver(p, w.span())
	case kind == 1:
		w.frozenUntil[p.primary] = until
		w.failOver(p, w.upTo(300*time.Millisecond))
	case kind == 2:
		p.lastCommit = latest(p.lastCommit, until)
	case len(w.links) == 0:
	default:
		switch l := w.links[w.random.IntN(len(w.links))]; kind {
		case 3:
			l.down = latest(l.down, until)
		case 4:
			l.up = latest(l.up, until)
		default:
			l.reset()
		}
	}
}

func newWorld(seed uint64) *world {
	w := &world{
		random: rand.New(rand.NewPCG(seed, 0)), isCalm: seed%16 == 15, hasIDs: seed%8 != 3, version: 1, attempts: map[string][]attempt{},
		limited: map[string]bool{},
	}
	for id := range w.partitions {
		w.partitions[id] = &partition{id: id, primary: id, replies: map[string]storedReply{}, limited: map[string]bool{}}
	}
	for fault := range w.rarity {
		w.rarity[fault] = []int{0, 0, 10, 50}[w.random.IntN(4)]
	}
	if w.favoursLateAttempts = seed%4 == 2; w.favoursLateAttempts {
		w.rarity = [requestFaults]int{lateLimit: 4}
	}
	return w
}

// run plays one seed, and returns the rules that were broken.
func (w *world) run(t *testing.T) []string {
	var err error
	w.client, err = driver.New(driver.Options{Seeds: []string{address(0), address(1), address(2)}, Dial: w.dial, Timeout: timeout, NoRequestIDs: !w.hasIDs})
	if err != nil {
		t.Fatal(err)
	}
	w.mu.Lock()
	busy := w.startCallers()
	w.mu.Unlock()
	for began := time.Now(); busy.Load() > 0 && time.Since(began) < time.Minute; {
		w.mu.Lock()
		if !w.isCalm {
			w.causeFault()
		}
		pause := w.upTo(20 * time.Millisecond)
		if w.random.IntN(4) == 0 { // so that most faults have ended
			pause += w.span()
		}
		closes := !w.isCalm && w.random.IntN(200) == 0
		w.mu.Unlock()
		if time.Sleep(pause); closes {
			_ = w.client.Close()
		}
	}
	w.mu.Lock()
	w.rarity = [requestFaults]int{}
	w.mu.Unlock()
	time.Sleep(10 * time.Minute) // for every late packet and commit, and the driver's longest wait
	w.mu.Lock()
	violations := w.check(busy.Load())
	w.mu.Unlock()
	_ = w.client.Close()
	time.Sleep(time.Minute)
	return violations
}

// One bubble holds all the seeds, since the driver's pools keep channels, which can't leave theirs.
func TestSeeds(t *testing.T) {
	realNow := time.Now()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(realNow) + time.Hour) // the driver counts time from the start of the process
		var outcomes [outcomeKinds]int
		for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
			w := newWorld(seed)
			if violations := w.run(t); len(violations) > 0 {
				t.Fatalf("seed %d: %s", seed, violations[0])
			}
			for _, c := range w.calls {
				outcomes[c.outcome()]++
			}
		}
		t.Logf("%d requests were answered, %d refused and %d left in doubt", outcomes[answered], outcomes[refused], outcomes[inDoubt])
	})
}
