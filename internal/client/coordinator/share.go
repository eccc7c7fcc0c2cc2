package coordinator

import (
	"iter"
	"slices"
	"sync"
	"time"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// A phase is how far an attempt has come.
type phase uint8

const (
	preparing phase = iota
	// asking waits for the pivot's word.
	asking
	// collecting waits for the replies of open shares, and probing to learn whether the pivot is hot.
	collecting
	probing
	// queued waits for the block's turn in its pipeline.
	queued
	ended
)

// An attempt runs the whole block once, under a name of its own.
type attempt struct {
	*Transaction
	name     []byte
	identity twophase.Identity
	began    time.Time
	phase    phase

	shares []*share // the pivot's is the first
	bySlot map[clustermap.Slot]*share
	calls  []call
	// replies has an entry for each of the request's commands that has been dealt out.
	replies []reply
	// isDealt says that no more calls will come.
	isDealt   bool
	peekRound int
	program
	replay

	ballot
	instant
	decision
	collection
}

// A call is a command within one slot.
type call struct {
	*command.Command
	share *share
	// reply is that of the slot's latest vote.
	reply []byte
}

// A reply is given, or else that of a call.
type reply struct {
	given []byte
	call  int
}

// A share is an attempt's part in one slot.
type share struct {
	attempt *attempt
	slot    clustermap.Slot
	key     []byte
	era     int64
	watches []command.Watch
	calls   []int
	// held has the keys of a probe, which has no calls.
	held [][]byte
	// isDeferred marks the pivot's share while that is to run with the decision, and take no lock.
	isDeferred bool
	// isOpen says that its slot has opened it.
	isOpen bool
	heat   heat
	// waits says that its latest Prepare may wait for a lock.
	waits bool
	// mustLock says that a command across slots needs the share's vote, even if it is the pivot's.
	mustLock bool
	// isStale says that the share has changed since its slot was last asked to vote.
	isStale     bool
	rounds      int
	mayHoldLock bool
	voteBytes   int
	// span is that of the latest vote, and knowsTime says that its Prepare had the block's time. needsTime says that it must.
	span                 twophase.Span
	knowsTime, needsTime bool
	// isUntimed says that the vote had no span.
	isUntimed bool
	// failure is that vote's reply if it has Failed, at the call failedAt or at a guard.
	failure  []byte
	failedAt int
}

func (t *Transaction) newAttempt() *attempt {
	pivot := clustermap.SlotOf(t.pivotKey)
	a := &attempt{
		Transaction: t, name: t.host.NewID(pivot), began: t.host.Now(), bySlot: map[clustermap.Slot]*share{},
		calls: make([]call, 0, len(t.Commands)), replies: make([]reply, 0, len(t.Commands)),
	}
	if text := t.givenID; t.writes {
		if text == nil {
			text = t.host.NewID(pivot)
		}
		text, _ = requestid.CutOrigin(text)
		id, _ := requestid.Parse(text)                // the command's parser has checked it
		a.name = requestid.DatedNoEarlier(a.name, id) // open shares keep their replies under it (G5)
		if t.referredID != nil {
			id, _ = requestid.Parse(t.referredID) // for the KeySet
		}
		a.identity = twophase.Identify(id, t.Commands)
		a.identity.ID, a.identity.Key = text, t.pivotKey
		if t.Bare && !t.isProgram { // it has come to follow a referral, and must not get the reply of a block of the same command
			a.identity.Fingerprint = ^a.identity.Fingerprint
		}
		if t.User != "" && a.identity.Owner == requestid.Anybody {
			a.identity.Owner = requestid.Anybody.Of(t.User).Checked()
		}
	}
	a.shareOf(t.pivotKey).isDeferred = !t.choosesToLockPivot()
	return a
}

func (a *attempt) begin() {
	if a.reuse != nil {
		a.checkReuse()
		return
	}
	if a.givenID != nil && a.referredID == nil && command.HasUndeclaredScope(a.Commands) {
		a.refuse(errorReply(command.ErrUndeclaredScope))
		return
	}
	if a.isAstray {
		a.referTo(a.shareOf(a.firstKey))
		return
	}
	for _, watch := range a.Watches {
		s := a.shareOf(watch.Key)
		s.watches, s.isStale = append(s.watches, watch), true
	}
	if a.isProgram && a.leavesKnownBoard() {
		return
	}
	if a.isProgram {
		a.startProgram()
	} else {
		a.deal()
		if a.mayPeek() && len(a.shares) <= twophase.MaxSlots {
			if broken.Rule("G8 a block peeks before its turn") || !a.waitsForTurn(a.peek) {
				a.peek()
			}
			return
		}
		canOpen := a.canOpen()
		if canOpen && !a.keepsPivot() {
			return
		}
		a.avoidCrossing()
		a.isOpen = canOpen && !a.prefersVotes() && a.Boards.votingUntil.Load() < a.began.UnixMilli() && a.pivot().isDeferred && !a.reservesPivot() && a.pivotsOnBoard()
	}
	a.advanceInTurn()
}

func (a *attempt) pivot() *share { return a.shares[0] }

func (a *attempt) shareOf(key []byte) *share {
	slot := clustermap.SlotOf(key)
	s := a.bySlot[slot]
	if s == nil {
		s = &share{attempt: a, slot: slot, key: key, era: a.host.Era(slot), calls: make([]int, 0, 4)}
		a.bySlot[slot], a.shares = s, append(a.shares, s)
	}
	return s
}

// queue adds a command within one slot to its share, and returns the number of the call.
func (a *attempt) queue(cmd *command.Command) int {
	if !cmd.HasKey {
		return a.queueIn(a.pivot(), cmd)
	}
	return a.queueIn(a.shareOf(cmd.Key), cmd)
}

func (a *attempt) queueIn(s *share, cmd *command.Command) int {
	c := call{Command: cmd, share: s}
	if !a.replays() || !a.repeats(&c) {
		s.isStale = true
	}
	s.calls, a.calls = append(s.calls, len(a.calls)), append(a.calls, c)
	return len(a.calls) - 1
}

func (s *share) isWriter() bool {
	return !s.isDeferred && slices.ContainsFunc(s.calls, func(i int) bool { return s.attempt.calls[i].HasEffect() })
}

func (s *share) keys() (keys [][]byte) {
	keys = slices.Clone(s.held)
	for _, i := range s.calls {
		keys = slices.AppendSeq(keys, s.attempt.calls[i].Keys())
	}
	return keys
}

var idleBlocks = sync.Pool{New: func() any { return new(command.Block) }}

func releaseBlock(block *command.Block) {
	block.Reset()
	idleBlocks.Put(block)
}

func (s *share) encode(block *command.Block) error {
	if s.held != nil {
		return block.Add(*holding(s.held...))
	}
	if err := s.encodeWith(block, s.commands); err != nil {
		return err
	}
	if keys := s.attempt.unnamed[s.slot]; len(keys) > 0 && !s.isDeferred {
		return block.Add(*holding(keys...))
	}
	return nil
}

func (s *share) commands(yield func(*command.Command) bool) {
	for _, i := range s.calls {
		if !yield(s.attempt.calls[i].Command) {
			return
		}
	}
}

// encodeWith adds the share's watches, and some commands.
func (s *share) encodeWith(block *command.Block, commands iter.Seq[*command.Command]) error {
	for _, watch := range s.watches {
		if err := block.Watch(watch.Key, watch.Token); err != nil {
			return err
		}
	}
	for next := range commands {
		cmd := *next
		cmd.RequestID, cmd.IDWatch = nil, 0
		if err := block.Add(cmd); err != nil {
			return err
		}
	}
	return nil
}

// asking returns a step that asks for the share's replies, or nil if the share is too large.
func (s *share) asking(step twophase.Step) *Message { return s.askingFor(step, s.encode) }

func (s *share) askingFor(step twophase.Step, encode func(*command.Block) error) *Message {
	block := idleBlocks.Get().(*command.Block)
	defer releaseBlock(block)
	err := encode(block)
	if m := s.message(step, block); err == nil && len(m.Payload) <= twophase.MaxShareBytes {
		return m
	}
	return nil
}

// message completes a step for the share's slot.
func (s *share) message(step twophase.Step, block *command.Block) *Message {
	step.Slot, step.Era, step.Attempt, step.Age = s.slot, s.era, s.attempt.name, s.attempt.age
	var room [1024]byte
	payload := slices.Clone(step.AppendPayload(room[:0], block))
	return &Message{Kind: step.Kind, Slot: s.slot, Key: s.key, Payload: payload, Waits: step.Wait, IsInStream: step.IsInStream, share: s}
}
