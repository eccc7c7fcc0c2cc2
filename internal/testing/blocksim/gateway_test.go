package blocksim

import (
	"fmt"
	"time"

	"lanternfall.example/tallow/internal/client/coordinator"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// A process has gateways that share their lines, and die together.
type process struct {
	name      int
	lines     coordinator.Lines
	crossings coordinator.Crossings
	boards    coordinator.Boards
	gateways  []*gateway
	dead      bool
}

// A gateway is the coordinator.Host of one transaction. It may die at any event.
type gateway struct {
	*world
	*process
	op   *operation
	done func(coordinator.Result)
	// committed says that one of its attempts has, and denied that its client has been told that none ever will.
	committed, denied bool
	// awaitsTurn says that earlier commands of its pipeline have yet to be sent, and isFollowed that later ones may have run.
	awaitsTurn, isFollowed bool
}

const errTimedOut command.Error = "CLUSTERDOWN timed out"

func (w *world) coordinate(op *operation, done func(coordinator.Result)) {
	g := &gateway{world: w, process: w.nextProcess(), op: op, done: done}
	var transaction *coordinator.Transaction
	transaction = coordinator.New(g, coordinator.Request{
		OnReady: g.joinPipeline(func() coordinator.Turn { return transaction.TakeTurn(true, w.IntN(4) > 0) }),
		User:    op.user, Watches: op.watches, Commands: op.commands, HidesOwnID: true, Lines: &g.lines, Crossings: &g.crossings, Boards: &g.boards, Interpreter: w.machine.interpret,
	})
	g.gateways, w.history.gateways[transaction] = append(g.gateways, g), g
	transaction.Start()
	if w.strikes("timeouts", 0.1) {
		g.After(w.lasting(w.anyDuration()), func() {
			transaction.Stop(errTimedOut)
			g.After(w.upTo(10*time.Millisecond), transaction.Abandon)
		})
	}
	w.history.transactions = append(w.history.transactions, transaction)
}

// joinPipeline returns nil unless the block is to wait for its turn.
func (g *gateway) joinPipeline(takeTurn func() coordinator.Turn) (onReady func()) {
	if !g.pipelines {
		return nil
	}
	if g.awaitsTurn, _ = coordinator.FitsPipeline(&command.Call{IsBlock: true, Watches: g.op.watches, Commands: g.op.commands}); !g.awaitsTurn {
		return nil
	}
	return func() {
		g.After(g.upTo(3*time.Millisecond), func() {
			waited := g.awaitsTurn
			if g.awaitsTurn = false; takeTurn() == coordinator.NotReady {
				g.awaitsTurn = waited
			}
		})
	}
}

// checkTurn has a block take effect only in its place in the pipeline (G8).
func (g *gateway) checkTurn(m *coordinator.Message) {
	if m.Kind != twophase.Decide && m.Kind != twophase.Peek {
		return
	}
	for _, transaction := range m.Transactions() {
		if owner := g.history.gateways[transaction]; owner.awaitsTurn || owner.isFollowed {
			g.fail("out of turn", "%v runs before the commands that precede it, or after those that follow it", owner.op)
		}
	}
}

func (w *world) nextProcess() *process {
	w.names++
	fresh := &process{name: w.names}
	if len(w.processes) == 0 {
		return fresh
	}
	p := &w.processes[w.IntN(len(w.processes))]
	if *p == nil || (*p).dead {
		*p = fresh
	}
	return *p
}

func (g *gateway) handle(event func()) {
	if !g.dead && g.strikes("dead gateways", 0.02/float64(len(g.gateways))) {
		g.dead = true
		for _, other := range g.gateways {
			other.Answer(coordinator.Result{Err: errTimedOut, InDoubt: true})
		}
	}
	if !g.dead {
		event()
	}
}

func (g *gateway) Now() time.Time                          { return time.UnixMilli(origin).Add(g.now) }
func (g *gateway) Era(clustermap.Slot) int64               { return 0 }
func (g *gateway) WhenServing(_ []byte, ready func(error)) { ready(nil) }

// NewID names the process, whose waiting Prepares a sweep turns away.
func (g *gateway) NewID(clustermap.Slot) []byte {
	g.names++
	return fmt.Appendf(nil, "%d-~0~%08d%d", g.Now().UnixMilli(), g.name, g.names)
}

func (g *gateway) After(delay time.Duration, event func()) {
	g.after(delay, func() { g.handle(event) })
}

func (g *gateway) Answer(result coordinator.Result) {
	if done := g.done; done != nil {
		g.done = nil
		g.history.checkResult(g, result)
		g.send(func() { done(result) })
	}
}

func (g *gateway) Forget(key, attempt []byte) {
	step := twophase.Step{Kind: twophase.Forget, Slot: clustermap.SlotOf(key), Attempts: [][]byte{attempt}}
	g.partitionOf(step.Slot).ask(step.AppendPayload(nil, nil), nil, func([]byte) {})
}

func (g *gateway) Send(m *coordinator.Message) {
	if _, err := g.machine.checker.Check(m.Payload, clustermap.SlotOf(m.Key)); err != nil {
		g.fail("wrong step", "a node would answer %v", err)
	}
	if g.checkTurn(m); m.Kind == twophase.Decide {
		g.history.deciding[string(m.Payload)] = m.Transactions()
	}
	if m.Kind == twophase.Peek {
		share, _ := g.machine.checker.Checked()
		g.peek(m, must(twophase.ReadOfPeek(share)))
		return
	}
	g.carry(m, false)
}

// peek has the history allow the block's serial reply as of its pivot's read.
func (g *gateway) peek(m *coordinator.Message, read []byte) {
	var standIn *operation
	if m.Slot == clustermap.SlotOf(g.op.commands[0].Key) {
		standIn = &operation{peeksFor: g.op}
	}
	r := &request{Call: call.New(read), op: standIn}
	g.partitionOf(m.Slot).submit(r, func(reply []byte) {
		g.handle(func() {
			if resp.IsError(reply) {
				m.Receive(coordinator.Delivery{Err: command.Error(resp.ErrorMessage(reply))})
				return
			}
			reply = twophase.AnswerPeek(reply, true, r.span)
			g.counts["peeks "+answerIn(reply).Outcome.String()]++
			m.Receive(coordinator.Delivery{Answer: valueOf(reply).Bytes})
		})
	})
}

func (g *gateway) carry(m *coordinator.Message, repeated bool) {
	g.partitionOf(m.Slot).ask(m.Payload, nil, func(reply []byte) {
		g.handle(func() {
			err := command.Error(resp.ErrorMessage(reply))
			switch repeated := repeated || err.Refusal() == command.InDoubt; {
			case err == "":
				m.Receive(coordinator.Delivery{Answer: valueOf(reply).Bytes, Repeated: repeated})
			case err.Refusal() != command.NotRefused && g.IntN(3) > 0:
				g.carry(m, repeated)
			default:
				m.Receive(coordinator.Delivery{Err: err, Repeated: repeated})
			}
		})
	})
}
