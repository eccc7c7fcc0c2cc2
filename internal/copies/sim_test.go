package copies

import (
	"errors"
	"flag"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/data/changes"
	"lanternfall.example/tallow/internal/testing/mutate"
)

// The simulator has three holders of copies follow one key, from its primary or from each other, and lets a seed choose each step.
// A read returns a digest of the whole set. Writes take effect in one step, so a history is linearizable exactly if each read
// returns a state that the key has had between its arrival and its answer. connections_test.go has the clients, and checks their order too.

var seeds = flag.Uint64("seeds", 60, "how many seeds the simulator runs")

// A read is a client's, or else another holder's pull.
type read struct {
	*order
	pull *message
}

// A message is a pull on its way to its source, or with a reply on its way back.
type message struct {
	holder, source *holder // source is nil for the primary
	cursor         changes.Cursor
	reply          *changes.Pull
}

type holder struct {
	follower Follower[read]
	board    Board
	queue    []Batch[read]
	source   *holder
	latest   changes.Ticket
	// fill takes the next step of the fill under way.
	fill        func() (struct{}, bool)
	stopFill    func()
	pausedUntil time.Duration
	answered    int
	connections [2]connection
	stream      streamModel
}

type world struct {
	random  *rand.Rand
	now     time.Duration
	key     source
	holders [3]holder
	network []*message
	isCalm  bool
	// upsets counts what may cost a read its answer.
	upsets int
	fault  error
	seen   map[string]int
}

func (w *world) chance(oneIn int) bool { return w.random.IntN(oneIn) == 0 }

func (w *world) step() {
	w.now += time.Duration(w.random.IntN(200)) * time.Microsecond
	if !w.isCalm && w.chance(60) {
		w.strike()
	}
	h := &w.holders[w.random.IntN(len(w.holders))]
	switch choice := w.random.IntN(16); {
	case choice == 0 && !w.key.isLocked:
		w.key.write(false, w.random.IntN(4))
	case choice <= 4:
		w.deliver()
	case choice == 5:
		w.send(h, SureRead)
	case choice == 12:
		w.send(h, []Kind{Write, Write, Write, SureRead, SureRead, UnsureRead}[w.random.IntN(6)])
	case choice == 13:
		w.runStream(h)
	case choice >= 14:
		w.answerStream(h)
	case w.now < h.pausedUntil:
	case choice <= 7:
		w.pull(h)
	case choice <= 9:
		w.apply(h)
	case choice == 10:
		w.tend(h)
	default:
		w.expire(h, w.now)
	}
}

func (w *world) strike() {
	h := &w.holders[w.random.IntN(len(w.holders))]
	switch w.random.IntN(15) {
	case 0: // a failover or a move
		w.key.changePrimary(0)
	case 1: // a forced recovery
		w.upsets++
		w.key.changePrimary(1 + w.random.IntN(6))
	case 2: // a restore, a rename or a stored result
		w.key.write(true, 20)
	case 3: // a deletion or an expiry
		w.key.write(true, 0)
	case 4:
		w.key.isLocked = w.chance(3)
	case 5:
		for range w.random.IntN(60) {
			w.key.write(false, 4)
		}
	case 6:
		h.pausedUntil = w.now + time.Duration(w.random.IntN(50))*time.Millisecond
	case 7: // it may be itself, or make a circle
		if h.source = nil; !w.chance(3) {
			h.source = &w.holders[w.random.IntN(len(w.holders))]
		}
	case 8:
		w.upsets++
		h.queue = h.follower.Fail(h.latest, w.now, h.queue)
	case 9: // its older reads run out of patience
		w.now += Patience - time.Duration(w.random.IntN(5000))*time.Microsecond
		w.key.write(false, 2)
		w.send(h, SureRead)
		w.expire(h, w.now+5*time.Millisecond)
	case 10, 11, 12:
		w.strikeStream(h)
	default: // its reply may still come
		h.follower.Abandon(h.latest)
	}
}

func (w *world) pull(h *holder) {
	if due, isWanted := h.follower.Due(w.now); !isWanted || due > w.now {
		return
	}
	if h.follower.IsPulling() {
		w.seen["several pulls under way"]++
	}
	if cursor, isMark := h.follower.Pull(w.now); isMark {
		h.stream.add(&parcel{mark: cursor})
	} else {
		h.latest, w.network = cursor.Ticket, append(w.network, &message{holder: h, source: h.source, cursor: cursor})
		h.stream.unsent = nil
	}
}

func (w *world) deliver() {
	if len(w.network) == 0 {
		return
	}
	at := w.random.IntN(len(w.network))
	m := w.network[at]
	if m.reply == nil && m.source == nil && w.key.isLocked || m.reply != nil && w.now < m.holder.pausedUntil {
		return
	}
	w.network = slices.Delete(w.network, at, at+1)
	switch {
	case !w.isCalm && w.chance(200): // it is cut off
	case m.reply != nil:
		w.receive(m.holder, m.cursor.Ticket, m.reply)
	case m.source != nil:
		m.source.follower.Arrive(read{pull: m}, new(Place), false, w.now)
	default:
		w.reply(m, w.key.pull(m.cursor))
	}
}

func (w *world) reply(m *message, pull changes.Pull) {
	parsed, err := changes.ParsePull(append(pull.AppendHead(nil), pull.List...))
	w.fault = errors.Join(w.fault, err)
	m.reply, w.network = &parsed, append(w.network, m)
	w.seen[fmt.Sprintf("a pull of kind %d from a holder: %t", pull.Kind, m.source != nil)]++
}

func (w *world) receive(h *holder, ticket changes.Ticket, reply *changes.Pull) {
	if reply.Kind == changes.Lost || reply.Kind == changes.Whole {
		w.upsets++
	}
	for _, b := range h.follower.Receive(ticket, reply, w.now, nil) {
		b.Reads = slices.DeleteFunc(b.Reads, func(r read) bool {
			if r.pull != nil && b.Pull != nil {
				w.reply(r.pull, h.follower.Answer(nil, r.pull.cursor))
			}
			return r.pull != nil && b.Pull != nil
		})
		h.queue = append(h.queue, b)
	}
}

func (w *world) note(err error) {
	if errors.Is(err, ErrWrong) {
		w.fault = errors.Join(w.fault, err)
	} else if err != nil {
		w.seen[err.Error()]++
	}
}

func (w *world) apply(h *holder) {
	if len(h.queue) == 0 || w.chance(2) {
		_, err := h.board.Replay()
		w.note(err)
	}
	if len(h.queue) == 0 {
		return
	}
	b := h.queue[0]
	if h.queue = h.queue[1:]; b.Pull != nil {
		w.note(h.board.Take(b.Pull))
	}
	for _, r := range b.Reads {
		switch {
		case r.pull != nil: // it is relayed
			r.pull.source, w.network = nil, append(w.network, r.pull)
		case b.Pull == nil, h.board.Set() == nil, r.from.lane.IsDiverted(r.seat), r.seat.Kind == UnsureRead && w.chance(2):
			w.handBack(r.order, Relay)
		default:
			for member, score := range h.board.Set().Ascend(0) {
				r.digest += digestOf(member, score)
			}
			h.answered++
			w.finish(r.order)
		}
	}
}

// tend fills a board a page at a time, or audits it.
func (w *world) tend(h *holder) {
	switch {
	case h.fill != nil:
		if _, more := h.fill(); !more {
			h.fill = nil
		}
	case h.board.WantsFill():
		number, state := h.board.BeginFill(), h.board.State()
		h.fill, h.stopFill = iter.Pull(func(yield func(struct{}) bool) {
			if err := Fill(state, &simulatedPager{world: w, yield: yield, holder: h, fill: number}); !errors.Is(err, ErrFillEnded) {
				w.fault = errors.Join(w.fault, err)
			}
		})
	case h.board.Phase() == Exact:
		asked := h.board.AuditAt(w.random.Uint64(), 10)
		page := w.key.page(asked)
		h.fill, h.stopFill = iter.Pull(func(yield func(struct{}) bool) {
			since, _ := h.follower.Since(page.Version, 1<<20)
			isDone, err := h.board.Audit(asked.After, page, since)
			if w.note(err); isDone {
				w.seen["an audit"]++
			}
		})
	}
}

// A simulatedPager takes each page from the key or from any holder, in whatever phase that is.
type simulatedPager struct {
	*world
	yield  func(struct{}) bool
	holder *holder
	fill   FillNumber
	source *holder
	pages  []changes.Page
}

func (p *simulatedPager) Ask(request changes.PageRequest) {
	if p.chance(8) {
		p.changeSource()
	}
	page := p.key.page(request)
	if p.source != nil {
		var err error
		page, err = p.source.board.Page(nil, p.key.shorten(request))
		p.fault = errors.Join(p.fault, err)
	}
	p.pages = append(p.pages, page)
}

func (p *simulatedPager) changeSource() {
	if p.source = &p.holders[p.random.IntN(len(p.holders))]; p.source == p.holder {
		p.source = nil
	}
}

func (p *simulatedPager) Take() (changes.Page, error) {
	if !p.yield(struct{}{}) {
		return changes.Page{}, ErrFillEnded
	}
	page := p.pages[0]
	p.pages = p.pages[1:]
	return page, nil
}

func (p *simulatedPager) Load(page changes.Page, through changes.Bound) Verdict {
	for {
		verdict, err := p.holder.board.Load(p.fill, page, through)
		if p.note(err); verdict == Loaded && p.source != nil && p.source.board.Phase() == Filling {
			p.seen["a page from a board that is being filled"]++
		}
		if verdict != Early || p.chance(20) || !p.yield(struct{}{}) {
			return verdict
		}
	}
}

func (p *simulatedPager) Ahead() int { return 1 + p.random.IntN(8) }

func (p *simulatedPager) Pause() error {
	p.changeSource()
	return nil
}

// calm ends all faults. Every holder must then answer reads again, while the key goes on changing.
func (w *world) calm() error {
	w.isCalm, w.key.isLocked = true, false
	for i := range w.holders {
		h := &w.holders[i]
		if h.source, h.answered = nil, 0; i > 0 {
			h.source = &w.holders[i-1]
		}
		h.follower.Abandon(h.latest)
	}
	w.key.write(false, 20)
	for range 100_000 {
		if w.step(); w.fault != nil || min(w.holders[0].answered, w.holders[1].answered, w.holders[2].answered) >= 20 {
			return w.fault
		}
	}
	return errors.New("a holder answers no reads")
}

func simulate(seed uint64, seen map[string]int) error {
	w := &world{random: rand.New(rand.NewPCG(seed, 0)), seen: seen}
	w.key = source{random: w.random}
	w.key.changePrimary(0)
	for i := range w.holders {
		w.holders[i].follower.Chain = uint32(w.random.IntN(200)) // which sometimes meet
	}
	defer func() {
		for i := range w.holders {
			if h := &w.holders[i]; h.fill != nil {
				h.stopFill()
			}
		}
	}()
	for step := 0; step < 4000 && w.fault == nil; step++ {
		w.step()
	}
	if w.fault != nil {
		return w.fault
	}
	return w.calm()
}

func TestSeeds(t *testing.T) {
	seen := map[string]int{}
	for seed := range *seeds {
		if err := simulate(seed, seen); err != nil {
			t.Fatalf("seed %d has a fault: %v", seed, err)
		}
	}
	const kindsOfPull, others = 4 * 2, 9
	if t.Log(seen); len(seen) != kindsOfPull+others {
		t.Errorf("the seeds have met only %v", seen)
	}
}

var breakages = []string{
	"F1 a pull covers reads that came after it left",
	"F1 a pull that stops short of the present covers reads",
	"F3 the reply to a pull that was given up counts",
	"F4 commands stay behind one that is handed back",
	"F5 a board answers while it replays",
	"F6 a holder hands on a whole set that has changed since",
	"F7 a cursor that the ring lacks takes the next",
	"F7 a board goes on after a gap",
	"F8 changes during a fill are dropped",
	"F8 a page is taken before the changes up to it",
	"F8 a page is taken behind later changes",
	"F8 a change beyond the pages so far is kept",
	"F8 a board gives out a page that it has only in part",
	"F9 a write passes a read without a mark",
	"F9 a mark covers reads whose writes are behind it",
	"F9 a mark's reads see later changes",
	"F9 a plain pull counts beside a mark",
	"F9 a read that a write has passed runs out of patience",
	"F9 a read is relayed behind a write that has passed it",
}

func TestSimulatorNoticesEachBrokenRule(t *testing.T) {
	run := mutate.Build(t)
	for _, breakage := range breakages {
		t.Run(breakage, func(t *testing.T) {
			t.Parallel()
			if output := run([]string{breakage}, "-test.run=^TestSeeds$"); !strings.Contains(output, "has a fault") {
				t.Errorf("the simulator has noticed nothing:\n%s", output)
			}
		})
	}
}
