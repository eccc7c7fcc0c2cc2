package command

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"unsafe"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/requestid"
)

// A payload is one call, a command or a MULTI block, as the log carries it.
// Numbers are varints, and "bytes" is a length followed by that many bytes.
//
//	payload  | version (1) | flags (1) | pop: bytes, if flagged | request ID: bytes, if flagged |
//	         | step header: bytes, if flagged | command or block | subscriber counts, if any |
//	pop      | name |, or from level 6 | 0 (1) | name of the pop that it follows: bytes | name |, or from level 7 | 1 (1) | for a trial
//	block    | watches: bytes | count | command ... |
//	watch    | key: bytes | token |
//	command  | STRICT's opcode, if so | opcode | 2 × arguments + has version | version, if so | argument: bytes ... |
//
// The version also stands for the meaning of the commands. A change that makes
// a command act differently needs a new one, or replicas on different releases
// would drift apart.
const payloadVersion = 1

// watchedVersion is for a call under IFWATCHED, which needs clustermap.Level6. It only adds the token, behind the request ID.
const watchedVersion = 2

// aheadVersion is for a call that runs ahead of the shares which hold its keys, and needs clustermap.Level6. [Call.PassesAfter] follows, and then an ordinary payload.
const aheadVersion = 3

// maxLengthBytes is the longest varint that an argument's length can need.
const maxLengthBytes = 4

// maxKeptArguments keeps a reused Call from holding on to one huge payload for good.
const maxKeptArguments = 1024

// usualWords is as many as most commands have, with their names.
const usualWords = 4

type payloadFlags uint8

const (
	flagWrites payloadFlags = 1 << iota
	flagMayGrow
	flagRequestID
	flagBlock
	flagResent
	flagStep
	flagMayWait
	flagPop
)

// MarkResent sets [Call.Resent] in a payload.
func MarkResent(payload []byte) { payload[1] |= byte(flagResent) }

// RunAhead returns a copy of a payload in which [Call.PassesAfter] is set. It must be no step and no provisional pop.
func RunAhead(payload []byte, after clustermap.Seq) []byte {
	ahead := append(make([]byte, 0, 1+binary.MaxVarintLen64+len(payload)), aheadVersion)
	return append(wire.AppendUint(ahead, uint64(after)), payload...)
}

// cutAhead undoes RunAhead, and leaves any other payload as it is.
func cutAhead(payload []byte) (_ []byte, after clustermap.Seq) {
	if len(payload) == 0 || payload[0] != aheadVersion {
		return payload, 0
	}
	in := wire.NewReader(payload[1:])
	after = clustermap.Seq(in.Uint())
	return payload[len(payload)-in.Len():], after
}

// NamePop returns a copy of a payload in which [Call.PopName] is set, and [Call.Follows] unless follows is nil.
func NamePop(payload, name, follows []byte) []byte {
	if follows != nil {
		name = append(wire.AppendBytes([]byte{0}, follows), name...)
	}
	named := append(make([]byte, 0, len(payload)+len(name)+maxLengthBytes), payload[0], payload[1]|byte(flagPop))
	return append(wire.AppendBytes(named, name), payload[2:]...)
}

// trialMark stands in the place of a pop's name.
const trialMark = "\x01"

// PutOnTrial returns a copy of a payload in which [Call.IsOnTrial] is set.
func PutOnTrial(payload []byte) []byte { return NamePop(payload, []byte(trialMark), nil) }

// decodePopName reads what NamePop has added. A name is a request ID, so it begins with a digit.
func (c *Call) decodePopName(field []byte) {
	if c.IsOnTrial = string(field) == trialMark; c.IsOnTrial {
		c.Level = clustermap.Level7
	} else if c.PopName = field; len(field) > 0 && field[0] == 0 {
		in := wire.NewReader(field[1:])
		c.Follows, c.Level = in.Bytes(), clustermap.Level6
		c.PopName = field[len(field)-in.Len():]
	}
}

// ErrBadPayload reports a payload that this release did not write.
var ErrBadPayload = errors.New("command payload is damaged or from a newer release")

// AppendPayload appends the payload of a command that has an opcode.
func (c *Command) AppendPayload(payload []byte) []byte {
	return c.appendBody(appendHeader(payload, c.payloadFlags(), c.RequestID, c.IDWatch))
}

func (c *Command) payloadFlags() payloadFlags {
	var flags payloadFlags
	if c.Writes() {
		flags |= flagWrites
	}
	if c.Spec.Is(MayGrow) {
		flags |= flagMayGrow
	}
	if c.RequestID != nil {
		flags |= flagRequestID
	}
	return flags
}

func appendHeader(payload []byte, flags payloadFlags, requestID []byte, idWatch uint64) []byte {
	if idWatch != 0 {
		return wire.AppendUint(wire.AppendBytes(append(payload, watchedVersion, byte(flags)), requestID), idWatch)
	}
	payload = append(payload, payloadVersion, byte(flags))
	if flags&flagRequestID != 0 {
		payload = wire.AppendBytes(payload, requestID)
	}
	return payload
}

func (c *Command) appendBody(payload []byte) []byte {
	if c.Strict {
		payload = wire.AppendUint(payload, strictOpcode)
	}
	payload = wire.AppendUint(payload, uint64(c.Spec.Opcode))
	shape := 2 * uint64(len(c.Args)-1)
	if c.HasVersion {
		payload = wire.AppendUint(payload, shape+1, c.Version)
	} else {
		payload = wire.AppendUint(payload, shape)
	}
	for _, arg := range c.Args[1:] {
		payload = wire.AppendBytes(payload, arg)
	}
	return payload
}

// DecodedBytes is about the memory that a command takes in a decoded Call, beside its payload.
func (c *Command) DecodedBytes() int {
	return int(unsafe.Sizeof(*c)) + len(c.Args)*int(unsafe.Sizeof(c.Key))
}

// Watch is one watched key of a block.
type Watch struct {
	Key   []byte
	Token WatchToken
}

// Call is a decoded payload. Decoding into the same Call again reuses its
// memory, so the steady state allocates nothing.
type Call struct {
	// RequestID covers the whole call, and is scoped to FirstKey. It may be nil.
	RequestID []byte
	// IDWatch is the argument of IFWATCHED, or zero.
	IDWatch uint64
	// IsBlock tells a MULTI block, whose reply is an array, from a lone command.
	IsBlock bool
	Writes  bool
	MayGrow bool
	// Resent says that the client has lost the reply to an attempt, and that later writes of its stream may have run.
	Resent   bool
	Watches  []Watch
	Commands []Command
	// Streaming has the indexes of the commands that may stream their results.
	Streaming []int32
	// MayWait says that a blocking pop has time left. If it finds nothing, no reply is stored.
	MayWait bool
	// PopName is the name of a provisional pop, and nil for any other call.
	PopName []byte
	// IsOnTrial says that the call is taken back if it turns out to pop, so that the primary can log it again as provisional.
	IsOnTrial bool
	// Follows names the provisional pop that its client pipelined just before this one. This one runs only if that one does.
	Follows []byte
	// PassesAfter, unless it is zero, lets the call run ahead of the open shares that were prepared after that entry. See package twophase.
	PassesAfter clustermap.Seq
	// Level is the highest that its commands need.
	Level clustermap.Level
	// Identity is equal for two calls exactly when they ask for the same thing.
	// It leaves out the watches, which a retry on a new connection has lost.
	Identity []byte
	// StepHeader is nil unless the call is a step of a block across slots.
	StepHeader []byte
	// Inputs is nil unless the call's scripts have been told about subscribers.
	Inputs *ScriptInputs

	args [][]byte
	// identity is the memory of an Identity that is no part of the payload, as that of a call which runsScripts is not.
	identity    []byte
	runsScripts bool
	publishes   bool
	// countsBytes includes inputsBytes.
	countsBytes, inputsBytes int
}

// RunsScripts reports whether any of its commands is a script.
func (c *Call) RunsScripts() bool { return c.runsScripts }

// ArgumentCount counts the arguments of all commands, with their names.
func (c *Call) ArgumentCount() int { return len(c.args) }

// FirstKey returns the first key of the first command that has one.
func (c *Call) FirstKey() (key []byte, found bool) {
	for i := range c.Commands {
		if c.Commands[i].HasKey {
			return c.Commands[i].Key, true
		}
	}
	return nil, false
}

// HasEffect reports whether one of the commands may have one.
func (c *Call) HasEffect() bool {
	for i := range c.Commands {
		if c.Commands[i].HasEffect() {
			return true
		}
	}
	return false
}

// Decode replaces the call with the one in payload, and points into it.
func (c *Call) Decode(payload []byte) error { return c.decode(payload, math.MaxInt) }

// A short call takes about a tenth of a millisecond at most to decode and to hash.
const mostShortBytes, mostShortArguments = 1 << 20, 4096

// ErrLongPayload reports a payload that DecodeShort has given up on.
var ErrLongPayload = errors.New("command payload is too long to decode at once")

// DecodeShort is Decode for a caller that has little time.
func (c *Call) DecodeShort(payload []byte) error {
	if len(payload) > mostShortBytes {
		return ErrLongPayload
	}
	return c.decode(payload, mostShortArguments)
}

func (c *Call) decode(payload []byte, mostArguments int) error {
	var in wire.Reader
	ordinary, passesAfter := cutAhead(payload)
	flags, requestID, idWatch, ok := decodeHeader(ordinary, &in)
	if !ok || len(ordinary) < len(payload) && flags&flagStep != 0 {
		return ErrBadPayload
	}
	if cap(c.args) > maxKeptArguments {
		*c = Call{}
	}
	c.IsBlock, c.Writes, c.MayGrow = flags&flagBlock != 0, flags&flagWrites != 0, flags&flagMayGrow != 0
	c.RequestID, c.Watches, c.Commands, c.args = requestID, c.Watches[:0], c.Commands[:0], c.args[:0]
	c.Streaming, c.Resent = c.Streaming[:0], flags&flagResent != 0
	c.Level, c.StepHeader, c.MayWait = level0, nil, flags&flagMayWait != 0
	c.runsScripts, c.PopName, c.Follows, c.publishes, c.countsBytes = false, nil, nil, false, 0
	c.Inputs, c.inputsBytes, c.PassesAfter = nil, 0, passesAfter
	if c.IsOnTrial = false; flags&flagPop != 0 {
		name := wire.NewReader(ordinary[2:])
		if c.decodePopName(name.Bytes()); !c.IsOnTrial && len(ordinary) < len(payload) {
			return ErrBadPayload
		}
	}
	if flags&flagStep != 0 {
		c.Level, c.StepHeader = stepSpec.Level, in.Bytes()
	}
	if c.IsBlock {
		err := c.decodeWatches(in.Bytes(), mostArguments)
		if err != nil {
			return err
		}
	}
	c.Identity = payload[len(payload)-in.Len():]
	count := uint64(1)
	if c.IsBlock {
		count = in.Uint()
		c.Commands = slices.Grow(c.Commands, int(min(count, uint64(in.Len()/2), uint64(mostArguments)))) // a command takes two bytes at least
		c.args = slices.Grow(c.args, usualWords*int(min(count, maxKeptArguments/usualWords/2)))
	}
	for ; count > 0 && in.Err() == nil; count-- {
		fits := c.decodeCommand(&in, mostArguments)
		if !fits {
			return ErrLongPayload
		}
	}
	if (c.publishes || c.runsScripts) && in.Err() == nil && in.Len() > 0 {
		c.decodeCounts(&in)
	}
	if c.StepHeader != nil && len(c.Commands) == 0 { // release 0.5 could log a Finish with inputs, which it has no use for
		c.countsBytes = in.Len()
	} else if in.Len() > 0 {
		return ErrBadPayload
	}
	if in.Err() != nil {
		return ErrBadPayload
	}
	if c.RequestID != nil && c.StepHeader == nil && (len(c.Commands) == 0 || !c.Commands[0].HasKey) {
		if _, hasScope := c.FirstKey(); !hasScope {
			return ErrBadPayload
		}
		c.Level = max(c.Level, clustermap.Level5)
	}
	if c.IDWatch = idWatch; idWatch != 0 || requestid.IsKept(c.RequestID) {
		c.Level = max(c.Level, clustermap.Level6)
	}
	if c.runsScripts && c.RequestID != nil {
		c.identifyByDigests()
	}
	return nil
}

// Forget lets go of the payload, and keeps the room for a command of a usual length.
func (c *Call) Forget() {
	const usualArguments = 128
	if cap(c.args) > usualArguments {
		*c = Call{}
		return
	}
	*c = Call{Commands: emptied(c.Commands), args: emptied(c.args), identity: c.identity}
}

func emptied[T any](list []T) []T {
	clear(list[:cap(list)])
	return list[:0]
}

func (c *Call) decodeWatches(watches []byte, most int) error {
	in := wire.NewReader(watches)
	for in.Len() > 0 {
		if len(c.Watches) == most {
			return ErrLongPayload
		}
		key, zigzag := in.Bytes(), in.Uint()
		c.Watches = append(c.Watches, Watch{key, WatchToken(zigzag>>1) ^ -WatchToken(zigzag&1)})
	}
	if in.Err() != nil {
		return ErrBadPayload
	}
	return nil
}

// decodeHeader leaves rest at what follows the header.
func decodeHeader(payload []byte, rest *wire.Reader) (flags payloadFlags, requestID []byte, idWatch uint64, ok bool) {
	if len(payload) < 2 || payload[0] != payloadVersion && payload[0] != watchedVersion {
		return 0, nil, 0, false
	}
	flags = payloadFlags(payload[1])
	rest.Reset(payload[2:])
	if flags&flagPop != 0 {
		rest.Bytes()
	}
	if flags&flagRequestID != 0 {
		requestID = rest.Bytes()
	}
	if payload[0] == watchedVersion {
		idWatch = rest.Uint()
		return flags, requestID, idWatch, idWatch != 0 && flags&(flagRequestID|flagStep) == flagRequestID
	}
	return flags, requestID, 0, flags&flagPop == 0 || flags&flagStep == 0
}

// decodeStart reads what precedes a command's arguments, and returns their number.
func (c *Command) decodeStart(in *wire.Reader) (count uint64) {
	opcode := in.Uint()
	if c.Strict = opcode == strictOpcode; c.Strict {
		opcode = in.Uint()
	}
	if opcode >= uint64(len(byOpcode)) || byOpcode[opcode] == nil || opcode == pubSubOpcode {
		in.Fail()
		return 0
	}
	shape := in.Uint()
	c.Spec, c.HasVersion = byOpcode[opcode], shape&1 != 0
	if c.HasVersion {
		c.Version = in.Uint()
	}
	return shape / 2
}

func (c *Call) decodeCommand(in *wire.Reader, mostArguments int) (fits bool) {
	c.Commands = append(c.Commands, Command{})
	next := &c.Commands[len(c.Commands)-1]
	announced := next.decodeStart(in)
	if in.Err() != nil {
		return true
	}
	first, count := len(c.args), 1+int(min(announced, uint64(in.Len()))) // an argument takes a byte at least
	if count > mostArguments-first {
		return false
	}
	c.args = slices.Grow(c.args, count)[:first+count]
	args := c.args[first : first+count : first+count]
	args[0] = next.Spec.nameBytes
	for i := 1; i < count; i++ {
		args[i] = in.Bytes()
	}
	if next.Args = args; in.Err() != nil || uint64(count-1) != announced || !next.Spec.AcceptsCount(count) {
		in.Fail()
		return true
	}
	next.findKeys()
	c.Level = max(c.Level, next.Spec.Level)
	if next.Spec.Is(RunsScript) {
		if c.runsScripts = true; next.ScriptSeed() != 0 {
			c.Level = max(c.Level, clustermap.Level5)
		}
		if next.functionLine() != nil {
			c.Level = max(c.Level, clustermap.Level6)
		}
	}
	c.publishes = c.publishes || next.Spec.Is(Publishes)
	if next.Strict {
		c.Level = max(c.Level, strictSpec.Level)
	}
	if next.MayStream() {
		c.Streaming = append(c.Streaming, int32(len(c.Commands)-1))
	}
	return true
}
