package command

import (
	"slices"
	"strconv"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/requestid"
)

// ScanCursorBits is the width of the cursor that SCAN takes and returns for one
// partition. The server keeps the partition's number in the bits above.
const ScanCursorBits = 32

// ScanCount finds COUNT among the options of SCAN. The partitions report a bad one.
func ScanCount[Text string | []byte](options []Text) int {
	count := 10
	for i := 0; i+1 < len(options); i += 2 {
		if IsWord([]byte(options[i]), "count") {
			count, _ = strconv.Atoi(string(options[i+1]))
		}
	}
	return count
}

// Command is one parsed command, with ONCE, IFVERSION and STRICT taken off. Its slices
// point into the arguments or the payload that it came from.
type Command struct {
	Spec *Spec
	// Args start with the command's name.
	Args [][]byte
	// Key is the first key, which routes the command and scopes its request ID.
	// It counts only if HasKey is set, since the empty string is a valid key.
	Key    []byte
	HasKey bool
	// RequestID is that of ONCE or ONCEKEY, or nil.
	RequestID []byte
	// IDWatch is the argument of IFWATCHED, or zero.
	IDWatch uint64
	// Version is the argument of IFVERSION. It counts only if HasVersion is set.
	Version    uint64
	HasVersion bool
	// Strict says that an error of the command undoes its whole call.
	Strict bool
	// ScriptMayPublish says that the command may write, and that its script's text does not rule out a message. Only connections know that.
	ScriptMayPublish bool
	// CameByDigest says that a lone command had only the name of its script before [Command.SetScript].
	CameByDigest bool
	// IsUnheeded says that the script which has called the command drops its reply.
	IsUnheeded bool
	// Subscribers is the reply of a logged command that publishes.
	Subscribers uint32

	keys keyPlaces
}

// Parse checks all that can be checked without data: the wrappers, the name,
// the arity, the limits, and that the keys share a slot. It allocates nothing
// for a valid command.
//
// With ErrCrossSlot the command is returned whole, so that a gateway can split it.
func Parse(args [][]byte) (Command, error) {
	var c Command
	if err := c.unwrap(args); err != nil {
		return c, err
	}
	err := c.check()
	return c, err
}

// Outline finds the name and the keys of a command whatever its size. If it is malformed too, it has no key.
func Outline(args [][]byte) Command {
	var c Command
	if c.unwrap(args) == nil && (c.Spec.Keys.First != secondKey.First || c.checkSubcommand() == nil) {
		c.findKeys()
	}
	return c
}

func (c *Command) check() error {
	if err := checkSizes(c.Spec, c.Args); err != nil {
		return err
	}
	if c.Spec.Keys.First == secondKey.First {
		if err := c.checkSubcommand(); err != nil {
			return err
		}
	}
	c.findKeys()
	if c.Spec.Is(RunsScript) {
		return c.checkScript()
	}
	if !c.HasKey {
		return c.checkKeyless()
	}
	return c.checkKeys()
}

// Writes reports whether the command must go through the log. A read under
// ONCE does, because its reply is stored, and so does a message, which must not be sent twice.
func (c *Command) Writes() bool { return c.HasEffect() || c.RequestID != nil }

// HasEffect reports whether the command may change data or publish.
func (c *Command) HasEffect() bool { return c.Changes() || c.Spec.Is(Publishes) }

// Changes reports whether the command may change data.
func (c *Command) Changes() bool { return c.Spec.Is(Write) && !c.OnlyReads() }

// OnlyReads reports whether the command is a write that names no destination, such as SORT without STORE.
func (c *Command) OnlyReads() bool { return c.Spec.Is(WritesIfStoring) && c.KeyCount() == 1 }

// UsesScores reports whether the command updates scores, or reads a score, a rank or a page of a board.
func (c *Command) UsesScores() bool {
	return c.Spec.Is(AddsScores | ReadsScores | ReturnsPage)
}

// MaySetExpiry reports whether the command may give a key an expiry.
func (c *Command) MaySetExpiry() bool {
	return c.Spec.Is(SetsExpiry) || c.Spec.Is(OptionsSetExpiry) && len(c.Args) > -c.Spec.Arity
}

// MayStream reports whether the command may store a large result. A pop without a count does not, nor SORT without STORE.
func (c *Command) MayStream() bool {
	return c.Spec.Is(StreamsResult) && len(c.Args) > 2 && !c.OnlyReads()
}

// CopiesOtherKeys reports whether the command's result may hold the values of keys that it does not name.
func (c *Command) CopiesOtherKeys() bool {
	isGet := func(option []byte) bool { return IsWord(option, "get") }
	return c.Spec.Is(RunsScript) || c.Spec.Is(FollowsPatterns) && slices.ContainsFunc(c.Args[2:], isGet)
}

// unwrap strips the wrappers from args and finds the command inside.
func (c *Command) unwrap(args [][]byte) error {
	if len(args) == 0 {
		return unknownCommand(nil)
	}
	for {
		c.Spec, c.Args = Lookup(args[0]), args
		switch {
		case c.Spec == nil:
			return unknownCommand(args[0])
		case !c.Spec.AcceptsCount(len(args)):
			return WrongArity(c.Spec.Name)
		case c.Spec == onceKeySpec:
			return c.takeOnceKey()
		case !c.Spec.Is(Wrapper):
			takesID := (c.Spec.Is(Publishes) || c.Spec == ZChanges) && !c.HasVersion && !c.Strict
			if c.isWrapped() && c.Spec.Is(Local|PerPartition|CarriesStep|FeedsCopies) && !takesID {
				return c.cannotWrap()
			}
			return nil
		}
		if err := c.takeWrapper(args[1]); err != nil {
			return err
		}
		args = c.Spec.Wrapped(args)
	}
}

// Wrapped returns what a wrapper's arguments, of which there must be two at least, wrap.
func (s *Spec) Wrapped(args [][]byte) [][]byte {
	if s.Is(FailsBlock) {
		return args[1:]
	}
	return args[2:]
}

func (c *Command) takeWrapper(argument []byte) error {
	switch isOnce, isStrict := c.Spec.Is(CarriesID), c.Spec.Is(FailsBlock); {
	case c.Spec == ifWatchedSpec:
		return c.takeIDWatch(argument)
	case isOnce && c.isWrapped(), isStrict && c.Strict, !isStrict && c.HasVersion:
		return errWrapperOrder
	case isStrict:
		c.Strict = true
		return nil
	case isOnce:
		return c.takeRequestID(argument)
	}
	version, err := strconv.ParseUint(string(argument), 10, 64)
	if err != nil {
		return errBadVersion
	}
	c.Version, c.HasVersion = version, true
	return nil
}

func (c *Command) takeRequestID(text []byte) error {
	id, _ := requestid.CutOrigin(text)
	if _, err := requestid.Parse(id); err != nil {
		return Error("ERR " + err.Error())
	}
	c.RequestID = text
	return nil
}

func (c *Command) isWrapped() bool { return c.RequestID != nil || c.HasVersion || c.Strict }

func (c *Command) cannotWrap() Error {
	if c.Strict {
		return Error("ERR STRICT needs a command that acts on a key, which '" + c.Spec.Name + "' does not")
	}
	return Error("ERR ONCE and IFVERSION need a command that acts on a key, which '" + c.Spec.Name + "' does not")
}

// checkKeyless refuses a data command that names no key, since it has no route.
func (c *Command) checkKeyless() error {
	switch {
	case c.Spec.Is(Local | PerPartition):
		return nil
	case c.Spec.Keys.CountAt != 0:
		return c.badNumKeys()
	case c.Spec.Is(ReadsStreams):
		_, failure := ParseStreamRead(c.Args)
		return failure
	default:
		return WrongArity(c.Spec.Name)
	}
}

func checkSizes(spec *Spec, args [][]byte) error {
	total := 0
	for i, arg := range args {
		switch {
		case len(arg) > MaxValueBytes:
			return ErrValueTooLong
		case len(arg) > MaxMemberBytes && spec.mayAddMemberAt(i, len(args)):
			return errMemberTooLong
		}
		total += len(arg) + maxLengthBytes
	}
	if total > MaxCallBytes {
		return errCallTooLarge
	}
	return nil
}

// mayAddMemberAt reports whether a long argument at position i of count would be stored as a member or a field.
func (s *Spec) mayAddMemberAt(i, count int) bool {
	return i > 1 && (s.Is(AddsMembers) || s.Is(AddsFields) && (count-i)%2 == 0)
}

func (c *Command) checkKeys() error {
	for key := range c.Keys() {
		if len(key) > MaxKeyBytes {
			return errKeyTooLong
		}
	}
	switch {
	case !c.SpansSlots():
		return nil
	case c.IDWatch != 0: // a gateway would run it without that
		return ErrBadWatchID
	}
	return ErrCrossSlot
}

// SameSlot reports whether two keys may appear in one command.
func SameSlot(a, b []byte) bool { return clustermap.SlotOf(a) == clustermap.SlotOf(b) }
