package resends

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	// memory is how long a notice is kept. Stock clients pause for less before they resend.
	memory = 10 * time.Second
	// hangUpLag is how much later than the resend a hang-up may arrive. It covers two losses of its packet.
	hangUpLag = 750 * time.Millisecond
	// longestGap is the silence after which a client is taken to have sent all of its pipeline.
	longestGap = 250 * time.Millisecond
	// longestSilence is how long another gateway may say nothing of an open pipeline. It may have died, and its client then resends.
	longestSilence = 5 * time.Second
	// backoff is how long a twin that came well before the hang-up, or from another source, leaves the notice to a later one, which is likelier the resend.
	backoff = 250 * time.Millisecond
	// mostOpenCompared bounds the work when thousands of waiting clients have begun with the same write.
	mostOpenCompared = 64
)

// A Registry has the notices that a process knows. It is safe for concurrent use, and the zero value is empty.
type Registry struct {
	// Exchange is nil at a node. It must be set before any other use.
	Exchange *Exchange

	inUse atomic.Bool // and so a sweep is due

	mu sync.Mutex
	// open has the notices that are Waiting or Unsure.
	open, left index
}

type entry struct {
	Notice
	heardAt time.Time
	isOwn   bool
}

// An index has entries by their lead, and then their ID.
type index map[uint64]map[uint64]entry

func (x index) put(e entry) {
	if x[e.Lead] == nil {
		x[e.Lead] = map[uint64]entry{}
	}
	x[e.Lead][e.ID] = e
}

// IsEmpty takes no lock.
func (r *Registry) IsEmpty() bool { return !r.inUse.Load() }

// Post records a notice of this process, and passes it on. The receipt may be nil.
func (r *Registry) Post(n Notice, receipt *Receipt) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.post(n, receipt)
}

func (r *Registry) post(n Notice, receipt *Receipt) {
	r.record(n, true)
	if r.Exchange != nil {
		r.Exchange.enqueue(n, receipt)
	}
}

// take records another gateway's notices.
func (r *Registry) take(notices []Notice) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, n := range notices {
		r.record(n, false)
	}
}

func (r *Registry) record(n Notice, isOwn bool) {
	delete(r.open[n.Lead], n.ID)
	delete(r.left[n.Lead], n.ID)
	if n.State == Harmless {
		return
	}
	if !r.inUse.Swap(true) {
		r.open, r.left = index{}, index{}
		time.AfterFunc(time.Second, r.sweep)
	}
	if e := (entry{n, time.Now(), isOwn}); n.State == Left {
		r.left.put(e)
	} else {
		r.open.put(e)
	}
}

func (r *Registry) sweep() {
	r.mu.Lock()
	defer r.mu.Unlock()
	oldest := time.Now().Add(-memory)
	for _, x := range []index{r.open, r.left} {
		maps.DeleteFunc(x, func(_ uint64, entries map[uint64]entry) bool {
			maps.DeleteFunc(entries, func(_ uint64, e entry) bool { return e.heardAt.Before(oldest) })
			return len(entries) == 0
		})
	}
	if r.inUse.Store(len(r.open)+len(r.left) > 0); r.inUse.Load() {
		time.AfterFunc(time.Second, r.sweep)
	}
}

// An Arrival is a pipeline whose first plain write is about to start.
type Arrival struct {
	Lead, Source uint64
	// Rest returns what has come behind the lead, or MostComparedBytes of that at least.
	Rest func() []byte
	// Waited is the time since the first Judge, and Silence that since the client last sent anything.
	Waited, Silence time.Duration
}

// A Verdict says what to do with an Arrival.
type Verdict uint8

const (
	// Run says that it is no resend, or a harmless one.
	Run Verdict = iota
	// ReadOn says to ask again when more has come, or some time has passed.
	ReadOn
	// Wait says to ask again when some time has passed.
	Wait
	// Resent says that its plain writes may have run already.
	Resent
)

// Judge compares a pipeline with the notices. With Resent, it returns how many of its bytes may have run.
// One hang-up accounts for one resend, so that verdict uses the notice up.
func (r *Registry) Judge(a Arrival) (verdict Verdict, bytes uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.left[a.Lead])+len(r.open[a.Lead]) == 0 {
		return Run, 0
	}
	c, now := comparison{Arrival: a, rest: a.Rest(), hashes: map[uint32]uint64{}}, time.Now()
	budget := len(r.left[a.Lead]) + mostOpenCompared
	for _, x := range []index{r.left, r.open} {
		for _, e := range x[a.Lead] {
			if budget--; budget < 0 {
				break
			}
			switch own := c.judge(e, now.Sub(e.heardAt)); {
			case own == Resent:
				e.State = Harmless
				r.post(e.Notice, nil)
				return Resent, e.Bytes
			case verdict == Run, own == ReadOn:
				verdict = own
			}
		}
	}
	return verdict, 0
}

type comparison struct {
	Arrival
	rest   []byte
	hashes map[uint32]uint64 // of the beginnings of rest, by their length
}

func (c *comparison) judge(n entry, age time.Duration) Verdict {
	isNear := n.Source == c.Source
	if !isNear && !n.StoodStill || n.IsWhole && len(c.rest) > int(n.RestBytes) {
		return Run
	}
	if len(c.rest) < int(n.RestBytes) || n.IsPiece && len(c.rest) == int(n.RestBytes) {
		if c.Silence >= longestGap || len(c.rest) == 0 && n.IsJoined {
			return Run
		}
		return ReadOn
	}
	if _, isKnown := c.hashes[n.RestBytes]; !isKnown {
		c.hashes[n.RestBytes] = xxhash.Sum64(c.rest[:n.RestBytes])
	}
	switch heardAfter := c.Waited - age; {
	case c.hashes[n.RestBytes] != n.Rest, n.State == Waiting && heardAfter >= hangUpLag:
		return Run
	case n.State == Left && (isNear && heardAfter < backoff || age >= backoff), !n.isOwn && age >= longestSilence && c.Waited >= hangUpLag:
		return Resent
	}
	return Wait
}
