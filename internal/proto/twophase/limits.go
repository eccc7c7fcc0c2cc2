package twophase

import (
	"fmt"
	"slices"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/proto/resp"
)

// Limits on one block. Those on shares and votes are for each prepared slot.
const (
	MaxSlots      = 1024
	MaxShareBytes = 4 << 20
	MaxShareKeys  = 4096
	MaxVoteBytes  = 4 << 20
	MaxRounds     = 4096
	// MaxForgotten bounds the attempts of one Forget.
	MaxForgotten = 4096
)

// Cure ends the error of a share that its slot cannot prepare.
const Cure = "put a command on that slot first, or give the keys one {hash tag}"

// Errors for a block past a limit. It has changed nothing.
var (
	ErrTooManySlots  = command.Error(fmt.Sprintf("%s %d slots at most; split it, or give its keys one {hash tag}", command.ErrTooManySlots, MaxSlots))
	ErrShareTooLarge = command.Error(fmt.Sprintf("%s %d keys and %d bytes at most in a slot that it locks; %s",
		command.ErrShareTooLarge, MaxShareKeys, MaxShareBytes, Cure))
)

// A Checker checks the steps that clients send. It reuses its memory, and the zero value is ready.
type Checker struct {
	call command.Call
	step Step
}

// Check returns the kind of a step that was sent to a slot, or else a command.Error.
func (k *Checker) Check(payload []byte, slot clustermap.Slot) (Kind, error) {
	c, s := &k.call, &k.step
	if err := c.DecodeStep(payload, slot); err != nil {
		return 0, err
	}
	if s.Decode(c) != nil || s.Slot != slot || s.Swept || !s.isSound(c) {
		return 0, command.ErrBadStep
	}
	mayHaveTooManyKeys := len(c.Watches)+c.ArgumentCount() > MaxShareKeys
	if (s.Kind == Prepare || s.Kind == Peek) && (len(payload) > MaxShareBytes || mayHaveTooManyKeys && len(keysOf(c)) > MaxShareKeys) {
		return 0, ErrShareTooLarge
	}
	return s.Kind, nil
}

// Checked returns what the last Check has decoded.
func (k *Checker) Checked() (*command.Call, *Step) { return &k.call, &k.step }

func (s *Step) isSound(share *command.Call) bool {
	if _, err := requestid.Parse(s.ID); s.ID != nil && err != nil {
		return false
	}
	isBare := len(share.Commands)+len(share.Watches) == 0 && !share.MayGrow
	switch s.Kind {
	case Prepare:
		return !s.IsOpen || s.Round == 0 && len(share.Watches) == 0 && SharingOf(share.Commands) != Votes
	case Peek:
		return s.ID == nil && !slices.ContainsFunc(share.Commands, func(cmd command.Command) bool { return !MayPeek(&cmd) })
	case Decide:
		if s.IsTrial {
			return s.ID == nil && len(s.Endings) == 0
		}
		if s.IsOpen {
			return (s.ID != nil || !share.HasEffect()) && s.ownsID() && len(s.Writers) > 0 && len(s.Refusal)+len(s.Endings) == 0 && !s.MayLag
		}
		needsID, shown := len(s.Writers) > 0, 0
		for i := range share.Commands {
			if s.Shows(i) {
				needsID, shown = needsID || share.Commands[i].HasEffect(), shown+1
			}
		}
		return (s.ID != nil || !needsID) && s.ownsID() && s.hasWholeReply(shown) && !slices.ContainsFunc(s.Endings, hasBadVote)
	case GiveUp:
		return isBare && s.ownsID()
	default:
		return isBare && len(s.Attempts) <= MaxForgotten && len(share.StepHeader) <= MaxShareBytes
	}
}

func hasBadVote(e Ending) bool {
	return slices.ContainsFunc(e.Voted, func(voted VotedCall) bool { return !resp.IsSoundValue(voted.Reply) })
}

func (s *Step) ownsID() bool { return s.ID == nil || clustermap.SlotOf(s.Key) == s.Slot }

// hasWholeReply guards the links that gateways share among their clients, since a retry may fetch the stored reply over one.
// That reply must be one value, and must not pass for the node's own redirect, or its call to send again.
func (s *Step) hasWholeReply(commands int) bool {
	pieces := s.Around
	if len(s.Refusal) > 0 {
		pieces = [][]byte{s.Refusal}
	}
	if len(pieces) != 1 && len(pieces) != commands+1 || !resp.IsSoundValue(pieces...) {
		return false
	}
	refusal := command.RefusalIn(pieces[0])
	return refusal != command.Redirected && !refusal.InvitesRetry()
}
