package records

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const coldKeys = 2000

// overwrite gives some keys new values, in a blob file of their own, and has Pebble find the old ones dead.
func overwrite(d *disk, from, to int) {
	keys, value := Area(1).whole(), make([]byte, 1000)
	for i := from; i < to; i++ {
		_, _ = rand.Read(value)
		d.Check(d.db.Set(fmt.Append(Area(1).whole().From, i), value, pebble.NoSync))
	}
	d.Check(d.db.Compact(d.lifetime, keys.From, keys.To, false))
}

// settledMetrics waits for the rewrites that the target calls for.
func settledMetrics(d *disk) *pebble.Metrics {
	for ; ; time.Sleep(time.Millisecond) {
		metrics := d.db.Metrics()
		allowed := d.blobPolicy().TargetGarbageRatio * float64(metrics.BlobFiles.ValueSize)
		if metrics.Compact.NumInProgress == 0 && float64(blobGarbage(metrics)) <= allowed {
			return metrics
		}
	}
}

func openFilledDisk(t *testing.T) *disk {
	t.Helper()
	options := Options{Dir: "store", FS: vfs.NewMem()}
	d, err := openDisk(options.withDefaults())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { d.Check(d.close()) })
	overwrite(d, 0, coldKeys)
	return d
}

func TestGarbageOfBusyKeysIsFreedEarly(t *testing.T) {
	d := openFilledDisk(t)
	const busyKeys = coldKeys / 50
	for round := range 5 {
		overwrite(d, coldKeys+round, coldKeys+busyKeys) // one value of each round stays, and keeps its file
	}
	metrics := settledMetrics(d)
	if garbage, all := blobGarbage(metrics), metrics.BlobFiles.ValueSize; garbage > all/100 {
		t.Errorf("%d of %d bytes are garbage", garbage, all)
	}
}

func TestRewritesSpeedUpWithTheGarbageBeyondTheTarget(t *testing.T) {
	const values = 30 << 30
	for garbage, want := range map[uint64]int64{0: 0, values / 10: 0, values/10 + 10*mebibyte: mebibyte, values * 3 / 10: reclaimPace} {
		var metrics pebble.Metrics
		metrics.BlobFiles.ValueSize, metrics.BlobFiles.ReferencedValueSize = values, values-garbage
		if pace := freeingPace(&metrics, mostGarbageRatio); pace != want {
			t.Errorf("%d bytes of garbage add a pace of %d, want %d", garbage, pace, want)
		}
	}
}

func TestScatteredGarbageIsLeftToGather(t *testing.T) {
	d := openFilledDisk(t)
	const changedKeys = coldKeys / 50
	for round := range 5 {
		overwrite(d, round*changedKeys, (round+1)*changedKeys)
		if rewrites := settledMetrics(d).Compact.BlobFileRewriteCount; rewrites > 1 {
			t.Fatalf("%d rewrites, though the first showed that they free little", rewrites)
		}
	}
}
