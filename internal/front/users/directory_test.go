package users

import (
	"testing"
	"testing/synctest"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

func TestOnlyNewsReplacesTheSnapshot(t *testing.T) {
	d := NewDirectory("")
	for _, step := range []struct {
		version clustermap.Version
		isNews  bool
	}{{5, true}, {5, false}, {4, false}, {6, true}} {
		before := d.Current()
		if err := d.Adopt(clustermap.Users{Changed: step.version}); err != nil || (d.Current() != before) != step.isNews {
			t.Errorf("%+v: %v", step, err)
		}
	}
}

func TestChangeSettlesWhenEachGatewayHasItOrIsGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const prompt, closed, silent = 1, 2, 3
		d, settled := NewDirectory(""), make(chan error, 1)
		for i, release := range []func(){
			func() { d.Follow(prompt, new(clustermap.Version(9))) }, func() { d.Forget(closed) }, func() { time.Sleep(FollowerPatience) },
		} {
			d.Follow([]uint64{prompt, closed, silent}[i], nil)
			go func() { settled <- d.Settle(t.Context(), clustermap.Users{Changed: clustermap.Version(i + 1)}) }()
			if time.Sleep(LongestPoll); len(settled) > 0 {
				t.Fatalf("did not wait for gateway %d", i+1)
			}
			release()
			if time.Sleep(2 * settlePause); len(settled) == 0 || <-settled != nil {
				t.Fatalf("still waits for gateway %d", i+1)
			}
		}
	})
}
