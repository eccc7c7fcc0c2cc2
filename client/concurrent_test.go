package client_test

import (
	"errors"
	"sync"
	"testing"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

func TestOnlyAStreamsReadWaitsForTheWriteBeforeIt(t *testing.T) {
	t.Parallel()
	c := dial(t, testcluster.Start(t, testcluster.Options{}), client.Options{})
	readPasses := func(caller client.Caller) bool {
		var answered sync.WaitGroup
		var lengths [2]int64
		for i, command := range []client.Command{{"RPUSH", "list", "x"}, {"LLEN", "list"}} {
			answered.Add(1)
			caller.Send(t.Context(), func(reply client.Reply, err error) {
				defer answered.Done()
				if err == nil {
					lengths[i], err = reply.Int()
				}
				if err != nil {
					t.Error(err)
				}
			}, command...)
		}
		answered.Wait()
		return lengths[1] < lengths[0]
	}
	stream := c.Stream()
	for range 100 {
		if readPasses(stream) {
			t.Fatal("a stream's read passed its write")
		}
	}
	testcluster.Eventually(t, func() error {
		if !readPasses(c.Caller) {
			return errors.New("every lone read has waited for another call's write")
		}
		return nil
	})
}
