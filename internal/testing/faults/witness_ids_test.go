package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/testing/history"
)

const idRetention = 10 * time.Minute // the default

// idForms write an event's time and a serial number in each form of request ID.
var idForms = []func(milliseconds int64, serial int) string{
	func(milliseconds int64, serial int) string { return fmt.Sprintf("%d-%d", milliseconds, serial) },
	func(milliseconds int64, serial int) string { // UUIDv7
		return fmt.Sprintf("%08x-%04x-7000-8000-%012x", milliseconds>>16, milliseconds&0xffff, serial)
	},
	func(milliseconds int64, serial int) (ulid string) {
		for shift := 45; shift >= 0; shift -= 5 {
			ulid += string("0123456789ABCDEFGHJKMNPQRSTVWXYZ"[milliseconds>>shift&31])
		}
		return ulid + fmt.Sprintf("%016d", serial)
	},
}

// A spentID covers a block that makes a key, renames it away, and adds to a list of its runs.
type spentID struct {
	id, key string
	event   time.Time
}

// idWitnesses use IDs that have seconds left to live, and replay them on both sides of their end.
func (r *rig) idWitnesses(seed uint64) (witnesses []witness) {
	for _, w := range r.ways() {
		random, serial := rand.New(rand.NewPCG(seed, 3)), 0
		var spent []spentID
		witnesses = append(witnesses, witness{"ageing request IDs through " + w.name, func(ctx context.Context) error {
			serial++
			event := time.Now().Add(time.Duration(3+random.IntN(10))*time.Second - idRetention)
			s := spentID{idForms[serial%len(idForms)](event.UnixMilli(), serial), fmt.Sprintf("{id:%s:%d}", w.name, serial), event}
			block := []client.Command{{"INCRBY", s.key, 7}, {"RENAME", s.key, s.key + "old"}, {"RPUSH", s.key + "runs", "x"}}
			if _, err := r.client.Once(s.id).Multi(ctx, block...); err != nil {
				return errors.Join(err, checkExpiry(s, err))
			}
			spent = append(spent, s)
			return errors.Join(r.replay(ctx, w, spent[random.IntN(len(spent))]), r.replay(ctx, w, spent[max(0, len(spent)-1-random.IntN(200))]))
		}})
	}
	return witnesses
}

func (r *rig) replay(ctx context.Context, w way, s spentID) error {
	block := w.reach(s.key).TxPipeline()
	sum := block.Do(ctx, "ONCE", s.id, "INCRBY", s.key, 7)
	block.Do(ctx, "RENAME", s.key, s.key+"old")
	block.Do(ctx, "RPUSH", s.key+"runs", "x")
	_, err := block.Exec(ctx)
	if err == nil && sum.Val() != int64(7) {
		return breached("%v was answered %v", s, sum.Val())
	}
	if runs, readErr := r.client.LRange(ctx, s.key+"runs", 0, -1); readErr == nil && len(runs) != 1 {
		return breached("%v ran %d times", s, len(runs))
	}
	if hasCode(err, "IDEXPIRED") {
		return checkExpiry(s, err)
	}
	return errors.Join(err, checkExpiry(s, err))
}

func checkExpiry(s spentID, err error) error {
	if hasCode(err, "ERR", "IDREUSED") || hasCode(err, "IDEXPIRED") && time.Since(s.event) < idRetention-history.ClockTolerance {
		return breached("%v got %v at the age of %v", s, err, time.Since(s.event))
	}
	return nil
}

// receiptWitnesses redeem receipts under ONCEKEY with KEEP, new ones and old ones in turn. At the gateway the blocks span slots.
func (r *rig) receiptWitnesses(seed uint64) (witnesses []witness) {
	for i, w := range r.ways() {
		random, serial := rand.New(rand.NewPCG(seed, 4)), 0
		witnesses = append(witnesses, witness{"kept request IDs through " + w.name, func(ctx context.Context) error {
			serial++
			var err error
			for _, receipt := range []int{serial, 1 + random.IntN(serial)} {
				gems, sales := fmt.Sprintf("{buyer:%d:%d}gems", i, receipt), fmt.Sprintf("sales:%d:%d", i, receipt)
				if i > 0 {
					sales = gems + sales
				}
				block := w.reach(gems).TxPipeline()
				block.Do(ctx, "ONCEKEY", gems, fmt.Sprint("GPA.3372-", receipt), "KEEP", 30*24*60*60)
				balance, sold := block.IncrBy(ctx, gems, 100), block.Incr(ctx, sales)
				_, failure := block.Exec(ctx)
				if failure == nil && (balance.Val() != 100 || sold.Val() != 1) || hasCode(failure, "ERR", "IDREUSED", "IDEXPIRED") {
					return breached("receipt %d gave %v and %v", receipt, balance, sold)
				}
				err = errors.Join(err, failure)
			}
			return err
		}})
	}
	return witnesses
}
