package serve

import (
	"bytes"
	"slices"
	"testing"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// A lockingPrimary's Machine only takes and frees locks. All its requests share one connection of Tallow's own client.
type lockingPrimary struct {
	*testPrimary
	records  *twophase.Records
	refusals call.Refusals
	number   uint64
}

func newLockingPrimary() *lockingPrimary {
	p := &lockingPrimary{testPrimary: newTestPrimary()}
	p.r.host.Machine, p.r.host.tuning.Stack = p, twophase.MostStacked // as in a long line
	p.fixture.SetLevels(clustermap.NewestLevel, clustermap.NewestLevel)
	return p
}

func (p *lockingPrimary) Blocks(clustermap.PartitionID) *twophase.Records { return p.records }

func (*lockingPrimary) Prepare(_ clustermap.PartitionID, c *call.Call, _ func()) bool {
	return c.Kind == call.Grant || c.Decode() == nil
}

func (p *lockingPrimary) Apply(_ clustermap.PartitionID, e *call.Entry, c *call.Call, _ *call.Reply, _ *call.Slice) (call.Progress, error) {
	switch {
	case c.Kind == call.Command && c.PopName != nil:
		p.records = p.records.WithLock(twophase.NewLock(c.Payload, &c.Call, twophase.StepOfPop(&c.Call), twophase.Terms{Version: uint64(e.Seq), Settings: clustermap.Settings{Level: p.r.LoggedLevel()}}))
	case c.Step == nil:
	case c.Step.Kind == twophase.Prepare:
		lock := twophase.NewLock(c.Payload, &c.Call, c.Step, twophase.Terms{Version: uint64(e.Seq), Settings: clustermap.Settings{Level: clustermap.NewestLevel}})
		lock.Seq = e.Seq
		p.records = p.records.WithLock(lock)
	default:
		lock := p.records.LockOf(c.Step)
		if lock != nil && !c.Step.Commit {
			for _, later := range p.records.Over(lock) {
				p.records = p.records.WithoutLock(later)
			}
		}
		p.records = p.records.WithoutLock(lock)
	}
	return call.Finished, nil
}

// send starts a request in the run of another, or in one of its own.
func (p *lockingPrimary) send(payload []byte, write bool, after *call.Request) *call.Request {
	p.number++
	turn := call.Turn{Refusals: &p.refusals, Number: p.number, Since: p.number, Declared: true, InRuns: true}
	if after != nil {
		turn.Since = after.Since
	}
	request := &call.Request{Write: write, Behind: true, Conn: 1, Turn: turn, Payload: payload}
	p.r.host.Submit(request)
	return request
}

func blockOf(line string) *command.Block {
	var block command.Block
	for part := range bytes.SplitSeq([]byte(line), []byte(";")) {
		cmd, _ := command.Parse(bytes.Fields(part))
		_ = block.Add(cmd)
	}
	return &block
}

func (p *lockingPrimary) do(line string, after *call.Request) *call.Request {
	block := blockOf(line)
	return p.send(block.AppendPayload(nil), block.Writes(), after)
}

func (p *lockingPrimary) lockWallet(attempt string, age int64) *call.Request {
	step := twophase.Step{Kind: twophase.Prepare, Attempt: []byte("1-" + attempt), Wait: true, Age: age}
	return p.send(step.AppendPayload(nil, blockOf("INCR wallet")), true, nil)
}

func (p *lockingPrimary) unlock(attempt string) *call.Request {
	step := twophase.Step{Kind: twophase.Finish, Attempt: []byte("1-" + attempt)}
	return p.send(step.AppendPayload(nil, nil), true, nil)
}

func (p *lockingPrimary) expectEnded(t *testing.T, want ...*call.Request) {
	t.Helper()
	numbers := func(requests []*call.Request) (numbers []uint64) {
		for _, request := range requests {
			numbers = append(numbers, request.Number)
		}
		return numbers
	}
	if p.run(4*stepTime, func() {}); !slices.Equal(p.ended, want) {
		t.Fatalf("requests %v have ended, want %v", numbers(p.ended), numbers(want))
	}
	p.ended = nil
}

func TestOnlyItsOwnRunWaitsBehindALockedKey(t *testing.T) {
	p := newLockingPrimary()
	prepare, write := p.lockWallet("a", 1), p.do("INCR wallet", nil)
	behind, other := p.do("INCR board", write), p.do("INCR board", nil)
	p.expectEnded(t, prepare, other)
	read := p.do("GET wallet", nil)
	p.r.admission.holdAgain(nil) // which puts the runs together again
	p.expectEnded(t, p.do("INCR board", other))
	p.expectEnded(t, p.unlock("a"), write, behind, read)
}

func TestLockedKeyGoesToPlainCallsAndThenToTheOldestBlock(t *testing.T) {
	p := newLockingPrimary()
	p.expectEnded(t, p.lockWallet("first", 5))
	young, old, read := p.lockWallet("young", 9), p.lockWallet("old", 7), p.do("GET wallet", nil)
	p.expectEnded(t)
	finish, newcomer := p.unlock("first"), p.lockWallet("newcomer", 8)
	p.expectEnded(t, finish, read, old)
	p.expectEnded(t, p.unlock("old"), newcomer)
	p.expectEnded(t, p.unlock("newcomer"), young)
}

// In a stoppingPrimary's Machine every command uses the wallet without naming it, and stops the log if that is locked.
type stoppingPrimary struct {
	*lockingPrimary
	stopped bool
	stops   int
}

func (*stoppingPrimary) LoadAhead(call.Upcoming) bool { return true }

func (p *stoppingPrimary) Admit(_ clustermap.PartitionID, c *call.Call, _ int64, _ *call.Reply) bool {
	if p.stopped && c.Unapplied == p.r.lead.restartedAt-p.r.Applied() {
		c.Grant = call.GrantPayload(clustermap.DiskGrant{})
	}
	return true
}

func (p *stoppingPrimary) Apply(id clustermap.PartitionID, e *call.Entry, c *call.Call, reply *call.Reply, s *call.Slice) (call.Progress, error) {
	switch {
	case c.Kind == call.Grant:
		p.stopped = false
	case p.stopped:
	case c.Step == nil && p.records.HasLocks():
		p.stopped, c.LockedKey = true, []byte("wallet")
		p.stops++
		return call.OverGrant, nil
	default:
		return p.lockingPrimary.Apply(id, e, c, reply, s)
	}
	return call.Finished, nil
}

func TestFinishPassesTheWritesThatHaveStoppedTheLogAtItsLock(t *testing.T) {
	for writes := 1; writes <= 3; writes++ {
		p := &stoppingPrimary{lockingPrimary: newLockingPrimary()}
		p.r.host.Machine = p
		p.expectEnded(t, p.lockWallet("a", 1))
		var stopped []*call.Request
		for range writes {
			stopped = append(stopped, p.do("INCR other", nil))
		}
		finish := p.unlock("a")
		p.run(20*stepTime, func() {})
		p.expectEnded(t, append([]*call.Request{finish}, stopped...)...)
		if p.stops != 1 {
			t.Errorf("%d writes stopped the log %d times for one lock", writes, p.stops)
		}
	}
}

// In a scriptingPrimary's Machine every script reads the wallet without naming it.
type scriptingPrimary struct{ *lockingPrimary }

func (*scriptingPrimary) LoadAhead(call.Upcoming) bool { return true }

func (p *scriptingPrimary) Apply(id clustermap.PartitionID, e *call.Entry, c *call.Call, reply *call.Reply, s *call.Slice) (call.Progress, error) {
	if c.Step == nil && c.Commands[0].Spec.Is(command.RunsScript) && p.records.HasLocks() {
		c.LockedKey = []byte("wallet")
		return call.Locked, nil
	}
	return p.lockingPrimary.Apply(id, e, c, reply, s)
}

func TestLoggedReadWaitsForALockAheadOfItsPipeline(t *testing.T) {
	p := &scriptingPrimary{newLockingPrimary()}
	p.r.host.Machine = p
	p.expectEnded(t, p.lockWallet("a", 1))
	first := p.do("INCR other", nil)
	script, last, stranger := p.do("EVAL_RO script 1 other", first), p.do("INCR other", first), p.do("INCR board", nil)
	p.run(20*stepTime, func() {})
	p.expectEnded(t, first, stranger)
	finish := p.unlock("a")
	p.run(20*stepTime, func() {})
	p.expectEnded(t, finish, script, last)
	if script.Outcome != call.Done {
		t.Errorf("the script's outcome is %v", script.Outcome)
	}
}

func TestOnlyFinishesTravelWithoutNewsOfCommits(t *testing.T) {
	step := func(kind twophase.Kind) []byte { return (&twophase.Step{Kind: kind}).AppendPayload(nil, nil) }
	for i, payload := range [][]byte{step(twophase.Finish), step(twophase.Prepare), blockOf("INCR wallet").AppendPayload(nil), nil} {
		if follows := (application{}).FollowsClosely(payload); follows != (i == 0) {
			t.Errorf("%q follows closely: %t", payload, follows)
		}
	}
}
