package idtable

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/requestid"
)

const (
	startTime = 1799145600000
	retention = 20 * time.Second
)

func mustOpen(t testing.TB, index *Index, side Reader) *Table {
	table, err := Open(index, side)
	if err != nil {
		t.Fatal(err)
	}
	return table
}

func request(time int64, n int) Request {
	return NewRequest(requestid.ID{Text: fmt.Appendf(nil, "%d-%d", time, n), Time: time}, []byte("board"), uint16(n%16384), []byte("ZINCRBY"))
}

// logged is a log entry: a request, and its reply if it runs.
type logged struct {
	Record
	now int64
}

type verdict struct {
	outcome Outcome
	reply   string
}

func apply(t testing.TB, table *Table, e logged) verdict {
	table.Advance(e.now, retention)
	outcome, stored, err := table.Lookup(&e.Request, e.now, retention)
	if err != nil {
		t.Fatal(err)
	}
	reply, err := stored.Bytes()
	if err != nil {
		t.Fatal(err)
	}
	if outcome == New {
		table.Record(&e.Request, e.Reply)
	}
	return verdict{outcome, string(reply)}
}

func expect(t *testing.T, table *Table, e logged, want verdict) {
	t.Helper()
	if got := apply(t, table, e); got != want {
		t.Fatalf("ID time %d at %d: got %v %.40q, want %v %.40q", e.Time, e.now, got.outcome, got.reply, want.outcome, want.reply)
	}
}

// model never forgets. It takes the horizon as given; checkHorizon bounds it.
type model map[Digest]Record

func (m model) apply(e logged, horizon int64) verdict {
	first, known := m[e.Digest]
	switch {
	case e.Time < horizon:
		return verdict{outcome: Expired}
	case known && first.Fingerprint == e.Fingerprint:
		return verdict{Stored, string(first.Reply)}
	case known:
		return verdict{outcome: Reused}
	case e.Time < e.now-retention.Milliseconds():
		return verdict{outcome: Expired}
	}
	m[e.Digest] = e.Record
	return verdict{outcome: New}
}

// randomLog mixes fresh, late and early IDs with retries, reuses, long replies and idle gaps.
func randomLog(random *rand.Rand, length int) (log []logged) {
	now := int64(startTime)
	for n := range length {
		now += random.Int64N(8)
		if random.IntN(500) == 0 {
			now += random.Int64N(40_000)
		}
		offset := -random.Int64N(50)
		if random.IntN(5) == 0 {
			offset = random.Int64N(100_000) - 30_000
		}
		reply := bytes.Repeat([]byte{byte(n)}, []int{0, 5, 5, 200, maxInlineReply, maxInlineReply + 1, 9000}[random.IntN(7)])
		e := logged{Record{request(now+offset, n), reply}, now}
		if random.IntN(8) == 0 { // digests that share tags and locators, or look like anyPage
			copy(e.Digest[:], []byte{0, 0, byte(n % 2)})
			copy(e.Digest[digestBytes-8:], "clashing")
		}
		if n > 0 && random.IntN(3) == 0 {
			e.Request = log[n-1-random.IntN(min(n, []int{10, 1000}[random.IntN(2)]))].Request
			e.Fingerprint += uint64(random.IntN(6) / 5)
		}
		log = append(log, e)
	}
	return log
}

// replica applies a log while it flushes, commits and crashes at random.
type replica struct {
	table     *Table
	side      *memorySide
	applied   int
	cutAt     []int
	committed int
	// reindexing has the steps that are left of one.
	reindexing []func()
}

func (r *replica) disturb(t *testing.T, random *rand.Rand) {
	switch roll := random.IntN(600); {
	case roll < 8 && r.table.Dirty():
		r.side.cutBatch(r.table)
		r.cutAt = append(r.cutAt, r.applied)
	case roll < 20 && len(r.cutAt) > 0:
		r.side.commitOldest(r.table)
		r.committed, r.cutAt = r.cutAt[0], r.cutAt[1:]
	case roll == 20:
		r.side, r.applied, r.cutAt = r.side.afterCrash(), r.committed, nil
		r.table = mustOpen(t, r.table.index, r.side)
	}
}

// reindex spreads the steps of a Reindexing out, so that records, flushes, evictions and crashes come between them.
func (r *replica) reindex(random *rand.Rand, request Request) {
	if len(r.reindexing) == 0 {
		if x := r.table.Reindex(request); x != nil {
			r.reindexing = []func(){x.Read, x.Finish}
		}
	} else if random.IntN(10) == 0 {
		r.reindexing[0]()
		r.reindexing = r.reindexing[1:]
	}
}

// expectations runs the model beside a table that never flushes, which supplies the horizons.
func expectations(t *testing.T, log []logged) (verdicts []verdict, horizons []int64) {
	m, steady := model{}, mustOpen(t, NewIndex(1<<30), newMemorySide())
	seen := map[Outcome]bool{}
	for i, e := range log {
		got, horizon := apply(t, steady, e), steady.Horizon()
		if horizon > e.now-retention.Milliseconds() || i > 0 && horizon < horizons[i-1] {
			t.Fatalf("entry %d: the horizon moved to %d at %d", i, horizon, e.now)
		}
		if want := m.apply(e, horizon); got != want {
			t.Fatalf("entry %d: got %v, want %v", i, got.outcome, want.outcome)
		}
		verdicts, horizons, seen[got.outcome] = append(verdicts, got), append(horizons, horizon), true
	}
	if len(seen) != 4 {
		t.Fatalf("the log reached only %v", seen)
	}
	return verdicts, horizons
}

func TestOutcomesDependOnlyOnTheLog(t *testing.T) {
	for _, budget := range []int{0, 8 << 10, 1 << 30} {
		for seed := range uint64(6) {
			t.Run(fmt.Sprintf("budget=%d/seed=%d", budget, seed), func(t *testing.T) {
				t.Parallel()
				random, index := rand.New(rand.NewPCG(seed, 1)), NewIndex(budget)
				log := randomLog(random, 4000)
				verdicts, horizons := expectations(t, log)
				// The replicas share an index and every digest, which is the worst for both.
				var replicas [2]replica
				for i := range replicas {
					replicas[i].side = newMemorySide()
					replicas[i].table = mustOpen(t, index, replicas[i].side)
				}
				for r := &replicas[0]; r.applied < len(log); r = &replicas[random.IntN(2)] {
					expect(t, r.table, log[r.applied], verdicts[r.applied])
					if r.table.Horizon() != horizons[r.applied] {
						t.Fatalf("entry %d: horizon %d, want %d", r.applied, r.table.Horizon(), horizons[r.applied])
					}
					r.applied++
					r.reindex(random, log[r.applied-1].Request)
					r.disturb(t, random)
				}
			})
		}
	}
}

func TestFreshIDsReadNothingAndMemoryIsBounded(t *testing.T) {
	const budget = 128 << 10
	side, index := newMemorySide(), NewIndex(budget)
	table := mustOpen(t, index, side)
	scansAtOpen := side.scans
	for n := range 60_000 {
		now := startTime + int64(n)
		expect(t, table, logged{Record{request(now-int64(n%3000), n), []byte("25")}, now}, verdict{outcome: New})
		if n%500 == 0 {
			side.save(table)
		}
		if index.Bytes() > budget || table.PendingBytes() > 32<<10 {
			t.Fatalf("after %d IDs: index %d bytes, pending %d", n, index.Bytes(), table.PendingBytes())
		}
	}
	if side.scans != scansAtOpen || len(side.keys) > 600 {
		t.Fatalf("%d reads, %d stored keys", side.scans-scansAtOpen, len(side.keys))
	}
}

func TestLateIDsStopReadingOnceTheirSliceIsLoaded(t *testing.T) {
	side := newMemorySide()
	table := mustOpen(t, NewIndex(1<<20), side)
	first := logged{Record{request(startTime, 0), []byte("first")}, startTime}
	apply(t, table, first)
	side.save(table)
	table = mustOpen(t, NewIndex(1<<20), side)
	side.scans = 0
	for n := 1; n < 1000; n++ {
		expect(t, table, logged{Record{Request: request(startTime, n)}, startTime + 5000}, verdict{outcome: New})
	}
	if side.scans != missesBeforeLoad {
		t.Fatalf("%d reads", side.scans)
	}
	expect(t, table, first, verdict{Stored, "first"})
}

func TestOneTickEmptiesAnIdlePartition(t *testing.T) {
	side := newMemorySide()
	table := mustOpen(t, NewIndex(1<<20), side)
	first := logged{Record{request(startTime, 1), make([]byte, 1<<20)}, startTime}
	apply(t, table, first)
	side.save(table)
	due, ok := table.TickDue(retention)
	if !ok || due > startTime+retention.Milliseconds()*5/4 {
		t.Fatalf("TickDue = %d, %t", due, ok)
	}
	first.now = due - 1
	expect(t, table, first, verdict{Stored, string(first.Reply)})
	table.Advance(due, retention)
	side.save(table)
	if _, ok := table.TickDue(retention); ok || len(side.keys) != 1 || table.Dirty() || table.PendingBytes() != 0 {
		t.Fatalf("after the tick: another is due %t, keys %q", ok, side.keys)
	}
	first.now = startTime // not even a clock that falls back lets it run again
	expect(t, mustOpen(t, NewIndex(0), side), first, verdict{outcome: Expired})
}

func TestReplicasExportAlikeThoughTheyDeleteAtDifferentTimes(t *testing.T) {
	index, sides, differed := NewIndex(1<<20), [2]*memorySide{newMemorySide(), newMemorySide()}, false
	tables := [2]*Table{mustOpen(t, index, sides[0]), mustOpen(t, index, sides[1])}
	for second := range 100 {
		now, exported := startTime+int64(second)*1000, [2][]byte{}
		for i, table := range tables {
			apply(t, table, logged{Record{Request: request(now, second)}, now})
			sides[i].save(table)
			if _, err := Export(sides[i], func(r Record) error { exported[i] = AppendRecord(exported[i], r); return nil }); err != nil {
				t.Fatal(err)
			}
			if kept := len(sides[i].keys); kept > int(retention.Seconds()*1.5) {
				t.Fatalf("after %d s, %d pages are kept", second, kept)
			}
		}
		if !bytes.Equal(exported[0], exported[1]) {
			t.Fatalf("after %d s, the exports differ", second)
		}
		differed = differed || len(sides[0].keys) != len(sides[1].keys)
	}
	if !differed {
		t.Error("the tables always deleted together")
	}
}

func TestClockJumpDoesNotPoisonTheHorizon(t *testing.T) {
	table := mustOpen(t, NewIndex(1<<20), newMemorySide())
	apply(t, table, logged{Record{Request: request(startTime, 1)}, startTime})
	table.Advance(startTime+365*24*time.Hour.Milliseconds(), retention)
	expect(t, table, logged{Record{Request: request(startTime, 1)}, startTime + 1000}, verdict{outcome: Expired})
	expect(t, table, logged{Record{Request: request(startTime+1000, 2)}, startTime + 1000}, verdict{outcome: New})
}

func TestUnreadableRecordIsAnErrorAndNeverNew(t *testing.T) {
	broken := errors.New("disk failed")
	for want, damage := range map[error]func(*memorySide){
		broken:     func(side *memorySide) { side.failure = broken },
		ErrCorrupt: func(side *memorySide) { side.values[side.keys[0]] = side.values[side.keys[0]][:20] },
	} {
		side := newMemorySide()
		writer := mustOpen(t, NewIndex(0), side)
		apply(t, writer, logged{Record{Request: request(startTime, 1)}, startTime})
		side.save(writer)
		reopened := mustOpen(t, NewIndex(0), side)
		damage(side)
		for _, table := range []*Table{writer, reopened} {
			for range 2 * missesBeforeLoad {
				if _, _, err := table.Lookup(new(request(startTime, 1)), startTime, retention); !errors.Is(err, want) {
					t.Errorf("got %v, want %v", err, want)
				}
			}
		}
	}
}

func TestRestoreIntoTwoPartitionsKeepsEveryAnswer(t *testing.T) {
	side, index := newMemorySide(), NewIndex(1<<20)
	source, log := mustOpen(t, index, side), randomLog(rand.New(rand.NewPCG(7, 1)), 3000)
	for _, e := range log {
		apply(t, source, e)
	}
	side.save(source)
	var backup []byte
	forgotten, err := Export(side, func(r Record) error { backup = AppendRecord(backup, r); return nil })
	if err != nil || len(forgotten) != 1 || forgotten[0] != (Span{0, source.Horizon()}) {
		t.Fatalf("Export = %v, %v", forgotten, err)
	}
	halves := [2]*Table{mustOpen(t, index, newMemorySide()), mustOpen(t, index, newMemorySide())}
	for len(backup) > 0 {
		var r Record
		if r, backup, err = DecodeRecord(backup); err != nil {
			t.Fatal(err)
		}
		half := halves[r.Slot%2]
		half.Forget(forgotten[0], startTime)
		if err := errors.Join(half.Import(r), half.Import(r)); err != nil {
			t.Fatal(err)
		}
	}
	for _, e := range log {
		expect(t, halves[e.Slot%2], e, apply(t, source, e))
	}
}

func TestOneDateGetsCrowdedAndOthersDoNot(t *testing.T) {
	table := mustOpen(t, NewIndex(1<<20), newMemorySide())
	for n := 0; !table.Crowded(startTime); n++ {
		if n > crowdedIDs+100 { // a few may share a tag
			t.Fatalf("%d IDs of one date are not too many", n)
		}
		table.Record(new(request(startTime, n)), nil)
	}
	if table.Crowded(startTime + sliceMilliseconds) {
		t.Error("a later date is crowded too")
	}
}
