package importer

import (
	"context"
	"errors"
	"maps"
	"math"
	"time"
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
type holds struct {
	to  *batch
	now func() time.Time // Tallow's
	// Times are in Unix milliseconds. Those before horizon are held, and soonest is at most the first of the others.
	keys             map[string]int64
	fields           map[string]map[string]int64
	horizon, soonest int64
}

func newHolds(to *batch, now func() time.Time) *holds {
	return &holds{to, now, map[string]int64{}, map[string]map[string]int64{}, now().Add(holdHorizon).UnixMilli(), math.MaxInt64}
}

// ofKey notes a key's new expiry, and returns the one to give Tallow.
func (h *holds) ofKey(key string, at int64) string {
	h.keys[key] = at
	return h.admit(at)
}

// ofField is ofKey for a hash's field.
func (h *holds) ofField(key, field string, at int64) string {
	if h.fields[key] == nil {
		h.fields[key] = map[string]int64{}
	}
	h.fields[key][field] = at
	return h.admit(at)
}

func (h *holds) admit(at int64) string {
	if at < h.horizon {
		return decimal(at + heldFor.Milliseconds())
	}
	h.soonest = min(h.soonest, at)
	return decimal(at)
}

func (h *holds) forget(key string) {
	delete(h.keys, key)
	delete(h.fields, key)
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

// release gives every held expiry its true time.
func (h *holds) release(ctx context.Context) error {
	return h.shift(ctx, math.MinInt64, h.horizon, 0)
}

// shift sets the expiries between two times to their true ones plus a delay.
func (h *holds) shift(ctx context.Context, from, until int64, delay time.Duration) (err error) {
	h.soonest = math.MaxInt64
	isDue := func(at int64) bool {
		if at >= until {
			h.soonest = min(h.soonest, at)
		}
		return err == nil && from <= at && at < until
	}
	for key, at := range h.keys {
		if isDue(at) {
			err = h.to.add(ctx, "PEXPIREAT", key, decimal(at+delay.Milliseconds()), "XX")
		}
	}
	for key, fields := range h.fields {
		for field, at := range fields {
			if isDue(at) {
				err = h.to.add(ctx, "HPEXPIREAT", key, decimal(at+delay.Milliseconds()), "XX", "FIELDS", "1", field)
			}
		}
	}
	if err != nil {
		return err
	}
	return h.to.flush(ctx)
}
