package importer

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/data/values"
)

// A header is what Tallow holds under a key's name, apart from the elements.
type header struct {
	typeName string
	// version is 0 if the key is absent.
	version           uint64
	length, expiresAt int64
	frozen            bool
}

func (im *importer) readHeader(ctx context.Context, key *sourceKey) (held header, err error) {
	var questions []client.Command
	for _, name := range []string{"TYPE", im.askVersion, key.kind.length, "PEXPIRETIME", "FROZEN"} {
		questions = append(questions, client.Command{name, key.name})
	}
	replies, err := im.block(ctx, questions...)
	if err != nil {
		return held, err
	}
	number := func(i int) int64 {
		value, _ := replies[i].Int() // only the length can fail, if the type is another
		return value
	}
	typeName, err := replies[0].Text()
	return header{typeName, uint64(number(1)), number(2), max(number(3), 0), number(4) == 1}, err
}

// isEqual looks up every element of the source's key in Tallow, and compares the
// lengths. That is exact, and holds even if a scan repeats elements.
func (im *importer) isEqual(ctx context.Context, key *sourceKey, held header) (bool, error) {
	if mayHaveEmptied := key.fieldsMayExpire() && held.version == 0; !mayHaveEmptied && !im.sameHeader(key, held) {
		return false, nil
	}
	return im.hasElements(ctx, key, key.name, held.length)
}

func (im *importer) sameHeader(key *sourceKey, held header) bool {
	// A source that has no freezes has no say in them.
	sameFreeze := held.frozen == key.frozen || !im.source.isTallow
	return held.typeName == key.typeName && im.source.deadlines.same(held.expiresAt, key.expiresAt) && sameFreeze
}

// hasElements reports whether Tallow's key called name, of the given length, has just the elements of the source's key.
func (im *importer) hasElements(ctx context.Context, key *sourceKey, name string, heldLength int64) (bool, error) {
	if key.kind == streamKind {
		return im.hasStream(ctx, key, name)
	}
	if key.fieldsMayExpire() {
		return im.hasFields(ctx, key, name)
	}
	if key.kind.Type == values.TypeHash {
		if lasts, err := im.lacksFieldExpiries(ctx, name); !lasts {
			return false, err
		}
	}
	compared, onePage := 0, key.finished()
	for piece, err := range key.pieces(ctx) {
		if err != nil {
			return false, err
		}
		if same, err := im.comparePiece(ctx, key, name, piece, compared); err != nil || !same {
			return false, err
		}
		if name != key.name { // it is a draft
			if _, err := im.do(ctx, keepAlive(name)); err != nil {
				return false, err
			}
		}
		compared += key.kind.count(piece)
		im.elements.Add(int64(len(piece) / key.kind.width()))
	}
	if onePage || key.kind.isIndexed() { // only a scan of several steps can repeat elements
		return heldLength == int64(compared), nil
	}
	length, err := im.source.Do(ctx, key.kind.length, key.name).Int64()
	return heldLength == length, sourceError(err)
}

// comparePiece takes the elements from position start on.
func (im *importer) comparePiece(ctx context.Context, key *sourceKey, name string, piece []string, start int) (bool, error) {
	width, count := key.kind.width(), key.kind.count(piece)
	if count == 0 {
		return true, nil
	}
	if key.kind == streamKind {
		held, err := im.targetStream(ctx, key, name).entries(piece[0])
		return slices.Equal(appendStrings(nil, held), piece), err
	}
	question := client.Command{key.kind.lookUp, name}
	if key.kind.isIndexed() {
		question = append(question, start, start+count-1)
	} else {
		for i := 0; i < len(piece); i += width {
			question = append(question, piece[i])
		}
	}
	reply, err := im.do(ctx, question)
	switch {
	case errors.Is(err, client.ErrWrongType):
		return false, nil
	case err != nil:
		return false, err
	case key.kind.is(values.Text):
		text, err := reply.Text()
		return err == nil && (text == piece[0] || start == 0 && sameHyperLogLog(text, piece[0])), nil
	case reply.Len() != count:
		return false, nil
	}
	for i, held := range reply.All() {
		if !key.kind.matches(held, piece[i*width+width-1]) {
			return false, nil
		}
	}
	return true, nil
}

// sameHyperLogLog leaves out the count that Valkey's PFCOUNT caches in the header.
func sameHyperLogLog(a, b string) bool {
	const cacheStart, cacheEnd = 8, 16
	return len(a) == len(b) && len(a) > cacheEnd && strings.HasPrefix(a, "HYLL") && a[:cacheStart] == b[:cacheStart] && a[cacheEnd:] == b[cacheEnd:]
}

// matches compares an answer to lookUp with the last string of the source's element.
func (k *kind) matches(held client.Reply, want string) bool {
	switch {
	case k.is(values.Members):
		present, _ := held.Int()
		return present == 1
	case k.is(values.Scores):
		score, err := held.Float()
		wantScore, wantErr := strconv.ParseFloat(want, 64)
		return err == nil && wantErr == nil && score == wantScore
	}
	value, err := held.Bytes()
	return err == nil && string(value) == want
}
