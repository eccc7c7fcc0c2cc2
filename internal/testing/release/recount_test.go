package release

import (
	"bytes"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/repl/wal"
	"lanternfall.example/tallow/internal/testing/storetest"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/testing/testcluster/sample"
)

// Release 0.3 keeps the expiry of a field that is deleted from a large hash just after its COPY.
func TestBackupAfterTheUpgradeMendsCopiedHashes(t *testing.T) {
	t.Parallel()
	const fields, copies = 40_000, 4
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1, Binary: release03.program(t)})
	c := sample.Connect(t, cluster)
	sample.Do(t, c, numbered(client.Command{"HSETEX", "{a}", "PXAT", sample.FarFuture, "FIELDS", fields}, fields, func(i int) []any { return []any{i, 1} })...)
	for i := range copies {
		name := fmt.Sprint("{a}", i)
		for _, result := range c.Pipeline(t.Context(), client.Command{"COPY", "{a}", name}, client.Command{"HDEL", name, 7}) {
			check(t, result.Err)
		}
	}
	restartAllAs(t, cluster, testcluster.Binary(t))
	cluster.MustRun("backup", t.TempDir())
	for i := range copies {
		name := fmt.Sprint("{a}", i)
		sample.Do(t, c, "HSET", name, 7, "lasting")
		if reply := sample.Do(t, c, "HPEXPIRETIME", name, "FIELDS", 1, 7); string(reply) != "*1\r\n:-1\r\n" {
			t.Errorf("a new field of %s has the expiry %v", name, reply)
		}
	}
}

// Each replica of release 0.3 runs its own race with a COPY. The test puts what those races leave into the stopped nodes' stores.
func TestUpgradeMendsHashesThatAreDamagedOnlyAtBackups(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		damage func(p *values.Partition, hash []byte)
		copies int64
	}{"stray expiries": {leaveStrayExpiry, 0}, "counts gone wrong": {leaveExpiredStray, 0}, "no majority": {keepOldExpiry, 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const fields, hashes = 300, 6
			cluster := testcluster.Start(t, testcluster.Options{Partitions: 1, Binary: release03.program(t)})
			c := sample.Connect(t, cluster)
			for i := range hashes {
				sample.Do(t, c, numbered(client.Command{"HSETEX", i, "PXAT", sample.FarFuture, "FIELDS", fields}, fields, func(i int) []any { return []any{i, 1} })...)
				sample.Do(t, c, "HSET", i, "lasting", 1)
			}
			placed := cluster.Locate("0")
			backups := placed.Backups
			for i, backup := range backups {
				changeStore(t, cluster.Node(backup), func(p *values.Partition) {
					for hash := i; hash < hashes; hash += len(backups) {
						test.damage(p, fmt.Append(nil, hash))
					}
				})
				cluster.WaitHealthy()
			}
			sample.Do(t, c, "SET", "time", "passes") // so that the old release sweeps the expired strays
			restartAllAs(t, cluster, testcluster.Binary(t))
			if primary := cluster.Locate("0").Primary; primary != placed.Primary {
				t.Fatalf("%s has taken over from %s", primary, placed.Primary)
			}
			for _, backup := range backups {
				awaitFigure(t, cluster.Node(backup), "audits_agreed_total", func(count int64) bool { return count > 0 })
			}
			for _, backup := range backups {
				if copies := figure(t, cluster.Node(backup), "quarantines_total"); copies != test.copies {
					t.Errorf("%s gave up its copy %d times", backup, copies)
				}
				cluster.MustRun("move", "--key", "0", "--to", backup)
				for i := range hashes {
					sample.Do(t, c, "HSET", i, "deleted", 1)
					got := string(sample.Do(t, c, "HLEN", i)) + string(sample.Do(t, c, "HPEXPIRETIME", i, "FIELDS", 2, "lasting", "deleted"))
					if want := fmt.Sprint(":", fields+2, "\r\n*2\r\n:-1\r\n:-1\r\n"); got != want {
						t.Errorf("at %s, the length and expiries of hash %d are %q", backup, i, got)
					}
					sample.Do(t, c, "HDEL", i, "deleted")
				}
			}
		})
	}
}

// changeStore stops a node, changes its only partition behind the log's back, and starts it.
func changeStore(t *testing.T, node *testcluster.Process, change func(*values.Partition)) {
	node.Stop()
	log, err := wal.Open(wal.Options{FS: vfs.Default, Dir: filepath.Join(node.Dir, "log"), Post: func(func()) {}, Fatal: func(err error) { t.Error(err) }})
	check(t, err)
	reached := records.Stamp(log.NotedStore())
	check(t, log.Close())
	core := storetest.Open(t, records.Options{FS: vfs.Default, Dir: filepath.Join(node.Dir, "store"), Reached: reached})
	core.Do(func() { change(core.Store.Partition(0)) })
	core.Close()
	node.Start()
}

// keepOldExpiry does what an HSET did that missed its field's expiry. The hash does not contradict itself.
func keepOldExpiry(p *values.Partition, hash []byte) {
	tx := p.Apply(p.Applied(), p.Time())
	tx.Key(hash).Hash().SetExpiresAt([]byte("lasting"), sample.FarFuture)
	tx.End()
}

func leaveStrayExpiry(p *values.Partition, hash []byte) { leaveStray(p, hash, sample.FarFuture) }

func leaveExpiredStray(p *values.Partition, hash []byte) { leaveStray(p, hash, p.Time()+1) }

// leaveStray does what an HDEL did that missed its field's expiry.
func leaveStray(p *values.Partition, hash []byte, expiry int64) {
	const version, count, size, generation = 1, 3, 4, 5 // places in a header
	field, area := []byte("deleted"), p.State().Area
	added := p.Apply(p.Applied(), p.Time())
	written := added.Key(hash).WriteVersion()
	added.Key(hash).Hash().PutUntil(field, nil, expiry)
	added.End()

	var tx records.Tx
	var header [generation + 1]uint64
	tx.Begin(p.Partition)
	rest, _ := wire.CutUints(bytes.Clone(tx.Get(area.HeaderKey(nil, hash), records.Uncounted).Value), header[:])
	header[version], header[count], header[size] = written, header[count]-1, header[size]-uint64(len(field))
	tx.Put(area.HeaderKey(nil, hash), records.Present(append(wire.AppendUint(nil, header[:]...), rest...)))
	member := area.MemberKey(nil, records.Generation(header[generation]), field)
	tx.Put(member, records.Absent)
	tx.Tally(member, -1)
	tx.Commit()
}
