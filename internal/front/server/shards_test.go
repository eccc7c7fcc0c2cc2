package server

import (
	"errors"
	"io"
	"slices"
	"testing"

	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/pubsub"
	"lanternfall.example/tallow/internal/testing/knownbug"
)

// ioredis subscribes at the slot's next node, and counts on the last one to have ended the subscription.
func TestShardSubscriberIsDisconnectedWhenItsSlotLeaves(t *testing.T) {
	lead := func(own bool) func(*fixture) {
		return func(f *fixture) {
			f.backend.lead("news", own)
			f.NoteMap(nil, f.backend.Map())
		}
	}
	toEdge := func(f *fixture) { f.openEdges(map[string][]clustermap.NodeID{"news": {3}}) }
	for name, leave := range map[string]func(*fixture){"a move": lead(false), "an edge": toEdge} {
		t.Run(name, func(t *testing.T) {
			f := start(t, variants[0], conn.Config{Relay: pubsub.NewRelay(t.Context(), newsOnly{t.Context()})}, newFakeBackend())
			lead(true)(f)
			sharded, ordinary := f.dial(), f.dial()
			sharded.converse("SSUBSCRIBE news", `*["ssubscribe"`)
			ordinary.converse("SUBSCRIBE news", `*["subscribe"`)
			leave(f)
			sharded.expectEnd()

			// A client that subscribes at another node than the slot's does not go by the table.
			late := f.dial()
			late.converse("SSUBSCRIBE news", `*["ssubscribe"`)
			f.backend.lead("b", false)
			f.NoteMap(nil, f.backend.Map())
			late.converse("PING", `*["pong"`, "PING", `*["pong"`)
			ordinary.converse("PING", `*["pong"`)
		})
	}
}

// ioredis fetches the slots as soon as it is disconnected, and must find the partition's next primary in them.
func TestShardSubscriberStaysUntilItsPartitionServesAgain(t *testing.T) {
	f := start(t, variants[0], conn.Config{Relay: pubsub.NewRelay(t.Context(), newsOnly{t.Context()})}, newFakeBackend())
	f.backend.lead("news", true)
	f.NoteMap(nil, f.backend.Map())
	c := f.dial()
	c.converse("SSUBSCRIBE news", `*["ssubscribe"`)
	f.backend.lead("news", false)
	moved := f.backend.Map()
	for _, phase := range []clustermap.Phase{clustermap.Sealing, clustermap.Levelling} {
		layout, partition := *moved, *moved.Partitions[partitionOf("news")]
		layout.Partitions, partition.Phase = slices.Clone(moved.Partitions), phase
		layout.Partitions[partition.ID] = &partition
		f.backend.layout.Store(&layout)
		f.NoteMap(nil, &layout)
		c.converse("PING", `*["pong"`, "PING", `*["pong"`)
	}
	f.backend.layout.Store(moved)
	f.NoteMap(nil, moved)
	c.expectEnd()
}

// Most libraries would keep their connection, and miss nothing.
func TestOpenBugShardSubscriptionDoesNotOutlastAMove(t *testing.T) {
	f := start(t, variants[0], conn.Config{Relay: pubsub.NewRelay(t.Context(), newsOnly{t.Context()})}, newFakeBackend())
	f.backend.lead("news", true)
	f.NoteMap(nil, f.backend.Map())
	c := f.dial()
	c.converse("SSUBSCRIBE news", `*["ssubscribe"`)
	f.backend.lead("news", false)
	f.NoteMap(nil, f.backend.Map())
	var symptom error
	if _, err := c.reader.ReadValue(); errors.Is(err, io.EOF) {
		symptom = errors.New("the node has closed the subscriber's connection")
	}
	knownbug.Expect(t, "shard-subscribers-miss-a-move", symptom)
}

// Its library will subscribe at the slot's node too, once it has fetched the slots again.
func TestOpenBugShardSubscriberWithOldSlotsIsKept(t *testing.T) {
	f := start(t, variants[0], conn.Config{Relay: pubsub.NewRelay(t.Context(), newsOnly{t.Context()})}, newFakeBackend())
	c := f.dial()
	f.backend.lead("news", true)
	f.NoteMap(nil, f.backend.Map())
	c.converse("CLUSTER SLOTS", "*")
	f.backend.lead("news", false)
	f.NoteMap(nil, f.backend.Map())
	c.converse("PING", "+PONG")
	var symptom error
	if c.send("SSUBSCRIBE news"); c.read().Kind != resp.Error {
		symptom = errors.New("the slot's former node has taken the subscription")
	}
	knownbug.Expect(t, "shard-messages-twice", symptom)
}
