package importer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/data/values"
)

// A collection of up to fewElements is read before its turn.
const fewElements = 256

// An exportedKey is what a key has besides its elements.
type exportedKey struct {
	name      string
	kind      *kind
	expiresAt int64
	frozen    bool
	version   int64
	// emptyAt is the deadline of the last of its elements to go, once they have been read.
	emptyAt int64
}

var (
	// errBrokenRead marks the failure of a read that can be made again.
	errBrokenRead = errors.New("its read broke off")
	errOtherType  = errors.New("it has changed its type")
)

// A keyRead reads one key of Tallow. All comes from one block, and so from one instant. The reply is taken in as it arrives.
type keyRead struct {
	*importer
	name string
	// kinds are those that the block asks for.
	kinds []*kind
	// inPages leaves out of the block what a node would have to build at once, since that has proved too long. See pagedread.go.
	inPages bool
	// ahead is the block's reply, if that is short and was read before the key's turn.
	ahead client.Reply
	reply pieceReader
	in    *wireReader
}

// lookAhead learns the key's type. An error of its other reads comes again in the key's turn.
func (r *keyRead) lookAhead(ctx context.Context) error {
	reply, err := r.do(ctx, client.Command{"TYPE", r.name})
	typeName, _ := reply.Text()
	found := kindNamed(typeName)
	if found == nil {
		return err
	}
	r.kinds = []*kind{found}
	reply, _ = r.do(ctx, client.Command{found.length, r.name})
	if length, _ := reply.Int(); found == streamKind || length > smallBytes || length > fewElements && !found.is(values.Text) {
		return nil
	}
	reply, err = r.askBlock(ctx)
	if long, isLong := errors.AsType[*client.LongReply](err); isLong {
		long.Close()
	} else if err == nil && len(reply) <= smallBytes {
		r.ahead = reply
	}
	return nil
}

func (r *keyRead) askBlock(ctx context.Context) (client.Reply, error) {
	block := []client.Command{{"TYPE", r.name}, {"PEXPIRETIME", r.name}, {"FROZEN", r.name}, {r.askVersion, r.name}}
	for _, k := range r.kinds {
		block = append(block, r.questions(k)...)
	}
	return r.target.InPieces().Multi(ctx, block...)
}

// questions are the part of the block that reads a value of one kind.
func (r *keyRead) questions(k *kind) []client.Command {
	words := strings.Fields(k.whole)
	switch whole := (client.Command{words[0], r.name, words[1:]}); {
	case k == streamKind && r.inPages:
		return []client.Command{{"XLEN", r.name}, {"XREVRANGE", r.name, "+", "-", "COUNT", 1}}
	case k.Type == values.TypeHash && !r.inPages:
		return []client.Command{{"HEXPIRIES", r.name}, whole}
	default:
		return []client.Command{whole}
	}
}

// open reads the block's reply as far as the value. It returns nil if the key has gone.
func (r *keyRead) open(ctx context.Context) (*exportedKey, error) {
	for ; ; r.reply.close() {
		switch key, err := r.tryOpen(ctx); {
		case errors.Is(err, errOtherType): // it may go on changing
			r.kinds = kinds
		case isTooLong(err) && !r.inPages:
			r.inPages = true
		default:
			return key, err
		}
	}
}

func (r *keyRead) tryOpen(ctx context.Context) (_ *exportedKey, err error) {
	switch r.reply, r.ahead = (pieceReader{rest: r.ahead}), nil; {
	case r.reply.rest != nil:
	case r.inPages:
		r.reply.rest, err = whenThereIsRoom(func() (client.Reply, error) { return r.askBlock(ctx) })
	default:
		r.reply.rest, err = r.askBlock(ctx)
	}
	if err != nil && !errors.As(err, &r.reply.long) {
		return nil, err
	}
	r.in = newWireReader(&r.reply, min(len(r.reply.rest), smallBytes))
	_, blockErr := r.in.header('*')
	typeName, typeErr := r.in.status()
	expiresAt, expiryErr := r.in.integer()
	frozen, freezeErr := r.in.integer()
	version, err := r.in.integer()
	if err := cmp.Or(blockErr, typeErr, expiryErr, freezeErr, err); err != nil || typeName == "none" {
		return nil, err
	}
	key := &exportedKey{name: r.name, kind: kindNamed(typeName), expiresAt: deadlineOf(expiresAt), frozen: frozen == 1, version: version}
	if key.kind == nil {
		return nil, fmt.Errorf("its type is %q, which needs a newer build", typeName)
	}
	for _, k := range r.kinds {
		if k == key.kind {
			return key, nil
		}
		for range r.questions(k) { // each has got WRONGTYPE
			if _, err := r.in.line(); err != nil {
				return nil, err
			}
		}
	}
	return nil, errOtherType
}

func (r *keyRead) readElements(ctx context.Context, key *exportedKey, visit visitor) error {
	readOne := func() error {
		element, err := r.in.texts(key.kind.width())
		if err != nil {
			return err
		}
		return visit(element)
	}
	switch {
	case key.kind == streamKind:
		return r.readStream(ctx, key, visit)
	case key.kind.Type == values.TypeHash:
		return r.readHash(ctx, key, visit)
	case key.kind.is(values.Text):
		return readOne()
	}
	return r.in.each(ctx, key.kind.width(), readOne)
}

func (r *keyRead) readHash(ctx context.Context, key *exportedKey, visit visitor) error {
	key.emptyAt = absentExpiry
	visitField := func(pair []string, deadline int64) error {
		if key.emptyAt = later(key.emptyAt, deadline); deadline != never {
			pair = append(slices.Clip(pair), decimal(deadline))
		}
		return visit(pair)
	}
	if r.inPages {
		return r.readHashInPages(ctx, key, visitField)
	}
	deadlines := map[string]int64{}
	if err := r.eachPair(ctx, func(pair []string) error { deadlines[pair[0]] = number(pair[1]); return nil }); err != nil {
		return err
	}
	return r.eachPair(ctx, func(pair []string) error { return visitField(pair, deadlines[pair[0]]) })
}

func (r *keyRead) eachPair(ctx context.Context, visit visitor) error {
	return r.in.each(ctx, 2, func() error {
		name, nameErr := r.in.text()
		value, err := r.in.scalar()
		if err := cmp.Or(nameErr, err); err != nil {
			return err
		}
		return visit([]string{name, value})
	})
}

// readStream gives the groups first, since a Valkey must know of the pending entries before it gets the others.
func (r *keyRead) readStream(ctx context.Context, key *exportedKey, visit visitor) error {
	groups := r.targetStream(ctx, &sourceKey{name: r.name}, r.name)
	for part := range groups.partsAfterEntries {
		if groups.err != nil {
			break
		}
		if err := visit(slices.Concat(part.compared, part.copied)); err != nil {
			return err
		}
	}
	switch {
	case groups.err != nil && !errors.Is(groups.err, errVanished):
		return groups.err
	case r.inPages:
		return r.readStreamInPages(ctx, key, visit)
	}
	return readEntries(ctx, r.in, visit)
}

// readEntries takes a reply of XRANGE.
func readEntries(ctx context.Context, in *wireReader, visit visitor) error {
	return in.each(ctx, 1, func() error {
		_, pairErr := in.header('*')
		id, idErr := in.text()
		count, countErr := in.header('*')
		fields, err := in.texts(count)
		if err := cmp.Or(pairErr, idErr, countErr, err); err != nil {
			return err
		}
		return visit(append([]string{"ENTRY", id, decimal(int64(count / 2))}, fields...))
	})
}

// A pieceReader reads a reply, of which more may be waiting at a node.
type pieceReader struct {
	rest []byte
	long *client.LongReply
	err  error
}

func (r *pieceReader) Read(buffer []byte) (int, error) {
	for len(r.rest) == 0 {
		if r.long == nil {
			return 0, cmp.Or(r.err, io.EOF)
		}
		done := make(chan struct{})
		r.long.Next(func(piece []byte, more bool, err error) {
			if r.rest = bytes.Clone(piece); err != nil {
				r.rest, r.err = nil, fmt.Errorf("%w: %w", errBrokenRead, err)
			}
			if err != nil || !more {
				r.long = nil
			}
			close(done)
		})
		<-done
	}
	count := copy(buffer, r.rest)
	r.rest = r.rest[count:]
	return count, nil
}

func (r *pieceReader) close() {
	if r.long != nil {
		r.long.Close()
		r.long = nil
	}
}
