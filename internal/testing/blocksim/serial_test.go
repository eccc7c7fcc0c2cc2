package blocksim

import (
	"bytes"
	"slices"
	"strconv"
	"time"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// A run is one place in the serial history: that of an operation, or of a ticket's expiry.
type run struct {
	op      *operation
	expires string
	// attempt is set for a block with open shares, and isPeek for the read at the pivot of one that takes no locks.
	attempt []byte
	isPeek  bool
	// isAhead says that it has run ahead of open shares. Such a call, and such a block, finds its tickets as they are at its time.
	isAhead bool
	// time is what its commands read as that.
	time int64
	// reply is the serial history's. Once it isKnown to have been given, no call that goes before may change it.
	reply   []byte
	isKnown bool
	// at is when it was placed. Its entries begin at seq, so that keys get the same versions if the history runs again.
	at  time.Duration
	seq clustermap.Seq
}

// The entries of a run are far from the next one's, which leaves room for calls that go between.
const runsApart, passersApart = 1 << 20, 1 << 10

// place adds a request's run to the history: at the end, or else before the first block that the request has run ahead of.
func (h *history) place(r *request, next *run) {
	if next.at = h.now; next.op != nil {
		next.op.runs = append(next.op.runs, next)
	}
	if r.passed != nil {
		h.counts["calls that run ahead of open shares"]++
		next.isAhead, next.time = true, r.passedAt
	}
	before := slices.IndexFunc(h.runs, func(other *run) bool {
		return other.attempt != nil && slices.ContainsFunc(r.passed, func(lock *twophase.Lock) bool { return bytes.Equal(lock.Attempt, other.attempt) })
	})
	if before < 0 {
		next.seq = (h.machine.Applied(serialPartition).Seq/runsApart + 1) * runsApart
		h.runs = append(h.runs, next)
		h.perform(next)
		return
	}
	h.counts["calls that go before a decided block"]++
	if passed := h.runs[before]; passed.at < r.began {
		h.fail("stale", "%v runs ahead of %v, which was decided before it began", next.op, passed.op)
	}
	if next.seq = passersApart; before > 0 {
		next.seq += h.runs[before-1].seq
	}
	h.runs = slices.Insert(h.runs, before, next)
	h.machine.empty(serialPartition)
	clear(h.deadlines)
	clear(h.expiredAt)
	for _, again := range h.runs {
		h.perform(again)
	}
	for _, later := range h.runs[before:] {
		if later.op != nil {
			h.checkGiven(later.op, next)
		}
	}
}

// checkGiven follows a call that has gone before an operation. One that only reads may have several runs, and any of them may account for a reply.
func (h *history) checkGiven(op *operation, passer *run) {
	for _, reply := range op.given {
		if !slices.ContainsFunc(op.runs, func(r *run) bool { return bytes.Equal(r.reply, reply) }) {
			h.fail("not serializable", "%v has had the reply %v, which %v changes by going before it", op, valueOf(reply), passer.op)
		}
	}
}

func (h *history) perform(r *run) {
	h.machine.apply(serialPartition, call.Entry{Position: clustermap.Position{Seq: r.seq}, Time: origin}, call.New(nil), nil)
	op := r.op
	if op == nil {
		h.expireBy(r.expires, r.time)
		return
	}
	for _, cmd := range op.commands {
		for key := range keysOf(&cmd) {
			if r.attempt != nil || r.isAhead && !r.isPeek {
				h.expireBy(string(key), r.time)
			}
		}
	}
	if h.seesTwoTimes(op) {
		if r.reply = nil; !r.isPeek {
			h.fail("two times", "%v finds tickets that expire at %v, after those of %v have", op, h.deadlines, h.expiredAt)
		}
		return
	}
	if want := h.outcomeOf(op); !r.isKnown {
		r.reply = want
	} else if !bytes.Equal(r.reply, want) && !h.mayFailEitherWay(op, r.reply) {
		h.fail("not serializable", "%v has the reply %v, and in the serial history %v", op, valueOf(r.reply), valueOf(want))
	}
	for _, cmd := range op.commands {
		if args := cmd.Args; len(args) == 5 && string(args[3]) == "PX" {
			h.deadlines[string(args[1])] = r.time + must(strconv.ParseInt(string(args[4]), 10, 64))
		}
	}
}

// expireBy deletes a ticket if its deadline has come at some time, unless it has been made to last.
func (h *history) expireBy(key string, time int64) {
	deadline := h.deadlines[key]
	if deadline == 0 || deadline > time {
		return
	}
	if delete(h.deadlines, key); h.ask("PTTL "+key).Int > 0 {
		h.counts["expired keys"]++
		h.ask("DEL " + key)
		h.expiredAt[key] = deadline
	}
}

func (h *history) runSerially(payload []byte) []byte {
	var reply call.Reply
	h.machine.apply(serialPartition, call.Entry{Time: origin}, call.New(payload), &reply)
	return reply.Body
}

func isScriptAcrossSlots(cmd command.Command) bool {
	return cmd.Spec.Is(command.RunsScript) && cmd.SpansSlots()
}

// runOneByOne is for a block with such a script, which no engine would run whole.
func (h *history) runOneByOne(commands []command.Command) []byte {
	runOne := func(cmd *command.Command) []byte { return h.runSerially(cmd.AppendPayload(nil)) }
	replies := resp.AppendArray(nil, len(commands))
	for _, cmd := range commands {
		if cmd.RequestID = nil; isScriptAcrossSlots(cmd) {
			replies = append(replies, must(h.machine.interpret(&cmd, 1, runOne))...)
		} else {
			replies = append(replies, runOne(&cmd)...)
		}
	}
	return replies
}

func (h *history) ask(line string) resp.Value {
	cmd := parse(line)
	return valueOf(h.runSerially(cmd.AppendPayload(nil)))
}
