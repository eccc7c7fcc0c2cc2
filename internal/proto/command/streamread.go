package command

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// StreamType is what TYPE replies for a stream.
const StreamType = "stream"

// A StreamRead is the options of a command that is marked ReadsStreams.
type StreamRead struct {
	// Group and Consumer count only if InGroup is set.
	Group, Consumer []byte
	InGroup, NoAck  bool
	// Count is the most entries to return from each stream.
	Count int
	// Timeout is 0 unless the command may wait.
	Timeout time.Duration
	// FirstKey is the position of the keys, which are followed by as many IDs.
	FirstKey int
}

// mostStreamOptions bounds the arguments before the keys, which could repeat without end.
const mostStreamOptions = 64

// ErrWaitUnderID refuses a command for which [Command.CannotWait] holds.
const ErrWaitUnderID Error = "ERR XREAD with BLOCK changes nothing, and takes no request ID"

// StreamRead returns the options, which Parse has found sound.
func (c *Command) StreamRead() StreamRead {
	read, _ := ParseStreamRead(c.Args)
	return read
}

// ParseStreamRead takes the arguments of XREAD or XREADGROUP.
func ParseStreamRead(args [][]byte) (read StreamRead, failure Error) {
	read.Count = math.MaxInt
	needsGroup := len(args[0]) == len("xreadgroup")
	for i := 1; i < min(len(args), mostStreamOptions) && failure == ""; i++ {
		switch option, rest := args[i], args[i+1:]; {
		case IsWord(option, "streams") && len(rest) > 0:
			read.FirstKey = i + 1
			return read, read.checkEnd(len(rest), needsGroup)
		case IsWord(option, "block") && len(rest) > 0:
			read.Timeout, failure = parseMilliseconds(rest[0])
			i++
		case IsWord(option, "count") && len(rest) > 0:
			count, isNumber := ParseInteger(rest[0])
			read.Count, failure = cmp.Or(int(max(count, 0)), math.MaxInt), unless(isNumber, ErrNotInteger)
			i++
		case IsWord(option, "group") && len(rest) > 1:
			read.Group, read.Consumer, read.InGroup = rest[0], rest[1], true
			failure = unless(needsGroup, "ERR The GROUP option is only supported by XREADGROUP. You called XREAD instead.")
			i += 2
		case IsWord(option, "noack"):
			read.NoAck = true
			failure = unless(needsGroup, "ERR The NOACK option is only supported by XREADGROUP. You called XREAD instead.")
		default:
			failure = errSyntax
		}
	}
	return read, cmp.Or(failure, errSyntax)
}

func (r *StreamRead) checkEnd(keysAndIDs int, needsGroup bool) Error {
	switch {
	case keysAndIDs%2 == 0:
		return unless(r.InGroup == needsGroup, "ERR Missing GROUP option for XREADGROUP")
	case needsGroup:
		return "ERR Unbalanced 'xreadgroup' list of streams: for each stream key an ID or '>' must be specified."
	}
	return "ERR Unbalanced 'xread' list of streams: for each stream key an ID or '$' must be specified."
}

func unless(condition bool, failure Error) Error {
	if condition {
		return ""
	}
	return failure
}

func parseMilliseconds(text []byte) (time.Duration, Error) {
	switch milliseconds, isNumber := ParseInteger(text); {
	case !isNumber:
		return 0, "ERR timeout is not an integer or out of range"
	case milliseconds < 0:
		return 0, "ERR timeout is negative"
	case milliseconds > math.MaxInt64-Forever.Milliseconds():
		return 0, "ERR timeout is out of range"
	case milliseconds == 0 || milliseconds > Forever.Milliseconds():
		return Forever, ""
	default:
		return time.Duration(milliseconds) * time.Millisecond, ""
	}
}

func findStreamKeys(args [][]byte) (first, count int) {
	read, failure := ParseStreamRead(args)
	if failure != "" {
		return 0, 0
	}
	return read.FirstKey, (len(args) - read.FirstKey) / 2
}

// StreamIDs returns the ID after which a read of streams starts, for each of its keys.
func (c *Command) StreamIDs() [][]byte { return c.Args[len(c.Args)-c.KeyCount():] }

// IsFromNow reports whether such an ID stands for the stream's end at the time of the call.
func IsFromNow(id []byte) bool { return string(id) == "$" }

// IsUndelivered reports whether it stands for the last entry that the group has been given.
func IsUndelivered(id []byte) bool { return string(id) == ">" }

// Pinned returns a read of streams that can be run again later: end gives the ID for each key that is read from now on.
func (c *Command) Pinned(end func(key []byte) []byte) *Command {
	pinned := *c
	pinned.Args = slices.Clone(c.Args)
	for i, id := range c.StreamIDs() {
		if IsFromNow(id) {
			pinned.StreamIDs()[i] = end(c.KeyAt(i))
		}
	}
	return &pinned
}

// ErrReadTooLate refuses a read of $ whose primary has no note of every entry since the read began. A repeat would skip those.
const ErrReadTooLate Error = "ERR this read of $ has reached its primary too late to tell which entries are new to it; read from an ID instead"

// Waits reports whether the command, if it is in no block or script, may wait for its keys.
func (c *Command) Waits() bool {
	return c.Spec.Is(Blocks) && (!c.Spec.Is(ReadsStreams) || c.StreamRead().Timeout != 0)
}

// CannotWait reports whether the command is a waiting read with a request ID. It would be another command once Pinned.
func (c *Command) CannotWait() bool { return c.Spec.Is(Read) && c.RequestID != nil && c.Waits() }

// GoesInRounds reports whether the gateway and the Go client run the command as one that waits.
// A round that finds nothing stores no reply, which spares the log an XREADGROUP that only polls.
func (c *Command) GoesInRounds() bool {
	return c.Spec.Is(Blocks) && (c.Waits() || c.Changes() && c.RequestID == nil || c.SpansSlots())
}
