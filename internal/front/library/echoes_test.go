package library

import (
	"context"
	"testing"
	"testing/synctest"

	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/script"
)

// The second client comes when the first one's load has been made, but not yet answered.
func TestOnlyOneOfANodesClientsLoadsALibrary(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shelf, err := script.Catalog{}.Pack()
		if err != nil {
			t.Fatal(err)
		}
		answer := make(chan struct{})
		l := &Library{Dating: func([]byte) requestid.Dating { return requestid.Dating{Time: 1} }}
		l.Announce = l.Hear
		l.Do = func(_ context.Context, args ...[]byte) (resp.Value, error) {
			if string(args[0]) == "CATALOG" {
				return resp.Value{Kind: resp.Bulk, Bytes: shelf}, nil
			}
			shelf = args[len(args)-1]
			<-answer
			return resp.Value{Kind: resp.Int}, nil
		}
		outcomes := make(chan error, 2)
		for range 2 {
			go func() {
				_, err := l.loadLibrary(t.Context(), [][]byte{[]byte("#!lua name=lib\nredis.register_function('f', function() end)")})
				outcomes <- err
			}()
			synctest.Wait()
		}
		close(answer)
		if one, other := <-outcomes, <-outcomes; (one == nil) == (other == nil) {
			t.Errorf("the loads ended with %v and %v; want one success", one, other)
		}
	})
}
