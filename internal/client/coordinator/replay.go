package coordinator

import (
	"bytes"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// A convoy's recipes share their rounds of votes. It has no coroutine that waits for a round, but deals out all its
// commands afresh after each, in a pass. A call that repeats one of the last pass takes the reply of that, and a recipe
// that lacks a reply is cut short. Such replies are guesses, since an earlier command may yet add a call before them.
//
// A pass that repeats the whole of the last has used only the votes for the very shares that it has made. So those
// are what the commands would have made one at a time. That takes as many rounds as the longest recipe, unless
// the arguments of one command's calls depend on another command.

const (
	// After mostPasses, a convoy keeps only the riders that have settled. It also leaves those that a pass does not reach in longestPass.
	mostPasses  = 16
	longestPass = 20 * time.Millisecond
)

// A replay is the state of an attempt's passes.
type replay struct {
	passes int
	// reserved counts the calls that precede the commands', and made those of each command in the last pass.
	reserved int
	made     []int
	// expected has those that the command being dealt out has yet to repeat. lacksReply says that it has made an altogether new one.
	expected   []call
	lacksReply bool
	// diverged says that the pass so far differs from the last.
	diverged bool
}

// cutShort is the panic that ends a recipe for want of a reply.
type cutShort struct{}

func (a *attempt) replays() bool { return a.made != nil }

func (a *attempt) startReplay() {
	a.reserve()
	a.reserved, a.made = len(a.calls), make([]int, len(a.Commands))
}

// pass needs the votes for all that the last one has dealt out.
func (a *attempt) pass() {
	defer catch(stopped{})
	last, began := a.calls, a.host.Now()
	a.calls, a.replies, a.scripts = make([]call, 0, len(last)), nil, 0
	for _, s := range a.shares {
		s.calls = nil
	}
	a.expected, a.lacksReply, a.diverged = last[:a.reserved], false, false
	for _, c := range last[:a.reserved] {
		a.queueIn(c.share, c.Command)
	}
	last = last[a.reserved:]
	settled := 0
	for i := 0; i < len(a.Commands); i++ {
		first := len(a.calls)
		a.expected, a.lacksReply, last = last[:a.made[i]], false, last[a.made[i]:]
		a.replayOne(&a.Commands[i])
		a.made[i] = len(a.calls) - first
		if a.dropCalls(a.expected); !a.diverged {
			settled++
		}
		if a.host.Now().Sub(began) > longestPass && a.convoy.endsRider(i+1) {
			a.convoy.cut(i + 1)
		}
	}
	a.dropCalls(last)
	a.passes++
	a.isDealt = !slices.ContainsFunc(a.shares, (*share).needsVote)
	if !a.isDealt && a.passes >= mostPasses && !a.convoy.cut(settled) {
		a.noteRefusal(errorReply(errGoAlone))
	}
}

func (a *attempt) replayOne(cmd *command.Command) {
	defer catch(cutShort{})
	a.unmerged = nil
	a.replies = append(a.replies, a.dealOne(cmd))
	a.mergeAll()
}

// dropCalls takes those of the last pass that this one has not repeated.
func (a *attempt) dropCalls(calls []call) {
	if broken.Rule("C2 a call that a pass has dropped stays in its share") {
		return
	}
	for _, c := range calls {
		c.share.isStale, a.diverged = true, true
	}
}

// repeats reports whether a new call is the next of the last pass. It gives the call the reply of that, even if they only resemble each other.
func (a *attempt) repeats(c *call) bool {
	if maySeeVersions(c.Command) {
		a.quit(errorReply(errGoAlone))
	}
	hasNext := !a.lacksReply && len(a.expected) > 0
	isSame := hasNext && broken.If("C2 a call takes the reply of another", c.Spec == a.expected[0].Spec, slices.EqualFunc(c.Args, a.expected[0].Args, bytes.Equal))
	if isSame || hasNext && c.resembles(&a.expected[0]) {
		c.reply, a.expected = a.expected[0].reply, a.expected[1:]
	} else {
		a.lacksReply = true
	}
	a.diverged = a.diverged || !isSame
	return isSame
}

// resembles reports whether a call is likely to get the reply of an earlier one, as when a SET has another value.
func (c *call) resembles(earlier *call) bool {
	if c.Spec != earlier.Spec || !bytes.Equal(c.Key, earlier.Key) {
		return false
	}
	kind := valueOf(earlier.reply).Kind
	return kind == resp.Int || kind == resp.Status
}
