package records_test

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternfall.example/tallow/internal/data/diskspace"
	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/testing/storetest"
)

// crampedDisk always has the same space free.
type crampedDisk struct {
	vfs.FS
	free uint64
}

func (d crampedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.free, TotalBytes: 1 << 30}, nil
}

func filesOf(t *testing.T, options records.Options, pattern string) []string {
	t.Helper()
	names, err := fs.Glob(os.DirFS(options.Dir), filepath.Join("pebble", pattern))
	storetest.Must(t, err)
	return names
}

func digestsOf(t *testing.T, options records.Options) (digests []any, condemned []records.PartitionID) {
	t.Helper()
	options.Verify = true
	core := storetest.Open(t, options)
	defer core.Close()
	storetest.Must(t, core.Store.CompactAll())
	for p := range records.PartitionID(savePartitions) {
		opened := storetest.SnapshotOf(core, p)
		digest, err := opened.Digest()
		opened.Close()
		storetest.Must(t, err)
		digests = append(digests, digest)
		core.Do(func() {
			if core.Store.Partition(p).Condemned() {
				condemned = append(condemned, p)
			}
		})
	}
	return digests, condemned
}

// layeredStore has compacted data of several kinds, below newer values for some of its keys.
func layeredStore(t *testing.T) records.Options {
	t.Helper()
	options := storeOfSaves(t, 1)
	core := storetest.Open(t, options)
	for p := range records.PartitionID(savePartitions) {
		storetest.Fill(core, p, "hash", values.TypeHash, 3000)
		storetest.Fill(core, p, "board", values.TypeSortedSet, 3000)
	}
	core.Await(core.Store.Flush)
	storetest.Must(t, core.Store.CompactAll())
	for p := range records.PartitionID(savePartitions) {
		for _, key := range []string{"3", "17", "new"} {
			storetest.Write(core, p, key, func(k *values.Key) { k.SetValue(saveValue(2, p, len(key))) })
		}
		storetest.Write(core, p, "board", func(k *values.Key) { k.SortedSet().Put(storetest.MemberName(5), 77) })
	}
	core.Close()
	return options
}

func TestPatchCondemnsOnlyWhatCannotBeRead(t *testing.T) {
	t.Parallel()
	original := layeredStore(t)
	want, _ := digestsOf(t, copyOf(t, original))
	damages := []damage{{filesOf(t, original, "*.sst")[0], flipMiddleBit}}
	for _, file := range filesOf(t, original, "*.blob") {
		damages = append(damages, damage{file, flipMiddleBit}, damage{file, flipAt(func(int) int { return 2 })}, damage{file, os.Remove})
	}
	for _, d := range damages {
		expectPatch(t, original, want, d, 16<<20) // less than the reserve
	}
}

type damage struct {
	file string
	harm func(string) error
}

func expectPatch(t *testing.T, original records.Options, want []any, d damage, free uint64) (patched records.Options) {
	t.Helper()
	options := copyOf(t, original)
	storetest.Must(t, d.harm(filepath.Join(options.Dir, d.file)))
	return expectPatchOf(t, options, want, d.file, free)
}

func expectPatchOf(t *testing.T, options records.Options, want []any, damaged string, free uint64) (patched records.Options) {
	t.Helper()
	cramped, into := options, options.Dir+"-patch"
	cramped.FS = crampedDisk{options.FS, free}
	condemned, err := records.Patch(cramped, into)
	if err != nil {
		t.Fatalf("%s: %v", damaged, err)
	}
	// A copy with room to spare shows what can be read, and that the damaged store is as it was.
	unreadable, err := records.Salvage(options, options.Dir+"-copy", nil)
	storetest.Must(t, err)
	options.Dir = into
	got, marked := digestsOf(t, options)
	if !slices.Equal(marked, slices.Sorted(slices.Values(condemned))) || !slices.Equal(marked, slices.Sorted(slices.Values(unreadable))) {
		t.Fatalf("%s: reported %v and marked %v, but %v cannot be read", damaged, condemned, marked, unreadable)
	}
	for p := range records.PartitionID(savePartitions) {
		if got[p] != want[p] && !slices.Contains(marked, p) {
			t.Errorf("%s: partition %d has changed", damaged, p)
		}
	}
	return options
}

func TestPatchLeavesARoomyDiskToSalvage(t *testing.T) {
	t.Parallel()
	options := records.Options{FS: vfs.NewMem(), Dir: "store"}
	storetest.Open(t, options).Close()
	if _, err := records.Patch(options, "patch"); !errors.Is(err, records.ErrCopyFits) {
		t.Errorf("got %v", err)
	}
}

func TestPatchWithNoRoomToCopyATableKeepsItsSoundParts(t *testing.T) {
	t.Parallel()
	original := layeredStore(t)
	want, _ := digestsOf(t, copyOf(t, original))
	for _, percent := range []int{10, 35, 50, 90} {
		harm := flipAt(func(size int) int { return size * percent / 100 })
		expectPatch(t, original, want, damage{filesOf(t, original, "*.sst")[0], harm}, 5<<20)
	}
}

// roomForOnly is the free space that has room for a copy of one file, beside the floor.
func roomForOnly(t *testing.T, options records.Options, file string) uint64 {
	t.Helper()
	info, err := os.Stat(filepath.Join(options.Dir, file))
	storetest.Must(t, err)
	return 4<<20 + uint64(info.Size())
}

func TestPatchOfABlobFileNeedsRoomOnlyForThatFile(t *testing.T) {
	t.Parallel()
	original := layeredStore(t)
	want, _ := digestsOf(t, copyOf(t, original))
	inIndex, inFooter := flipAt(func(size int) int { return size - 50 }), flipAt(func(size int) int { return size - 1 })
	for _, file := range filesOf(t, original, "*.blob") {
		for _, harm := range []func(string) error{flipMiddleBit, inIndex, inFooter, os.Remove} {
			expectPatch(t, original, want, damage{file, harm}, roomForOnly(t, original, file))
		}
	}
}

// Pebble rewrites a blob file with its blocks joined, and copies the values of dead records until a compaction has met them.
func TestPatchedBlobFileCanBeRewrittenAndPatchedAgain(t *testing.T) {
	t.Parallel()
	options := storeOfSaves(t, 1)
	for round := range 3 {
		want, _ := digestsOf(t, copyOf(t, options))
		file := filesOf(t, options, "*.blob")[0]
		harm := flipAt(func(size int) int { return size * (1 + 2*round) / 7 })
		options = expectPatch(t, options, want, damage{file, harm}, roomForOnly(t, options, file))
		core := storetest.Open(t, options)
		file = filesOf(t, options, "*.blob")[0]
		for p := range records.PartitionID(savePartitions) {
			for number := round; number < savesEach; number += 4 {
				storetest.Write(core, p, fmt.Sprint(number), func(k *values.Key) { k.SetValue(nil) })
			}
		}
		core.Await(core.Store.Flush)
		storetest.Must(t, core.Store.CompactAll())
		storetest.Eventually(t, "the file is rewritten", func() bool { return !slices.Contains(filesOf(t, options, "*.blob"), file) })
		core.Close()
	}
}

func TestLossOfOnlyReplacedValuesCostsNoPartition(t *testing.T) {
	t.Parallel()
	options := storeOfSaves(t, 1)
	replaced := filesOf(t, options, "*.blob")[0]
	addSaves(t, &options, 2)
	want, _ := digestsOf(t, copyOf(t, options))
	expectSaves(t, expectPatch(t, options, want, damage{replaced, os.Remove}, roomForOnly(t, options, replaced)), 2)
}

// badSectorDisk cannot read one byte of one file, under any of its names.
type badSectorDisk struct {
	vfs.FS
	victim os.FileInfo
	offset int64
}

func (d badSectorDisk) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(path, options...)
	if info, _ := os.Stat(path); err == nil && os.SameFile(info, d.victim) {
		file = badSectorFile{file, d.offset}
	}
	return file, err
}

type badSectorFile struct {
	vfs.File
	bad int64
}

func (f badSectorFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset <= f.bad && f.bad < offset+int64(len(buffer)) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(buffer, offset)
}

func TestPatchOfAFileWithABadSectorNeedsRoomOnlyForThatFile(t *testing.T) {
	t.Parallel()
	options := layeredStore(t)
	want, _ := digestsOf(t, copyOf(t, options))
	for _, pattern := range []string{"*.sst", "*.blob"} {
		file := filesOf(t, options, pattern)[0]
		victim, err := os.Stat(filepath.Join(options.Dir, file))
		storetest.Must(t, err)
		options.FS = badSectorDisk{vfs.Default, victim, victim.Size() / 2}
		expectPatchOf(t, options, want, file, roomForOnly(t, options, file))
	}
}

func TestSalvageWithoutRoomGivesUpOnlyDispensablePartitions(t *testing.T) {
	t.Parallel()
	options := layeredStore(t)
	storetest.Must(t, flipMiddleBit(filepath.Join(options.Dir, filesOf(t, options, "*.blob")[0])))
	unreadable, err := records.Salvage(options, options.Dir+"-copy", nil)
	storetest.Must(t, err)
	options.FS = crampedDisk{vfs.Default, 5 << 20}
	dispensable := map[records.PartitionID]bool{}
	for id := range records.PartitionID(savePartitions) {
		if slices.Contains(unreadable, id) {
			continue
		}
		if condemned, err := records.Salvage(options, options.Dir+"-new", dispensable); !errors.Is(err, diskspace.ErrNoSpace) {
			t.Fatalf("%v were condemned, though %d is sound and needed (error: %v)", condemned, id, err)
		}
		dispensable[id] = true
	}
	if condemned, err := records.Salvage(options, options.Dir+"-new", dispensable); len(condemned) != savePartitions || len(dispensable) == 0 {
		t.Errorf("%v were condemned, with %v dispensable (error: %v)", condemned, dispensable, err)
	}
}
