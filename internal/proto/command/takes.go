package command

import (
	"slices"

	"github.com/zeebo/xxh3"
)

// A call takes data if its reply may be the only copy of what it removes or overwrites.
// Nobody gives up on such a call while its reply can still come.

// mostOptions bounds the search among the options of SET, which can be repeated.
const mostOptions = 256

// mostBriefKeys is as many as the lowest limits leave room for in a brief read.
const mostBriefKeys = 64

// Takes reports whether the command takes data by itself.
func (c *Command) Takes() bool {
	if c.Spec.Is(OptionReturnsData) {
		options := c.Args[3:min(len(c.Args), mostOptions)]
		return slices.ContainsFunc(options, func(option []byte) bool { return IsWord(option, "get") })
	}
	return c.Spec.Is(ReturnsData)
}

// ReadsData reports whether the command is a read that returns what a key holds.
func (c *Command) ReadsData() bool { return c.Spec.Is(Read) && !c.Spec.Is(Brief) && c.HasKey }

// Taking follows the commands of one call, to tell whether that takes data.
type Taking struct {
	hasRead, begun, Takes bool
	// MayOutgrow says that the call returns data, and may be refused for its size as late as when it runs.
	MayOutgrow bool
	// IsScript says that the call is one script that may write. Such calls do not wait for each other's replies, though
	// each MayOutgrow: a pipeline of them would take a commit for each. One that meets a limit stops those behind it in the log instead.
	IsScript bool
	// pops says that it has a command which removes what it returns, and deletesAfterRead that it may do the same in two.
	pops, deletesAfterRead, runsScript bool
	// reachesOut says that the call may do more than a lock on its keys can hold back.
	reachesOut bool
}

// Add notes the call's next command.
func (t *Taking) Add(c *Command) {
	t.Takes = t.Takes || c.Takes() || t.hasRead && c.Changes()
	t.pops, t.runsScript = t.pops || c.Pops(), t.runsScript || c.IsWritingScript() && c.HasKey
	t.deletesAfterRead = t.deletesAfterRead || t.hasRead && c.Changes() && !c.Spec.Is(MayGrow|SetsExpiry)
	t.reachesOut = t.reachesOut || c.Spec.Is(Publishes) || c.Spec.Is(NotInScripts) && !c.Spec.Is(TendsConnection)
	t.hasRead = t.hasRead || c.ReadsData() || c.OnlyReads()
	t.MayOutgrow = t.MayOutgrow || t.hasRead || t.Takes && (t.begun || !c.popsOne()) || c.Spec.Is(Brief) && c.KeyCount() > mostBriefKeys
	t.IsScript = !t.begun && c.IsWritingScript()
	t.begun = true
}

// Removes reports whether the call's commands show that it may remove what it returns, so that the data is then nowhere else.
func (t *Taking) Removes() bool { return t.pops || t.deletesAfterRead }

// MayRemove is Removes, and true too of a call with a script that may write.
func (t *Taking) MayRemove() bool { return t.Removes() || t.runsScript }

// A PopKind says what a call's commands show of whether it is a pop that can be withdrawn.
type PopKind uint8

const (
	// NoPop is a call that removes nothing which it returns, or that does what no lock can hold back.
	NoPop PopKind = iota
	// MayPop is one that runs a script, of which only the run can tell.
	MayPop
	// LikelyPop is a block that deletes after it has read. Only the run tells whether that is the same data.
	LikelyPop
	// SurePop has a command that [Command.Pops].
	SurePop
)

// PopKind returns that of the call.
func (t *Taking) PopKind() PopKind {
	switch {
	case t.reachesOut:
		return NoPop
	case t.pops:
		return SurePop
	case t.deletesAfterRead:
		return LikelyPop
	case t.runsScript:
		return MayPop
	}
	return NoPop
}

// PopKind returns that of the command by itself.
func (c *Command) PopKind() PopKind {
	switch {
	case c.Pops():
		return SurePop
	case c.IsWritingScript() && c.HasKey:
		return MayPop
	}
	return NoPop
}

// Pops reports whether the command removes or overwrites what it returns.
// It is false for a script, for a move, and for a delivery that stays pending.
func (c *Command) Pops() bool {
	switch spec := c.Spec; {
	case !c.Takes(), spec.Is(RunsScript):
		return false
	case spec.Is(ReadsStreams):
		return c.StreamRead().NoAck
	case spec.Is(OptionReturnsData):
		return c.asksForOldValue()
	default:
		return !spec.Is(KeepsReturned) && (!spec.Is(MayGrow) || spec.Selects == AllElements)
	}
}

// asksForOldValue tells SET's option GET from a value to compare with.
func (c *Command) asksForOldValue() bool {
	for i := 3; i < min(len(c.Args), mostOptions); i++ {
		if option := c.Args[i]; IsWord(option, "get") {
			return true
		} else if IsWord(option, "ifeq") || IsWord(option, "ifne") {
			i++
		}
	}
	return false
}

// Replaces reports whether the command is a pop that changes its key even if it finds nothing there, as GETSET does.
func (c *Command) Replaces() bool {
	return c.Spec.Is(MayGrow) && c.Spec.Selects == AllElements && c.Pops()
}

// TakesAndUpdates reports whether a command that takes data may add some too, as a script or a move does.
func (c *Command) TakesAndUpdates() bool {
	return c.Takes() && (c.IsWritingScript() || c.Spec.Is(MayGrow) && !c.Spec.Is(ReadsStreams) && !c.Pops())
}

// ScriptHash is the same for a process's calls of one script or function, and is never zero. It serves to remember what
// those have done, so a collision costs only time.
func (c *Command) ScriptHash() uint64 {
	const mostHashed = 4 << 10
	script := c.Args[1]
	return (xxh3.Hash(script[:min(len(script), mostHashed)]) + uint64(len(script))) | 1
}

// MayRemove reports whether the command may leave one of its keys with less for a pop to find.
func (c *Command) MayRemove() bool {
	if c.Spec.Is(AddsEntry) {
		return slices.ContainsFunc(c.Args[2:min(len(c.Args), mostOptions)], func(arg []byte) bool { return IsWord(arg, "maxlen") || IsWord(arg, "minid") })
	}
	return c.Changes() && (c.Takes() || !c.Spec.Is(Enqueues|AddsScores))
}

// IsWritingScript is [Taking.IsScript] for the command by itself.
func (c *Command) IsWritingScript() bool { return c.Spec.Is(RunsScript) && c.Spec.Is(Write) }

// MayOutgrow is [Taking.MayOutgrow] for the command by itself.
func (c *Command) MayOutgrow() bool {
	var t Taking
	t.Add(c)
	return t.MayOutgrow
}

// popsOne reports whether a command that takes data is a pop without a count. The lowest limits leave room for any one element.
func (c *Command) popsOne() bool { return len(c.Args) == 2 && c.Spec.Selects == CountedElements }

// MayReturnData reports whether a command of which only the name is known is one that serves to fetch data.
func (s *Spec) MayReturnData() bool {
	return s.Is(Read | Wrapper | WritesIfStoring | ReturnsData)
}
