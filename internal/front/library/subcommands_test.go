package library

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"testing"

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
	_, err = l.Answerer(bytes.Fields([]byte("SCRIPT FLUSH")))(t.Context())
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
