package pipeline

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// The simulator plays one connection from a seed: a client, a socket, an owner that does what package conn does, and
// some partitions that fail. checks_test.go then compares what happened with the contract, by the true times of events.

var (
	seeds     = flag.Uint64("sim.seeds", 1000, "how many seeds TestSeeds plays")
	firstSeed = flag.Uint64("sim.first", 1, "the first of them")
	onlySeed  = flag.Uint64("sim.seed", 0, "play only this seed, and print what became of each command")
)

const (
	simTimeout = 1500 * time.Millisecond
	step       = time.Millisecond
	// The faults end at calmAt, and the client stops sending at quietAt.
	calmAt, quietAt, endAt = 3 * time.Second, 7 * time.Second, 15 * time.Second
	partitions             = 3
	requestBytes           = 10
)

type kind uint8

const (
	get kind = iota
	briefRead
	longRange
	set
	setWithID
	increment
	push
	pop
	message
	spanningWrite
	kinds
)

func (k kind) String() string {
	return [...]string{"GET", "TTL", "LRANGE", "SET", "ONCE SET", "ZINCRBY", "LPUSH", "LPOP", "PUBLISH", "MSET"}[k]
}

func (k kind) isWrite() bool      { return k >= set && k != message }
func (k kind) isPlainWrite() bool { return k >= set && k != setWithID }
func (k kind) returnsData() bool  { return k == get || k == longRange }

// A moment orders events that happen in the same step.
type moment struct {
	time  time.Duration
	order int
}

func (m moment) happened() bool { return m.order != 0 }

// before is false for an event that has not happened, and true of any other if later has not.
func (m moment) before(later moment) bool {
	return m.happened() && (!later.happened() || m.order < later.order)
}

// A request is one command, and all that the simulator knows of it.
type request struct {
	Command
	index     int
	kind      kind
	partition clustermap.PartitionID
	// group is the index at which its declared pipeline begins, or -1.
	group int

	// putOffSince is when the owner last fell behind, before the request arrived, if the client may have been kept from sending it.
	arrived, putOffSince, dispatched, logged, ran, returned, sent, left moment
	// cancelled is when the pipeline gave it up.
	cancelled moment
	reply     command.Refusal
	// byPipeline says that the pipeline refused it, and dropped that this was for its client's leaving.
	byPipeline, dropped, inDrain, renamed bool
	expiredAt                             time.Duration
}

func (r *request) String() string {
	return fmt.Sprintf("#%d %v to %d (arrived %v, logged %v, ran %v, reply %d left %v)", r.index, r.kind, r.partition, r.arrived.time, r.logged.time, r.ran.time, r.reply, r.left.time)
}

// A partition serves its requests in order, unless it has a fault.
type partition struct {
	held, log []*request
	// It is out, and holds all, until outUntil. Before that the next request gets failure, if that is set.
	outUntil time.Duration
	failure  command.Refusal
}

type world struct {
	*rand.Rand
	now    time.Duration
	events int
	pipe   Pipeline

	// The client keeps at most window commands unanswered, and sends a burst in a step with some chance.
	window, burst int
	sendChance    float64
	mix           []kind
	declares      bool
	leavesAt      time.Duration
	deafUntil     time.Duration // it does not read until then
	hungUp        moment

	all []*request
	// Of those, the first so many have been read from the socket, dispatched, put in the output, and have left.
	read, dispatched, sent, delivered int
	depth, readSize, socketSize       int
	heldBack                          bool
	putOffSince                       moment
	pausedUntil, lookedAt, tickAt     time.Duration
	hasPaused                         bool
	refusalsEnd                       int
	mail                              []func()
	partitions                        [partitions]partition
	anyExpired                        bool
}

func newWorld(seed uint64) *world {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 0)), now: time.Second, lookedAt: time.Second}
	w.window, w.burst, w.sendChance = pick(w, 1, 4, 30, 200, 1<<30), pick(w, 1, 3, 12), pick(w, 0.003, 0.03, 0.3, 1)
	if w.window > 1000 { // it would outrun the server for good
		w.burst = min(w.burst, 1)
	}
	w.depth, w.readSize, w.socketSize = pick(w, 2, 16, 1024), pick(w, 4, 1000), pick(w, 8, 1000)
	for range 1 + w.IntN(6) {
		w.mix = append(w.mix, kind(w.IntN(int(kinds))))
	}
	if w.window > 1000 && w.sendChance > 0.1 {
		w.depth, w.mix = 1024, []kind{pick(w, set, setWithID, increment), briefRead}
	}
	w.declares, w.leavesAt = w.IntN(5) == 0, endAt
	if w.IntN(3) == 0 {
		w.leavesAt = w.now + time.Duration(w.Int64N(int64(calmAt)))
	}
	w.pipe.Init(w, simTimeout)
	return w
}

func pick[T any](w *world, choices ...T) T { return choices[w.IntN(len(choices))] }

func (w *world) moment() moment {
	w.events++
	return moment{w.now, w.events}
}

func (w *world) once(in time.Duration) bool { return w.Int64N(int64(in)) < int64(step) }

func (w *world) play() {
	for ; w.now < endAt && (w.now < quietAt || w.delivered < len(w.all)); w.now += step {
		if w.now < calmAt {
			w.strike()
		}
		w.runClient()
		if w.now >= w.pausedUntil {
			w.runOwner()
			w.runPartitions()
		}
	}
}

func (w *world) strike() {
	p := &w.partitions[w.IntN(partitions)]
	switch {
	case w.once(2 * time.Second):
		p.outUntil = min(w.now+pick(w, 200*time.Millisecond, 1200*time.Millisecond, 3*time.Second), calmAt+time.Second)
	case w.once(400 * time.Millisecond):
		p.failure = pick(w, command.Unavailable, command.Overloaded, command.Redirected, command.Withheld)
	case w.now < max(w.pausedUntil, w.deafUntil): // a paused server can't tell whether input came before its kernel could send a refusal
	case w.once(8 * time.Second):
		w.pausedUntil, w.hasPaused = w.now+pick(w, 20*time.Millisecond, 500*time.Millisecond, 1200*time.Millisecond), true
	case w.once(3*time.Second) && !w.pipe.IsDraining():
		w.deafUntil = w.now + 100*time.Millisecond
	}
	if w.now+step >= calmAt {
		for i := range w.partitions {
			w.partitions[i].failure = command.NotRefused
		}
	}
}

func (w *world) runClient() {
	w.deliver()
	if w.now >= w.leavesAt && !w.hungUp.happened() {
		w.hungUp = w.moment()
	}
	if w.hungUp.happened() || w.now >= quietAt || w.Float64() >= w.sendChance {
		return
	}
	for count := min(w.burst, w.window-(len(w.all)-w.delivered)); count > 0; count-- {
		r := &request{index: len(w.all), kind: pick(w, w.mix...), partition: clustermap.PartitionID(w.IntN(partitions)), arrived: w.moment(), group: -1}
		if r.kind == message {
			r.partition = NoPartition
		}
		if w.declares {
			r.group = r.index / 5 * 5
		}
		r.putOffSince, w.all = w.putOffSince, append(w.all, r)
	}
}

func (w *world) deliver() {
	for ; w.delivered < w.sent && w.now >= w.deafUntil; w.delivered++ {
		w.all[w.delivered].left = w.moment()
	}
}

// runOwner is one turn of the connection's worker.
func (w *world) runOwner() {
	if w.hungUp.happened() && !w.pipe.HasLeft() {
		w.pipe.HangUp(w.now)
	}
	if !w.heldBack && w.read < len(w.all) {
		w.read = min(w.read+w.readSize, len(w.all))
		w.pipe.Arrive(w.now, w.lookedAt, false)
		w.dispatchInput()
	}
	w.lookedAt = w.now
	if w.tickAt != 0 && w.now >= w.tickAt {
		w.tickAt = 0
		w.pipe.Tick(w.now)
	}
	for ; len(w.mail) > 0; w.mail = w.mail[1:] {
		w.mail[0]()
	}
	if w.pipe.BeforeSending(w.now, w.heldBack || w.read < len(w.all)) {
		w.flush()
	}
	w.pipe.AfterSending()
	w.dispatchInput()
	if due := w.pipe.Due(); due != 0 && (w.tickAt == 0 || due < w.tickAt) {
		w.tickAt = due
	}
}

func (w *world) dispatchInput() {
	for w.heldBack = false; w.dispatched < w.read; w.dispatched++ {
		r, p := w.all[w.dispatched], &w.pipe
		p.Consume(uint64(r.index * requestBytes))
		spans := r.kind == spanningWrite
		isFull := w.dispatched-w.sent >= w.depth
		if w.heldBack = !p.IsDraining() && (isFull || p.IsPaused() || p.Await(p.HoldFor(r.kind.isWrite(), spans, false))); w.heldBack {
			return
		}
		if r.group == r.index {
			p.Declare(5)
		}
		w.dispatch(r)
	}
}

func (w *world) dispatch(r *request) {
	p, c := &w.pipe, &r.Command
	r.dispatched, c.Owner = w.moment(), r
	p.Add(c, w.now)
	if r.inDrain = p.IsDraining(); r.inDrain {
		p.StopForDrain(c)
		w.refuse(r, outOfTurn)
		return
	}
	w.describe(r)
	c.Partition = r.partition
	refusal := p.TakeTurn(c)
	switch {
	case refusal.Kind != command.NotRefused:
	case r.kind == spanningWrite:
		c.Write = true
		refusal = p.AdmitSpan(c)
	default:
		refusal = p.Admit(c)
	}
	if refusal.Kind != command.NotRefused {
		r.cancelled = w.moment()
		w.refuse(r, refusal)
		return
	}
	c.Write = r.kind.isWrite()
	if p.Start(c); !c.Write && r.index%3 == 0 {
		p.AwaitWrites(c)
	}
	if r.kind == spanningWrite || p.Pass(c, r.kind == briefRead || r.kind == message) {
		w.passOn(r)
	}
}

func (w *world) describe(r *request) {
	const update = PlainWrite | PlainUpdate
	traits := [kinds]Traits{
		longRange: Range, set: update, setWithID: WriteWithID, increment: update | Increment, push: update, pop: PlainWrite,
		message: update | Message | Publisher, spanningWrite: update,
	}[r.kind]
	var staging command.Staging
	if r.kind.isWrite() {
		staging.AddWrite([kinds]command.Flags{increment: command.AddsScores, push: command.Enqueues}[r.kind])
	}
	r.Takes, r.Removes, r.Provisional = r.kind == pop, r.kind == pop, r.kind == pop
	w.pipe.Describe(&r.Command, traits, staging, fmt.Append(nil, r.index))
}

func (w *world) refuse(r *request, refusal Refusal) {
	r.byPipeline, r.dropped, r.MovedTo = true, refusal.Kind == command.Unavailable, refusal.MovedTo
	w.answer(r, refusal.Kind)
}

func (w *world) answer(r *request, reply command.Refusal) {
	r.reply, r.returned = reply, w.moment()
	w.pipe.Settle(&r.Command, reply, w.now)
	w.pipe.Answer(&r.Command, r.kind == longRange && reply == command.NotRefused)
}

func (w *world) flush() {
	for c := w.pipe.Next(); c != nil && c.HasReply(); c = w.pipe.Next() {
		r := c.Owner.(*request)
		if c.State() == Streaming && w.IntN(3) > 0 {
			break // it has more pieces
		}
		verdict := w.pipe.Judge(w.now)
		if verdict == NotYet {
			break
		}
		if r.sent, r.renamed, w.sent = w.moment(), verdict == AsUnknown, w.sent+1; w.pipe.Sent(w.now) {
			w.refusalsEnd = w.sent
		}
		w.pipe.Release(c)
	}
	w.deliver()
}

func (w *world) passOn(r *request) {
	if r.kind != message {
		w.partitions[r.partition].held = append(w.partitions[r.partition].held, r)
		return
	}
	w.mail = append(w.mail, func() {
		if refusal := r.RefusalAfterWait(); refusal.Kind != command.NotRefused {
			w.refuse(r, refusal)
			return
		}
		r.logged = w.moment()
		r.ran = r.logged
		w.answer(r, command.NotRefused)
	})
}

// finish has a request return from its partition, perhaps a few turns later.
func (w *world) finish(r *request, reply command.Refusal) {
	if reply != command.NotRefused && reply != command.OutOfTurn && (reply != command.Withheld || !r.Write || r.Takes) {
		r.NoteRefusal()
	}
	w.mail = append(w.mail, func() { w.answer(r, reply) })
}

func (w *world) runPartitions() {
	for i := range w.partitions {
		p := &w.partitions[i]
		if w.now < p.outUntil {
			w.endInOutage(p)
			continue
		}
		if w.IntN(2) == 0 { // so partitions answer out of step, and requests wait for each other
			continue
		}
		for _, r := range p.log {
			r.ran = w.moment()
			w.finish(r, command.NotRefused)
		}
		p.log = nil
		for count := 1 + w.IntN(64); count > 0 && len(p.held) > 0; count, p.held = count-1, p.held[1:] {
			w.serve(p, p.held[0])
		}
	}
}

func (w *world) serve(p *partition, r *request) {
	switch failure := p.failure; {
	case r.IsOutOfTurn():
		if r.FollowsLimit() {
			r.NoteRefusal()
		}
		w.finish(r, command.OutOfTurn)
	case r.Abandoned.Load():
		r.dropped = true
		w.finish(r, command.Unavailable)
	case failure == command.Withheld && (r.kind == briefRead || r.IsAssured()), failure == command.Redirected && r.kind == spanningWrite, failure == command.NotRefused:
		r.logged, p.log = w.moment(), append(p.log, r)
	default:
		if p.failure = command.NotRefused; failure == command.Redirected {
			r.MovedTo = 2
		} else if failure == command.Withheld {
			r.NoteLimit()
		}
		w.finish(r, failure)
	}
}

// endInOutage gives up the whole log along with an expired request in it, as a primary does for one connection.
func (w *world) endInOutage(p *partition) {
	if slices.ContainsFunc(p.log, (*request).HasExpired) {
		for _, r := range p.log {
			w.finish(r, command.InDoubt)
		}
		p.log = nil
	}
	for ; len(p.held) > 0; p.held = p.held[1:] {
		switch r := p.held[0]; {
		case r.IsOutOfTurn():
			r.NoteRefusal()
			w.finish(r, command.OutOfTurn)
		case r.HasExpired() || r.Abandoned.Load():
			r.dropped = r.Abandoned.Load()
			w.finish(r, command.Unavailable)
		default:
			return
		}
	}
}

func requestOf(c *Command) *request { return c.Owner.(*request) }

func (w *world) Send(c *Command) { w.passOn(requestOf(c)) }

func (w *world) Refuse(c *Command, reason command.Error) {
	requestOf(c).cancelled = w.moment()
	w.mail = append(w.mail, func() { w.refuse(requestOf(c), Refusal{Kind: reason.Refusal()}) })
}

func (w *world) Expire(c *Command) bool {
	requestOf(c).expiredAt, w.anyExpired = w.now, true
	return true
}

func (w *world) Cancel(c *Command) {
	requestOf(c).cancelled = w.moment()
	c.Abandoned.Store(true)
}

func (*world) Claim(*Command, bool, bool) Claim { return NotReady }

func (*world) IsStale(*Command) bool { return false }

func (w *world) Assure(c *Command) bool {
	return requestOf(c).kind == get && w.IntN(2) == 0 && c.Assure()
}

func (w *world) Backlog() Backlog {
	isFull := len(w.all)-w.read >= w.socketSize
	if w.dispatched == len(w.all) {
		w.putOffSince = moment{}
	} else if isFull && !w.putOffSince.happened() {
		w.putOffSince = w.all[w.dispatched].arrived
		for _, r := range w.all[w.dispatched:] {
			r.putOffSince = w.putOffSince
		}
	}
	return Backlog{IsEmpty: w.dispatched == len(w.all), End: uint64(len(w.all) * requestBytes), MayBlockClient: isFull}
}

func (w *world) HasDelivered() bool { return w.delivered >= w.refusalsEnd }

func TestSeeds(t *testing.T) {
	first, last := *firstSeed, *firstSeed+*seeds-1
	if *onlySeed != 0 {
		first, last = *onlySeed, *onlySeed
	}
	var seen tally
	for seed := first; seed <= last; seed++ {
		w := newWorld(seed)
		w.play()
		for _, r := range w.all {
			if *onlySeed != 0 {
				t.Log(r)
			}
			seen.add(r)
		}
		if err := w.check(); err != nil {
			t.Fatalf("%v\nreplay with -run TestSeeds -v -sim.seed %d", err, seed)
		}
	}
	if t.Logf("%+v", seen); *onlySeed == 0 && min(seen.followers, seen.dropped, seen.drained, seen.expired, seen.renamed) == 0 {
		t.Error("some rule never applied")
	}
}

type tally struct{ commands, followers, dropped, drained, expired, renamed int }

func (t *tally) add(r *request) {
	count := func(counter *int, counts bool) {
		if counts {
			*counter++
		}
	}
	t.commands++
	count(&t.followers, r.reply == command.OutOfTurn)
	count(&t.dropped, r.dropped)
	count(&t.drained, r.inDrain)
	count(&t.expired, r.expiredAt != 0)
	count(&t.renamed, r.renamed)
}
