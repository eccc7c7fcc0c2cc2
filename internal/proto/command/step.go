package command

import (
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A step of a block across slots is the payload of one slot's share of the block, with a header that package twophase defines.

// MaxStepArguments bounds the arguments of a step's commands, with their names.
const MaxStepArguments = 1 << 18

// ErrBadStep refuses a step that Tallow's own client would never send.
const ErrBadStep Error = "ERR BLOCKSTEP is for Tallow's own client, and this step is malformed; send MULTI and EXEC to a gateway"

var errStepTooLong = Error(fmt.Sprintf("ERR a block across slots may have %d arguments in one slot at most; split the block", MaxStepArguments))

// AppendStepPayload appends the payload of a step whose share is the block, which may be nil.
func (b *Block) AppendStepPayload(payload, requestID, header []byte) []byte {
	if b == nil {
		b = new(Block)
	}
	flags := flagStep | flagBlock | flagWrites | b.flags&flagMayGrow
	if len(requestID) > 0 {
		flags |= flagRequestID
	}
	return b.appendBody(wire.AppendBytes(appendHeader(payload, flags, requestID, 0), header))
}

// StepHeaderOf returns the header of a payload that is a step, or else nil.
func StepHeaderOf(payload []byte) []byte {
	if len(payload) < 2 || payload[0] != payloadVersion || payloadFlags(payload[1])&flagStep == 0 {
		return nil
	}
	var in wire.Reader
	decodeHeader(payload, &in)
	return in.Bytes()
}

// WithStepHeader returns a copy of a step's payload that has another header.
func WithStepHeader(payload, header []byte) []byte {
	var in wire.Reader
	decodeHeader(payload, &in)
	before := payload[:len(payload)-in.Len()]
	in.Bytes()
	return slices.Concat(before, wire.AppendBytes(nil, header), payload[len(payload)-in.Len():])
}

// RequestIDOf returns that of a payload, or nil.
func RequestIDOf(payload []byte) []byte {
	_, requestID, _, _ := decodeHeader(payload, new(wire.Reader))
	return requestID
}

// DecodeStep is Decode for a step as a client has sent it. It checks all that Parse and Block.Add would have.
func (c *Call) DecodeStep(payload []byte, slot clustermap.Slot) error {
	err := c.decode(payload, MaxStepArguments)
	switch {
	case errors.Is(err, ErrLongPayload):
		return errStepTooLong
	case err != nil, len(c.StepHeader) == 0, !c.IsBlock, !c.Writes, c.Resent, c.countsBytes > 0:
		return ErrBadStep
	}
	for i := range c.Commands {
		cmd := &c.Commands[i]
		hidesGrowth := cmd.Spec.Is(MayGrow) && !c.MayGrow
		if hidesGrowth || !cmd.HasKey && cmd.isWrapped() || cmd.Spec.Is(PerPartition) || cmd.Spec.IsOwn() {
			return ErrBadStep
		}
		if err := cmd.check(); err != nil {
			return err
		}
	}
	for key := range c.Keys() {
		if len(key) > MaxKeyBytes {
			return errKeyTooLong
		} else if clustermap.SlotOf(key) != slot {
			return ErrCrossSlot
		}
	}
	return nil
}

// FingerprintOfBlock returns the hash of the [Call.Identity] that some commands have as one block.
func FingerprintOfBlock(commands []Command) uint64 {
	var buffer [4096]byte
	identity := wire.AppendUint(buffer[:0], uint64(len(commands)))
	for i := range commands {
		identity = commands[i].appendIdentity(identity)
	}
	return xxh3.Hash(identity)
}
