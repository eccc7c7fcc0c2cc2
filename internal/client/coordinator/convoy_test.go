package coordinator

import (
	"bytes"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// A narrowHost stands for nodes that refuse the vote of a share with over mostCalls.
type narrowHost struct {
	queueHost
	mostCalls                 int
	events                    []func()
	refusals, commits, served int
}

func (h *narrowHost) After(_ time.Duration, event func()) { h.events = append(h.events, event) }

func ones(count int) []byte {
	return append(resp.AppendArray(nil, count), bytes.Repeat(resp.AppendInt(nil, 1), count)...)
}

func (h *narrowHost) Answer(result Result) {
	if bytes.Equal(result.Reply, ones(2)) {
		h.served++
	}
}

func (h *narrowHost) Send(m *Message) {
	h.After(0, func() {
		switch s := m.share; {
		case m.Kind == twophase.Decide:
			h.commits++
			s.attempt.takeWord(m, twophase.Answer{Outcome: twophase.Committed, Reply: ones(len(s.attempt.Commands))}, Delivery{})
		case m.Kind != twophase.Prepare:
		case len(s.calls) > h.mostCalls:
			h.refusals++
			s.attempt.takeVote(s, twophase.Answer{Outcome: twophase.Refused, Reply: errorReply(errVotesTooLarge)}, Delivery{})
		default:
			s.attempt.takeVote(s, twophase.Answer{Outcome: twophase.Agreed, Reply: ones(len(s.calls))}, Delivery{})
		}
	})
}

func TestAConvoyThatIsTooLargeShrinks(t *testing.T) {
	const blocks = 200
	host, lines, key := &narrowHost{mostCalls: 10}, new(Lines), []byte("bob")
	for range blocks {
		commands := []command.Command{*newCommand("INCR", []byte("alice")), *newCommand("GET", key)}
		transaction := New(host, Request{Commands: commands, HidesOwnID: true, Lines: lines})
		transaction.addContended(clustermap.SlotOf(key), key)
		transaction.Start()
	}
	for i := 0; i < len(host.events); i++ {
		host.events[i]()
	}
	if host.served != blocks || host.commits > 2*blocks/host.mostCalls || host.refusals > host.commits/2 {
		t.Errorf("%d of %d blocks were served, in %d commits and after %d refusals", host.served, blocks, host.commits, host.refusals)
	}
}
