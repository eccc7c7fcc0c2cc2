package driver

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strconv"

	"lanternfall.example/tallow/internal/proto/requestid"
)

// A pop across slots takes its element by a command for one source, under an ID of the client's own. If that ends in doubt,
// the caller repeats the whole command. So the error's ID is the part's, followed by sourceMark and the source's number.
const sourceMark = "@"

// namingSource returns the error of a part as that of the whole command.
func (b *blockingPop) namingSource(from *source, err error) error {
	doubt, isDoubt := errors.AsType[*UnknownError](err)
	if !isDoubt || doubt.RequestID == "" {
		return err
	}
	return &UnknownError{RequestID: doubt.RequestID + sourceMark + strconv.Itoa(b.numberOf(from)), Cause: doubt.Cause}
}

func (b *blockingPop) numberOf(from *source) int {
	return slices.IndexFunc(b.sources(), func(s source) bool { return slices.Equal(s.keys, from.keys) })
}

// resumePart returns what the part that the caller's ID names has taken. If that is nothing, it
// returns errNothingYet, and has used up the part's ID so that no copy on its way can take anything.
func (b *blockingPop) resumePart(ctx context.Context, sources []source) (Reply, error) {
	partID, numberText, _ := bytes.Cut(b.RequestID, []byte(sourceMark))
	number, badNumber := strconv.ParseUint(string(numberText), 10, 16)
	parsed, badID := requestid.Parse(partID)
	if _, isGenerated := parsed.Era(); badNumber != nil || badID != nil || !isGenerated || int(number) >= len(sources) {
		return nil, errNothingYet
	}
	from := &sources[number]
	reply, err := b.client.Do(ctx, "ONCE", partID, "EXISTS", from.key())
	hasRun := errors.Is(err, ErrIDReused)
	if hasRun {
		reply, err = b.client.atOnce().Do(ctx, "ONCE", partID, from.args)
	}
	switch {
	case !IsAnswer(err):
		return nil, &UnknownError{RequestID: string(b.RequestID), Cause: err}
	case err == nil && (!hasRun || reply.IsNull()):
		return nil, errNothingYet
	}
	return reply, err
}
