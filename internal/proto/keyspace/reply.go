package keyspace

import (
	"context"
	"slices"
	"strconv"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

const (
	// maxKeysBytes bounds the answer to KEYS, where each key counts perKeyBytes more than its name.
	maxKeysBytes = 64 << 20
	perKeyBytes  = 32

	// ErrBadCursor is the reply to a cursor that SCAN cannot have given.
	ErrBadCursor   command.Error = "ERR invalid cursor"
	errSyntax      command.Error = "ERR syntax error"
	errTooManyKeys command.Error = command.ErrTooManyKeys + "; use SCAN"
)

// A Keyspace has the methods of [Partitions].
type Keyspace interface {
	DBSize(ctx context.Context) (int64, error)
	RandomKey(ctx context.Context) (key string, found bool, err error)
	Flush(ctx context.Context, name string) error
	Scan(ctx context.Context, cursor uint64, options ...string) (keys []string, next uint64, err error)
}

// A Request is a command that spans partitions, with its own copy of the arguments.
type Request struct {
	merge      command.Merge
	flushesIDs bool
	args       []string // without the name
}

// NewRequest copies a command whose spec is PerPartition.
func NewRequest(parsed *command.Command) Request {
	r := Request{merge: parsed.Spec.Merge, flushesIDs: parsed.Spec == command.FlushIDs}
	for _, arg := range parsed.Args[1:] {
		r.args = append(r.args, string(arg))
	}
	return r
}

// BeginsWalk reports whether the request is meant to cover every key, and does not go on from a cursor.
func (r Request) BeginsWalk() bool {
	return r.merge != command.MergeRandom && (r.merge != command.MergePages || r.args[0] == "0")
}

// TaggedSlot returns the slot of the hash tag in the pattern of SCAN or KEYS. Some clients send such a request only to that slot's node.
func (r Request) TaggedSlot() (slot clustermap.Slot, found bool) {
	var pattern string
	if r.merge == command.MergeKeys {
		pattern = r.args[0]
	}
	for i := 1; r.merge == command.MergePages && i+1 < len(r.args); i += 2 {
		if command.IsWord([]byte(r.args[i]), "match") {
			pattern = r.args[i+1]
		}
	}
	return clustermap.SlotOf(pattern), clustermap.HasHashTag(pattern)
}

// Run returns the request's neutral reply, or an error.
func (r Request) Run(ctx context.Context, space Keyspace) ([]byte, error) {
	if r.flushesIDs {
		return resp.AppendOK(nil), space.Flush(ctx, "FLUSHIDS")
	}
	switch r.merge {
	case command.MergeSum:
		size, err := space.DBSize(ctx)
		return resp.AppendInt(nil, size), err
	case command.MergeRandom:
		key, found, err := space.RandomKey(ctx)
		if !found {
			return resp.AppendNull(nil), err
		}
		return resp.AppendBulk(nil, key), nil
	case command.MergeKeys:
		return keys(ctx, space, r.args[0])
	case command.MergePages:
		return scan(ctx, space, r.args[0], r.args[1:])
	default:
		return flush(ctx, space, r.args)
	}
}

// keys is KEYS done with SCAN, so that it can stop when the answer grows too large to hold.
func keys(ctx context.Context, space Keyspace, pattern string) ([]byte, error) {
	var all []string
	for cursor, size := uint64(0), 0; ; {
		page, next, err := space.Scan(ctx, cursor, "MATCH", pattern, "COUNT", "1000")
		if err != nil {
			return nil, err
		}
		for _, key := range page {
			size += len(key) + perKeyBytes
		}
		if size > maxKeysBytes {
			return nil, errTooManyKeys
		}
		all, cursor = append(all, page...), next
		if cursor == 0 {
			slices.Sort(all)
			return appendKeys(nil, slices.Compact(all)), nil
		}
	}
}

func scan(ctx context.Context, space Keyspace, cursorText string, options []string) ([]byte, error) {
	cursor, err := strconv.ParseUint(cursorText, 10, 64)
	if err != nil {
		return nil, ErrBadCursor
	}
	page, next, err := space.Scan(ctx, cursor, options...)
	return appendKeys(resp.AppendBulk(resp.AppendArray(nil, 2), strconv.FormatUint(next, 10)), page), err
}

func flush(ctx context.Context, space Keyspace, options []string) ([]byte, error) {
	if len(options) > 1 || len(options) == 1 && !isFlushMode([]byte(options[0])) {
		return nil, errSyntax
	}
	return resp.AppendOK(nil), space.Flush(ctx, "FLUSHALL")
}

func isFlushMode(word []byte) bool {
	return command.IsWord(word, "sync") || command.IsWord(word, "async")
}

func appendKeys(dst []byte, keys []string) []byte {
	return resp.AppendBulks(resp.AppendArray(dst, len(keys)), keys...)
}
