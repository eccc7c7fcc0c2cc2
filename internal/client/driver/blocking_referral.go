package driver

import (
	"context"
	"errors"
	"fmt"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/requestid"
)

// A pop across slots under a caller's ID runs as a block, which stores its reply in its first key's slot. A block can't lock
// a hot board or carry a long element. It then stores a referral instead, which every attempt follows: to one source, with an ID
// for a pop there alone, and another under which the whole command goes on if that pop finds nothing.

// referralFormat starts with UNKNOWN, which is the truth for whoever can't follow it.
const referralFormat = "UNKNOWN this pop tries source %d under the request ID %s and then goes on under %s"

func (b *blockingPop) referralTo(from *source) command.Error {
	partID, nextID := requestid.Successor(b.id, b.client.newID(from.key())), requestid.Successor(b.id, b.client.newID(b.Key))
	return command.Error(fmt.Sprintf(referralFormat, b.numberOf(from), partID, nextID))
}

// followReferral takes the error of a block, and returns any but a referral as it is.
func (b *blockingPop) followReferral(ctx context.Context, refusal error) (Reply, error) {
	var number uint
	var partID, nextID []byte
	sources := b.sources()
	if _, err := fmt.Sscanf(refusal.Error(), referralFormat, &number, &partID, &nextID); err != nil || number >= uint(len(sources)) {
		return nil, b.namingCallersID(refusal)
	}
	partID, nextID = requestid.KeptAsLong(partID, b.id), requestid.KeptAsLong(nextID, b.id)
	reply, err := b.client.atOnce().Do(ctx, "ONCE", partID, sources[number].args)
	if err == nil && reply.IsNull() {
		b.id = nextID
		return nil, errRoundBroke
	}
	return reply, b.namingCallersID(err)
}

// namingCallersID keeps the IDs of referrals out of an error.
func (b *blockingPop) namingCallersID(err error) error {
	if doubt, isDoubt := errors.AsType[*UnknownError](err); isDoubt && b.hasCallersID() {
		return &UnknownError{RequestID: string(b.RequestID), Cause: doubt.Cause}
	}
	return err
}
