package idtable

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/requestid"
)

const day = 24 * 60 * 60

func keptRequest(t testing.TB, n int, seconds, now int64) Request {
	id, err := requestid.Parse(requestid.Kept(fmt.Append(nil, "receipt ", n), seconds))
	if err != nil {
		t.Fatal(err)
	}
	r := NewRequest(id, []byte("wallet"), 7, []byte("INCRBY"))
	r.Time = now
	return r
}

// One replica flushes and crashes at random, and the other never saves. Both must agree with a model.
func TestKeptIDsLastExactlyAsLongAsAsked(t *testing.T) {
	for seed := range uint64(20) {
		random, side, now := rand.New(rand.NewPCG(seed, 0)), newMemorySide(), int64(startTime)
		table, unsaved, first := mustOpen(t, NewIndex(1<<20), side), mustOpen(t, NewIndex(1<<20), newMemorySide()), model{}
		for n := range 3000 {
			now += random.Int64N([]int64{10, 5000, 1000 * day}[seed%3])
			e := logged{Record{keptRequest(t, random.IntN(200), []int64{1, 90, 3600, 30 * day}[random.IntN(4)], now), fmt.Append(nil, n)}, now}
			e.Fingerprint += uint64(random.IntN(6) / 5)
			want := verdict{outcome: Reused}
			switch old, known := first[e.Digest]; {
			case !known || old.expiry() <= now:
				first[e.Digest], want = e.Record, verdict{outcome: New}
			case old.Fingerprint == e.Fingerprint:
				want = verdict{Stored, string(old.Reply)}
			}
			expect(t, table, e, want)
			expect(t, unsaved, e, want)
			switch random.IntN(30) {
			case 0, 1, 2:
				side.cutBatch(table)
			case 3, 4, 5:
				if len(side.cut) > 0 {
					side.commitOldest(table)
				}
			case 6:
				side.save(table)
				side = side.afterCrash()
				table = mustOpen(t, NewIndex(1<<20), side)
			}
		}
	}
}

func TestKeptIDsTakeNoMemoryFewSeeksAndAtLastNoSpace(t *testing.T) {
	side, index, now := newMemorySide(), NewIndex(1<<20), int64(startTime)
	table := mustOpen(t, index, side)
	for n := range 24 * 200 { // one an hour
		now, side.scans = now+time.Hour.Milliseconds(), 0
		expect(t, table, logged{Record{keptRequest(t, n, 30*day, now), []byte("+OK")}, now}, verdict{outcome: New})
		if side.save(table); side.scans > 3 || len(side.keys) > 24*60 || index.bytes+table.PendingBytes()+len(table.kept.flushing) > 0 {
			t.Fatalf("ID %d took %d seeks, with %d records stored and %d bytes of index", n, side.scans, len(side.keys), index.bytes)
		}
	}
	side.scans = 0
	if expect(t, table, logged{Record{request(now, 1), nil}, now}, verdict{outcome: New}); side.scans > 0 {
		t.Errorf("a dated ID took %d seeks beside the kept ones", side.scans)
	}
	for due, ok := table.TickDue(retention); ok; due, ok = table.TickDue(retention) {
		table.Advance(due, retention)
	}
	if side.save(table); len(side.keys) != 2 {
		t.Errorf("%d keys are left beside the horizon and the list of buckets", len(side.keys)-2)
	}
}

func TestKeptIDAfterTheTimeHasGoneBack(t *testing.T) {
	side := newMemorySide()
	table := mustOpen(t, NewIndex(1<<20), side)
	at := func(n int, now int64) logged { return logged{Record{keptRequest(t, n, 60, now), []byte("+OK")}, now} }
	expect(t, table, at(1, startTime), verdict{outcome: New})
	side.save(table)
	table.Advance(startTime+1000*day, retention)
	expect(t, table, at(2, startTime), verdict{outcome: New})
	expect(t, table, at(1, startTime), verdict{outcome: New}) // as on a replica that has deleted its record
	side.save(table)
	expect(t, table, at(2, startTime), verdict{Stored, "+OK"})
}

func TestForgottenKeptIDsFreeTheirSpaceAndLaterOnesExpireOnTime(t *testing.T) {
	side := newMemorySide()
	table := mustOpen(t, NewIndex(1<<20), side)
	at := func(n int, seconds int64) logged {
		return logged{Record{keptRequest(t, n, seconds, startTime), []byte("+OK")}, startTime}
	}
	expect(t, table, at(1, 300*day), verdict{outcome: New})
	side.save(table)
	expect(t, table, at(2, 300*day), verdict{outcome: New})
	side.cutBatch(table) // which the Reader does not see yet
	table.ForgetKept()
	for n := range 3 {
		expect(t, table, at(n, 60), verdict{outcome: New})
	}
	side.save(table)
	table = mustOpen(t, NewIndex(1<<20), side)
	expect(t, table, at(1, 60), verdict{Stored, "+OK"})
	table.Advance(startTime+time.Hour.Milliseconds(), retention)
	if side.save(table); len(side.keys) != 1 {
		t.Errorf("%d keys are left beside the list of buckets", len(side.keys)-1)
	}
}
