package peer

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"lanternfall.example/tallow/internal/sys/wait"
)

// The frames are larger than a socket's buffer, so both ends see pieces of them.
func TestFollowJoinsFramesAndReportsTheEnd(t *testing.T) { plainAndTLS(t, followLink) }

func followLink(t *testing.T, near, far *Conn) {
	loop := must(wait.NewLoop(0))
	go loop.Run(func() bool { return false })
	sent := pattern(1, 16<<20)

	var received []byte
	ended := make(chan error)
	go func() {
		ended <- Follow(loop, far, len(sent), func(*Queue) {}, func(payloads []byte) {
			if received = append(received, payloads...); len(received) == len(sent) {
				_ = near.Close()
			}
		})
	}()
	_ = Follow(loop, near, 2*len(sent), func(queue *Queue) {
		for _, frame := range [][]byte{sent[:1], sent[1 : 8<<20], sent[8<<20:]} {
			if err := queue.Send(frame); err != nil {
				t.Error(err)
			}
		}
	}, func([]byte) {})

	if err := <-ended; !errors.Is(err, io.EOF) || !bytes.Equal(received, sent) {
		t.Fatalf("got %d of %d bytes, and then %v", len(received), len(sent), err)
	}
}
