package library

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/script"
)

// flushAtGateway returns the commands that SCRIPT FLUSH sends, each of which gets the given error.
func flushAtGateway(t *testing.T, failure error) (sent []string, err error) {
	var mu sync.Mutex
	l := Library{Cache: new(script.Cache), Do: func(_ context.Context, args ...[]byte) (resp.Value, error) {
		mu.Lock()
		defer mu.Unlock()
		sent = append(sent, string(bytes.Join(args, []byte(" "))))
		return resp.Value{}, failure
	}}
	_, err = l.Answerer(bytes.Fields([]byte("SCRIPT FLUSH")), nil)(t.Context())
	return sent, err
}

func TestGatewayLeavesNoNodeAFlushThatItCouldRunLate(t *testing.T) {
	want := []string{"SCRIPT FLUSH caches"}
	for shelf := range command.ShelfCount {
		want = append(want, "SHELVE "+string(command.ShelfKey(shelf))+" CLEAR")
	}
	sent, err := flushAtGateway(t, nil)
	if slices.Sort(want); err != nil || !slices.Equal(slices.Sorted(slices.Values(sent)), want) {
		t.Errorf("sent %q: %v", sent, err)
	}
}

func TestFlushThatTimesOutIsInDoubt(t *testing.T) {
	if _, err := flushAtGateway(t, context.DeadlineExceeded); err == nil || command.Error(err.Error()).Refusal() != command.InDoubt {
		t.Error(err)
	}
}

func TestShowBuildsNoReplyThatItHasNoMemoryFor(t *testing.T) {
	l := Library{Cache: new(script.Cache), Announce: func(context.Context, []byte) {}}
	source := script.NewSource([]byte("return 1"))
	l.Cache.Add(source)
	var asked int
	reply, err := l.Answerer([][]byte{[]byte("SCRIPT"), []byte("SHOW"), source.Digest[:]}, func(bytes int) error {
		asked += bytes
		return command.ErrNoMemoryForReply
	})(t.Context())
	if reply != nil || !errors.Is(err, command.ErrNoMemoryForReply) || asked != len(source.Text) {
		t.Errorf("it asked for %d bytes, and replied %q, %v", asked, reply, err)
	}
}

func TestFlushAtANodeWaitsForOnlyOneRoundOfCommits(t *testing.T) {
	var asked atomic.Int32
	all := make(chan struct{})
	l := Library{Cache: new(script.Cache), Announce: func(context.Context, []byte) {}}
	l.Dating = dating
	l.Do = func(ctx context.Context, _ ...[]byte) (resp.Value, error) {
		if asked.Add(1) == command.ShelfCount {
			close(all)
		}
		select {
		case <-all:
		case <-ctx.Done():
		}
		return resp.Value{}, ctx.Err()
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err := l.flush(ctx, nil); err != nil {
		t.Error(err)
	}
}

func TestChangeOfScriptsIsRefusedOnlyIfNothingHasChanged(t *testing.T) {
	const full, down command.Error = "OOM no room", "CLUSTERDOWN no primary"
	for _, c := range []struct {
		line    string
		failure error
		want    command.Refusal
	}{
		{"SCRIPT LOAD return(1)", context.DeadlineExceeded, command.InDoubt},
		{"SCRIPT LOAD return(1)", command.Error("UNKNOWN lost"), command.InDoubt},
		{"SCRIPT LOAD return(1)", down, command.Unavailable},
		{"SCRIPT LOAD return(1)", full, command.Withheld},
		{"SCRIPT FLUSH", full, command.InDoubt}, // from one shelf of many
	} {
		l := Library{Cache: new(script.Cache), Do: func(context.Context, ...[]byte) (resp.Value, error) { return resp.Value{}, c.failure }}
		if _, err := l.Answerer(bytes.Fields([]byte(c.line)), nil)(t.Context()); err == nil || command.Error(err.Error()).Refusal() != c.want {
			t.Errorf("%s replied %v after %v", c.line, err, c.failure)
		}
	}
}
