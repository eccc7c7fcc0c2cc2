package records_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/testing/storetest"
)

func TestLoadBringsInOnlyWhatIsHinted(t *testing.T) {
	t.Parallel()
	core := storetest.Cold(t, records.Options{}, func(core *storetest.Core) {
		for _, kind := range storetest.CollectionTypes {
			storetest.Fill(core, 1, kind.String(), kind, 5000)
		}
		storetest.Fill(core, 1, "capped", values.TypeList, 5000)
		storetest.Fill(core, 1, "trimmed", values.TypeList, 5000)
	})
	field := storetest.MemberName(77)
	for _, test := range []struct {
		name string
		hint values.Hint
		use  func(*values.Key)
	}{
		{"trimmed", values.Hint{Runs: []values.Run{{First: 3, Last: 3999}}, Trims: true}, func(k *values.Key) { k.List().Trim(3, 4000) }},
		{"capped", values.Hint{Runs: []values.Run{{First: 3, Last: -2}}, Trims: true}, func(k *values.Key) { k.List().Trim(3, 4999) }},
		{"list", values.Hint{Runs: []values.Run{{}}, Pushes: true}, func(k *values.Key) { k.List().Push(values.Head, field) }},
		{"list", values.Hint{Runs: []values.Run{{Last: 9}, {First: -1, Last: -1}}}, func(k *values.Key) { k.List().Get(9); k.List().Pop(values.Tail) }},
		{"hash", values.Hint{Members: [][]byte{field}}, func(k *values.Key) { k.Hash().Put(field, nil) }},
		{"set", values.Hint{HeaderOnly: true}, func(k *values.Key) { k.Delete() }},
		{"zset", values.Hint{}, func(k *values.Key) { k.SortedSet().Rank(field) }},
	} {
		key := []byte(test.name)
		core.Await(func(done func()) {
			if p := core.Store.Partition(1); p.Resident(key, test.hint) {
				t.Errorf("%s %+v is resident before it is loaded", key, test.hint)
			}
			core.Store.Partition(1).Load(key, test.hint, done)
		})
		storetest.Write(core, 1, test.name, test.use)
		if stats := storetest.StatsOf(core); stats.BlockingReads != 0 || stats.Records > 20 {
			t.Fatalf("after %s %+v: %+v", key, test.hint, stats)
		}
	}
}

func TestLoadEndsOnlyWhenAllItsReadersHave(t *testing.T) {
	t.Parallel()
	core := storetest.Cold(t, records.Options{}, func(core *storetest.Core) { storetest.Fill(core, 1, "hash", values.TypeHash, 5000) })
	var hint values.Hint
	for i := range 203 {
		hint.Members = append(hint.Members, storetest.MemberName(i*31%6000), storetest.MemberName(0)) // some absent, one repeated
	}
	core.Await(func(done func()) {
		p := core.Store.Partition(1)
		p.Load([]byte("hash"), hint, func() {
			if !p.Resident([]byte("hash"), hint) {
				t.Error("some fields are still on the disk")
			}
			done()
		})
	})
	for _, field := range hint.Members {
		want := ""
		if bytes.Compare(field, storetest.MemberName(5000)) < 0 {
			want = string(field)
		}
		if got := storetest.Read(core, 1, "hash", func(k *values.Key) string { v, _ := k.Hash().Get(field); return string(v) }); got != want {
			t.Errorf("%s holds %q", field, got)
		}
	}
}

func TestLoadDoesNotUndoAWriteThatOvertookIt(t *testing.T) {
	t.Parallel()
	core := storetest.Cold(t, records.Options{}, func(core *storetest.Core) { storetest.Fill(core, 1, "list", values.TypeList, 1000) })
	storetest.Read(core, 1, "list", (*values.Key).Len)
	core.Await(func(done func()) {
		p := core.Store.Partition(1)
		p.Load([]byte("list"), values.Hint{Runs: []values.Run{{}}}, done)
		tx := p.Apply(storetest.Position(9), 1)
		tx.Key([]byte("list")).List().Put(0, []byte("new"))
		tx.End()
	})
	if got := storetest.Read(core, 1, "list", func(k *values.Key) string { return string(k.List().Get(0)) }); got != "new" {
		t.Errorf("the head is %q", got)
	}
}

func TestNewKeysNeedNoDiskWhileAPartitionIsWhollyCached(t *testing.T) {
	t.Parallel()
	core := storetest.Open(t, records.Options{})
	for i := range 100 {
		storetest.Write(core, 1, fmt.Sprint(i), func(k *values.Key) { k.SetValue(nil) })
	}
	if stats := storetest.StatsOf(core); stats.BlockingReads != 0 {
		t.Errorf("%+v", stats)
	}
}

func TestNewMembersNeedNoDiskWhileASetIsWhollyCached(t *testing.T) {
	t.Parallel()
	core := storetest.Open(t, records.Options{})
	storetest.Fill(core, 1, "set", values.TypeSet, 5000)
	if stats := storetest.StatsOf(core); stats.BlockingReads != 0 {
		t.Errorf("%+v", stats)
	}
}

func TestCacheKeepsToItsBudget(t *testing.T) {
	t.Parallel()
	core := storetest.Open(t, records.Options{Memory: 2 << 20})
	for i := range 3000 {
		storetest.Write(core, 1, fmt.Sprint(i), func(k *values.Key) { k.SetValue(bytes.Repeat(storetest.MemberName(i), 100)) })
		if i%100 == 0 {
			storetest.Fill(core, 1, fmt.Sprint("board", i), values.TypeSortedSet, 2000)
		}
	}
	storetest.Eventually(t, "the cache fits", func() bool {
		stats := storetest.StatsOf(core)
		return stats.RecordBytes+stats.SortedSetBytes <= stats.CacheBudget
	})
	for i := range 3000 {
		if got := storetest.Read(core, 1, fmt.Sprint(i), func(k *values.Key) string { return string(k.Value()) }); got != strings.Repeat(string(storetest.MemberName(i)), 100) {
			t.Fatalf("key %d holds %q", i, got)
		}
	}
	if got := storetest.Read(core, 1, "board0", storetest.ElementsOf); len(got) != 2000 {
		t.Errorf("an evicted set has %d members", len(got))
	}
}

func TestBigSortedSetsAreWarmedAndListed(t *testing.T) {
	t.Parallel()
	core := storetest.Cold(t, records.Options{}, func(core *storetest.Core) { storetest.Fill(core, 1, "board", values.TypeSortedSet, 20_000) })
	expectWarm := func(id records.PartitionID) {
		storetest.Eventually(t, "the warming ends", func() (ended bool) {
			core.Do(func() {
				p := core.Store.Partition(id)
				if ended = !p.Warming(); ended && !p.Resident([]byte("board"), values.Hint{}) {
					t.Errorf("partition %d has ended its warming without its board", id)
				}
			})
			return ended
		})
	}
	expectWarm(1)
	storetest.Install(t, core, 2, storetest.StreamOf(t, core, 1))
	expectWarm(2)
	keys, err := core.Store.LargestKeys(5, everyPartition)
	if err != nil || len(keys) != 2 || string(keys[0].Name) != "board" || keys[0].Elements != 20_000 {
		t.Errorf("largest keys: %+v, %v", keys, err)
	}
}

func TestSpaceComesBack(t *testing.T) {
	t.Parallel()
	core := storetest.Cold(t, records.Options{}, func(core *storetest.Core) {
		for _, kind := range storetest.CollectionTypes {
			storetest.Fill(core, 1, "expiring"+kind.String(), kind, 2000)
			storetest.Write(core, 1, "expiring"+kind.String(), func(k *values.Key) { k.SetExpiresAt(1000) })
		}
		for i := range 500 {
			storetest.Write(core, 1, fmt.Sprint(i), func(k *values.Key) { k.SetValue(nil); k.SetExpiresAt(int64(500 + i)) })
		}
		storetest.Fill(core, 1, "deleted", values.TypeHash, 20_000)
		storetest.Fill(core, 1, "trimmed", values.TypeList, 2000)
	})
	storetest.Write(core, 1, "deleted", func(k *values.Key) { k.Delete() })
	storetest.Write(core, 1, "trimmed", func(k *values.Key) { k.List().Trim(5, 15) })
	storetest.ApplyAt(core, 1, 1000, func(*values.Tx) {})
	storetest.Eventually(t, "expired keys are swept", func() (swept bool) {
		core.Do(func() { swept = core.Store.Partition(1).NextExpiry() == 0 })
		return swept
	})
	core.Await(core.Store.Flush)
	core.Do(func() {
		if keys, records := core.Store.Partition(1).KeyCount(), core.DiskRecords(); keys != 1 || records != 2 { // a header and one bundle
			t.Errorf("%d keys in %d records remain", keys, records)
		}
	})
}

func TestWrittenBytesCountLargeValuesOnce(t *testing.T) {
	t.Parallel()
	core, value := storetest.Open(t, records.Options{}), make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	storetest.Write(core, 1, "k", func(k *values.Key) { k.SetValue(value) })
	core.Await(core.Store.Flush)
	if written := int(core.Store.DiskStats().WrittenBytes); written < len(value) || written > len(value)*11/10 {
		t.Errorf("%d bytes were written for %d", written, len(value))
	}
}

func TestStalledDiskCausesBackPressure(t *testing.T) {
	t.Parallel()
	resume := make(chan struct{})
	stall := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate {
			<-resume
		}
		return nil
	})}
	core := storetest.Open(t, records.Options{FS: errorfs.Wrap(vfs.NewMem(), stall), Dir: "store", Memory: 8 << 20})
	stall.On()
	for i := range 100 {
		storetest.Write(core, 1, "k", func(k *values.Key) { k.SetValue(bytes.Repeat([]byte{byte(i)}, 64<<10)) })
	}
	core.Await(func(done func()) {
		if durable := core.Store.Partition(1).Durable(); !core.Store.Partition(1).Congested() || durable.Seq != 0 {
			t.Errorf("congested: %v; durable: %v", core.Store.Partition(1).Congested(), durable)
		}
		core.Store.Partition(1).WhenRelieved(done)
		close(resume)
	})
}

func TestChangesBecomeDurableUnasked(t *testing.T) {
	t.Parallel()
	durable := make(chan records.Position, 1)
	core := storetest.Open(t, records.Options{FlushInterval: 1, OnDurable: func(_ records.PartitionID, at records.Position) { durable <- at }})
	for seq := range uint64(3) {
		storetest.Write(core, 1, "k", func(k *values.Key) { k.SetValue(nil) })
		if got := <-durable; got != storetest.Position(seq+1) {
			t.Fatalf("durable at %v after entry %d", got, seq+1)
		}
	}
}

func TestForeignOrNewerDirectoryIsLeftUntouched(t *testing.T) {
	t.Parallel()
	for name, content := range map[string]string{"FORMAT": "tallow store 3\n", "notes.txt": "mine"} {
		dir := t.TempDir()
		storetest.Must(t, os.WriteFile(filepath.Join(dir, name), []byte(content), 0o600))
		_, err := records.Open(records.Options{Dir: dir})
		if files, _ := os.ReadDir(dir); !errors.Is(err, records.ErrFormat) || errors.Is(err, records.ErrCorrupt) || len(files) != 1 {
			t.Errorf("with %s: %v, and the directory has %v", name, err, files)
		}
	}
}

// damaged returns the directory of a closed store, in which damage has been done to the files that match a pattern.
func damaged(t *testing.T, pattern string, damage func(path string) error) string {
	dir := filepath.Join(t.TempDir(), "store")
	core := storetest.Open(t, records.Options{FS: vfs.Default, Dir: dir})
	storetest.Fill(core, 1, "hash", values.TypeHash, 5000)
	core.Close()
	paths, err := filepath.Glob(filepath.Join(dir, "pebble", pattern))
	storetest.Must(t, err)
	for _, path := range paths {
		storetest.Must(t, damage(path))
	}
	return dir
}

// flipMiddleBit leaves the file's time as it was, as a failing disk does.
func flipMiddleBit(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	data[len(data)/2] ^= 1
	return errors.Join(os.WriteFile(path, data, 0o600), os.Chtimes(path, info.ModTime(), info.ModTime()))
}

func TestMissingOrCutFilesAreCorruption(t *testing.T) {
	t.Parallel()
	for name, dir := range map[string]string{
		"missing table":    damaged(t, "*.sst", os.Remove),
		"cut table":        damaged(t, "*.sst", func(path string) error { return os.Truncate(path, 100) }),
		"missing manifest": damaged(t, "MANIFEST-*", os.Remove),
		"missing marker":   damaged(t, "marker.manifest.*", os.Remove),
	} {
		if _, err := records.Open(records.Options{Dir: dir}); !errors.Is(err, records.ErrCorrupt) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestFlippedBitIsFatal(t *testing.T) {
	t.Parallel()
	var reported error
	core := storetest.Open(t, records.Options{
		FS: vfs.Default, Dir: damaged(t, "*.sst", flipMiddleBit),
		OnFatal: func(err error) { reported = err },
	})
	defer func() {
		if recover() == nil || !errors.Is(reported, records.ErrCorrupt) {
			t.Errorf("the read went on, or reported %v", reported)
		}
	}()
	storetest.Read(core, 1, "hash", storetest.ElementsOf)
}
