package keeper

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"slices"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/copies"
	"lanternfall.example/tallow/internal/data/changes"
	"lanternfall.example/tallow/internal/proto/call"
)

// cutOff returns a Keeper that reaches no node.
func cutOff(t *testing.T) *Keeper {
	cluster, err := driver.New(driver.Options{Seeds: []string{"127.0.0.1:1"}, Dial: func(context.Context, string, string) (net.Conn, error) {
		return nil, errors.New("cut off")
	}})
	if err != nil {
		t.Fatal(err)
	}
	k := New(Config{Cluster: cluster, Memory: func() int64 { return 1 << 30 }, Logger: slog.New(slog.DiscardHandler)})
	t.Cleanup(func() { k.Close(); _ = cluster.Close() })
	return k
}

func TestOnlyHotKeysAreCopiedAndOnlyWhileWarm(t *testing.T) {
	k := cutOff(t)
	expect := func(want ...string) {
		t.Helper()
		var got []string
		for _, status := range k.Status() {
			got = append(got, status.Key)
		}
		if !slices.Equal(got, want) {
			t.Fatalf("the copies are %q, want %q", got, want)
		}
	}
	sample := func(key string, count int) {
		for range count {
			k.sample([]byte(key))
		}
	}
	k.Keep("asked for", Wish{})
	for sample("lukewarm", hotSamples-1); k.all()["hot"] == nil; { // a window may end meanwhile
		sample("hot", hotSamples)
	}
	for range 2 * coldWindows {
		sample("hot", warmSamples)
		k.endWindow()
	}
	expect("asked for", "hot")
	for range coldWindows {
		sample("hot", warmSamples-1)
		k.endWindow()
	}
	expect("asked for")
	k.Drop("asked for")
	expect()
}

func TestACopyThatIsFarBehindTakesNoReadsUntilItHasCaughtUp(t *testing.T) {
	k := cutOff(t)
	k.Keep("board", Wish{})
	c := k.all()["board"]
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, step := range []struct {
		at          time.Duration
		kind        changes.Kind
		isFollowing bool
	}{
		{0, changes.Lost, true}, {copies.Patience - 1, changes.Partial, true}, {copies.Patience, changes.Partial, false},
		{2 * copies.Patience, changes.Partial, false}, {3 * copies.Patience, changes.Present, true},
	} {
		cursor, _ := c.follower.Pull(step.at)
		c.receive(cursor.Ticket, &changes.Pull{Kind: step.kind, From: cursor.Version, State: changes.State{Version: 1, Level: 1}}, step.at)
		if c.isFollowing.Load() != step.isFollowing {
			t.Errorf("%+v did not hold", step)
		}
	}
}

// A relayer fails a test for any read that a copy answers.
type relayer struct {
	Client
	t       *testing.T
	relayed chan *call.Request
	link    *driver.Client
}

func (r relayer) Answered(Command)          { r.t.Error("a copy that is cut off has answered") }
func (r relayer) HandBack(c Command)        { r.relayed <- c.Request }
func (r relayer) Link() *driver.Client      { return r.link }
func (relayer) IsDiverted(copies.Seat) bool { return false }
func (relayer) Place() *copies.Place        { return new(copies.Place) }

func TestReadsAreRelayedInOrderWhenNoPullReturnsOrTheCopyEnds(t *testing.T) {
	k, requests := cutOff(t), make([]call.Request, 200)
	k.Keep("board", Wish{})
	held, reader := k.all()["board"], relayer{nil, t, make(chan *call.Request, len(requests)), k.cluster}
	for _, half := range [][]call.Request{requests[:100], requests[100:]} {
		for i := range half {
			if held.Submit(Command{Request: &half[i], Client: reader}); &half[i] == &requests[150] {
				k.Drop("board")
			}
		}
		for i := range half {
			if <-reader.relayed != &half[i] {
				t.Fatalf("read %d is out of order", i)
			}
		}
	}
}
