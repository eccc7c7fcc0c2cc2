package records_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"lanternfall.example/tallow/internal/data/diskspace"
	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/data/snapshot"
	"lanternfall.example/tallow/internal/data/storefiles"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/testing/storetest"
)

const savePartitions, savesEach = 8, 40

func saveValue(seed byte, p records.PartitionID, number int) []byte {
	value := make([]byte, 5000)
	_, _ = rand.NewChaCha8([32]byte{seed, byte(p), byte(number)}).Read(value)
	return value
}

// addSaves writes and flushes a value for each key of a closed store, and notes the flush in options as a node would.
func addSaves(t *testing.T, options *records.Options, seed byte) {
	t.Helper()
	writing := *options
	writing.OnFlush = func(stamp records.Stamp) { options.Reached = stamp }
	core := storetest.Open(t, writing)
	for p := range records.PartitionID(savePartitions) {
		for number := range savesEach {
			storetest.Write(core, p, fmt.Sprint(number), func(k *values.Key) { k.SetValue(saveValue(seed, p, number)) })
		}
	}
	core.Close()
}

func storeOfSaves(t *testing.T, seed byte) records.Options {
	t.Helper()
	options := records.Options{FS: vfs.Default, Dir: filepath.Join(t.TempDir(), "store"), Owner: 1, Post: func(work func()) { work() }}
	addSaves(t, &options, seed)
	return options
}

func copyOf(t *testing.T, options records.Options) records.Options {
	t.Helper()
	from := options.Dir
	options.Dir = filepath.Join(t.TempDir(), "store")
	storetest.Must(t, diskspace.ReleaseBallast(vfs.Default, from))
	storetest.Must(t, os.CopyFS(options.Dir, os.DirFS(from)))
	return options
}

func expectSaves(t *testing.T, options records.Options, seed byte, condemned ...records.PartitionID) {
	t.Helper()
	core := storetest.Open(t, options)
	defer core.Close()
	for p := range records.PartitionID(savePartitions) {
		core.Do(func() {
			if found := core.Store.Partition(p); found.Condemned() != slices.Contains(condemned, p) || found.Applied().Seq < savesEach {
				t.Errorf("partition %d is at %v; condemned: %v", p, found.Applied(), found.Condemned())
			}
		})
		for number := 0; number < savesEach && !slices.Contains(condemned, p); number++ {
			if !storetest.Read(core, p, fmt.Sprint(number), func(k *values.Key) bool { return bytes.Equal(k.Value(), saveValue(seed, p, number)) }) {
				t.Fatalf("key %d of partition %d is wrong", number, p)
			}
		}
	}
}

func tryOpen(options records.Options) error {
	s, err := records.Open(options)
	if err != nil {
		return err
	}
	return s.Close()
}

func onlyFile(t *testing.T, options records.Options, pattern string) string {
	t.Helper()
	paths, _ := filepath.Glob(filepath.Join(options.Dir, "pebble", pattern))
	if len(paths) == 0 {
		t.Fatalf("the store has no %s", pattern)
	}
	return paths[len(paths)-1]
}

func edit(path string, change func([]byte) []byte) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return os.WriteFile(path, change(data), 0o600)
}

func flipAt(place func(size int) int) func(string) error {
	return func(path string) error {
		return edit(path, func(data []byte) []byte {
			if len(data) > 0 {
				data[max(place(len(data)), 0)] ^= 0x40
			}
			return data
		})
	}
}

func TestDamageToAnyFileIsHarmlessOrFoundAtTheStart(t *testing.T) {
	t.Parallel()
	original := storeOfSaves(t, 1)
	addSaves(t, &original, 2)
	storetest.Must(t, diskspace.ReleaseBallast(vfs.Default, original.Dir))
	top, _ := filepath.Glob(filepath.Join(original.Dir, "[A-Z]*"))
	below, _ := filepath.Glob(filepath.Join(original.Dir, "pebble", "*"))
	for _, path := range slices.Concat(top, below) {
		for kind, damage := range map[string]func(string) error{
			"missing":       os.Remove,
			"cut":           func(path string) error { return edit(path, func(data []byte) []byte { return data[:len(data)/2] }) },
			"flipped early": flipAt(func(int) int { return 2 }),
			"flipped late":  flipAt(func(size int) int { return size - 10 }),
		} {
			name := strings.TrimPrefix(path, original.Dir)
			t.Run(name+" "+kind, func(t *testing.T) {
				options := copyOf(t, original)
				storetest.Must(t, damage(options.Dir+name))
				if err := tryOpen(options); err == nil {
					expectSaves(t, options, 2)
				} else if !errors.Is(err, records.ErrCorrupt) {
					t.Error(err)
				}
			})
		}
	}
}

func TestFileOfAnotherStoreIsFound(t *testing.T) {
	t.Parallel()
	options, other := storeOfSaves(t, 1), storeOfSaves(t, 2)
	storetest.Must(t, os.Rename(onlyFile(t, other, "*.blob"), onlyFile(t, options, "*.blob")))
	if err := tryOpen(options); !errors.Is(err, records.ErrCorrupt) {
		t.Errorf("got %v", err)
	}
}

func TestOnlyTheStoreThatTheLogKnowsOpens(t *testing.T) {
	t.Parallel()
	options := storeOfSaves(t, 1)
	older, fork, foreign, lagging := copyOf(t, options), copyOf(t, options), storeOfSaves(t, 1), options
	addSaves(t, &options, 2)
	addSaves(t, &fork, 3)
	addSaves(t, &fork, 4)
	older.Reached, fork.Reached = options.Reached, options.Reached
	foreign.Owner, foreign.Reached = 2, records.Stamp{}
	for name, wrong := range map[string]records.Options{"older": older, "fork": fork, "foreign": foreign} {
		if err := tryOpen(wrong); !errors.Is(err, records.ErrCorrupt) {
			t.Errorf("%s: %v", name, err)
		}
		if _, err := records.Salvage(wrong, t.TempDir(), nil); !errors.Is(err, records.ErrCorrupt) {
			t.Errorf("salvage of %s: %v", name, err)
		}
	}
	// A crash may keep any number of flushes out of the log.
	for range 3 {
		expectSaves(t, lagging, 2)
		unnoted := lagging
		addSaves(t, &unnoted, 2)
	}
}

func TestSalvageKeepsWhatOneBadPageSpares(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		pattern     string
		damage      func(string) error
		least, most int
	}{
		"flipped":     {"*.blob", flipMiddleBit, 1, 2},
		"missing":     {"*.blob", os.Remove, 1, savePartitions},
		"no catalog":  {"*.sst", os.Remove, savePartitions, savePartitions},
		"no manifest": {"MANIFEST-*", os.Remove, savePartitions, savePartitions},
		"sound":       {"*.blob", func(string) error { return nil }, 0, 0},
	} {
		options := storeOfSaves(t, 1)
		storetest.Must(t, test.damage(onlyFile(t, options, test.pattern)))
		into := options.Dir + "-salvage"
		condemned, err := records.Salvage(options, into, nil)
		if err != nil || len(condemned) < test.least || len(condemned) > test.most {
			t.Fatalf("%s: condemned %v, with error %v", name, condemned, err)
		}
		options.Dir = into
		expectSaves(t, options, 1, condemned...)
	}
}

// openDoomed opens a store that stops for good at its first fatal error, as a node's does.
func openDoomed(t *testing.T, options records.Options) (*values.Store, <-chan error) {
	t.Helper()
	fatal := make(chan error, 16)
	options.Post, options.OnFatal = func(func()) {}, func(err error) {
		fatal <- err
		select {}
	}
	s, err := values.Open(options, values.Packing{})
	storetest.Must(t, err)
	return s, fatal
}

func TestFailedReadInACompactionIsNotCorruption(t *testing.T) {
	t.Parallel()
	original := vfs.NewCrashableMem()
	core := storetest.Open(t, records.Options{FS: original, Dir: "store"})
	for round := range 3 {
		storetest.Write(core, 1, "board", func(k *values.Key) {
			for i := range 20_000 {
				k.SortedSet().Put(storetest.MemberName(i), float64(i+round))
			}
		})
		core.Await(core.Store.Flush)
	}
	core.Close()
	for failing := range int32(12) {
		var reads atomic.Int32
		inject := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && reads.Add(1) == 20+failing {
				return syscall.EIO
			}
			return nil
		})}
		s, fatal := openDoomed(t, records.Options{FS: errorfs.Wrap(original.CrashClone(vfs.CrashCloneCfg{}), inject), Dir: "store"})
		inject.On()
		go func() { _ = s.CompactAll() }()
		if err := <-fatal; errors.Is(err, records.ErrCorrupt) || !errors.Is(err, syscall.EIO) {
			t.Fatal(err)
		}
	}
}

// Pebble would panic, or try the rewrite for ever.
func TestDamageThatARewriteMeetsIsReported(t *testing.T) {
	t.Parallel()
	options := storeOfSaves(t, 1)
	victim := onlyFile(t, options, "*.blob")
	core := storetest.Open(t, options)
	for p := range records.PartitionID(savePartitions) {
		for number := 0; number < savesEach; number += 4 {
			storetest.Write(core, p, fmt.Sprint(number), func(k *values.Key) { k.SetValue(nil) })
		}
	}
	core.Close()
	misread := copyOf(t, options)
	misread.FS = misreadingDisk{vfs.Default, new(atomic.Bool)}
	storetest.Must(t, flipMiddleBit(victim))
	for _, damaged := range []records.Options{options, misread} {
		s, fatal := openDoomed(t, damaged)
		go func() { _ = s.CompactAll() }()
		if err := <-fatal; !errors.Is(err, records.ErrCorrupt) {
			t.Error(err)
		}
	}
}

// A misreadingDisk garbles the blocks of blob files once a rewrite has begun. A read of whole pages, as by a check, finds nothing.
type misreadingDisk struct {
	vfs.FS
	rewriting *atomic.Bool
}

func (d misreadingDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == storefiles.BlobRewrite {
		d.rewriting.Store(true)
	}
	return d.FS.Create(name, category)
}

func (d misreadingDisk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(name, options...)
	if err != nil || !storefiles.IsBlobFile(name) {
		return file, err
	}
	return misreadFile{file, d.rewriting}, nil
}

type misreadFile struct {
	vfs.File
	rewriting *atomic.Bool
}

func (f misreadFile) ReadAt(buffer []byte, offset int64) (int, error) {
	const pageBytes = 4096
	count, err := f.File.ReadAt(buffer, offset)
	if f.rewriting.Load() && count > pageBytes && offset%pageBytes != 0 {
		buffer[count/2] ^= 1
	}
	return count, err
}

func TestWrongElementCountFailsOnlyWhatMeetsIt(t *testing.T) {
	t.Parallel()
	options := records.Options{FS: vfs.NewMem(), Dir: "store", OnFatal: func(err error) { t.Errorf("the store failed: %v", err) }}
	core := storetest.Open(t, options)
	storetest.Fill(core, 1, "hash", values.TypeHash, 5000)
	core.Await(core.Store.Flush)
	core.Store.LoseAMember()
	opened := storetest.SnapshotOf(core, 1)
	defer opened.Close()
	if _, err := opened.Digest(); !errors.Is(err, records.ErrMissingElements) {
		t.Errorf("the export gave %v", err)
	}
}

func TestOriginLastsUntilItIsConfirmed(t *testing.T) {
	t.Parallel()
	options := records.Options{FS: vfs.NewMem(), Dir: "store"}
	core := storetest.Open(t, options)
	storetest.Fill(core, 1, "hash", values.TypeHash, 10)
	staged, err := snapshot.Stage(core.Store, bytes.NewReader(storetest.StreamOf(t, core, 1)))
	storetest.Must(t, err)
	staged.Origin = 7
	core.Await(func(done func()) { core.Store.Install(2, staged, done) })
	for _, want := range []clustermap.NodeID{7, 0} {
		core.Close()
		core = storetest.Open(t, options)
		core.Do(func() {
			if got := core.Store.Partition(2).Origin(); got != want {
				t.Errorf("the origin is %d, want %d", got, want)
			}
			core.Store.Partition(2).Confirm()
		})
	}
}

func TestInventoryThatCannotBeReadIsMadeAnew(t *testing.T) {
	t.Parallel()
	options := storeOfSaves(t, 1)
	options.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileRead && filepath.Base(op.Path) == "INVENTORY" {
			return syscall.EIO
		}
		return nil
	}))
	expectSaves(t, options, 1)
}
