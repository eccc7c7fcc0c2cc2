package records

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternfall.example/tallow/internal/data/storefiles"
)

// heldTables makes new tables wait until release is closed.
type heldTables struct {
	vfs.FS
	release chan struct{}
}

func (h heldTables) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasSuffix(name, ".sst") {
		<-h.release
	}
	return h.FS.Create(name, category)
}

func TestOpeningWaitsForNoCompaction(t *testing.T) {
	options := Options{Dir: t.TempDir(), Memory: 256 * mebibyte}.withDefaults()
	leaveCompactionDue(t, options)
	held := heldTables{options.FS, make(chan struct{})}
	options.FS = held
	giveUp := time.AfterFunc(30*time.Second, func() { close(held.release) })
	d, err := openDisk(options)
	if err != nil {
		t.Fatal(err)
	}
	if giveUp.Stop() {
		close(held.release)
	} else {
		t.Error("the store opened only once a compaction could end")
	}
	if err := d.close(); err != nil {
		t.Fatal(err)
	}
}

func leaveCompactionDue(t *testing.T, options Options) {
	t.Helper()
	d, err := openDisk(options)
	if err != nil {
		t.Fatal(err)
	}
	if err := d.close(); err != nil {
		t.Fatal(err)
	}
	db, err := pebble.Open(options.FS.PathJoin(options.Dir, storefiles.PebbleDir), &pebble.Options{
		Merger: bucketMerger, DisableWAL: true, DisableAutomaticCompactions: true, L0StopWritesThreshold: mostSublevels,
	})
	if err != nil {
		t.Fatal(err)
	}
	for range 3 * usualSublevels {
		err = errors.Join(err, db.Set([]byte("key"), nil, pebble.NoSync), db.Flush())
	}
	if err := errors.Join(err, db.Close(), options.FS.Remove(options.FS.PathJoin(options.Dir, "INVENTORY"))); err != nil {
		t.Fatal(err)
	}
}
