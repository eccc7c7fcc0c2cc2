package pubsub

import (
	"fmt"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
)

// burst publishes what a slow link carries in about 16 s, and counts the outcomes.
func (w *world) burst(r *Relay) (payloads []string, outcomes map[error]int) {
	const count = 1000
	results, outcomes := make(chan error, count), map[error]int{}
	for i := range count {
		payloads = append(payloads, fmt.Sprint(i))
		payload := append([]byte(payloads[i]), make([]byte, 950)...)
		r.Publish(command.Message{Channel: news.Name, Payload: payload}, call.LateWrite, func(_ int64, err error) { results <- err })
	}
	for range count {
		outcomes[<-results]++
	}
	return payloads, outcomes
}

func TestAMessageInALineThatMovesIsNotGivenUp(t *testing.T) {
	for _, victims := range []string{"b c", "a b c"} {
		inWorld(t, "slow "+victims, func(w *world) {
			l, publisher := w.listen(w.relay("subscriber"), news), w.relay("publisher")
			for _, hub := range parseSet(victims) {
				w.fail(slow, "publisher>"+hub)
			}
			payloads, outcomes := w.burst(publisher)
			if outcomes[nil] != len(payloads) {
				w.Fatalf("the outcomes are %v", outcomes)
			}
			l.expect(nil, payloads...)
		})
	}
	inWorld(t, "its verification is in the same line", func(w *world) {
		w.fail(slow, "a>b")
		w.fail(dead, "c")
		if payloads, outcomes := w.burst(w.hubs["a"].own); outcomes[nil] != len(payloads) {
			w.Errorf("the outcomes are %v", outcomes)
		}
	})
	inWorld(t, "no majority", func(w *world) {
		w.fail(slow, "a")
		w.fail(dead, "b", "c")
		began := time.Now()
		_, outcomes := w.burst(w.relay("publisher"))
		if took := time.Since(began); outcomes[nil] > 0 || took > 20*time.Second+doubtTime {
			w.Errorf("after %v the outcomes are %v", took, outcomes)
		}
	})
}

func TestMostOfALongLineThatHasStoppedIsInNoDoubt(t *testing.T) {
	inWorld(t, "", func(w *world) {
		const count = 5 * mostLettersOut
		publisher, results, outcomes, began := w.relay("publisher"), make(chan error, count), map[error]int{}, time.Now()
		w.fail(dead, "b", "c")
		for range count {
			publisher.Publish(command.Message{Channel: news.Name}, call.LateWrite, func(_ int64, err error) { results <- err })
		}
		for range count {
			outcomes[<-results]++
		}
		if took := time.Since(began); outcomes[ErrMayBeSent] != mostLettersOut || outcomes[ErrNoHub] != count-mostLettersOut || took > doubtTime+retryPause {
			w.Errorf("after %v the outcomes are %v", took, outcomes)
		}
	})
}
