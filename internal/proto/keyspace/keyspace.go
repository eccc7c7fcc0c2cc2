// Package keyspace runs the commands that span partitions: DBSIZE, RANDOMKEY, SCAN, KEYS and
// FLUSHALL. A node uses it for its own partitions, and the Go client and the gateway for all.
// The partitions answer at different instants.
package keyspace

import (
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

const (
	// maxScanBatch is the most partitions that Scan asks at once.
	maxScanBatch = 256
	// maxDrawBatch is the most that RandomKey does. Each may read its disk, and other keys' reads wait behind those.
	maxDrawBatch = 64
	// maxScanKeys is the number of keys from which it asks no more, whatever the COUNT.
	maxScanKeys = 10_000

	errUnexpectedReply command.Error = "ERR a partition gave an unexpected reply"
)

// Partitions are some partitions, and a way to reach them.
type Partitions struct {
	// IDs are in rising order.
	IDs []clustermap.PartitionID
	// Ask runs a command on each of the given partitions, and returns their replies in that order, or else an error.
	Ask func(ctx context.Context, ids []clustermap.PartitionID, args ...string) ([]resp.Value, error)
}

// DBSize counts the keys.
func (p Partitions) DBSize(ctx context.Context) (int64, error) {
	sizes, err := p.Ask(ctx, p.IDs, "DBSIZE")
	return sum(sizes), err
}

func sum(numbers []resp.Value) (total int64) {
	for _, number := range numbers {
		total += number.Int
	}
	return total
}

// RandomKey draws a key. A partition's chance is in proportion to its keys.
func (p Partitions) RandomKey(ctx context.Context) (key string, found bool, err error) {
	sizes, err := p.Ask(ctx, p.IDs, "DBSIZE")
	if err != nil {
		return "", false, err
	}
	// A partition's keys may have expired, or gone since. After a mass expiry that is true of most, so ever more are asked at once.
	for batch := 1; sum(sizes) > 0; batch = min(4*batch, maxDrawBatch) {
		drawn, err := p.Ask(ctx, p.draw(sizes, batch), "RANDOMKEY")
		if err != nil {
			return "", false, err
		}
		if i := slices.IndexFunc(drawn, func(key resp.Value) bool { return key.Kind != resp.Null }); i >= 0 {
			return drawn[i].Text(), true, nil
		}
	}
	return "", false, nil
}

// draw returns up to count partitions in the order of their draws, and sets their sizes to 0.
func (p Partitions) draw(sizes []resp.Value, count int) (ids []clustermap.PartitionID) {
	for total := sum(sizes); total > 0 && len(ids) < count; {
		i := 0
		for rest := rand.N(total); rest >= sizes[i].Int; i++ {
			rest -= sizes[i].Int
		}
		ids, total, sizes[i].Int = append(ids, p.IDs[i]), total-sizes[i].Int, 0
	}
	return ids
}

// A PartialError says that FlushAll may have emptied some partitions and not others.
type PartialError struct{ Cause error }

func (e PartialError) Error() string {
	return "UNKNOWN only some partitions may have been flushed; send the command again: " + e.Cause.Error()
}

// FlushAll deletes every key. After any error but a PartialError, it has deleted none.
func (p Partitions) FlushAll(ctx context.Context) error { return p.Flush(ctx, "FLUSHALL") }

// Flush is FlushAll for FLUSHALL or FLUSHIDS.
func (p Partitions) Flush(ctx context.Context, name string) error {
	// Counting first finds a partition that is down, or a stale connection, while nothing has changed.
	if _, err := p.DBSize(ctx); err != nil {
		return err
	}
	// One partition goes first, so that a user who may not flush is told that nothing has changed.
	first := min(1, len(p.IDs))
	_, err := p.Ask(ctx, p.IDs[:first], name)
	if err == nil {
		_, err = p.Ask(ctx, p.IDs[first:], name)
	} else if strings.HasPrefix(err.Error(), "NOPERM") {
		return err
	}
	if err != nil {
		return PartialError{err}
	}
	return nil
}

// Scan returns some keys and the next cursor, which is 0 at the end. A cursor holds a
// partition's ID above that partition's own cursor. The options are those of SCAN.
func (p Partitions) Scan(ctx context.Context, cursor uint64, options ...string) (keys []string, next uint64, err error) {
	from := clustermap.PartitionID(min(cursor>>command.ScanCursorBits, clustermap.SlotCount))
	start, stillHere := slices.BinarySearch(p.IDs, from)
	rest, inner := p.IDs[start:], cursor&(1<<command.ScanCursorBits-1)
	if !stillHere {
		inner = 0
	}
	wanted, finished := min(max(command.ScanCount(options), 1), maxScanKeys), 0
	// A partition may have far fewer keys than are wanted, so ask as many at once as should be enough.
	for batch := 1; len(keys) < wanted && len(rest) > 0; {
		pages, err := p.Ask(ctx, rest[:batch], append([]string{"SCAN", strconv.FormatUint(inner, 10)}, options...)...)
		if err != nil {
			return nil, 0, err
		}
		for _, page := range pages {
			keys, inner, err = appendPage(keys, page)
			if err != nil || inner != 0 {
				return keys, uint64(rest[0])<<command.ScanCursorBits | inner, err
			}
			rest = rest[1:]
		}
		finished += batch
		enough := (wanted-len(keys))*finished/max(len(keys), 1) + 1
		batch = min(4*batch, enough, len(rest), maxScanBatch)
	}
	if len(rest) == 0 {
		return keys, 0, nil
	}
	return keys, uint64(rest[0]) << command.ScanCursorBits, nil
}

// appendPage adds the keys of one partition's reply to SCAN, and returns its cursor.
func appendPage(keys []string, page resp.Value) ([]string, uint64, error) {
	if len(page.Elements) != 2 {
		return keys, 0, errUnexpectedReply
	}
	cursor, err := strconv.ParseUint(page.Elements[0].Text(), 10, command.ScanCursorBits)
	if err != nil {
		return keys, 0, errUnexpectedReply
	}
	for _, key := range page.Elements[1].Elements {
		keys = append(keys, key.Text())
	}
	return keys, cursor, nil
}
