package pubsub

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// A block waits for its census, often under locks, and its writes matter more than its counts. So the bounds run from when
// a hub fell silent. If each census had its own, so would each attempt of a block across slots, and none would commit.

// longestCensus is the wait for a topic's first answer. It is counted in ticks, so that a pause of this process is not taken for silence.
const longestCensus, censusTick = time.Second, retryPause / 4

// A tally is one topic's part of a census.
type tally struct {
	subscribers       int64
	answers, majority int
	awaited           []*uplink
}

func (t *tally) isOpen() bool {
	if t.answers == 0 {
		return slices.ContainsFunc(t.awaited, func(l *uplink) bool { return !l.isMute })
	}
	return t.answers < t.majority && slices.ContainsFunc(t.awaited, (*uplink).isPrompt)
}

// Reach returns how many subscribers each of some messages would find now, by the word of the hubs that answer in time.
func (r *Relay) Reach(messages []command.Message) (counts []int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	tallies, answered := map[Topic]*tally{}, make(chan struct{}, 1)
	var open []*tally
	for _, m := range messages {
		if topic := topicOf(m); tallies[topic] == nil {
			tallies[topic] = r.startTally(topic, answered)
			open = append(open, tallies[topic])
		}
	}
	r.awaitTallies(open, answered)
	for _, m := range messages {
		counts = append(counts, tallies[topicOf(m)].subscribers)
	}
	return counts
}

func (r *Relay) startTally(topic Topic, answered chan<- struct{}) *tally {
	hubs, wire := r.guess(topic.slot()), request(askReach, topic, nil)
	t := &tally{majority: hubs.majority()}
	for _, hub := range hubs {
		l := r.uplinkTo(hub)
		t.awaited = append(t.awaited, l)
		l.ask(wire, func(_ instant, answer resp.Value, err error) {
			t.awaited = slices.DeleteFunc(t.awaited, func(other *uplink) bool { return other == l })
			if err == nil {
				t.subscribers, t.answers = max(t.subscribers, answer.Int), t.answers+1
			}
			select {
			case answered <- struct{}{}:
			default:
			}
		})
	}
	return t
}

// awaitTallies gives the mutex up while it waits.
func (r *Relay) awaitTallies(open []*tally, answered <-chan struct{}) {
	ticks := time.NewTicker(censusTick)
	defer ticks.Stop()
	for left := longestCensus; left > 0; r.mu.Lock() {
		for len(open) > 0 && !open[0].isOpen() {
			open = open[1:]
		}
		if len(open) == 0 {
			return
		}
		r.mu.Unlock()
		select {
		case <-answered:
		case <-ticks.C:
			left -= censusTick
		}
	}
	for _, t := range open {
		for _, l := range t.awaited {
			l.isMute = true
		}
	}
}
