package goredis

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// A request is a command or a block, which is sent and repeated as a whole.
type request struct {
	// result takes the reply. For a block it is the EXEC.
	result redis.Cmder
	// sent takes the latest attempt's reply, which may not be the caller's.
	sent redis.Cmder
	// queueing has the commands that the latest attempt has queued in a block.
	queueing []redis.Cmder
	// commands has the arguments as they were at the call.
	commands [][]any
	block    *block
	wait     *wait
	pins     []pin
	// began is when the call was made, or the commands before it in its pipeline were answered.
	// unpinned is the command as it was, while it must look for what has overtaken them.
	began    time.Time
	unpinned []any
	// begin is called once all before it have their results, and may settle it.
	begin func()

	// slots has that of each key. The first key routes the request, and its ID belongs to that.
	slots []clustermap.Slot
	key   any
	// route serves a request without keys. If it is nil, any server will do.
	route *clustermap.Slot

	// Publishing counts as writing, but only changesData needs a caller's ID.
	writes, changesData, isMessage bool
	// mayPop says that its reply may be the only copy of what it removes.
	mayPop bool
	// grows says that it only adds data, so a refusal for its size has withheld none.
	grows bool
	// If a write of a stage up to awaits fails, this must not run behind it.
	stage, awaits command.Stage
	// brief marks a read whose reply is cheap to store under an ID.
	brief bool

	number int
	id     string
	// earlierID is what a brief read may have had when its pipeline, which its caller now repeats, was first sent.
	earlierID string
	callersID bool
	takesNoID bool
	inDoubt   bool
	// A fence is another command under its ID. Only one of the two can run, so either's answer ends the doubt.
	isFencing, wasFenced bool
	// ifNotRun is what it ends with if the fence shows that it has not run. Without this it starts afresh.
	ifNotRun error
	lookup   lookup
	// watch is the token of its latest look-up, or zero.
	watch uint64

	settled, answered bool
	stops             reach
}

type block struct {
	guards [][]any
	// watched has those that it took from its session, and firstKey is that of its commands.
	watched  [][]any
	firstKey string
	queued   []redis.Cmder
	// hasOpener says that an EXISTS goes first, since the first command has no key and so could not carry the ID.
	hasOpener bool
}

func newRequest(ctx context.Context, table *table, cmd redis.Cmder, args []any, number int) *request {
	r := &request{result: cmd, commands: [][]any{args}, number: number}
	r.classify(table)
	r.takeID(ctx, cmd)
	return r
}

// newOwn returns a request of the adapter's own, with a raw result.
func newOwn(ctx context.Context, args ...any) *request {
	return &request{result: redis.NewRawCmd(ctx, args...), commands: [][]any{args}}
}

func newBlock(ctx context.Context, table *table, queued []redis.Cmder, commands [][]any, number int) *request {
	if len(commands) > 0 {
		commands[0] = underOnce(commands[0])
	}
	r := &request{result: redis.NewRawCmd(ctx, "EXEC"), commands: commands, block: &block{queued: queued}, number: number}
	r.classify(table)
	return r
}

// underOnce writes the ONCEKEY that begins a block under ONCE, as the server does.
// Any other command stays as it is, and so does one that the server is to refuse.
func underOnce(first []any) []any {
	if len(first) == 0 || !strings.EqualFold(text(first[0]), "oncekey") {
		return first
	}
	if parsed, err := parse(first); err == nil {
		return []any{"ONCE", string(parsed.RequestID), first[0], first[1]}
	}
	return first
}

// guard gives a block its guards, and then its ID, which may belong to one of their keys.
func (r *request) guard(ctx context.Context, guards [][]any) {
	r.block.guards = guards
	for _, guard := range guards {
		r.addKey(guard[1], false)
	}
	if len(r.commands) > 0 && !r.callersID {
		r.takeID(ctx, r.block.queued...)
	}
}

func (r *request) addKey(key any, isOfFirstCommand bool) {
	if len(r.slots) == 0 {
		if r.key = key; !isOfFirstCommand {
			r.block.hasOpener = true
		}
	}
	r.slots = append(r.slots, slotOf(key))
}

// classify takes note of what the commands do.
func (r *request) classify(table *table) {
	var staging command.Staging
	r.grows = true
	hasRead := false
	for i, whole := range r.commands {
		spec, args := table.lookup(whole)
		if spec == nil {
			continue
		}
		keys := spec.keys(args)
		for _, key := range keys {
			r.addKey(key, i == 0)
		}
		r.writes = r.writes || spec.writes || len(keys) == 0 && changesSettings(args)
		r.changesData = r.changesData || spec.writes && !isFlush(text(args[0])) || len(keys) > 0 && !spec.readOnly
		r.grows, r.brief = r.grows && spec.grows && !spec.blocks, r.block == nil && spec.fast && len(keys) == 1
		if spec.publishes || len(keys) > 0 && !spec.readOnly {
			staging.AddWrite(spec.staging)
		}
		r.mayPop = r.mayPop || spec.returnsRemoved(args) || hasRead && spec.writes && !spec.grows
		hasRead = hasRead || spec.readOnly
		if r.block == nil && spec.blocks && len(keys) > 0 {
			if r.wait = newWait(args); r.wait != nil {
				r.pins = pinsOf(args, keys)
			}
		}
		if spec.publishes && len(args) > 1 {
			r.writes, r.isMessage, r.route = true, r.block == nil, new(slotOf(args[1]))
		}
	}
	r.writes, r.stage, r.awaits = r.writes || r.changesData, staging.Stage(), staging.Awaits()
}

// takeID takes the caller's own ID, if there is one: that of a command, or else that of the whole call.
// The server refuses one for a script without keys, which it could not keep from running twice.
func (r *request) takeID(ctx context.Context, cmds ...redis.Cmder) {
	if args := r.commands[0]; len(r.slots) > 0 && len(args) > 2 && strings.EqualFold(text(args[0]), "once") {
		r.id, r.callersID, r.writes, r.commands[0] = text(args[1]), true, true, args[2:]
	} else if r.changesData || r.writes && len(r.slots) > 0 {
		r.id, r.callersID = ctx.Value(requestIDKey{}).(string)
		for _, cmd := range cmds {
			if id, found := queuedID(cmd); found {
				r.id, r.callersID = id, true
			}
		}
		if r.callersID {
			r.id = idOfCommand(r.id, r.number)
		}
	} else if id, _ := ctx.Value(requestIDKey{}).(string); r.brief && idOfCommand(id, r.number) != id {
		r.earlierID = idOfCommand(id, r.number)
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
	if r.sent, r.queueing = r.result, nil; r.wait != nil {
		r.wait.hadPulse = false
	}
	switch {
	case r.lookup == lookupDue:
		r.sent = redis.NewRawCmd(ctx, "WATCHID", r.key, r.watch)
	case r.pins != nil:
		return r.appendPins(ctx, wire)
	case r.unpinned != nil:
		r.sent = r.askForOvertaking(ctx)
		return append(wire, attempt{r.sent, r.sent.Args()})
	case r.isFencing:
		r.sent = redis.NewRawCmd(ctx, "EXISTS", r.key)
	case r.wait != nil:
		r.sent = redis.NewRawCmd(ctx, r.wait.apply(r.commands[0])...)
	case r.block != nil:
		return r.appendBlock(ctx, wire)
	case r.result.NoRetry(): // it passes its reply on as that arrives, so it must see only a whole one
		r.sent = redis.NewRawCmd(ctx, r.commands[0]...)
	default:
		return append(wire, attempt{r.result, r.underID(r.commands[0])})
	}
	return append(wire, attempt{r.sent, r.underID(r.sent.Args())})
}

func (r *request) appendBlock(ctx context.Context, wire []redis.Cmder) []redis.Cmder {
	b := r.block
	wire = append(wire, newStatus(ctx, "MULTI"))
	for _, guard := range b.guards {
		wire = append(wire, newStatus(ctx, guard...))
	}
	wire = r.appendCommands(ctx, wire)
	r.queueing = wire[len(wire)-len(r.commands):]
	return append(wire, attempt{r.result, r.result.Args()})
}

func (r *request) appendCommands(ctx context.Context, wire []redis.Cmder) []redis.Cmder {
	commands := r.commands
	if r.block != nil && r.block.hasOpener {
		commands = append([][]any{{"EXISTS", r.key}}, commands...)
	}
	for i, args := range commands {
		if i == 0 {
			args = r.underID(args)
		}
		wire = append(wire, newStatus(ctx, args...))
	}
	return wire
}

func (r *request) underID(args []any) []any {
	if r.id == "" && !r.callersID {
		return args
	}
	if r.isWatched() && r.lookup != lookupDue {
		return slices.Concat([]any{"ONCE", r.id, "IFWATCHED", r.watch}, args)
	}
	return slices.Concat([]any{"ONCE", r.id}, args)
}

// failure returns what went wrong with the latest attempt, if anything did. A block that
// was aborted because a command had to go elsewhere, or come later, fails with that.
func (r *request) failure() error {
	if r.pins != nil {
		return r.pinsFailure()
	}
	err := errorOf(r.sent)
	if errors.Is(err, redis.Nil) {
		return nil
	}
	if isReply(err) {
		if cause := firstError(r.queueing); verdictOf(cause).isTransient() {
			return cause
		}
	}
	return err
}

func errorOf(cmd redis.Cmder) error {
	if raw, isRaw := cmd.(*redis.RawCmd); isRaw && raw.Err() == nil && bytes.HasPrefix(raw.Val(), []byte("-")) {
		return asReply(raw.Val())
	}
	return cmd.Err()
}

// answer ends the request with the latest attempt's reply.
func (r *request) answer(err error) {
	if r.settled, r.answered = true, true; r.sent == r.result {
		r.result.SetErr(cmp.Or(err, r.result.Err()))
	} else {
		replay(r.rawReply(), r.result)
	}
}

func (r *request) rawReply() []byte { return r.sent.(*redis.RawCmd).Val() }

func isNull(reply []byte) bool {
	return len(reply) <= 5 && slices.Contains([]string{"_\r\n", "*-1\r\n", "$-1\r\n"}, string(reply))
}

// fence has the next attempt end the doubt, if it can. A caller's ID must stay usable.
func (r *request) fence() bool {
	r.isFencing = r.inDoubt && r.writes && r.id != "" && !r.callersID && !r.wasFenced
	return r.isFencing
}

func (r *request) shares(slots map[clustermap.Slot]bool) bool {
	return len(slots) > 0 && slices.ContainsFunc(r.slots, func(slot clustermap.Slot) bool { return slots[slot] })
}

// mayRedate reports whether it can take a new ID, and still be in its place.
// A later write under the caller's ID has another date, and so may have run without it.
func (r *request) mayRedate(later []*request) bool {
	if r.id == "" || r.callersID || r.inDoubt {
		return false
	}
	own := map[clustermap.Slot]bool{}
	r.mark(own)
	return !slices.ContainsFunc(later, func(other *request) bool { return other.callersID && other.shares(own) })
}

func (r *request) mark(slots map[clustermap.Slot]bool) {
	for _, slot := range r.slots {
		slots[slot] = true
	}
}

// blockReplies returns the elements of EXEC's reply in wire form, or redis.Nil if a watched key had changed.
func (r *request) blockReplies() ([]byte, error) {
	b, exec := r.block, r.result.(*redis.RawCmd)
	if err := exec.Err(); err != nil {
		if redis.IsExecAbortError(err) {
			for i, sent := range r.queueing {
				b.queued[i].SetErr(sent.Err())
			}
		}
		return nil, err
	}
	if isNull(exec.Val()) {
		return nil, redis.Nil
	}
	_, replies, _ := bytes.Cut(exec.Val(), []byte("\r\n"))
	if b.hasOpener {
		_, replies, _ = bytes.Cut(replies, []byte("\r\n"))
	}
	return replies, nil
}
