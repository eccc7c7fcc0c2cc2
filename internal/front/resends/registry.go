package resends

import (
	"maps"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"lanternfall.example/tallow/internal/pubsub"
)

const (
	// memory is how long a notice is kept. Stock clients pause for less before they resend.
	memory = pubsub.BulletinLife
	// longestMemory replaces it while resends are kept from being judged.
	longestMemory = 5 * time.Minute
	// hangUpLag is how much later than the resend a hang-up may arrive. It covers two losses of its packet.
	hangUpLag = 750 * time.Millisecond
	// longestGap is the silence after which a client is taken to have sent all of its pipeline.
	longestGap = 250 * time.Millisecond
	// longestStall replaces it for one whose head is that of a slow pipeline. It or its proxy may be short of CPU.
	longestStall = 3 * time.Second
	// longestSilence is how long another gateway may say nothing of an open pipeline. It may have died, and its client then resends.
	longestSilence = 5 * time.Second
	// backoff is how long a twin that came well before the hang-up leaves the notice to a later one, which is likelier the resend.
	backoff = 250 * time.Millisecond
	// farBackoff is that for a twin from another source.
	farBackoff = time.Second
	// mostOpenCompared bounds the work when thousands of waiting clients have begun with the same write.
	mostOpenCompared = 64
)

// A Registry has the notices that a process knows. It is safe for concurrent use, and the zero value is empty.
type Registry struct {
	// Exchange is nil at a node. It must be set before any other use.
	Exchange *Exchange

	hasNotices atomic.Bool

	mu sync.Mutex
	// open has the notices that are Waiting or Unsure.
	open, left index
	// words has the latest on each notice that is spent or another gateway's, since messages come more than once and in any order.
	// It is nil unless a sweep is due.
	words                 map[uint64]word
	sweepDue, prolongedAt time.Time
}

// A word has the number of the message that brought it, or lastWord.
type word struct {
	number  uint64
	takenAt time.Time
}

const lastWord = math.MaxUint64

type entry struct {
	Notice
	// heardAt is when its state was true.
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
func (r *Registry) IsEmpty() bool { return !r.hasNotices.Load() }

// Post records a notice of this process, as of some time, and passes it on. The receipt may be nil.
func (r *Registry) Post(n Notice, at time.Time, receipt *Receipt) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.post(n, at, receipt)
}

func (r *Registry) post(n Notice, at time.Time, receipt *Receipt) {
	if r.isSpent(n.ID) {
		n.State = spent
	}
	r.record(entry{n, at, true})
	if r.Exchange != nil {
		r.Exchange.enqueue(n, at, receipt)
	}
}

// take records the notices in a message of another gateway.
func (r *Registry) take(notices []Notice, number uint64, at time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	for _, n := range notices {
		if n.State == spent {
			r.record(entry{Notice: n})
		} else if number > r.words[n.ID].number {
			r.record(entry{n, at, false})
			r.words[n.ID] = word{number, now}
		}
	}
}

func (r *Registry) isSpent(id uint64) bool { return r.words[id].number == lastWord }

func (r *Registry) record(e entry) {
	if r.words == nil {
		r.open, r.left, r.words = index{}, index{}, map[uint64]word{}
		r.sweepSoon()
	}
	delete(r.open[e.Lead], e.ID)
	delete(r.left[e.Lead], e.ID)
	switch e.State {
	case Harmless:
	case spent:
		r.words[e.ID] = word{lastWord, time.Now()}
	case Left:
		r.left.put(e)
		r.hasNotices.Store(true)
	default:
		r.open.put(e)
		r.hasNotices.Store(true)
	}
}

// Prolong is told that a client is held up before its pipeline could be judged. It may try for as long as that lasts.
func (r *Registry) Prolong() {
	if r.IsEmpty() {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.prolongedAt = time.Now()
}

func (r *Registry) sweep() {
	r.mu.Lock()
	defer r.mu.Unlock()
	now, life := time.Now(), memory
	if now.Sub(r.sweepDue) >= time.Second { // the process has been paused, and resends lie unread
		r.prolongedAt = now
	}
	if now.Sub(r.prolongedAt) < memory {
		life = longestMemory
	}
	for _, x := range []index{r.open, r.left} {
		maps.DeleteFunc(x, func(_ uint64, entries map[uint64]entry) bool {
			maps.DeleteFunc(entries, func(_ uint64, e entry) bool { return now.Sub(e.heardAt) > life || r.isSpent(e.Whole) })
			return len(entries) == 0
		})
	}
	maps.DeleteFunc(r.words, func(_ uint64, w word) bool { return now.Sub(w.takenAt) > memory*3/2 })
	if r.hasNotices.Store(len(r.open)+len(r.left) > 0); r.IsEmpty() && len(r.words) == 0 {
		r.words = nil
		return
	}
	r.sweepSoon()
}

func (r *Registry) sweepSoon() {
	r.sweepDue = time.Now().Add(time.Second)
	time.AfterFunc(time.Second, r.sweep)
}

// An Arrival is a pipeline whose first plain write is about to start.
type Arrival struct {
	Lead, Source uint64
	// Rest returns what has come behind the lead, or MostComparedBytes of that at least.
	Rest func() []byte
	// Waited is the time since the first Judge, and Silence that since the client last sent anything.
	Waited, Silence time.Duration
	// CannotWait says that it leaves no notice to a likelier resend.
	CannotWait bool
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
	if r.Exchange != nil {
		c.lag = r.Exchange.Lag()
	}
	budget := len(r.left[a.Lead]) + mostOpenCompared
	for _, x := range []index{r.left, r.open} {
		for _, e := range x[a.Lead] {
			if budget--; budget < 0 {
				break
			}
			switch own := c.judge(e, now.Sub(e.heardAt)); {
			case r.isSpent(e.Whole), e.OnlyHolds && (own == Resent || e.State == Left):
			case own == Resent:
				e.State = spent
				r.post(e.Notice, now, nil)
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
	// lag is the part of any silence that is this gateway's own deafness.
	lag time.Duration
}

func (c *comparison) judge(n entry, age time.Duration) Verdict {
	isNear := n.Source == c.Source
	if !isNear && !n.StoodStill || n.IsWhole && len(c.rest) > int(n.RestBytes) {
		return Run
	}
	heardAfter := c.Waited - age
	if n.State == Waiting && heardAfter >= hangUpLag {
		return Run
	}
	if len(c.rest) < int(n.RestBytes) || n.IsPiece && len(c.rest) == int(n.RestBytes) {
		return c.judgeBeginning(n)
	}
	switch {
	case c.hashOf(n.RestBytes) != n.Rest:
		return Run
	case n.State == Left && (isNear && (heardAfter < backoff || age >= backoff) || age >= farBackoff || c.CannotWait):
		return Resent
	case !n.isOwn && age-longestSilence >= c.lag && c.Waited >= hangUpLag:
		return Resent
	}
	return Wait
}

// judgeBeginning is for an arrival that is too short so far.
func (c *comparison) judgeBeginning(n entry) Verdict {
	gap := longestGap
	if len(c.rest) >= HeadBytes && n.Head != 0 {
		if c.hashOf(HeadBytes) != n.Head {
			return Run
		}
		if n.Whole == 0 && !n.IsPiece {
			gap = longestStall
		}
	}
	if c.Silence >= gap || len(c.rest) == 0 && n.IsJoined {
		return Run
	}
	return ReadOn
}

func (c *comparison) hashOf(bytes uint32) uint64 {
	if _, isKnown := c.hashes[bytes]; !isKnown {
		c.hashes[bytes] = xxhash.Sum64(c.rest[:bytes])
	}
	return c.hashes[bytes]
}
