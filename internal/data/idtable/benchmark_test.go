package idtable

import (
	"errors"
	"math/rand/v2"
	"runtime"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"lanternfall.example/tallow/internal/proto/requestid"
)

const (
	benchmarkRetention = 10 * time.Minute
	benchmarkBudget    = 32 << 20
)

var benchmarkKey, benchmarkReply = []byte("season:7"), []byte("$4\r\n1250\r\n")

// nthRequest is the n-th of a stream whose IDs are up to 100 ms late.
func nthRequest(n, perSecond int) (r Request, now int64) {
	now = startTime + int64(n)*1000/int64(perSecond)
	var buffer [32]byte
	id := requestid.ID{Text: strconv.AppendInt(buffer[:0], int64(n), 10), Time: now - int64(n%100)}
	return NewRequest(id, benchmarkKey, 7, benchmarkKey), now
}

func applyNth(b *testing.B, table *Table, n, perSecond int, want Outcome) {
	r, now := nthRequest(n, perSecond)
	table.Advance(now, benchmarkRetention)
	outcome, _, err := table.Lookup(&r, now, benchmarkRetention)
	if err != nil || outcome != want {
		b.Fatalf("request %d: %v, %v", n, outcome, err)
	}
	if outcome == New {
		table.Record(&r, benchmarkReply)
	}
}

// countingSide stores nothing, so that only the table is measured.
type countingSide struct{ scans, puts, bytes int }

func (c *countingSide) Scan(_, _ []byte, _ func(_, _ []byte) bool) error { c.scans++; return nil }
func (c *countingSide) Put(key, value []byte)                            { c.puts++; c.bytes += len(key) + len(value) }
func (c *countingSide) DeleteRange(_, _ []byte)                          {}

func liveHeap() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

// BenchmarkFresh runs fresh IDs, and cuts a batch for each second of their time.
func BenchmarkFresh(b *testing.B) {
	for _, shape := range []struct {
		name                  string
		partitions, perSecond int
	}{{"hot-20k", 1, 20_000}, {"hot-150k", 1, 150_000}, {"2500-quiet", 2500, 12_500}} {
		b.Run(shape.name, func(b *testing.B) {
			before, index, side := liveHeap(), NewIndex(benchmarkBudget), &countingSide{}
			tables, random := make([]*Table, shape.partitions), rand.New(rand.NewPCG(1, 1))
			for i := range tables {
				tables[i] = mustOpen(b, index, side)
			}
			side.scans = 0
			for n := 1; b.Loop(); n++ {
				applyNth(b, tables[random.IntN(len(tables))], n, shape.perSecond, New)
				if n%shape.perSecond == 0 {
					for _, table := range tables {
						table.Flush(side)
						table.Flushed()
					}
				}
			}
			b.ReportMetric((liveHeap()-before)/(1<<20), "heap-MiB")
			b.ReportMetric(float64(side.scans), "reads")
			b.ReportMetric(float64(side.puts)/float64(b.N), "puts/op")
			b.ReportMetric(float64(side.bytes)/float64(b.N), "stored-B/op")
			runtime.KeepAlive(tables)
		})
	}
}

type pebbleSide struct {
	db  *pebble.DB
	err error
}

func (p *pebbleSide) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	iterator, err := p.db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to})
	if err != nil {
		return err
	}
	for valid := iterator.First(); valid && visit(iterator.Key(), iterator.Value()); {
		valid = iterator.Next()
	}
	return iterator.Close()
}

func (p *pebbleSide) Put(key, value []byte) {
	p.err = errors.Join(p.err, p.db.Set(key, value, pebble.NoSync))
}

func (p *pebbleSide) DeleteRange(from, to []byte) {
	p.err = errors.Join(p.err, p.db.DeleteRange(from, to, pebble.NoSync))
}

// BenchmarkFullWindow reads a partition that has 12 million IDs in Pebble.
func BenchmarkFullWindow(b *testing.B) {
	const total, perSecond = 12_000_000, 20_000
	db, err := pebble.Open(b.TempDir(), &pebble.Options{DisableWAL: true, MemTableSize: 64 << 20})
	if err != nil {
		b.Fatal(err)
	}
	side, random := &pebbleSide{db: db}, rand.New(rand.NewPCG(1, 1))
	table := mustOpen(b, NewIndex(benchmarkBudget), side)
	for n := 1; n <= total; n++ {
		if applyNth(b, table, n, perSecond, New); n%perSecond == 0 {
			table.Flush(side)
			table.Flushed()
		}
	}
	run := func(name string, do func(*testing.B)) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				do(b)
			}
		})
	}
	run("open", func(b *testing.B) { mustOpen(b, NewIndex(benchmarkBudget), side) })
	run("retry-within-a-minute", func(b *testing.B) { applyNth(b, table, total-random.IntN(60*perSecond), perSecond, Stored) })
	run("retry-of-any-age", func(b *testing.B) { applyNth(b, table, total-random.IntN(total), perSecond, Stored) })
	if err := errors.Join(side.err, db.Close()); err != nil {
		b.Fatal(err)
	}
}
