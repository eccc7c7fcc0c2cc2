package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"sync"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

const (
	// A page is what is read from the source at a time.
	pageBytes       = 1 << 20
	maxPageElements = 4000
	// blindPageElements is the page of a collection whose size the source can't tell.
	blindPageElements = 500
	// smallBytes is the largest key that is read along with all others of its group.
	smallBytes = 16 << 10
	// pieceBytes bounds one write, so that Tallow serves its other clients meanwhile.
	pieceBytes = 128 << 10
)

// A kind has the commands for one type. A string's elements are its bytes.
type kind struct {
	values.Type
	read, write string
	// lookUp finds the named elements, and length counts all of them.
	lookUp, length string
	// whole returns all the elements. The key goes after its first word.
	whole string
}

var kinds = []*kind{
	{values.TypeString, "GETRANGE", "APPEND", "GETRANGE", "STRLEN", "GET"},
	{values.TypeHash, "HSCAN", "HSET", "HMGET", "HLEN", "HGETALL"},
	{values.TypeSet, "SSCAN", "SADD", "SMISMEMBER", "SCARD", "SMEMBERS"},
	{values.TypeList, "LRANGE", "RPUSH", "LRANGE", "LLEN", "LRANGE 0 -1"},
	{values.TypeSortedSet, "ZSCAN", "ZADD", "ZMSCORE", "ZCARD", "ZRANGE 0 -1 WITHSCORES"},
	streamKind,
}

// kindNamed returns nil for a type that Tallow lacks.
func kindNamed(name string) *kind {
	if at := slices.IndexFunc(kinds, func(k *kind) bool { return k.String() == name }); at >= 0 {
		return kinds[at]
	}
	return nil
}

func (k *kind) is(shape values.Shape) bool { return k.Traits().Shape == shape }

// width is the number of strings in an element.
func (k *kind) width() int {
	if k.Traits().Shape.Paired() {
		return 2
	}
	return 1
}

// count returns the number of elements in a page or piece.
func (k *kind) count(texts []string) int {
	if k.is(values.Text) {
		return len(texts[0])
	}
	return len(texts) / k.width()
}

// isIndexed reports whether elements are read by their position.
func (k *kind) isIndexed() bool { return k.Traits().Shape.Positional() }

var (
	errVanished = errors.New("the key left the source, or changed, while it was being read")
	errTooLarge = errors.New("the name or an element is too large")
)

// A sourceKey is a key being read from the source, a page at a time.
type sourceKey struct {
	source         *source
	name, typeName string
	kind           *kind // nil for a type that Tallow lacks
	expiresAt      int64 // 0 for never
	frozen         bool
	// version is set if the source is a Tallow. emptyAt is the deadline of the last of its elements to go, once they have been compared.
	version, emptyAt int64
	// length is the number of elements before the first page was read, and bytes is
	// about their size. That is 0 if the source can't tell.
	length, bytes int
	// mostElements, if set, bounds a page, since one has turned out too long. asked is the size of the last one.
	mostElements, asked int

	// page holds the elements last read, if any, and err is why it could not be read.
	page []string
	err  error
	// cursor is where the next page starts. It is "0" before the first and after the last.
	cursor string
	// read counts the elements so far.
	read int
}

func (k *sourceKey) elementBytes() int { return max(k.bytes/max(k.length, 1), 1) }

func (k *sourceKey) pageElements() int {
	switch {
	case k.kind.is(values.Text):
		return pieceBytes
	case k.mostElements > 0:
		return min(k.mostElements, maxPageElements)
	case k.bytes == 0:
		return blindPageElements
	}
	return min(max(pageBytes/k.elementBytes(), 1), maxPageElements)
}

func (k *sourceKey) isShortString() bool { return k.kind.is(values.Text) && k.bytes <= pieceBytes }

func (k *sourceKey) nextRead() []any {
	switch {
	case k.kind == streamKind:
		return []any{"XRANGE", k.name, k.cursor, "+", "COUNT", k.pageElements()}
	case k.isShortString():
		return []any{"GET", k.name} // which tells an empty string from a deleted one
	case k.kind.isIndexed():
		return []any{k.kind.read, k.name, k.read, k.read + k.pageElements() - 1}
	}
	return []any{k.kind.read, k.name, k.cursor, "COUNT", k.pageElements()}
}

func (k *sourceKey) takePage(page resp.Value, err error) error {
	if err != nil {
		return err
	}
	k.page, k.cursor = appendStrings(k.page[:0], page), "0"
	if k.kind == streamKind {
		k.cursor = cmp.Or(afterLast(page.Elements), "0")
		return nil
	}
	if !k.kind.isIndexed() && len(k.page) > 0 {
		k.cursor, k.page = k.page[0], k.page[1:]
	}
	count := k.kind.count(k.page)
	k.read += count
	switch {
	case k.isShortString():
	case k.kind.isIndexed() && count == k.asked:
		k.cursor = strconv.Itoa(k.read)
	case k.kind.is(values.Text) && k.read != k.length, k.read == 0 && k.finished():
		return errVanished
	}
	for i, text := range k.page {
		isMember := !k.kind.isIndexed() && i%k.kind.width() == 0
		if len(text) > resp.MaxArgumentBytes || isMember && len(text) > command.MaxMemberBytes {
			return errTooLarge
		}
	}
	return nil
}

// takeSize notes the answers to the kind's length command and to MEMORY USAGE, which a source may lack.
func (k *sourceKey) takeSize(length, usage *redis.Cmd) (err error) {
	k.length, err = length.Int()
	k.bytes, _ = usage.Int()
	if k.kind.is(values.Text) {
		k.bytes = k.length
	}
	if len(k.name) > command.MaxKeyBytes || k.kind.is(values.Text) && k.length > resp.MaxArgumentBytes {
		return errTooLarge
	}
	return sourceError(err)
}

// sourceError explains the failure of a read of one key.
func sourceError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, redis.Nil), redis.HasErrorPrefix(err, "WRONGTYPE"):
		return errVanished
	}
	return fmt.Errorf("at the source: %w", err)
}

// appendStrings flattens a reply.
func appendStrings(texts []string, reply resp.Value) []string {
	if reply.Kind == resp.Bulk {
		return append(texts, reply.Text())
	}
	for _, element := range reply.Elements {
		texts = appendStrings(texts, element)
	}
	return texts
}

func (k *sourceKey) finished() bool { return k.cursor == "0" && k.kind != streamKind }

// readable reports whether Tallow has the key's type, and nothing has gone wrong so far.
func (k *sourceKey) readable() bool { return k.kind != nil && k.err == nil }

// isLarge reports whether the first page must wait for the key's turn.
func (k *sourceKey) isLarge() bool { return k.bytes > smallBytes || k.kind == streamKind }

// small reports whether the first page is the whole value, and fits in one write.
func (k *sourceKey) small() bool {
	return k.finished() && k.pieceLength(k.page) == len(k.page) && !endsInLongValue(k.page)
}

// pieceLength returns how many of the strings make the next write.
func (k *sourceKey) pieceLength(texts []string) (length int) {
	for bytes := 0; length < len(texts) && bytes < pieceBytes; length += k.kind.width() {
		bytes += len(texts[length]) + len(texts[length+k.kind.width()-1])*(k.kind.width()-1)
	}
	return length
}

// pieces yields the rest of the value, reading a page ahead, and ends after an error.
func (k *sourceKey) pieces(ctx context.Context) iter.Seq2[[]string, error] {
	return func(yield func([]string, error) bool) {
		for k.err == nil {
			ahead := *k // the caller may stop, and use the key, while this is being read
			next := sync.OnceValues(func() (resp.Value, error) { return ahead.fetch(ctx, ahead.nextRead) })
			if !k.finished() {
				go next() //nolint:errcheck // The second call gets the result.
			}
			for rest := k.page; len(rest) > 0; {
				length := k.pieceLength(rest)
				if !yield(rest[:length], nil) {
					return
				}
				rest = rest[length:]
			}
			if k.finished() {
				return
			}
			page, err := next()
			k.bytes, k.mostElements, k.asked = ahead.bytes, ahead.mostElements, ahead.asked
			k.err = k.takePage(page, err)
		}
		yield(nil, k.err)
	}
}

// readRest returns the error, if any, that the remaining pages give.
func (k *sourceKey) readRest(ctx context.Context) error {
	for k.err == nil && !k.finished() {
		k.err = k.takePage(k.fetch(ctx, k.nextRead))
	}
	return k.err
}

// rewind reads the first page.
func (k *sourceKey) rewind(ctx context.Context) {
	if k.kind == streamKind { // each walk of one starts anew
		return
	}
	k.cursor, k.read = "0", 0
	k.err = k.takePage(k.fetch(ctx, k.nextRead))
}

// writeCommand adds a piece to the key called name.
func (k *sourceKey) writeCommand(name string, piece []string) client.Command {
	if !k.kind.is(values.Scores) {
		return client.Command{k.kind.write, name, piece}
	}
	scoresFirst := make([]string, len(piece))
	for i := range piece {
		scoresFirst[i] = piece[i^1]
	}
	return client.Command{k.kind.write, name, scoresFirst}
}
