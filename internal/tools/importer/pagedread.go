package importer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/zeebo/xxh3"

	"lanternfall.example/tallow/client"
)

// A node streams neither a stream's entries nor the list of a hash's expiries. If those are too long for a keyRead's block, they
// are read after it in pages, with a check that they are still those of the block's instant.

var errChanged = fmt.Errorf("%w time after time, since it is too large to be read at once, and keeps changing; stop its writers, or export a restored backup", errBrokenRead)

// readHashInPages asks for the expiries of each piece. While the version stands, a field can only have gone by expiring.
func (r *keyRead) readHashInPages(ctx context.Context, key *exportedKey, visit func(pair []string, deadline int64) error) error {
	var piece []string
	size := 0
	flush := func() error {
		pairs := piece
		if piece, size = nil, 0; pairs == nil {
			return nil
		}
		replies, err := r.block(ctx, client.Command{r.askVersion, r.name}, askFieldExpiries(r.name, fieldsOf(pairs)))
		if err != nil {
			return err
		}
		if version, _ := replies[0].Int(); version != key.version {
			return errChanged
		}
		deadlines, err := numbers(replies[1], replies[1].Err())
		for i, at := range deadlines {
			if at != absentExpiry && err == nil {
				err = visit(pairs[2*i:2*i+2], deadlineOf(at))
			}
		}
		return err
	}
	err := r.eachPair(ctx, func(pair []string) error {
		if piece, size = append(piece, pair...), size+sizeOf(pair); size < pieceBytes {
			return nil
		}
		return flush()
	})
	if err != nil {
		return err
	}
	return flush()
}

// readStreamInPages goes up to the entry that was the last. Entries never change, and none is added before that one,
// so they are those of the block's instant if their number is. Writers may go on adding to the stream, and reading in groups.
// If any has, the whole stream may have been replaced, so a second reading must agree with the first.
func (r *keyRead) readStreamInPages(ctx context.Context, key *exportedKey, visit visitor) error {
	var last []string
	length, err := r.in.integer()
	if err := cmp.Or(err, readEntries(ctx, r.in, func(entry []string) error { last = entry; return nil })); err != nil {
		return err
	}
	first, second := xxh3.New(), xxh3.New()
	if err := r.readPages(ctx, length, last, first, visit); err != nil {
		return err
	}
	now, err := r.block(ctx, client.Command{r.askVersion, r.name}, client.Command{"PEXPIRETIME", r.name})
	if err != nil {
		return err
	}
	if version, _ := now[0].Int(); version == key.version {
		return nil
	}
	if expiresAt, _ := now[1].Int(); deadlineOf(expiresAt) != key.expiresAt {
		return errChanged
	}
	if err = r.readPages(ctx, length, last, second, func([]string) error { return nil }); err == nil && first.Sum128() != second.Sum128() {
		return errChanged
	}
	return err
}

// readPages expects so many entries, up to the last. It also writes them to sum.
func (r *keyRead) readPages(ctx context.Context, left int64, last []string, sum io.Writer, visit visitor) error {
	var read []string
	for from, count := "-", 1; left > 0; {
		question := client.Command{"XRANGE", r.name, from, last[1], "COUNT", count}
		page, err := r.target.Do(ctx, question...)
		if isTooLong(err) {
			question[len(question)-1], count = 1, 1
			page, err = r.do(ctx, question)
		}
		switch {
		case err == nil && page.Len() == 0, errors.Is(err, client.ErrWrongType):
			return errChanged
		case err != nil:
			return err
		}
		if err := readEntries(ctx, newWireReader(bytes.NewReader(page), 0), func(entry []string) error {
			read, from, left = entry, "("+entry[1], left-1
			return visit(entry)
		}); err != nil {
			return err
		}
		_, entries, _ := bytes.Cut(page, []byte("\n")) // without their number, since pages may be cut elsewhere next time
		_, _ = sum.Write(entries)
		if left < 0 || (left == 0) != slices.Equal(read, last) {
			return errChanged
		}
		count = min(max(count*pageBytes/len(page), 1), pageLeeway*count, maxPageElements)
	}
	return nil
}
