package feeds

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

func TestSubscriberHearsOfEveryKeyOrIsClosed(t *testing.T) {
	r := start(t, testcluster.Options{Gateway: true, Env: []string{"TALLOW_MEMORY=256MiB"}})
	game, listener, key := connect(t, r.Gateway.Addr), connect(t, r.Gateway.Addr), strings.Repeat("k", 60_000)
	game.expect("CONFIG SET notify-keyspace-events KEg", "+OK")
	listener.expect("PSUBSCRIBE __keyspace@0__:k*", "psubscribe")
	r.do("SET " + key + " 1 EX 9000")
	if heard := listener.read().Elements; heard[2].Text() != "__keyspace@0__:"+key || heard[3].Text() != "expire" {
		t.Fatalf("the listener heard %.50v", heard)
	}

	// The deletion is past the call's allowance, and is the only event of its kind.
	listener = connect(t, r.Gateway.Addr)
	listener.expect("SUBSCRIBE __keyevent@0__:del", "subscribe")
	script := "for i = 1, ARGV[1] do redis.call('expire', KEYS[1], 9000 + i) end return redis.call('del', KEYS[1])"
	if _, err := r.client.Do(t.Context(), "EVAL", script, 1, key, 400); err != nil {
		t.Fatal(err)
	}
	listener.expectClosed()
}

func (p *plain) expectClosed() {
	p.t.Helper()
	_ = p.SetReadDeadline(time.Now().Add(testcluster.Patience))
	if value, err := p.replies.ReadValue(); errors.Is(err, os.ErrDeadlineExceeded) || err == nil && value.Kind != resp.Error {
		p.t.Fatalf("a subscriber that has missed a message got %.50v and %v", value, err)
	}
}
