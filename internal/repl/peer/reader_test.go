package peer

import (
	"bytes"
	"errors"
	"io"
	"runtime"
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

func TestHugeFrameThatIsGivenIsCopiedOnlyOnce(t *testing.T) {
	plainAndTLS(t, func(t *testing.T, near, far *Conn) {
		loop := must(wait.NewLoop(0))
		go loop.Run(func() bool { return false })
		sent := pattern(2, 40<<20)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		queue := NewQueue(near, 2*len(sent))
		for _, frame := range [][]byte{sent[:17<<20], sent[17<<20 : 17<<20+9], sent[17<<20+9:]} {
			must(0, queue.Give(frame)) // nobody reads yet, so they wait
		}
		var kept [][]byte
		left := len(sent)
		_ = Follow(loop, far, 0, func(*Queue) {}, func(payloads []byte) {
			if kept, left = append(kept, payloads), left-len(payloads); left == 0 {
				_ = near.Close()
			}
		})
		runtime.ReadMemStats(&after)
		allowed := len(sent) * 3 / 2
		if near.admission.tls != nil { // the sender keeps the encrypted bytes, in chunks that grow
			allowed += 6 * len(sent)
		}
		if taken := int(after.TotalAlloc - before.TotalAlloc); taken > allowed || !bytes.Equal(bytes.Join(kept, nil), sent) {
			t.Errorf("both ends allocated %d MiB for %d, or the frames have changed", taken>>20, len(sent)>>20)
		}
	})
}
