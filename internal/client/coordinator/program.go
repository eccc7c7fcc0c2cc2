package coordinator

import (
	"fmt"
	"iter"
	"maps"
	"slices"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// A recipe runs a command that spans slots as commands that don't, and returns its reply. The nodes' own handlers
// do the work, so a recipe knows only where a command's data flows. Like any command, it changes nothing if it fails.
type recipe func(*attempt, *command.Command) []byte

// recipes has those of the commands that have no Merge.
var recipes = map[string]recipe{
	"msetnx": setAllOrNone, "msetex": setAllOrNone,
	"lmpop": popFromFirst, "zmpop": popFromFirst,
	"blpop": popFromFirst, "brpop": popFromFirst, "blmpop": popFromFirst, "blmove": relayListElement, "brpoplpush": relayListElement,
	"bzpopmin": popFromFirst, "bzpopmax": popFromFirst, "bzmpop": popFromFirst,
	"rename": relayValue, "renamenx": relayValue, "copy": relayValue,
	"lmove": relayListElement, "rpoplpush": relayListElement, "smove": relaySetMember,
	"xread": readEachStream, "xreadgroup": readEachStream,
}

// gathered has the commands whose recipe is gather.
var gathered = map[string]bool{
	"sunion": true, "sinter": true, "sdiff": true, "sintercard": true, "zunion": true, "zinter": true, "zdiff": true, "zintercard": true,
	"sunionstore": true, "sinterstore": true, "sdiffstore": true, "zunionstore": true, "zinterstore": true, "zdiffstore": true, "zrangestore": true,
	"lcs": true, "bitop": true, "pfcount": true, "pfmerge": true, "geosearchstore": true,
}

func recipeOf(spec *command.Spec) recipe {
	if spec.Merge != command.NoMerge {
		return splitAndMerge
	}
	if gathered[spec.Name] {
		return gather
	}
	return recipes[spec.Name]
}

// Supports reports whether a command's keys may span slots.
func Supports(spec *command.Spec) bool { return recipeOf(spec) != nil }

// A program is the coroutine in which an attempt deals out its commands, if recipes have to wait for votes.
type program struct {
	next  func() (struct{}, bool)
	stop  func()
	yield func(struct{}) bool

	unmerged []unmerged
	waits    int
	// scripts counts those that have been dealt out, so that each has a seed of its own.
	scripts uint64
	// endings are those of the pivot's calls. leftToPivot is set once the command that is being dealt out has such a call for its reply.
	endings     []twophase.Ending
	leftToPivot *reply
}

// stopped is the panic that unwinds the program of an attempt that has ended.
type stopped struct{}

func (a *attempt) startProgram() {
	if a.scratchName == nil {
		a.scratchName = a.name
	}
	if a.convoy != nil && len(a.convoy.riders) > 1 {
		a.startReplay()
	} else {
		a.next, a.stop = iter.Pull(a.runProgram)
	}
	a.resume()
}

func (a *attempt) runProgram(yield func(struct{}) bool) {
	defer catch(stopped{})
	a.yield = yield
	a.reserve()
	a.deal()
}

// catch, when deferred, ends one kind of panic.
func catch(expected any) {
	if cause := recover(); cause != nil && cause != expected {
		panic(cause)
	}
}

func (a *attempt) resume() {
	if a.replays() {
		a.pass()
	} else {
		a.next()
	}
}

func (p *program) stopProgram() {
	if p.stop != nil {
		p.stop()
	}
}

// reserve has the first votes cover the contended keys, which can't be waited for later, those that must not
// expire meanwhile, and the versions, which are checked before anything runs.
func (a *attempt) reserve() {
	for _, wanted := range []map[clustermap.Slot][][]byte{a.contended, a.lockedFirst} {
		for _, slot := range slices.Sorted(maps.Keys(wanted)) {
			if keys := wanted[slot]; len(keys) > 0 && !a.shareOf(keys[0]).isDeferred {
				a.queue(holding(keys...))
			}
		}
	}
	for i := range a.Commands {
		if cmd := &a.Commands[i]; cmd.HasVersion {
			guard := holding(cmd.Key)
			guard.Version, guard.HasVersion = cmd.Version, true
			a.queueLocking(guard)
		}
	}
}

// deal turns the request's commands into calls.
func (a *attempt) deal() {
	for i := 0; i < len(a.Commands) && a.failure == nil; i++ {
		a.replies = append(a.replies, a.dealOne(&a.Commands[i]))
	}
	a.mergeAll()
	a.isDealt = true
}

func (a *attempt) dealOne(cmd *command.Command) reply {
	if cmd.Strict { // its vote may end the block, so all before it must be final
		a.mergeAll()
	}
	switch {
	case !a.isProgram || !cmd.SpansSlots():
		return reply{call: a.queue(cmd)}
	case cmd.Spec.Merge != command.NoMerge && !cmd.Strict:
		a.unmerged = append(a.unmerged, unmerged{a.queueParts(cmd), len(a.replies)})
		return reply{}
	}
	a.mergeAll()
	given := a.runAcrossSlots(cmd)
	if left := a.leftToPivot; left != nil {
		a.leftToPivot = nil
		return *left
	}
	if a.PopsAgain && resp.IsNull(given) {
		a.quit(resp.AppendNullArray(nil))
	}
	if cmd.Strict && resp.IsError(given) {
		a.noteFailure(given, len(a.calls))
	}
	return reply{given: given}
}

func (a *attempt) runAcrossSlots(cmd *command.Command) []byte {
	if cmd.Spec.Is(command.RunsScript) {
		return a.runScript(cmd)
	}
	mark := len(a.calls)
	reply := recipeOf(cmd.Spec)(a, cmd)
	if !a.writes && command.RefusalIn(reply) == command.Withheld { // within the reply of EXEC, the error would hold nothing back
		a.quit(reply)
	}
	if resp.IsError(reply) {
		a.undo(mark)
	}
	return reply
}

// queueLocking is queue for a call whose reply is not the caller's, and so can't wait for the decision.
func (a *attempt) queueLocking(cmd *command.Command) {
	i := a.queue(cmd)
	s := a.calls[i].share
	if s == a.pivot() && len(a.endings) > 0 {
		a.quit(errorReply(errLocksHotBoard))
	}
	s.isDeferred, s.mustLock = false, true
}

// try adds commands, each within one slot, and waits for the replies that they will have.
func (a *attempt) try(commands ...*command.Command) [][]byte {
	first := len(a.calls)
	for _, cmd := range commands {
		a.queueLocking(cmd)
	}
	a.awaitVotes()
	return a.takeReplies(first, len(a.calls))
}

// maxWaits bounds a block's rounds. Each takes a commit, so on slow disks the timeout comes first.
const maxWaits = 256

var errTooManyWaits = command.Error(fmt.Sprintf("%s %d rounds at most for commands across slots, "+
	"so nothing was changed; split it, or give its keys one {hash tag}", command.ErrTooManyRounds, maxWaits))

func (a *attempt) awaitVotes() {
	if a.replays() {
		if a.lacksReply {
			panic(cutShort{})
		}
		return
	}
	if a.waits++; a.waits > maxWaits {
		a.quit(errorReply(errTooManyWaits))
	}
	if !a.yield(struct{}{}) {
		panic(stopped{})
	}
}

// quit refuses the whole block, and does not return.
func (a *attempt) quit(refusal []byte) {
	a.noteRefusal(refusal)
	panic(stopped{})
}

func (a *attempt) takeReplies(from, to int) (replies [][]byte) {
	for i := from; i < to; i++ {
		c := &a.calls[i]
		replies = append(replies, c.reply)
		if c.ReadsData() && !a.replays() { // later votes need not repeat its reply
			c.hold()
		}
	}
	return replies
}

// undo takes back the calls from a mark on. Their keys stay locked, since the outcome has depended on them.
func (a *attempt) undo(mark int) { a.undoBetween(mark, len(a.calls)) }

func (a *attempt) undoBetween(from, to int) {
	if a.replays() { // the next pass would lack the replies that called for this
		a.quit(errorReply(errGoAlone))
	}
	for i := from; i < to; i++ {
		if c := &a.calls[i]; c.Changes() {
			c.hold()
			c.share.isStale = true
		}
	}
}

// hold makes the call do nothing but lock its keys.
func (c *call) hold() { c.Command = holding(slices.Collect(c.Keys())...) }

// holding returns a command that does nothing but lock some keys.
func holding(keys ...[]byte) *command.Command { return newCommand("EXISTS", keys...) }

func newCommand(name string, args ...[]byte) *command.Command {
	return parse(slices.Insert(slices.Clip(args), 0, []byte(name)))
}

// parse takes arguments that are sound, though perhaps too large. Their share is then refused.
func parse(args [][]byte) *command.Command {
	cmd, _ := command.Parse(args)
	return &cmd
}

// valueOf decodes a reply as RESP2 has it.
func valueOf(reply []byte) resp.Value {
	value, _ := resp.Decode(reply, resp.RESP2) // its vote has been cut into whole values
	return value
}

// firstError returns the first reply that is an error, or nil.
func firstError(replies [][]byte) []byte {
	if i := slices.IndexFunc(replies, resp.IsError); i >= 0 {
		return replies[i]
	}
	return nil
}
