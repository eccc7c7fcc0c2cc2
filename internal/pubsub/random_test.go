package pubsub

import (
	"flag"
	"math/rand/v2"
	"strconv"
	"sync"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
)

var seeds = flag.Int("pubsub.seeds", 20, "how many histories TestRandomFaults tries")

// A trial publishes and subscribes while links fail and the set changes.
type trial struct {
	*world
	*rand.Rand

	mu        sync.Mutex
	published []bool
	// owedFrom has the first message that each listener must get.
	owedFrom map[listener]int
}

func TestRandomFaults(t *testing.T) {
	for seed := range *seeds {
		inWorld(t, strconv.Itoa(seed), func(w *world) {
			x := &trial{world: w, Rand: rand.New(rand.NewPCG(uint64(seed), 0)), owedFrom: map[listener]int{}}
			subscriber, publisher := w.relay("s"), w.relay("p")
			for range 40 {
				x.harm()
				go x.subscribe(subscriber, []Topic{news, {Pattern, "*"}}[x.IntN(2)])
				for range 4 {
					x.publish(publisher)
					time.Sleep(time.Duration(x.IntN(500)) * time.Millisecond)
				}
			}
			w.fail(none, faultyLinks...)
			time.Sleep(2 * doubtTime)
			x.judge()
		})
	}
}

var faultyLinks = parseSet("s>a s>b s>c p>a p>b p>c")

func (x *trial) harm() {
	if x.IntN(4) > 0 {
		x.fail([]fault{none, none, none, dead, silent}[x.IntN(5)], faultyLinks[x.IntN(len(faultyLinks))])
		return
	}
	x.assign("a b c", []string{"a b c", "a b c", "a b", "b c", "a c"}[x.IntN(5)], "a b c d e")
}

func (x *trial) subscribe(r *Relay, topic Topic) {
	if l := x.newListener(); r.Subscribe(x.Context(), l.inbox, []Topic{topic}) == nil {
		x.mu.Lock()
		defer x.mu.Unlock()
		x.owedFrom[l] = len(x.published)
	}
}

func (x *trial) publish(r *Relay) {
	x.mu.Lock()
	number := len(x.published)
	x.published = append(x.published, false)
	x.mu.Unlock()
	r.Publish(command.Message{Channel: news.Name, Payload: []byte(strconv.Itoa(number))}, call.LateWrite, func(_ int64, err error) {
		x.mu.Lock()
		defer x.mu.Unlock()
		x.published[number] = err == nil
	})
}

func (x *trial) judge() {
	x.mu.Lock()
	defer x.mu.Unlock()
	for l, first := range x.owedFrom {
		times := map[string]int{}
		for _, payload := range l.heard() {
			times[payload]++
		}
		for number, isPublished := range x.published {
			isOwed := isPublished && number >= first && len(l.ended) == 0
			if came := times[strconv.Itoa(number)]; came > 1 || came == 0 && isOwed {
				x.Fatalf("message %d came %d times to a subscriber from before message %d", number, came, first)
			}
		}
	}
}
