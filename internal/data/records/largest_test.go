package records_test

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/testing/storetest"
)

// tableMeter counts the bytes written to tables, as opposed to blob files.
type tableMeter struct {
	vfs.FS
	written *atomic.Int64
}

type meteredTable struct {
	vfs.File
	written *atomic.Int64
}

func (m tableMeter) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := m.FS.Create(name, category)
	if err == nil && strings.HasSuffix(name, ".sst") {
		file = meteredTable{file, m.written}
	}
	return file, err
}

func (t meteredTable) Write(data []byte) (int, error) {
	t.written.Add(int64(len(data)))
	return t.File.Write(data)
}

func TestCopyOfAPartitionKeepsHugeElementsOutOfTables(t *testing.T) {
	t.Parallel()
	huge := make([]byte, 3<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(huge)
	source := storetest.Open(t, records.Options{Memory: 32 << 20})
	storetest.Write(source, 1, "list", func(k *values.Key) {
		for i := range 3 {
			k.List().Push(values.Tail, huge[i:])
			for range 100 {
				k.List().Push(values.Tail, bytes.Repeat([]byte{byte(i)}, 100))
			}
		}
	})

	tables := tableMeter{vfs.NewMem(), new(atomic.Int64)}
	target := storetest.Open(t, records.Options{FS: tables, Memory: 32 << 20})
	storetest.Install(t, target, 1, storetest.StreamOf(t, source, 1))
	if written := tables.written.Load(); written >= int64(len(huge)) {
		t.Errorf("%d KiB went to tables", written>>10)
	}
	if storetest.DigestOf(t, source, 1) != storetest.DigestOf(t, target, 1) {
		t.Error("the copy differs")
	}
	if largest := target.Store.LargestRecord(); largest != int64(len(huge)) {
		t.Errorf("the largest record is said to have %d bytes", largest)
	}
}
