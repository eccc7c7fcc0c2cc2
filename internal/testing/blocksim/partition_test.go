package blocksim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// A partition is a primary and its log. Committed entries last, any prefix of the others may outlive a failover,
// and a new primary applies them all before it serves.
type partition struct {
	*world
	id   clustermap.PartitionID
	tail []*request // logged and not yet applied
	held []*request // at the gate
	// upAt is when it next has a primary, whose clock is skew milliseconds ahead.
	upAt    time.Duration
	skew    int64
	gate    twophase.Gate
	sweeper twophase.Sweeper
}

// A request is one copy of a payload at a primary.
type request struct {
	*call.Call
	// op is set for a request that is a whole operation, and no step.
	op      *operation
	entry   call.Entry
	arrived int64
	// began is when it was sent, and arrivedAfter where the log ended when it came.
	began        time.Duration
	arrivedAfter clustermap.Seq
	// passed has the shares that it has run ahead of, and passedAt the time of their keys.
	passed   []*twophase.Lock
	passedAt int64
	span     twophase.Span // of a read that has ended
	done     func(reply []byte)
}

var (
	replyDown    = resp.AppendError(nil, "CLUSTERDOWN")
	replyUnknown = resp.AppendError(nil, "UNKNOWN")
)

// ask takes a payload to the primary, and its neutral reply back. UNKNOWN stands for any loss.
func (p *partition) ask(payload []byte, op *operation, done func(reply []byte)) {
	p.submit(&request{Call: call.New(payload), op: op}, done)
}

func (p *partition) submit(r *request, done func(reply []byte)) {
	r.began, r.done = p.now, func(reply []byte) { p.send(func() { done(reply) }) }
	if !p.strikes("lost connections", 0.03) {
		p.send(func() { p.start(r) })
		return
	}
	r.done(replyUnknown)
	if r.done = func([]byte) {}; p.IntN(4) > 0 {
		p.after(p.lasting(p.anyDuration()), func() { p.start(r) })
	}
}

func (p *partition) clock() int64 { return origin + p.now.Milliseconds() + p.skew }

func (p *partition) visitor(r *request) *twophase.Visitor {
	return &twophase.Visitor{
		Call: &r.Call.Call, Step: r.Step, Met: r.LockedKey, Logged: r.Writes, Arrived: r.arrived, Now: p.clock(), ArrivedAfter: r.arrivedAfter, Level: settings.Level,
	}
}

func (p *partition) logEnd() clustermap.Seq {
	return p.machine.Applied(p.id).Seq + clustermap.Seq(len(p.tail))
}

// notePassage precedes the run of a call.
func (p *partition) notePassage(r *request) {
	records := p.machine.Blocks(p.id)
	if r.passed = nil; r.Kind != call.Command || r.PassesAfter == 0 {
		return
	}
	if passage := records.Passage(&r.Call.Call); passage != nil {
		r.passedAt = passage.Time()
		r.passed = slices.DeleteFunc(slices.Clone(records.Locks()), func(lock *twophase.Lock) bool {
			return !slices.ContainsFunc(slices.Collect(r.Keys()), lock.Covers)
		})
	}
}

func (p *partition) start(r *request) {
	m, reply := p.machine, &call.Reply{}
	r.arrived, r.arrivedAfter = cmp.Or(r.arrived, p.clock()), cmp.Or(r.arrivedAfter, p.logEnd())
	if p.strikes("failovers", 0.005) {
		p.failOver()
	}
	if m.prepare(p.id, r.Call); p.now < p.upAt || p.strikes("refusals", 0.01) {
		r.done(replyDown)
		return
	}
	verdict := twophase.Pass
	switch records := m.Blocks(p.id); {
	case p.gate.IsOpen(records, m.Applied(p.id).Seq):
	case !p.strikes("calls that miss the gate", 0.1):
		verdict = p.gate.Judge(records, p.visitor(r))
	case r.Step == nil && p.IntN(2) == 0:
		verdict = twophase.PassAhead
	}
	if r.PassesAfter = 0; verdict == twophase.PassAhead {
		r.PassesAfter, verdict = r.arrivedAfter, twophase.Pass
	}
	switch {
	case verdict == twophase.Hold:
		p.held = append(p.held, r)
	case verdict == twophase.Refuse:
		r.done(resp.AppendBulk(nil, (&twophase.Answer{Outcome: twophase.Locked}).AppendTrailer(nil)))
	case p.refusalOfHotBoard(r) != nil:
		r.done(p.refusalOfHotBoard(r))
	case !r.Writes && verdict == twophase.Pass:
		p.notePassage(r)
		p.end(r, m.read(p.id, p.clock(), r.Call, reply), reply)
	case !r.Writes || m.Admit(p.id, r.Call, p.clock(), reply):
		p.log(r)
	default:
		r.done(reply.Body)
	}
}

func (p *partition) log(r *request) {
	grant := ampleGrant
	if grant.StoppedAt = p.machine.Store().Partition(p.id).Settings().DiskGrant.StoppedAt; grant.StoppedAt != 0 {
		p.tail = append(p.tail, &request{Call: call.New(call.GrantPayload(grant)), done: func([]byte) {}})
	}
	r.entry, p.tail = call.Entry{Time: p.clock(), Seed: p.Uint32()}, append(p.tail, r)
	if r.Step != nil {
		p.gate.NoteLogged(p.logEnd(), p.visitor(r))
		p.reviewAfter(r)
	}
	delay := cmp.Or(p.commitTime, p.upTo(2*time.Millisecond))
	if p.strikes("slow commits", 0.005) {
		delay = p.lasting(p.anyDuration())
	}
	p.after(delay, func() {
		for range slices.Index(p.tail, r) + 1 {
			p.applyNext(true)
		}
	})
}

// applyNext applies an entry as its primary does, or else as a backup. The history must learn of every outcome all the same.
func (p *partition) applyNext(asPrimary bool) {
	r, reply := p.tail[0], &call.Reply{}
	p.tail = p.tail[1:]
	p.history.expire(p.id, r.entry.Time)
	defer p.history.expire(p.id, r.entry.Time)
	if !asPrimary {
		r.done(replyUnknown)
		if r.done = func([]byte) {}; r.Step != nil && r.Step.Kind != twophase.Decide {
			p.machine.apply(p.id, r.entry, r.Call, nil)
			return
		}
	}
	p.notePassage(r)
	retries := p.machine.Stats().Retries
	progress := p.machine.apply(p.id, r.entry, r.Call, reply)
	r.Repeats = p.machine.Stats().Retries > retries
	p.end(r, progress, reply)
}

func (p *partition) end(r *request, progress call.Progress, reply *call.Reply) {
	switch progress {
	case call.NeedsLog:
		p.log(r)
	case call.Finished, call.Stopped:
		if p.tracing {
			fmt.Printf("%12v p%d %s\n", p.now, p.id, describe(r.Call, reply.Body))
		}
		r.span = reply.Span
		p.history.observe(r, reply.Body)
		r.done(reply.Body)
		p.reviewAfter(r)
	default:
		p.counts["calls that meet a lock as they run"]++
		p.held = append(p.held, r)
	}
}

func (p *partition) reviewAfter(r *request) {
	if r.Step != nil && r.Step.Kind == twophase.Finish && len(p.held) > 0 {
		p.after(0, p.review)
	}
}

func (p *partition) review() {
	held := p.held
	p.held = nil
	p.gate.Review()
	slices.SortStableFunc(held, func(a, b *request) int { return cmp.Compare(p.visitor(a).Rank(), p.visitor(b).Rank()) })
	for _, r := range held {
		p.start(r)
	}
}

func (p *partition) failOver() {
	for range p.IntN(len(p.tail) + 1) {
		p.applyNext(false)
	}
	for _, r := range slices.Concat(p.tail, p.held) {
		r.done(replyUnknown)
	}
	if p.machine.Blocks(p.id) != nil && p.IntN(8) == 0 {
		p.counts["moves with records"]++
		p.machine.move(p.id)
	}
	*p = partition{world: p.world, id: p.id, upAt: p.now + p.lasting(p.anyDuration()), skew: p.Int64N(200) - 100}
}

// sweep is a node's tick. It reports whether the partition has anything left to settle.
func (p *partition) sweep() (busy bool) {
	records := p.machine.Blocks(p.id)
	p.sweeper.HoldsUp = p.gate.HoldsUp
	p.runErrands(p.sweeper.Visit(nil, records, func() bool { return p.now >= p.upAt }, p.now))
	p.sweeper.EndRound()
	p.history.checkAges(records)
	p.review()
	return records != nil || len(p.held)+len(p.tail) > 0
}

func (p *partition) runErrands(errands []twophase.Errand) {
	for _, errand := range errands {
		p.counts["errands of sweeps"]++
		p.partitionOf(errand.Slot).ask(errand.AppendPayload(nil, nil), nil, func(reply []byte) {
			if !resp.IsError(reply) {
				p.runErrands(errand.Next(new(answerIn(reply))))
			}
		})
	}
}

func valueOf(reply []byte) resp.Value { return must(resp.Decode(reply, resp.RESP3)) }

func answerIn(reply []byte) twophase.Answer { return must(twophase.ParseAnswer(valueOf(reply).Bytes)) }

func describe(c *call.Call, reply []byte) (text string) {
	if s := c.Step; s != nil {
		answer := answerIn(reply)
		kind := [...]string{"", "prepare", "decide", "give up", "finish", "forget"}[s.Kind]
		text, reply = fmt.Sprintf("%s %s slot %d round %d commit %t: %v ", kind, s.Attempt, s.Slot, s.Round, s.Commit, answer.Outcome), answer.Reply
	}
	for i := range c.Commands {
		text += fmt.Sprintf("%s", c.Commands[i].Args)
	}
	return fmt.Sprintf("%s %q", text, resp.Render(nil, reply, resp.RESP3))
}
