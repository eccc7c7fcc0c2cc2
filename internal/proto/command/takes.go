package command

import "slices"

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
	// removes says that the data is then nowhere else, and reachesOut that the call may do more than a lock on its keys can hold back.
	removes, reachesOut bool
}

// Add notes the call's next command.
func (t *Taking) Add(c *Command) {
	t.Takes = t.Takes || c.Takes() || t.hasRead && c.Changes()
	t.removes = t.removes || t.Takes && (c.IsRevocable() || t.hasRead && c.Changes() && !c.Spec.Is(MayGrow|SetsExpiry))
	t.reachesOut = t.reachesOut || c.Spec.Is(Publishes|NotInScripts)
	t.hasRead = t.hasRead || c.ReadsData() || c.OnlyReads()
	t.MayOutgrow = t.MayOutgrow || t.hasRead || t.Takes && (t.begun || !c.popsOne()) || c.Spec.Is(Brief) && c.KeyCount() > mostBriefKeys
	t.IsScript = !t.begun && c.IsWritingScript()
	t.begun = true
}

// Removes reports whether the call removes what it returns, so that the data is then nowhere else.
func (t *Taking) Removes() bool { return t.removes }

// IsRevocable reports whether the call removes what it returns, and can be a provisional pop.
func (t *Taking) IsRevocable() bool { return t.removes && !t.reachesOut }

// IsRevocable is [Taking.IsRevocable] for the command by itself.
// It is false for a move, and for a delivery that stays pending.
func (c *Command) IsRevocable() bool {
	switch spec := c.Spec; {
	case !c.Takes():
		return false
	case spec.Is(RunsScript):
		return c.NamesPop && c.HasKey
	case spec.Is(ReadsStreams):
		return c.StreamRead().NoAck
	default:
		return spec.removesReturned()
	}
}

// TakesAndUpdates reports whether a command that takes data may add some too, as a script or a move does.
func (c *Command) TakesAndUpdates() bool {
	return c.Takes() && (c.IsWritingScript() || c.Spec.Is(MayGrow) && !c.Spec.Is(ReadsStreams) && !c.IsRevocable())
}

func (s *Spec) removesReturned() bool {
	return !s.Is(KeepsReturned) && (!s.Is(MayGrow) || s.Selects == AllElements)
}

// ScriptTaking is Taking for the commands that a script's text names, whose order and arguments are unknown.
type ScriptTaking struct{ pops, reads, deletes, scores bool }

// Add notes one.
func (t *ScriptTaking) Add(s *Spec) {
	t.pops = t.pops || s.Is(ReturnsData) && !s.Is(RunsScript|ReadsStreams) && s.removesReturned()
	t.reads = t.reads || s.Is(Read) && !s.Is(Brief)
	t.deletes = t.deletes || s.Is(Write) && !s.Is(MayGrow|SetsExpiry)
	t.scores = t.scores || s.Is(AddsScores)
}

// IsRevocable reports whether the script is to be a provisional pop. One that adds scores is not, since it may be on a hot board.
func (t *ScriptTaking) IsRevocable() bool { return (t.pops || t.reads && t.deletes) && !t.scores }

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
