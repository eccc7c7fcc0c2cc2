package coroutine_test

import (
	"testing"
	"time"

	"lanternfall.example/tallow/internal/base/coroutine"
)

func TestDetachedBodyHoldsUpNobody(t *testing.T) {
	for _, isStopped := range []bool{false, true} {
		proceed, posted := make(chan struct{}), make(chan func(), 1)
		var c *coroutine.Coroutine
		var cause any
		c = coroutine.New(func() {
			defer func() { cause = recover() }()
			c.Detach(func(work, done func()) { go func() { work(); posted <- done }() })
			<-proceed
			c.Attach()
		})
		wakes := 0
		for range 2 {
			if state, _ := c.Run(time.Hour, func() { wakes++ }); state != coroutine.Waiting {
				t.Fatalf("a detached body is in state %d", state)
			}
		}
		close(proceed)
		if isStopped {
			c.Stop()
			if (<-posted)(); wakes != 0 || cause != (coroutine.Stopped{}) {
				t.Errorf("it was stopped, with %d wakes and the panic %v", wakes, cause)
			}
			continue
		}
		(<-posted)()
		if state, _ := c.Run(time.Hour, nil); state != coroutine.Finished || wakes != 1 || cause != nil {
			t.Errorf("it came back in state %d, with %d wakes and the panic %v", state, wakes, cause)
		}
		c.Stop()
	}
}
