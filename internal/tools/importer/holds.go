package importer

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"maps"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternfall.example/tallow/client"
)

const (
	// An expiry is held once it is nearer than holdHorizon. That is far longer than any wait of a shard.
	holdHorizon   = 3 * time.Minute
	sweepInterval = 20 * time.Second
	// heldFor is how far a held expiry is put off.
	heldFor = 365 * 24 * time.Hour
)

var errLateHold = errors.New("the import stood still for minutes, so keys may have expired in Tallow that the source has kept")

// holds keep Tallow from expiring anything while it follows. Like a replica it must wait for the
// source's DEL, since a PERSIST, a later expiry or a RENAME may still be on its way.
//
// Only near expiries are held, so that the cutover has few to put right. One that is noted here may since
// have gone from its key, but has not been replaced by another. So XX makes each change safe.
//
// Those of a hash's fields are all held, near or not. A condition such as GT may have failed
// for some of the fields that a command names, so their expiries must keep their order.
type holds struct {
	to  *batch
	now func() time.Time // Tallow's
	// Times are in Unix milliseconds. Those before horizon are held, and soonest is at most the first of the others.
	keys             map[string]int64
	horizon, soonest int64
	// fields has the earliest time at which each may expire.
	fields map[string]map[string]int64
	// leftovers has the hashes of which the source may still keep an expired field that Tallow has deleted.
	leftovers map[string]bool
	// hollow has the hashes that the source keeps, with their expiries, although they have no field. Tallow can't hold those.
	// Valkey 9.1 makes one when it copies a hash whose fields have all just expired.
	hollow map[string]bool
}

func newHolds(to *batch, now func() time.Time) *holds {
	return &holds{to, now, map[string]int64{}, now().Add(holdHorizon).UnixMilli(), math.MaxInt64, map[string]map[string]int64{}, map[string]bool{}, map[string]bool{}}
}

// ofKeys notes a new expiry, and returns the one to give Tallow.
func (h *holds) ofKeys(at int64, keys ...string) string {
	for _, key := range keys {
		h.keys[key] = at
	}
	if at < h.horizon {
		return decimal(putOff(at, heldFor))
	}
	h.soonest = min(h.soonest, at)
	return decimal(at)
}

// ofFields is ofKeys for a hash's fields.
func (h *holds) ofFields(key string, at int64, fields ...string) string {
	if h.fields[key] == nil {
		h.fields[key] = map[string]int64{}
	}
	for _, field := range fields {
		h.fields[key][field] = sooner(h.fields[key][field], at)
	}
	return decimal(putOff(at, heldFor))
}

func (h *holds) forget(key string) {
	delete(h.keys, key)
	delete(h.fields, key)
	delete(h.leftovers, key)
	delete(h.hollow, key)
}

func (h *holds) copy(from, to string) {
	h.forget(to)
	if at, expires := h.keys[from]; expires {
		h.keys[to] = at
	}
	if fields := h.fields[from]; fields != nil {
		h.fields[to] = maps.Clone(fields)
	}
}

// sweep holds the expiries that have come near, if it is time to look.
func (h *holds) sweep(ctx context.Context) error {
	from, until, soonest := h.horizon, h.now().Add(holdHorizon).UnixMilli(), h.soonest
	if until-from < sweepInterval.Milliseconds() {
		return nil
	}
	if h.horizon = until; soonest >= until {
		return nil
	}
	if err := h.shift(ctx, from, until, heldFor); err != nil {
		return err
	}
	if h.now().Add(expirySlack).UnixMilli() >= soonest {
		return errLateHold
	}
	return nil
}

// release gives every key its true expiry, in Tallow's time. The source's clock is ahead of that by lead.
func (h *holds) release(ctx context.Context, lead time.Duration) error {
	if lead != 0 {
		return h.shift(ctx, math.MinInt64, math.MaxInt64, -lead)
	}
	return h.shift(ctx, math.MinInt64, h.horizon, 0)
}

// releaseFields does that for fields, after release. It asks for their expiries a piece at a time, since a hash may have any number.
func (h *holds) releaseFields(ctx context.Context, im *importer, lead time.Duration) error {
	var turn sync.Mutex // at the batch
	pieces, working := errgroup.WithContext(ctx)
	pieces.SetLimit(scanKeys)
	for key, noted := range h.fields {
		for fields := range inPieces(maps.Keys(noted)) {
			pieces.Go(func() error {
				held, err := numbers(im.do(working, askFieldExpiries(key, fields)))
				if errors.Is(err, client.ErrWrongType) {
					return nil
				}
				turn.Lock()
				defer turn.Unlock()
				for i, at := range held {
					if at > 0 && err == nil {
						err = h.to.add(ctx, "HPEXPIREAT", key, decimal(putOff(unheld(at, noted[fields[i]]), -lead)), "FIELDS", "1", fields[i])
					}
				}
				return err
			})
		}
	}
	return cmp.Or(pieces.Wait(), h.to.flush(ctx))
}

// unheld returns a field's true expiry. One in the last year that can be written was put off by less than the others.
func unheld(held, earliest int64) int64 {
	switch {
	case held == putOff(earliest, heldFor):
		return earliest
	case held == math.MaxInt64:
		return held
	}
	return putOff(held, -heldFor)
}

// inPieces gathers texts into pieces of about pieceBytes.
func inPieces(texts iter.Seq[string]) iter.Seq[[]string] {
	return func(yield func([]string) bool) {
		var piece []string
		size := 0
		for text := range texts {
			if piece, size = append(piece, text), size+sizeOf([]string{text}); size < pieceBytes {
				continue
			}
			if !yield(piece) {
				return
			}
			piece, size = nil, 0
		}
		if piece != nil {
			yield(piece)
		}
	}
}

// shift sets the expiries between two times to their true ones plus a delay.
func (h *holds) shift(ctx context.Context, from, until int64, delay time.Duration) (err error) {
	h.soonest = math.MaxInt64
	for key, at := range h.keys {
		if at >= until {
			h.soonest = min(h.soonest, at)
		} else if at >= from && err == nil {
			err = h.to.add(ctx, "PEXPIREAT", key, decimal(putOff(at, delay)), "XX")
		}
	}
	if err != nil {
		return err
	}
	return h.to.flush(ctx)
}
