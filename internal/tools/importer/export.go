package importer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/data/values"
)

const (
	// A collection of up to fewElements is read before its turn.
	fewElements = 256
	// maxReads is how often the read of one key may break off, as it does in a failover.
	maxReads = 5
)

// A sink is where an export goes.
type sink interface {
	// write takes a key, whose elements it gets by calling read. If that fails, write is called again, with again set.
	write(ctx context.Context, key *exportedKey, read func(visitor) error, again bool) error
}

// A visitor takes one element, in the form that package rdb gives it.
type visitor func(element []string) error

type exportedKey struct {
	name string
	// kind is nil for a key that has gone.
	kind      *kind
	expiresAt int64
	frozen    bool
	version   int64
	// fadesAt is the first expiry of a field, or 0.
	fadesAt int64
	// fieldExpiries, if set, belong to value.
	fieldExpiries []int64
	// value is the reply to kind.whole, if that is short.
	value client.Reply
}

// errBrokenRead marks the failure of a read that can be made again.
var errBrokenRead = errors.New("its read broke off")

// export passes every key of Tallow to a sink. Each is as of one instant, unless it is a stream.
func (im *importer) export(ctx context.Context, to sink) (err error) {
	if im.expected, err = im.target.DBSize(ctx); err != nil {
		return err
	}
	defer im.showProgress("exporting")()
	var turn sync.Mutex // at the sink
	return im.eachPageOfKeys(ctx, func(ctx context.Context, names []string) error {
		keys := make([]exportedKey, len(names))
		var reads errgroup.Group
		for i, name := range names {
			reads.Go(func() (err error) { keys[i], err = im.openExported(ctx, name); return err })
		}
		if err := reads.Wait(); err != nil {
			return err
		}
		turn.Lock()
		defer turn.Unlock()
		for i := range keys {
			if err := im.exportKey(ctx, &keys[i], to); err != nil {
				return fmt.Errorf("key %.80q: %w", keys[i].name, err)
			}
		}
		return nil
	})
}

// eachPageOfKeys works on several pages of Tallow's keys at a time.
func (im *importer) eachPageOfKeys(ctx context.Context, work func(context.Context, []string) error) error {
	pages, ctx := errgroup.WithContext(ctx)
	pages.SetLimit(groupsAtOnce)
	for names, err := range im.target.ScanAll(ctx, "COUNT", strconv.Itoa(scanKeys)) {
		if err != nil {
			return cmp.Or(pages.Wait(), err)
		}
		pages.Go(func() error { return work(ctx, names) })
	}
	return pages.Wait()
}

func (k *exportedKey) wholeRead() client.Command {
	words := strings.Fields(k.kind.whole)
	return client.Command{words[0], k.name, words[1:]}
}

func (im *importer) openExported(ctx context.Context, name string) (key exportedKey, err error) {
	replies, err := im.block(ctx, client.Command{"TYPE", name}, client.Command{"PEXPIRETIME", name}, client.Command{"FROZEN", name}, client.Command{"VERSION", name})
	if err := cmp.Or(err, firstError(replies)); err != nil {
		return key, fmt.Errorf("key %.80q: %w", name, err)
	}
	typeName, _ := replies[0].Text()
	expiresAt, _ := replies[1].Int()
	frozen, _ := replies[2].Int()
	key = exportedKey{name: name, kind: kindNamed(typeName), expiresAt: max(expiresAt, 0), frozen: frozen == 1}
	key.version, _ = replies[3].Int()
	if key.kind == nil || key.kind == streamKind {
		return key, nil
	}
	// An error of these two reads comes again in the key's turn.
	reply, _ := im.do(ctx, client.Command{key.kind.length, name})
	if length, _ := reply.Int(); length > smallBytes || length > fewElements && !key.kind.is(values.Text) {
		return key, nil
	}
	value, err := im.target.InPieces().Do(ctx, key.wholeRead()...)
	if long, isLong := errors.AsType[*client.LongReply](err); isLong {
		long.Close()
	} else if err == nil && len(value) <= smallBytes {
		key.value = value
	}
	if key.value == nil || key.kind.Type != values.TypeHash {
		return key, nil
	}
	pairs, err := value.Strings()
	if len(pairs) > 0 {
		key.fieldExpiries, err = numbers(im.do(ctx, askFieldExpiries(name, fieldsOf(pairs))))
	}
	return key, err
}

func (im *importer) exportKey(ctx context.Context, key *exportedKey, to sink) (err error) {
	if key.kind == nil {
		return nil
	}
	read := func(visit visitor) error {
		return im.readElements(ctx, key, func(element []string) error { im.elements.Add(1); return visit(element) })
	}
	for attempt := range maxReads {
		if err = to.write(ctx, key, read, attempt > 0); !errors.Is(err, errBrokenRead) {
			break
		}
	}
	im.keys.Add(1)
	return err
}

func (im *importer) readElements(ctx context.Context, key *exportedKey, visit visitor) error {
	if key.kind == streamKind {
		return im.readStream(ctx, key, visit)
	}
	if key.kind.Type == values.TypeHash {
		return im.readHash(ctx, key, visit)
	}
	return im.readWhole(ctx, key, func(in *wireReader) error {
		element, err := in.texts(key.kind.width())
		if err != nil {
			return err
		}
		return visit(element)
	})
}

// readWhole calls readElement for each element of the reply to kind.whole, as that arrives. A key that has been deleted has none.
func (im *importer) readWhole(ctx context.Context, key *exportedKey, readElement func(*wireReader) error) (err error) {
	reply := &pieceReader{rest: key.value}
	if key.value == nil {
		reply.rest, err = im.target.InPieces().Do(ctx, key.wholeRead()...)
		if errors.Is(err, client.ErrWrongType) {
			return nil
		} else if err != nil && !errors.As(err, &reply.long) {
			return err
		}
		defer reply.close()
	}
	if reply.long == nil && client.Reply(reply.rest).IsNull() {
		return nil
	}
	in, count, step := newWireReader(reply, len(key.value)), 1, key.kind.width()
	if key.kind == streamKind {
		step = 1
	}
	if err = nil; !key.kind.is(values.Text) {
		count, err = in.header('*')
	}
	for ; count > 0 && err == nil; count -= step {
		err = cmp.Or(readElement(in), ctx.Err())
	}
	return err
}

// readHash adds the expiries to each piece.
func (im *importer) readHash(ctx context.Context, key *exportedKey, visit visitor) error {
	var piece []string
	size := 0
	flush := func() (err error) {
		expiries := key.fieldExpiries
		if expiries == nil && piece != nil {
			expiries, err = numbers(im.do(ctx, askFieldExpiries(key.name, fieldsOf(piece))))
		}
		for i := 0; i < len(piece)/2 && err == nil; i++ {
			element, at := piece[2*i:2*i+2:2*i+2], expiries[i]
			if at == absentExpiry {
				at = im.target.Now().UnixMilli()
			}
			if at > 0 {
				element, key.fadesAt = append(element, decimal(at)), sooner(key.fadesAt, at)
			}
			err = visit(element)
		}
		piece, size = nil, 0
		return err
	}
	err := im.readWhole(ctx, key, func(in *wireReader) error {
		pair, err := in.texts(2)
		if piece, size = append(piece, pair...), size+sizeOf(pair); err != nil || size < pieceBytes {
			return err
		}
		return flush()
	})
	return cmp.Or(err, flush())
}

// sooner takes expiries, of which 0 is never.
func sooner(a, b int64) int64 { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// readStream gives the groups first, since a Valkey must know of the pending entries before it gets the others.
func (im *importer) readStream(ctx context.Context, key *exportedKey, visit visitor) error {
	groups := im.targetStream(ctx, &sourceKey{name: key.name}, key.name)
	for part := range groups.partsAfterEntries {
		if groups.err != nil {
			break
		}
		if err := visit(slices.Concat(part.compared, part.copied)); err != nil {
			return err
		}
	}
	if groups.err != nil && !errors.Is(groups.err, errVanished) {
		return groups.err
	}
	return im.readWhole(ctx, key, func(in *wireReader) error {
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
	}
}
