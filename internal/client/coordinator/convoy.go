package coordinator

import (
	"errors"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// A convoy is the Host of a block that has the commands of several transactions, its riders, one after another. All of
// those began before it, and none is answered until it has ended, so that order is as good as any.
// If it fails and has changed nothing, it is halved or each rider goes on alone, so a rider meets only errors of its own.
type convoy struct {
	Host
	line   *line
	block  *Transaction
	riders []*Transaction
}

// riderPatience is how long a convoy may go on once a rider's time is over. In an overload the oldest would otherwise stop each in turn.
const riderPatience = 100 * time.Millisecond

// No client sees these.
var (
	errNextConvoy = errors.New("left for the next convoy")
	errGoAlone    = errors.New("these blocks can't run together")
)

// depart starts the line's next convoy.
func (l *line) depart() {
	riders := l.takeRiders()
	if l.convoy = nil; len(riders) == 0 {
		return
	}
	oldest := riders[0]
	request := Request{HidesOwnID: true, Crossings: oldest.Crossings, Interpreter: oldest.Interpreter}
	for _, rider := range riders {
		request.Commands = append(request.Commands, rider.Commands...)
	}
	c := &convoy{Host: l.host, line: l, riders: riders}
	l.convoy, c.block = c, New(c, request)
	c.block.convoy, c.block.age = c, oldest.age
	for key := range c.block.keysToLock {
		if l.contended[xxh3.Hash(key)] {
			c.block.addContended(clustermap.SlotOf(key), key)
		}
	}
	c.block.tryAgain()
}

// isTooWide reports whether the block would wait its turn at more slots than it has riders, which are then quicker side by side.
func (c *convoy) isTooWide() bool {
	const pair = 2
	return len(c.block.contended) > max(len(c.riders), pair)
}

// shrinksFor halves a convoy that has been refused for its size, and reports whether it has.
// The oldest rider always stays, so only one that is too large by itself goes on alone.
func (c *convoy) shrinksFor(reply []byte) bool {
	if len(c.riders) == 1 || command.RefusalIn(reply) != command.Withheld || c.block.mayHaveWritten() {
		return false
	}
	return c.cut(max(len(c.block.Commands)/2, len(c.riders[0].Commands)))
}

// cut keeps only the riders that lie wholly within the block's first commands, and reports whether there is one.
func (c *convoy) cut(commands int) bool {
	riders, commands := c.ridersWithin(commands)
	if riders == 0 {
		return false
	}
	for _, rider := range c.riders[riders:] {
		rider.alight(Result{Err: errNextConvoy})
	}
	c.riders, c.block.Commands, c.line.room = c.riders[:riders], c.block.Commands[:commands], riders
	return true
}

func (c *convoy) endsRider(commands int) bool {
	_, whole := c.ridersWithin(commands)
	return whole == commands
}

func (c *convoy) ridersWithin(mostCommands int) (riders, commands int) {
	for ; riders < len(c.riders) && commands+len(c.riders[riders].Commands) <= mostCommands; riders++ {
		commands += len(c.riders[riders].Commands)
	}
	return riders, commands
}

// Transactions returns those for which the message's attempt is made, in the order in which they take effect.
func (m *Message) Transactions() []*Transaction {
	t := m.share.attempt.Transaction
	if t.convoy == nil {
		return []*Transaction{t}
	}
	return t.convoy.riders
}

// Host returns the transaction's own host. While it rides in a convoy, another's may send the messages.
func (t *Transaction) Host() Host { return t.host }

// Answer gives each rider its part of the block's result.
func (c *convoy) Answer(result Result) {
	if resp.IsError(result.Reply) {
		result = Result{Err: command.Error(resp.ErrorMessage(result.Reply)), InDoubt: c.block.mayHaveWritten()}
	}
	replies, _ := resp.ArrayElements(result.Reply)
	for _, rider := range c.riders {
		if result.Err == nil {
			result.Reply, replies = rider.cutReply(replies)
		}
		rider.alight(result)
	}
	c.line.learn(c.block.contended)
	c.line.depart()
}

// alight takes a rider's result to its own host.
func (t *Transaction) alight(result Result) {
	t.host.After(0, func() {
		if t.line = nil; result.Err == nil || result.InDoubt && !broken.Rule("C1 the riders of a convoy in doubt go on alone") {
			t.effect = decided
			t.answer(result)
			return
		}
		t.effect, t.goesAlone = unchanged, !errors.Is(result.Err, errNextConvoy)
		t.retry(0)
	})
}

// cutReply takes the transaction's reply from the front of some commands' replies.
func (t *Transaction) cutReply(replies []byte) (own, rest []byte) {
	rest = replies
	for range t.Commands {
		_, rest, _ = resp.CutValue(rest)
	}
	if !t.Bare {
		own = resp.AppendArray(nil, len(t.Commands))
	}
	return append(own, replies[:len(replies)-len(rest)]...), rest
}

// leaveLine is for a transaction that has been stopped. If a convoy has taken it, that is stopped too after some patience.
func (t *Transaction) leaveLine(patience time.Duration) {
	l := t.line
	if l.withdraw(t) || broken.Rule("C1 a rider is refused while its convoy goes on") {
		t.effect = unchanged
		t.answer(Result{Err: t.stoppedBy})
		return
	}
	l.host.After(patience, func() {
		if l.convoy != nil && slices.Contains(l.convoy.riders, t) {
			l.convoy.block.Stop(errNextConvoy)
		}
	})
}
