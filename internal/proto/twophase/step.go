package twophase

import (
	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/requestid"
)

// Command carries a step to a node. Its arguments are any key of the step's slot, and the payload.
const Command = "BLOCKSTEP"

// Kind says what a step asks of its slot.
type Kind uint8

const (
	// Prepare locks the keys of a share, whatever its vote, and votes with the replies that its commands will have.
	Prepare Kind = iota + 1
	// Decide runs the pivot's share. Its entry is the commit.
	Decide
	// GiveUp bars an attempt at its pivot, unless it has committed.
	GiveUp
	// Finish runs or drops a prepared share, and unlocks its keys.
	Finish
	// Forget deletes commit records whose writers have all finished.
	Forget
	// Peek reads a share, or checks its watches, with no lock and no entry.
	Peek
)

// Settles reports whether the step only ends what others began. It must pass overload and a full disk.
func (k Kind) Settles() bool { return GiveUp <= k && k <= Forget }

// KindOf returns the kind of the step in a payload, or zero if that is no step.
func KindOf(payload []byte) Kind {
	if header := command.StepHeaderOf(payload); len(header) > 0 {
		return Kind(header[0])
	}
	return 0
}

// KeepsOrder reports whether a payload keeps its place among the requests of its connection. Any does, but a step that is not [Step.IsInStream].
func KeepsOrder(payload []byte) bool {
	header := command.StepHeaderOf(payload)
	in := wire.NewReader(header)
	return header == nil || Kind(in.Uint()) == Decide && in.Uint()&flagInStream != 0
}

// A Step is one message of an attempt to one slot. Any step may be lost, repeated or overtaken.
type Step struct {
	Kind Kind
	Slot clustermap.Slot
	// Attempt is a generated request ID, a new one for each attempt. Forget has none.
	Attempt []byte
	// Era is that of the slot's partition, as the coordinator knew it when the attempt began. See requestid.Dating.
	Era int64
	// Identity is for Prepare, Decide and GiveUp. It may be zero if nothing writes, and in a GiveUp.
	Identity

	// Wait lets a Prepare or a Decide wait for locked keys. The coordinator must see to it that no cycle can form.
	Wait bool
	// Age is when the block was first tried, in Unix microseconds. The oldest waiter gets a key first.
	// In the withdrawal of a pop it is zero, or the time of the lock if the owner asks whether the pop has run (P6).
	Age int64

	// IsOpen asks, in a Prepare, for an open share. A partition below clustermap.Level6 ignores that, and votes.
	// In a Decide and a Finish it says that the shares are open, and needs that level.
	IsOpen bool
	// MayHoldBoard lets such a Prepare have a hot board.
	MayHoldBoard bool
	// IsInStream says that such a Decide keeps its place among the requests of its connection. Unless it commits, those behind it are refused.
	IsInStream bool
	// Turn is for the Finish of an open share, and Keep is that of its block's request ID.
	Turn Turn
	Keep int64

	// Pivot is, in a Prepare, the slot that decides.
	Pivot clustermap.Slot
	// Round counts an attempt's Prepares in one slot, from 0. Each replaces the share of the last, and keeps its seed.
	Round int

	// Time, unless it is zero, is what the commands of a Prepare or a Decide read as the time. It needs clustermap.Level5, as do the next two.
	Time int64
	// Span is, in a Decide, that of all the votes. The pivot's share must have an instant in common with it.
	Span Span
	// MayLag says that the pivot's keys can't be locked. A time that a reply tells may then precede the block's instant.
	MayLag bool
	// IsTrial has such a Decide run its share and take it back, and decide nothing. Only release 0.4 sends it, or a Trace (exec/engine/trial.go).
	IsTrial bool
	// Trace is that of the attempt's trial, or zero.
	Trace uint64

	// Writers are, in a Decide, the prepared slots whose shares write or are open.
	Writers []clustermap.Slot
	// Around is the block's neutral reply, cut where each of the share's replies goes. A single piece is the whole reply.
	Around [][]byte
	// Refusal, if not empty, makes a Decide commit nothing and remember this reply. The pivot's own failure comes first if it is
	// that of a guard, or of one of its first RefusalAfter commands.
	Refusal      []byte
	RefusalAfter int
	// Endings are in the order of their commands.
	Endings []Ending
	// Restores is the least of the votes', or zero without any.
	Restores uint64

	// Commit says, in a Finish, that the pivot has committed the attempt.
	Commit bool
	// Attempts are those that a Forget is for.
	Attempts [][]byte

	// Sender is the restricted user who has sent a Prepare or a Finish, as its node has written it. It needs clustermap.Level7.
	Sender requestid.Owner

	// Swept marks the steps of a Sweeper, which no client may send.
	Swept bool

	date int64
}

// Name returns the attempt of a decoded step.
func (s *Step) Name() requestid.ID { return requestid.ID{Text: s.Attempt, Time: s.date} }

// IsTimed reports whether the step has what a cluster below clustermap.Level5 can't read.
func (s *Step) IsTimed() bool { return s.Time != 0 || s.Span != Span{} }

// A step's header is varints and strings:
//
//	any      | kind | flags | slot | attempt | era | age | identity, with a request ID only |
//	Prepare  | pivot | round |
//	Decide   | restores | refusal after | refusal | count | writer ... | count | piece ... | endings, if flagged |
//	Finish   | time | after | keep |   if it is open
//	Forget   | count | attempt ... |
//	timed    | time | from | until | clock | shows clock | trace |   after those of a Prepare or a Decide
//	sender   | owner |   last, if flagged
const (
	flagWait = 1 << iota
	flagCommit
	flagHoldsData
	flagSwept
	flagTimed
	flagMayLag
	flagTrial
	flagOpen
	flagMayHoldBoard
	flagInStream
	flagEndings
	flagSender
)

func flagIf(set bool, flag uint64) uint64 {
	if set {
		return flag
	}
	return 0
}

// AppendPayload appends the step with its slot's share of the block, which may be nil.
func (s *Step) AppendPayload(dst []byte, share *command.Block) []byte {
	var buffer [512]byte
	return share.AppendStepPayload(dst, s.ID, s.appendHeader(buffer[:0]))
}

// Personal returns the payload from which the step was decoded, as the personal request of a restricted user.
func (s *Step) Personal(payload []byte, user string, level clustermap.Level) []byte {
	personal := *s
	switch {
	case s.usesLock() && level >= clustermap.Level7:
		personal.Sender = requestid.Anybody.Of(user)
	case s.ID == nil || s.Kind == Prepare: // a Prepare neither stores a block's reply nor gets one
		return payload
	default:
		personal.Owner = s.Owner.Of(user)
	}
	return command.WithStepHeader(payload, personal.appendHeader(nil))
}

func (s *Step) usesLock() bool { return s.Kind == Prepare || s.Kind == Finish }

func (s *Step) appendHeader(dst []byte) []byte {
	flags := flagIf(s.Wait, flagWait) | flagIf(s.Commit, flagCommit) | flagIf(s.HoldsData, flagHoldsData) | flagIf(s.Swept, flagSwept)
	flags |= flagIf(s.IsTimed(), flagTimed) | flagIf(s.MayLag, flagMayLag) | flagIf(s.IsTrial, flagTrial) | flagIf(s.Sender != 0, flagSender)
	flags |= flagIf(s.IsOpen, flagOpen) | flagIf(s.MayHoldBoard, flagMayHoldBoard) | flagIf(s.IsInStream, flagInStream) | flagIf(len(s.Endings) > 0, flagEndings)
	header := wire.AppendBytes(wire.AppendUint(dst, uint64(s.Kind), flags, uint64(s.Slot)), s.Attempt)
	header = wire.AppendUint(header, uint64(s.Era), uint64(s.Age))
	if len(s.ID) > 0 {
		header = s.appendIdentity(header)
	}
	switch s.Kind {
	case Prepare:
		header = wire.AppendUint(header, uint64(s.Pivot), uint64(s.Round))
	case Decide:
		header = wire.AppendBytes(wire.AppendUint(header, s.Restores, uint64(s.RefusalAfter)), s.Refusal)
		header = appendStrings(appendSlots(header, s.Writers), s.Around)
		if len(s.Endings) > 0 {
			header = appendEndings(header, s.Endings)
		}
	case Finish:
		if s.IsOpen {
			header = wire.AppendUint(wire.AppendBytes(wire.AppendUint(header, uint64(s.Turn.Time)), s.Turn.After), uint64(s.Keep))
		}
	case Forget:
		header = appendStrings(header, s.Attempts)
	default:
	}
	if s.IsTimed() {
		header = wire.AppendUint(s.Span.append(wire.AppendUint(header, uint64(s.Time))), s.Trace)
	}
	if s.Sender != 0 {
		header = wire.AppendUint(header, uint64(s.Sender))
	}
	return header
}

// Decode replaces the step with that of a call, and points into its payload. It reuses the step's memory.
func (s *Step) Decode(c *command.Call) error {
	in := wire.NewReader(c.StepHeader)
	*s = Step{Kind: Kind(readBelow(&in, uint64(Peek)+1)), Writers: s.Writers[:0], Around: s.Around[:0]}
	flags := in.Uint()
	s.Wait, s.Commit, s.HoldsData, s.Swept = flags&flagWait != 0, flags&flagCommit != 0, flags&flagHoldsData != 0, flags&flagSwept != 0
	s.IsOpen, s.MayHoldBoard = flags&flagOpen != 0, flags&flagMayHoldBoard != 0
	s.IsInStream = flags&flagInStream != 0 && s.IsOpen && s.Kind == Decide
	s.Slot, s.Attempt, s.Era, s.Age = readSlot(&in), in.Bytes(), int64(in.Uint()), int64(in.Uint())
	if s.ID = c.RequestID; s.ID != nil {
		s.readIdentity(&in)
	}
	switch s.Kind {
	case Prepare:
		s.Pivot, s.Round = readSlot(&in), int(readBelow(&in, MaxRounds))
	case Decide:
		s.Restores, s.RefusalAfter, s.Refusal = in.Uint(), int(readBelow(&in, uint64(len(c.Commands))+1)), in.Bytes()
		s.Writers, s.Around = readSlots(&in, s.Writers), readStrings(&in, s.Around)
		if flags&flagEndings != 0 {
			s.Endings = readEndings(&in, len(c.Commands))
		}
	case Finish:
		if s.IsOpen {
			s.Turn, s.Keep = Turn{readTime(&in), in.Bytes()}, readTime(&in)
		}
	case Forget:
		s.Attempts = readStrings(&in, nil)
	default:
	}
	if flags&flagTimed != 0 && (s.Kind == Prepare || s.Kind == Decide) {
		if s.Time, s.Span, s.MayLag = readTime(&in), readSpan(&in), flags&flagMayLag != 0; !s.IsTimed() {
			in.Fail()
		}
		s.IsTrial, s.Trace = flags&flagTrial != 0 && s.Kind == Decide, in.Uint()
	}
	if flags&flagSender != 0 && s.usesLock() {
		if s.Sender = requestid.Owner(in.Uint()); s.Sender == 0 {
			in.Fail()
		}
	}
	name, err := requestid.Parse(s.Attempt)
	s.date = name.Time
	if s.Kind == 0 || in.Err() != nil || in.Len() > 0 || err != nil && s.Kind != Forget {
		return command.ErrBadPayload
	}
	return nil
}

func readBelow(in *wire.Reader, limit uint64) uint64 {
	value := in.Uint()
	if value >= limit {
		in.Fail()
		return 0
	}
	return value
}

func readSlot(in *wire.Reader) clustermap.Slot {
	return clustermap.Slot(readBelow(in, clustermap.SlotCount))
}

func appendSlots(dst []byte, slots []clustermap.Slot) []byte {
	dst = wire.AppendUint(dst, uint64(len(slots)))
	for _, slot := range slots {
		dst = wire.AppendUint(dst, uint64(slot))
	}
	return dst
}

func readSlots(in *wire.Reader, slots []clustermap.Slot) []clustermap.Slot {
	for range readBelow(in, MaxSlots+1) {
		slots = append(slots, readSlot(in))
	}
	return slots
}

func appendStrings(dst []byte, list [][]byte) []byte {
	dst = wire.AppendUint(dst, uint64(len(list)))
	for _, text := range list {
		dst = wire.AppendBytes(dst, text)
	}
	return dst
}

func readStrings(in *wire.Reader, list [][]byte) [][]byte {
	for range readBelow(in, uint64(min(in.Len(), command.MaxStepArguments+2))) {
		list = append(list, in.Bytes())
	}
	return list
}
