package snapshot_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"lanternfall.example/tallow/internal/data/idtable"
	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/data/snapshot"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/testing/storetest"
)

func TestPartsSayWhereTwoDigestsDiffer(t *testing.T) {
	t.Parallel()
	core, id := storetest.Open(t, records.Options{}), records.PartitionID(0)
	partsAfter := func(change func(*values.Tx)) snapshot.Parts {
		id++
		storetest.ApplyAt(core, id, 1, change)
		taken := storetest.SnapshotOf(core, id)
		_, err := taken.Digest()
		storetest.Must(t, errors.Join(err, taken.Close()))
		return taken.Parts()
	}
	withGrant := func(growth int64) func(*values.Tx) {
		return func(tx *values.Tx) {
			tx.SetSettings(clustermap.Settings{Level: clustermap.NewestLevel, DiskGrant: clustermap.DiskGrant{Given: true, Growth: growth}})
		}
	}
	usual := partsAfter(withGrant(1))
	for want, change := range map[string]func(*values.Tx){
		"":           withGrant(1),
		"disk grant": withGrant(2),
		"keys":       func(tx *values.Tx) { withGrant(1)(tx); tx.Key([]byte("k")).Set().Add([]byte("member")) },
	} {
		if other := partsAfter(change); strings.Join(usual.DifferencesFrom(&other), ", ") != want {
			t.Errorf("they differ in %q, want %q", usual.DifferencesFrom(&other), want)
		}
	}
}

func TestCollectionsArriveWholeAtEveryBoundary(t *testing.T) {
	t.Parallel()
	source, target := storetest.Open(t, records.Options{}), storetest.Open(t, records.Options{})
	var names []string
	for _, kind := range storetest.CollectionTypes {
		for _, count := range []int{1, 127, 128, 129, 255, 256, 257, 511, 512, 513, 40_000} {
			names = append(names, fmt.Sprint(kind, count))
			storetest.Fill(source, 1, names[len(names)-1], kind, count)
		}
	}
	storetest.Install(t, target, 2, storetest.StreamOf(t, source, 1))
	for _, name := range names {
		if want := storetest.Read(source, 1, name, storetest.ElementsOf); !slices.Equal(storetest.Read(target, 2, name, storetest.ElementsOf), want) || len(want) == 0 {
			t.Errorf("%s differs after the copy", name)
		}
	}
	if storetest.DigestOf(t, source, 1) != storetest.DigestOf(t, target, 2) {
		t.Error("the digests differ")
	}
}

func TestCondemnationLastsUntilASnapshotReplacesTheCopy(t *testing.T) {
	t.Parallel()
	options := records.Options{FS: vfs.NewMem(), Dir: "store"}
	core := storetest.Open(t, options)
	storetest.Fill(core, 1, "board", storetest.CollectionTypes[0], 3)
	stream := storetest.StreamOf(t, core, 1)
	condemnedAfterRestart := func() (condemned bool) {
		core.Close()
		core = storetest.Open(t, options)
		core.Do(func() { condemned = core.Store.Partition(1).Condemned() })
		return condemned
	}
	core.Do(func() { core.Store.Partition(1).Condemn() })
	if !condemnedAfterRestart() {
		t.Error("a restart lifted it")
	}
	storetest.Install(t, core, 1, stream)
	if condemnedAfterRestart() {
		t.Error("it outlasted the copy")
	}
}

func TestStreamMayEndAnywhereInAFrame(t *testing.T) {
	t.Parallel()
	core := storetest.Open(t, records.Options{})
	for size := 64<<10 - 25; size <= 64<<10; size++ {
		want := bytes.Repeat([]byte{byte(size)}, size)
		storetest.Write(core, 1, "k", func(k *values.Key) { k.SetValue(want) })
		connection := bytes.NewBuffer(append(storetest.StreamOf(t, core, 1), "next"...))
		staged, err := snapshot.Stage(core.Store, connection)
		storetest.Must(t, err)
		core.Await(func(done func()) { core.Store.Install(2, staged, done) })
		if got := storetest.Read(core, 2, "k", func(k *values.Key) bool { return bytes.Equal(k.Value(), want) }); !got || connection.String() != "next" {
			t.Fatalf("size %d: value intact: %v; left on the connection: %q", size, got, connection)
		}
	}
}

func TestSnapshotIgnoresLaterChanges(t *testing.T) {
	t.Parallel()
	core := storetest.Open(t, records.Options{})
	storetest.Fill(core, 1, "board", values.TypeSortedSet, 1000)
	want := storetest.DigestOf(t, core, 1)
	snapshot := storetest.SnapshotOf(core, 1)
	storetest.Write(core, 1, "board", func(k *values.Key) { k.SortedSet().Put(storetest.MemberName(1), -1) })
	if storetest.DigestOf(t, core, 1) == want {
		t.Error("a changed score left the digest as it was")
	}
	core.Await(func(done func()) { core.Store.Drop(1, done) })
	if got, err := snapshot.Digest(); got != want || err != nil {
		t.Errorf("digest %x, %v; want %x", got, err, want)
	}
	core.Close()
	if _, err := snapshot.WriteTo(io.Discard); !errors.Is(err, records.ErrClosed) {
		t.Errorf("WriteTo after Close: %v", err)
	}
}

func smallStream(t testing.TB) []byte {
	core := storetest.Open(t, records.Options{})
	for _, kind := range storetest.CollectionTypes {
		storetest.Fill(core, 1, kind.String(), kind, 3)
	}
	storetest.Write(core, 1, "string", func(k *values.Key) {
		k.SetValue([]byte("text"))
		k.SetExpiresAt(5000)
	})
	return storetest.StreamOf(t, core, 1)
}

func TestDamagedStreamIsRefusedAndLeavesNothing(t *testing.T) {
	t.Parallel()
	stream, core := smallStream(t), storetest.Open(t, records.Options{})
	for i := range stream {
		flipped := slices.Clone(stream)
		flipped[i] ^= 1 << (i % 8)
		for _, damaged := range [][]byte{flipped, stream[:i]} {
			if _, err := snapshot.Stage(core.Store, bytes.NewReader(damaged)); err == nil {
				t.Fatalf("damage at byte %d was accepted", i)
			}
		}
	}
	source := storetest.Open(t, records.Options{})
	storetest.Fill(source, 1, "big", values.TypeHash, 60_000)
	stream = storetest.StreamOf(t, source, 1)
	if _, err := snapshot.Stage(core.Store, bytes.NewReader(stream[:len(stream)-1])); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Fatalf("a cut stream: %v", err)
	}
	core.Await(core.Store.Flush)
	if count := core.DiskRecords(); count != 0 {
		t.Errorf("%d records were left behind", count)
	}
}

// The disk is cloned before each of its operations, from the first staged byte to the end of the install.
func TestCrashDuringInstallLeavesOldOrNewCopy(t *testing.T) {
	t.Parallel()
	source := storetest.Open(t, records.Options{})
	storetest.Fill(source, 1, "new", values.TypeHash, 30_000)
	stream, newDigest := storetest.StreamOf(t, source, 1), storetest.DigestOf(t, source, 1)

	disk, clones := vfs.NewCrashableMem(), make(chan *vfs.MemFS, 1000)
	recording := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileWrite {
			random := rand.New(rand.NewPCG(uint64(len(clones)), 3))
			clones <- disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})
		}
		return nil
	})}
	core := storetest.Open(t, records.Options{FS: errorfs.Wrap(disk, recording), Dir: "store"})
	storetest.Fill(core, 1, "old", values.TypeSet, 1000)
	core.Await(core.Store.Flush)
	oldDigest := storetest.DigestOf(t, core, 1)
	recording.On()
	storetest.Install(t, core, 1, stream)
	recording.Off()
	clones <- disk.CrashClone(vfs.CrashCloneCfg{})
	core.Close()
	close(clones)

	var digests []uint64
	counts := map[uint64]int{oldDigest: 1000 + 1, newDigest: 30_000 + 2}
	for clone := range clones {
		reopened := storetest.Open(t, records.Options{FS: clone, Dir: "store"})
		digest := storetest.DigestOf(t, reopened, 1)
		if got := reopened.DiskRecords(); got != counts[digest] || got == 0 {
			t.Fatalf("crash %d: digest %x with %d records; want one of %v", len(digests), digest, got, counts)
		}
		digests = append(digests, digest)
		reopened.Close()
	}
	if digests[0] != oldDigest || digests[len(digests)-1] != newDigest {
		t.Errorf("digests %x; want %x first and %x last", digests, oldDigest, newDigest)
	}
}

func TestRequestIDsOutliveKeysCrashesAndCopies(t *testing.T) {
	t.Parallel()
	const now, retention = 1_800_000_000_000, 10 * time.Minute
	request := func(i int) idtable.Request {
		id, err := requestid.Parse(fmt.Appendf(nil, "%d-%d", now-i*100, i))
		storetest.Must(t, err)
		return idtable.NewRequest(id, []byte("k"), 1, []byte("INCR"))
	}
	// The two stores cut their batches at different entries.
	disk := vfs.NewCrashableMem()
	first, second := storetest.Open(t, records.Options{FS: disk, Dir: "store"}), storetest.Open(t, records.Options{Memory: 1 << 20})
	for _, core := range []*storetest.Core{first, second} {
		for i := range 500 {
			storetest.ApplyAt(core, 1, now, func(tx *values.Tx) {
				table := core.Store.Partition(1).RequestIDs()
				table.Advance(now, retention)
				table.Record(new(request(i)), storetest.MemberName(i))
				if i%200 == 0 {
					tx.DeleteAll()
				}
			})
		}
	}
	if storetest.DigestOf(t, first, 1) != storetest.DigestOf(t, second, 1) {
		t.Error("the digests differ")
	}
	first.Await(first.Store.Flush)
	crashed := storetest.Open(t, records.Options{FS: disk.CrashClone(vfs.CrashCloneCfg{}), Dir: "store"})
	storetest.Install(t, second, 1, storetest.StreamOf(t, first, 1))
	for _, core := range []*storetest.Core{first, second, crashed} {
		core.Do(func() {
			for i := range 500 {
				outcome, stored, err := core.Store.Partition(1).RequestIDs().Lookup(new(request(i)), now, retention)
				reply, _ := stored.Bytes()
				if outcome != idtable.Stored || !bytes.Equal(reply, storetest.MemberName(i)) || err != nil {
					t.Fatalf("request %d: %v, %q, %v", i, outcome, reply, err)
				}
			}
		})
	}
	crashed.Await(func(done func()) { crashed.Store.Drop(1, done) })
	if count := crashed.DiskRecords(); count != 0 {
		t.Errorf("%d records outlived the drop", count)
	}
}
