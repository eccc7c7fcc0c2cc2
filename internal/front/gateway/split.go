package gateway

import (
	"bytes"
	"context"
	"fmt"
	"strings"

	"lanternfall.example/tallow/internal/base/buffers"
	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/data/idtable"
	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/proto/resp"
)

// splits reports whether a command whose keys span slots is sent in parts. One under
// IFVERSION or STRICT is not: its other parts would run whatever became of the first.
func splits(parsed *command.Command) bool {
	return parsed.Spec.Merge != command.NoMerge && !parsed.HasVersion && !parsed.Strict
}

// A split is a command that is sent as one part for each slot. It gathers their replies.
type split struct {
	whole *conn.Call
	// ctx gives a claim and the parts one timeout together. Release ends it, if it is the split's own.
	ctx     context.Context
	release context.CancelFunc
	spec    *command.Spec
	// These two are kept until the parts are sent.
	command command.Command
	parts   []command.Part

	due      int
	values   []driver.Reply // of MGET, by position
	reserved int            // their bytes
	count    int64          // of DEL, UNLINK and EXISTS
	changed  bool           // some part of a write has taken effect, or may have
	err      error
}

func (h *handler) runSplit(op *conn.Call, parsed *command.Command) {
	parts, err := parsed.PartsBySlot()
	s := &split{whole: op, ctx: h.conn.Waiting(), release: func() {}, spec: parsed.Spec, command: *parsed, parts: parts}
	switch {
	case err != nil:
		op.Refuse(err.Error())
	case h.shed(op, parts[0].Slot, parsed.Writes()):
	case !op.Span(parsed.Writes()):
	case parsed.RequestID != nil:
		h.claimAndSend(s, parsed.RequestID)
	default:
		h.sendParts(s, nil)
	}
}

// claimAndSend binds a split command's request ID to its first key and all its arguments, as a node
// would, by a block that changes nothing. It then sends the parts under an ID by which a retry finds each
// one's stored reply. That is another ID, since the client's may serve other commands on the other keys.
// It carries the client's for the feeds, once the claim has shown that the cluster takes such IDs.
func (h *handler) claimAndSend(s *split, requestID []byte) {
	id, err := requestid.Parse(bytes.Clone(requestID))
	if err != nil {
		s.whole.Refuse("ERR " + err.Error())
		return
	}
	s.command.Args = cloneArgs(s.command.Args)
	args := s.command.Args[1:]
	whole := idtable.NewRequest(id, args[0], 0, resp.AppendCommand([]byte(s.spec.Name), args...))
	partsID := id.Renamed(fmt.Appendf(nil, "%x", whole.Digest))
	s.ctx, s.release = context.WithTimeout(s.ctx, h.client.Timeout())
	var claimUnder func(claimID, sentID []byte)
	claimUnder = func(claimID, sentID []byte) {
		claim := h.conn.NewPart(func(claim *conn.Call) {
			defer claim.Release()
			switch err := claim.Err(); {
			case err == nil:
				h.sendParts(s, [][]byte{[]byte("ONCE"), sentID})
			case len(claimID) > len(id.Text) && strings.HasPrefix(err.Error(), "ERR invalid request ID"): // the cluster is below clustermap.Level7
				claimUnder(id.Text, partsID)
			default:
				s.release()
				s.whole.Refuse(err.Error())
			}
		})
		h.stream.AsPatientAs(s.whole.Turn).SendMulti(s.ctx, h.startPart(claim, s.parts[0].Slot, sizeOf(args), true),
			driver.Command{"ONCE", claimID, "EXISTS", args[0]}, driver.Command{"ECHO", whole.Fingerprint})
	}
	claimUnder(requestid.WithOrigin(id.Text, id.Text), requestid.WithOrigin(partsID, id.Text))
}

// startPart starts one of a split command's calls, and returns what finishes it.
func (h *handler) startPart(op *conn.Call, slot clustermap.Slot, size int, write bool) driver.Receiver {
	op.Slot = slot
	op.Start(size, write)
	return h.relay(op)
}

func cloneArgs(args [][]byte) [][]byte {
	clones := make([][]byte, len(args))
	for i, arg := range args {
		clones[i] = bytes.Clone(arg)
	}
	return clones
}

func (h *handler) sendParts(s *split, wrapper [][]byte) {
	whole, parts := s.command, s.parts
	if s.spec.Merge == command.MergeValues {
		s.values = make([]driver.Reply, whole.KeyCount())
	}
	s.due, s.command, s.parts = len(parts), command.Command{}, nil
	stream := h.limitStart(h.stream, s.whole).AsPatientAs(s.whole.Turn)
	for _, part := range parts {
		op, args := h.conn.NewPart(func(op *conn.Call) { s.take(part.Keys, op) }), whole.ArgsFor(part.Keys...)
		stream.Send(s.ctx, h.startPart(op, part.Slot, sizeOf(args), s.whole.Write), wrapper, s.spec.Name, args[1:])
	}
}

// take adds the answer to one part.
func (s *split) take(positions []int, op *conn.Call) {
	reply, err := driver.Reply(op.Reply.Body), op.Err()
	s.changed = s.changed || s.spec.Is(command.Write) && (err == nil || isUnknown(err))
	switch {
	case err != nil:
		s.err = err
	case s.values == nil:
		count, _ := reply.Int() // MSET's OK counts for nothing
		s.count += count
	case s.whole.Reserve(len(reply)):
		s.reserved += len(reply)
		for i, value := range reply.Clone().All() {
			s.values[positions[i]] = value
		}
	default:
		s.err = command.ErrNoMemoryForReply
	}
	op.Release()
	s.due--
	if s.due == 0 {
		s.answer()
	}
}

func isUnknown(reply error) bool { return command.Error(reply.Error()).Refusal() == command.InDoubt }

func (s *split) answer() {
	op := s.whole
	s.release()
	op.Unreserve(s.reserved)
	switch {
	case s.err != nil && s.changed && !isUnknown(s.err):
		op.Refuse(string(driver.ErrUnknown) + " the command was applied to only some of its slots: " + s.err.Error())
	case s.err != nil:
		op.Refuse(s.err.Error())
	case s.spec.Merge == command.MergeOK:
		op.Answer(resp.AppendOK(op.Reply.Body))
	case s.spec.Merge == command.MergeSum:
		op.Answer(resp.AppendInt(op.Reply.Body, s.count))
	default:
		wire := buffers.Grow(resp.AppendCommandHeader(op.Reply.Body, len(s.values)), s.reserved)
		for _, value := range s.values {
			wire = append(wire, value...)
		}
		op.AnswerRendered(wire)
	}
}
