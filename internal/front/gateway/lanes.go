package gateway

import (
	"context"
	"slices"
	"strconv"
	"sync"
	"time"

	"lanternfall.example/tallow/internal/base/stages"
	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/copies"
	"lanternfall.example/tallow/internal/data/changes"
	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/front/keeper"
	"lanternfall.example/tallow/internal/front/pipeline"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// This file gives a connection's reads of a hot sorted set to the gateway's copy, and with them its updates that have request IDs.

const (
	// laneMemory is how long after its last read a connection's updates go by way of the copy.
	laneMemory = time.Second
	// longestUpdate is the size of the largest that does, since all share one stream.
	longestUpdate = 1 << 10

	errPassed command.Error = "UNKNOWN this read was lost, and a later update of its connection may have run"
)

var zincrby = command.Lookup([]byte("zincrby"))

// A lane is one connection's side of one copy. It implements keeper.Client.
type lane struct {
	copies.Lane[handedBack]
	handler *handler
	copy    *keeper.Copy
	sent    keeper.Sent
	readAt  time.Duration
	// waiting counts the commands that have chosen the lane, and still wait in their pipeline. A new lane would know nothing of them.
	waiting int
}

// A handedBack is a call, with its error if it has ended.
type handedBack struct {
	op  *conn.Call
	err error
}

// A feeding is what another copy asks of this one. It is zero for any other command.
type feeding struct {
	pull *changes.Cursor
	page *changes.PageRequest
}

func wayOf(c *keeper.Copy) pipeline.Way { return pipeline.Way(2 * c.Number) }

func (h *handler) laneAt(c *keeper.Copy) *lane {
	if at := slices.IndexFunc(h.lanes, func(l *lane) bool { return l.copy == c }); at >= 0 {
		return h.lanes[at]
	}
	h.lanes = slices.DeleteFunc(h.lanes, func(l *lane) bool { return !l.isRecent() && l.waiting == 0 && l.IsEmpty() })
	h.lanes = slices.Insert(h.lanes, 0, &lane{handler: h, copy: c})
	return h.lanes[0]
}

func (l *lane) isRecent() bool { return l.handler.conn.Now()-l.readAt < laneMemory }

// runAtCopy reports whether it has taken care of a command. If not, that has not been started.
func (h *handler) runAtCopy(op *conn.Call, parsed *command.Command, slot clustermap.Slot) bool {
	if parsed.Spec == zincrby {
		return h.updateAtCopy(op, parsed, slot)
	}
	held, asked := h.gateway.copies.Find(parsed), feeding{}
	if parsed.Spec == command.ZPage && string(parsed.Args[4]) != copies.Auditor {
		members, isNamed := copies.MembersWanted(parsed.Args[4])
		if page, ok := changes.ParsePageRequest(parsed.Args[2], parsed.Args[3], parsed.Args[5], parsed.Args[6]); ok && isNamed && parsed.SuitsCopy() {
			held, asked.page = h.gateway.copies.FindSource(parsed.Key, members), new(page)
		}
		if held == nil && !copies.IsFarewell(parsed.Args[4]) || !h.gateway.copies.turns.Admits(parsed, h.conn.Now()) {
			op.Refuse(copies.ErrBusy.Error()) // a backup has more time for a fill than the primary
			return true
		}
	}
	if held == nil {
		return false
	}
	l, way, kind := h.laneAt(held), wayOf(held), copies.UnsureRead
	if parsed.Spec == command.ZChanges {
		cursor, err := changes.ParseCursor(parsed.Args[2], parsed.Args[3])
		if err != nil {
			return false
		}
		asked.pull = new(cursor)
	}
	if asked != (feeding{}) {
		way++ // those keep no order with other reads
	} else if parsed.Spec.Is(command.Brief) || op.PageBytes > 0 {
		kind = copies.SureRead
	}
	count := h.client.PartitionCount()
	if l.readAt = h.conn.Now(); count == 0 || !l.Takes(kind) || !op.TakeWay(slot.Partition(count), way) {
		h.gateway.copies.NoteBypassed()
		return false
	}
	if asked.pull == nil && op.MustShed(slot, func(clustermap.Slot) bool { return false }) { // a full partition is no obstacle
		op.Shed()
		return true
	}
	if op.Admit(slot, slot.Partition(count)) == command.NotRefused {
		l.start(op, parsed, kind, asked)
	}
	return true
}

// updateAtCopy leaves out a plain write, whose deadlines are its own and can't be kept in a stream that all share.
func (h *handler) updateAtCopy(op *conn.Call, parsed *command.Command, slot clustermap.Slot) bool {
	at := slices.IndexFunc(h.lanes, func(l *lane) bool { return l.copy.Key == string(parsed.Key) })
	if at < 0 || parsed.RequestID == nil || parsed.IDWatch != 0 || parsed.HasVersion || h.conn.Tagged() || sizeOf(parsed.Args) > longestUpdate {
		return false
	}
	l, partition := h.lanes[at], slot.Partition(h.client.PartitionCount())
	if !l.isRecent() || h.conn.Pipeline().HasPlainWrite() || !l.Takes(copies.Write) || !l.copy.TakesWrites() || !op.TakeWay(partition, wayOf(l.copy)) {
		return false
	}
	if !h.shed(op, slot, true) && op.Admit(slot, partition) == command.NotRefused {
		l.start(op, parsed, copies.Write, feeding{})
	}
	return true
}

func (l *lane) start(op *conn.Call, parsed *command.Command, kind copies.Kind, asked feeding) {
	op.Payload = parsed.AppendPayload(op.Payload)
	if kind == copies.SureRead { // an update may pass it, so its reply must need no memory even if it is relayed
		op.PageBytes = 0
		op.Assure()
	}
	if op.Start(len(op.Payload), kind == copies.Write); op.Pass(kind == copies.SureRead) {
		l.submit(op, kind, asked)
		return
	}
	l.waiting++
	op.Resume = func(refusal error) {
		if l.waiting--; refusal != nil {
			l.handler.relay(op).Receive(nil, refusal)
		} else {
			l.submit(op, kind, asked)
		}
	}
}

func (l *lane) submit(op *conn.Call, kind copies.Kind, asked feeding) {
	seat, isTaken := l.Enter(kind)
	submitted := keeper.Command{Request: &op.Request, Client: l, Seat: seat, Pull: asked.pull, Page: asked.page}
	if kind == copies.Write { // it counts as under way, or an overload would go unseen
		submitted.Sender, submitted.Note = l.handler.conn.Session().Sender(), l.handler.relay(op)
	}
	if isTaken {
		l.copy.Submit(submitted)
	} else {
		l.HandBack(submitted)
	}
}

// expireAtCopy reports whether a call may still be at its copy. If so, that gives up all the connection's.
func (h *handler) expireAtCopy(op *conn.Call) bool {
	at := slices.IndexFunc(h.lanes, func(l *lane) bool { return wayOf(l.copy) == op.Way()&^1 })
	if at < 0 || !h.lanes[at].HoldsAny() {
		return false
	}
	h.lanes[at].copy.GiveUp(h.lanes[at])
	return true
}

func callOf(request *call.Request) *conn.Call { return request.Owner.(*conn.Call) }

// Link implements keeper.Client, as do the next seven.
func (l *lane) Link() *driver.Client { return l.handler.client }

func (l *lane) Place() *copies.Place { return &l.Lane.Place }

func (l *lane) Sent() *keeper.Sent { return &l.sent }

func (l *lane) Answered(read keeper.Command) { l.drainIf(l.Finish(read.Seat)) }

func (l *lane) HandBack(c keeper.Command) {
	uncount(c, false)
	l.drainIf(l.Lane.HandBack(c.Seat, handedBack{op: callOf(c.Request)}, copies.Relay))
}

func (l *lane) Forward(write keeper.Command, stream driver.Caller, done driver.Receiver) {
	op := callOf(write.Request)
	stream.SetSender(write.Sender)
	decodeAnd(op, done, func(parsed *command.Command) { stream.Forward(context.Background(), done, parsed, op.Slot) })
}

func (l *lane) Wrote(write keeper.Command, reply driver.Reply, err error) {
	op, fate := callOf(write.Request), copies.Refused
	if uncount(write, err == nil); !l.BreaksStream(err) {
		l.drainIf(l.Finish(write.Seat))
		op.Finish(scoreOrError(op.Reply.Body, reply, err))
		return
	}
	switch asReply(err).Refusal() {
	case command.OutOfTurn, command.Overloaded: // perhaps for another's sake
		fate = copies.Relay
	case command.InDoubt:
		fate = copies.InDoubt
	default:
	}
	l.drainIf(l.Lane.HandBack(write.Seat, handedBack{op, err}, fate))
}

func (*lane) BreaksStream(err error) bool {
	if err == nil {
		return false
	}
	refusal := asReply(err).Refusal()
	return refusal != command.NotRefused && refusal != command.Withheld
}

func uncount(c keeper.Command, isServed bool) {
	if counted, is := c.Note.(*relay); is {
		counted.admission.remove(counted, isServed)
	}
}

// scoreOrError appends the neutral form of an update's reply, which may have come in either protocol.
func scoreOrError(dst []byte, reply driver.Reply, err error) []byte {
	var score float64
	if err == nil {
		item, _ := resp.ParseItem(reply)
		score, err = strconv.ParseFloat(string(item.Bytes), 64)
	}
	if err != nil {
		return resp.AppendError(dst, asReply(err).Error())
	}
	return resp.AppendDouble(dst, score)
}

func (l *lane) drainIf(isDue bool) {
	if isDue {
		l.handler.conn.Post(func() { l.Drain(l.conclude) })
	}
}

func (l *lane) conclude(back handedBack, fate copies.Fate) {
	h, op := l.handler, back.op
	op.Trace.Enter(stages.Nodes)
	relay := h.relay(op)
	done := driver.Callback(func(reply driver.Reply, err error) {
		l.Leave()
		relay.Receive(reply, err)
	})
	switch fate {
	case copies.Relay:
		decodeAnd(op, done, func(parsed *command.Command) { h.forward(op, parsed, done) })
	case copies.Passed:
		done(nil, errPassed)
	case copies.OutOfTurn:
		done(nil, command.ErrOutOfTurn)
	case copies.Refused, copies.InDoubt:
		done(nil, back.err)
	}
}

var decoders = sync.Pool{New: func() any { return new(command.Call) }}

// decodeAnd sends the command in a call's payload.
func decodeAnd(op *conn.Call, done driver.Receiver, send func(*command.Command)) {
	decoded := decoders.Get().(*command.Call)
	defer decoders.Put(decoded)
	if err := decoded.Decode(op.Payload); err != nil {
		done.Receive(nil, err)
		return
	}
	parsed := &decoded.Commands[0]
	parsed.RequestID = decoded.RequestID
	send(parsed)
}
