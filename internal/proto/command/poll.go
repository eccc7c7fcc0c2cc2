package command

import (
	"bytes"
	"math"
	"slices"
	"strconv"
	"time"

	"lanternfall.example/tallow/internal/proto/resp"
)

// A poll is a pop or a move that may find its keys absent. It then changes nothing, and its reply is known without running it.
type poll struct {
	// takesFrom is the type of its sources, as TYPE names it.
	takesFrom string
	// ifAbsent returns that reply, given the arguments after the keys but for a timeout. It returns nil if those are wrong.
	ifAbsent func(options [][]byte) []byte
}

var (
	nullReply      = resp.AppendNull(nil)
	nullArrayReply = resp.AppendNullArray(nil)

	listPoll   = poll{"list", withCount(nullReply, nullArrayReply)}
	scoredPoll = poll{"zset", withCount(resp.AppendArray(nil, 0), resp.AppendPairs(nil, 0))}
	movePoll   = poll{"list", withEnds}
)

var polls = indexPolls(map[string]poll{
	"lpop": listPoll, "rpop": listPoll, "zpopmin": scoredPoll, "zpopmax": scoredPoll,
	"lmove": movePoll, "rpoplpush": movePoll, "blmove": movePoll, "brpoplpush": movePoll,
	"spop":     {"set", withCount(nullReply, resp.AppendSet(nil, 0))},
	"lmpop":    {"list", withSide("left", "right")},
	"zmpop":    {"zset", withSide("min", "max")},
	"blmpop":   {"list", withSide("left", "right")},
	"bzmpop":   {"zset", withSide("min", "max")},
	"blpop":    {"list", withoutOptions},
	"brpop":    {"list", withoutOptions},
	"bzpopmin": {"zset", withoutOptions},
	"bzpopmax": {"zset", withoutOptions},
})

func indexPolls(named map[string]poll) *[OpcodeLimit]*poll {
	var index [OpcodeLimit]*poll
	for name, p := range named {
		index[byName[name].Opcode] = &p
	}
	return &index
}

// IsPoll reports whether the command pops or moves elements.
func (c *Command) IsPoll() bool { return polls[c.Spec.Opcode] != nil }

// SourceCount says how many of a poll's first keys it takes from.
func (c *Command) SourceCount() int {
	if c.Spec.Is(MovesElement) {
		return 1
	}
	return c.KeyCount()
}

// ReplyIfAbsent returns the neutral reply of a poll whose sources are all absent. It must not be changed.
// It is nil for any other command, and for one that might fail even so.
func (c *Command) ReplyIfAbsent() []byte {
	if !c.IsPoll() || c.HasVersion {
		return nil
	}
	if c.Spec.Is(Blocks) {
		if _, err := c.Timeout(); err != nil {
			return nil
		}
	}
	return polls[c.Spec.Opcode].ifAbsent(c.pollOptions())
}

func (c *Command) pollOptions() [][]byte {
	options := c.Args[int(c.keys.first)+c.KeyCount():]
	if c.EndsWithTimeout() {
		return options[:len(options)-1]
	}
	return options
}

// EndsWithTimeout reports whether the command blocks, and takes one element at most.
func (c *Command) EndsWithTimeout() bool { return c.Spec.Is(Blocks) && !c.Spec.Keys.Movable() }

func withoutOptions([][]byte) []byte { return nullArrayReply }

func isCount(arg []byte) bool {
	_, err := strconv.ParseUint(string(arg), 10, 63)
	return err == nil && arg[0] != '0'
}

func withCount(bare, counted []byte) func([][]byte) []byte {
	return func(options [][]byte) []byte {
		switch {
		case len(options) == 0:
			return bare
		case len(options) == 1 && isCount(options[0]):
			return counted
		}
		return nil
	}
}

func withEnds(options [][]byte) []byte {
	if slices.ContainsFunc(options, func(end []byte) bool { return !IsWord(end, "left") && !IsWord(end, "right") }) {
		return nil
	}
	return nullReply
}

func withSide(one, other string) func([][]byte) []byte {
	return func(options [][]byte) []byte {
		hasSide := len(options) > 0 && (IsWord(options[0], one) || IsWord(options[0], other))
		hasCount := len(options) == 3 && IsWord(options[1], "count") && isCount(options[2])
		if hasSide && (len(options) == 1 || hasCount) {
			return nullArrayReply
		}
		return nil
	}
}

// Forever is the timeout of a command that waits without end. It can be added to any time.
const Forever = 100 * 365 * 24 * time.Hour

// Timeout returns how long a blocking command may wait.
func (c *Command) Timeout() (time.Duration, error) {
	if c.Spec.Is(ReadsStreams) {
		return c.StreamRead().Timeout, nil
	}
	if c.EndsWithTimeout() {
		return ParseTimeout(c.Args[len(c.Args)-1])
	}
	return ParseTimeout(c.Args[1])
}

// ParseTimeout reads a number of seconds, of which zero means Forever.
func ParseTimeout(text []byte) (time.Duration, error) {
	const longestText = 5 << 10
	seconds, err := strconv.ParseFloat(string(text[:min(len(text), longestText)]), 64)
	if err != nil && len(text) <= longestText && bytes.HasPrefix(text, []byte("0x")) {
		seconds, err = strconv.ParseFloat(string(text)+"p0", 64) // C needs no exponent there
	}
	isNumber := err == nil && len(text) <= longestText && bytes.IndexByte(text, '_') < 0
	switch milliseconds := math.Ceil(seconds * 1000); {
	case !isNumber || math.IsNaN(seconds):
		return 0, Error("ERR timeout is not a float or out of range")
	case milliseconds >= math.MaxInt64:
		return 0, Error("ERR timeout is out of range")
	case milliseconds < 0:
		return 0, Error("ERR timeout is negative")
	case milliseconds == 0 || seconds >= Forever.Seconds():
		return Forever, nil
	default:
		return time.Duration(milliseconds) * time.Millisecond, nil
	}
}

// Clone returns a copy of the command with memory of its own.
func (c *Command) Clone() *Command {
	clone := *c
	clone.Args, clone.Key, clone.RequestID = slices.Clone(c.Args), bytes.Clone(c.Key), bytes.Clone(c.RequestID)
	for i, arg := range c.Args {
		clone.Args[i] = bytes.Clone(arg)
	}
	return &clone
}

// AllowWait returns a copy of a payload in which [Call.MayWait] is set.
func AllowWait(payload []byte) []byte {
	payload = bytes.Clone(payload)
	payload[1] |= byte(flagMayWait)
	return payload
}
