package driver

import (
	"errors"
	"runtime"
	"testing"
	"time"
)

func TestOnlyAVeryBusyClientSpreadsItsPipelines(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	f := newFakeCluster(t)
	f.setHandler(func(c call) { c.reply(":1") })
	c := f.client(Options{QuietAfter: patience})
	dialsAfterPipelines := func() uint64 {
		for range 100 {
			if result := pipeline(t, c, Command{"GET", "k"})[0]; result.Err != nil {
				t.Fatal(result.Err)
			}
		}
		return c.Stats().Dials
	}
	alone := dialsAfterPipelines()
	c.pipelines.underWay.Add(1000)
	if dials := dialsAfterPipelines(); dials != alone {
		t.Errorf("pipelines that only wait took the dials from %d to %d", alone, dials)
	}
	c.pipelines.busyUntil.Store(int64(now() + time.Hour))
	if dials := dialsAfterPipelines(); dials == alone {
		t.Error("a very busy client made no more connections")
	}
	_ = c.Close()
	for range 100 {
		if err := pipeline(t, c, Command{"GET", "k"})[0].Err; !errors.Is(err, ErrClosed) {
			t.Fatalf("after Close a pipeline got %v", err)
		}
	}
}
