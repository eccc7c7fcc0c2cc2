package driver

import (
	"errors"
	"strconv"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

func TestAClientInUseHearsOfANewPrimaryWithoutAskingTheOld(t *testing.T) {
	f := newFakeCluster(t)
	c := f.client(Options{QuietAfter: time.Hour})
	for len(f.watches) == 0 {
		got := send(t, c.Caller, "GET", "k")
		f.nodes[0].expect("GET k").reply("+v")
		got.wantReply(t, "+v")
		time.Sleep(10 * time.Millisecond)
	}
	watch := receive(t, f.watches)
	if watch.node.index == 0 {
		t.Error("the client watches the node that it depends on")
	}
	f.promote(2)
	have, _ := strconv.Atoi(watch.args[2])
	watch.reply(strings.TrimSuffix(f.routes(1, clustermap.Version(have)), "\r\n"))
	if next := receive(t, f.watches); next.args[2] != "2" {
		t.Errorf("the next question was %q", next)
	}
	got := send(t, c.Caller, "GET", "k")
	f.nodes[2].expect("GET k").reply("+v")
	got.wantReply(t, "+v")

	_ = c.Close()
	testcluster.Eventually(t, func() error {
		c.mu.Lock()
		defer c.unlock()
		if c.watcher.stop != nil {
			return errors.New("the closed client still watches")
		}
		return nil
	})
}
