package client_test

import (
	"testing"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/testing/testcluster/sample"
)

// The ID of an UnknownError is the caller's own in its repeat.
func TestBlockUnderAnIDMayStartWithAnyCommand(t *testing.T) {
	t.Parallel()
	c := sample.Connect(t, testcluster.Start(t, testcluster.Options{Partitions: 2}))
	for wallet, other := range map[string]string{"{a}wallet": "{a}shop", "{b}wallet": "{c}shop"} {
		once := c.Once(client.NewRequestID(time.Now(), "purchase"))
		for range 2 {
			reply, err := once.Multi(t.Context(), client.Command{"ECHO", "hello"}, client.Command{"INCR", wallet}, client.Command{"INCR", other})
			if want := `*["hello" :1 :1]`; err != nil || reply.String() != want {
				t.Errorf("with %s it got %v, %v; want %s", other, reply, err, want)
			}
		}
	}
}
