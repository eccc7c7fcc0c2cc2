package node

import (
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/front/server"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/repl/wal"
	"lanternfall.example/tallow/internal/serve"
)

type diskWithRoom struct {
	vfs.FS
	free uint64
}

func (d diskWithRoom) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.free, TotalBytes: 900 << 20}, nil
}

func TestTickGivesUpTheArchivesLogBeforeWritesAreRefused(t *testing.T) {
	for free, want := range map[uint64]bool{600 << 20: false, 250 << 20: true} {
		var core sync.Mutex
		n, onCore := nodeOnANewFolder(t), func(work func()) {
			core.Lock()
			defer core.Unlock()
			work()
		}
		n.started, n.server = time.Now(), new(server.Server)
		var err error
		if n.log, err = wal.Open(wal.Options{Dir: t.TempDir(), FS: vfs.Default, Post: onCore, Fatal: func(err error) { t.Error(err) }}); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = n.log.Close() })
		store := records.Options{Dir: "store", FS: diskWithRoom{vfs.NewMem(), free}, Memory: 32 << 20, Post: onCore}
		if n.engine, err = engine.Open(engine.Options{Store: store}); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = n.engine.Close() })
		n.store = n.engine.Store()
		n.host = serve.New(serve.Config{Tuning: serve.DefaultTuning(), Ports: serve.Ports{Log: n.log}})
		m := &clustermap.Map{Version: 1}
		n.host.SetMap(m)
		n.clusterMap.Store(m)

		if onCore(n.tick); n.host.IsCramped() != want || n.engine.DiskIsFull() {
			t.Errorf("with %d bytes free, cramped is %v, and full is %v", free, n.host.IsCramped(), n.engine.DiskIsFull())
		}
	}
}
