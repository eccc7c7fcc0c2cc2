package records

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestBlobFileOfASplitTableIsNotRewrittenForEver(t *testing.T) {
	options := Options{Dir: "store", FS: vfs.NewMem()}
	d, err := openDisk(options.withDefaults())
	if err != nil {
		t.Fatal(err)
	}
	defer func() { d.Check(d.close()) }()
	long := bytes.Repeat([]byte(rand.Text()), 100)
	for i := range 5000 { // the bulk of the table, with nothing in a blob file
		d.Check(d.db.Set(fmt.Append(Area(1).whole().From, i), []byte(rand.Text()), pebble.NoSync))
	}
	kept := append(Area(2).whole().From, 'k')
	gone := Area(1).whole()
	d.Check(errors.Join(d.db.Set(kept, long, pebble.NoSync), d.db.Compact(d.lifetime, gone.From, lastArea.whole().From, false),
		d.db.Excise(d.lifetime, pebble.KeyRange{Start: gone.From, End: gone.To})))

	const mostRewrites = 10
	for metrics := d.db.Metrics(); metrics.BlobFiles.ReferencedValueSize < metrics.BlobFiles.ValueSize; metrics = d.db.Metrics() {
		if rewrites := metrics.Compact.BlobFileRewriteCount; rewrites > mostRewrites {
			t.Fatalf("the file has been rewritten %d times", rewrites)
		}
		time.Sleep(10 * time.Millisecond)
	}
	value, closer, err := d.db.Get(kept)
	if err != nil || !bytes.Equal(value, long) {
		t.Fatalf("the value has changed (error: %v)", err)
	}
	d.Check(closer.Close())
}
