package goredis

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A request is a command or a block, which is sent and repeated as a whole.
type request struct {
	// result takes the reply. For a block it is the EXEC.
	result redis.Cmder
	block  *block
	// slots has that of each key. The first routes the request, and without one any server will do.
	slots []clustermap.Slot

	writes bool
	// brief marks a read whose reply is cheap to store under an ID.
	brief bool

	id string
	// carriesID says that the caller has wrapped the command in ONCE.
	carriesID        bool
	callersID        bool
	inDoubt, settled bool
}

type block struct {
	guards [][]any
	queued []redis.Cmder
	// opener goes first if the first command has no key, and so could not carry the ID.
	opener []any
	// sent has the commands of the latest attempt that stand for those of queued.
	sent []redis.Cmder
}

// newRequest returns nil for a command without a key.
func newRequest(ctx context.Context, table *table, cmd redis.Cmder) *request {
	r := &request{result: cmd, brief: true}
	if r.include(table, cmd) == nil {
		return nil
	}
	r.takeID(ctx, cmd)
	return r
}

func newBlock(ctx context.Context, table *table, guards [][]any, queued []redis.Cmder) *request {
	r := &request{result: redis.NewRawCmd(ctx, "EXEC"), block: &block{guards: guards, queued: queued}}
	for i, cmd := range queued {
		isFirstWithKey := len(r.slots) == 0
		if key := r.include(table, cmd); key != nil && isFirstWithKey && i > 0 {
			r.block.opener = []any{"EXISTS", key}
		}
	}
	for _, guard := range guards {
		r.slots = append(r.slots, slotOf(guard[1]))
	}
	if len(queued) > 0 {
		r.takeID(ctx, queued...)
	}
	return r
}

// include takes note of what a command does, and returns its first key, or nil.
func (r *request) include(table *table, cmd redis.Cmder) any {
	spec, args := table.lookup(cmd.Args())
	if spec == nil {
		return nil
	}
	keys := spec.keys(args)
	if len(keys) == 0 {
		return nil
	}
	for _, key := range keys {
		r.slots = append(r.slots, slotOf(key))
	}
	r.writes, r.brief = r.writes || !spec.readOnly, r.brief && spec.fast && len(keys) == 1
	return keys[0]
}

// takeID takes the caller's own ID, if there is one: that of a command, or else that of the whole call.
func (r *request) takeID(ctx context.Context, cmds ...redis.Cmder) {
	first := cmds[0]
	if args := first.Args(); first.Name() == "once" && len(args) > 2 {
		r.id, r.callersID, r.carriesID, r.writes = text(args[1]), true, true, true
	} else if r.writes {
		for _, cmd := range cmds {
			if r.id, r.callersID = queuedID(cmd); r.callersID {
				return
			}
		}
		r.id, r.callersID = ctx.Value(requestIDKey{}).(string)
	}
}

// mixesIDs reports whether commands were queued under different IDs.
func mixesIDs(cmds []redis.Cmder) bool {
	var ids []string
	for _, cmd := range cmds {
		if id, found := queuedID(cmd); found {
			ids = append(ids, id)
		}
	}
	return len(slices.Compact(ids)) > 1
}

// An attempt is a command as it is sent. It reads its reply into the caller's own.
type attempt struct {
	redis.Cmder
	args []any
}

func (a attempt) Args() []any { return a.args }

// NoRetry keeps go-redis from resending, since the adapter must know of every attempt that may have run.
func (attempt) NoRetry() bool { return true }

func newStatus(ctx context.Context, args ...any) redis.Cmder {
	return attempt{redis.NewStatusCmd(ctx, args...), args}
}

// appendAttempt appends the commands that go on the wire.
func (r *request) appendAttempt(ctx context.Context, wire []redis.Cmder) []redis.Cmder {
	r.result.SetErr(nil)
	b := r.block
	if b == nil {
		return append(wire, attempt{r.result, r.underID(r.result.Args())})
	}
	wire = append(wire, newStatus(ctx, "MULTI"))
	for _, guard := range b.guards {
		wire = append(wire, newStatus(ctx, guard...))
	}
	if b.opener != nil {
		wire = append(wire, newStatus(ctx, r.underID(b.opener)...))
	}
	b.sent = nil
	for i, cmd := range b.queued {
		args := cmd.Args()
		if i == 0 && b.opener == nil {
			args = r.underID(args)
		}
		b.sent = append(b.sent, newStatus(ctx, args...))
	}
	return append(append(wire, b.sent...), attempt{r.result, r.result.Args()})
}

func (r *request) underID(args []any) []any {
	if r.carriesID || r.id == "" && !r.callersID {
		return args
	}
	return slices.Concat([]any{"ONCE", r.id}, args)
}

// failure returns what went wrong with the latest attempt, if anything did. A block that
// was aborted because a command had to go elsewhere, or come later, fails with that.
func (r *request) failure() error {
	err := r.result.Err()
	if raw, isRaw := r.result.(*redis.RawCmd); isRaw && err == nil && bytes.HasPrefix(raw.Val(), []byte("-")) {
		parsed := redis.NewCmd(context.Background())
		replay(raw.Val(), parsed)
		err = parsed.Err()
	}
	if errors.Is(err, redis.Nil) {
		return nil
	}
	if r.block != nil && err != nil {
		if cause := firstError(r.block.sent); isTransient(cause) {
			return cause
		}
	}
	return err
}

func (r *request) shares(slots map[clustermap.Slot]bool) bool {
	return len(slots) > 0 && slices.ContainsFunc(r.slots, func(slot clustermap.Slot) bool { return slots[slot] })
}

// mayBePassedBy reports whether a later write to its slot has an ID with another's date, and so may have run without it.
func (r *request) mayBePassedBy(later []*request) bool {
	own := map[clustermap.Slot]bool{}
	r.mark(own)
	return slices.ContainsFunc(later, func(other *request) bool { return other.callersID && other.shares(own) })
}

func (r *request) mark(slots map[clustermap.Slot]bool) {
	for _, slot := range r.slots {
		slots[slot] = true
	}
}

// giveUp ends the request with an error that says nothing of its earlier attempts.
func (r *request) giveUp(err error) {
	if r.inDoubt && r.writes {
		err = &UnknownError{RequestID: r.id, Cause: err}
	}
	r.result.SetErr(err)
	r.settled = true
}

// blockReplies returns the elements of EXEC's reply in wire form, or redis.Nil if a watched key had changed.
func (r *request) blockReplies() ([]byte, error) {
	b, exec := r.block, r.result.(*redis.RawCmd)
	if err := exec.Err(); err != nil {
		if redis.IsExecAbortError(err) {
			for i, sent := range b.sent {
				b.queued[i].SetErr(sent.Err())
			}
		}
		return nil, err
	}
	header, replies, _ := bytes.Cut(exec.Val(), []byte("\r\n"))
	if string(header) == "_" || string(header) == "*-1" {
		return nil, redis.Nil
	}
	if b.opener != nil {
		_, replies, _ = bytes.Cut(replies, []byte("\r\n"))
	}
	return replies, nil
}
