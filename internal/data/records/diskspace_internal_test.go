package records

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

type emptyDisk struct {
	vfs.FS
	size uint64
}

func (d emptyDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.size, TotalBytes: d.size}, nil
}

func TestWhatLiesBelowOneTableFitsInTheReserve(t *testing.T) {
	const overlap = 10 // the most that Pebble lets one table have in the next level, in its own sizes
	for _, size := range []uint64{800 << 20, 8 << 30, 2 << 40} {
		options := Options{Dir: "store", FS: emptyDisk{vfs.NewMem(), size}}
		d, err := openDisk(options.withDefaults())
		if err != nil {
			t.Fatal(err)
		}
		d.space.Measure(d.db)
		if most, reserve := overlap*slices.Max(d.pebbleOptions.TargetFileSizes[:]), d.space.Reserve(); most > reserve {
			t.Errorf("on a disk of %d MiB a compaction may rewrite %d MiB, and %d are kept", size>>20, most>>20, reserve>>20)
		}
		if err := d.close(); err != nil {
			t.Error(err)
		}
	}
}

func TestLargeFullDiskFreesOldCopiesBeforeTheyTakeWhatIsSpare(t *testing.T) {
	const held, spare = 1 << 40, 2 << 30
	options := Options{Dir: "store", FS: emptyDisk{vfs.NewMem(), spare}, DiskReserve: 2 * spare}
	d, err := openDisk(options.withDefaults())
	if err != nil {
		t.Fatal(err)
	}
	defer func() { d.Check(d.close()) }()
	d.heldBytes.Store(held)
	if garbage := d.blobPolicy().TargetGarbageRatio * held; garbage > spare/4 {
		t.Errorf("blob files may keep %.0f MiB of garbage", garbage/mebibyte)
	}
	r := reclaimer{heldBytes: held, peakBytes: held, inflow: 1}
	if r.mayGain(mebibyte, d.space.MostGarbage()) || !r.mayGain(spare/4, d.space.MostGarbage()) {
		t.Error("a compaction should follow the rewriting of a quarter of what is spare, and not that of a mebibyte")
	}
}
