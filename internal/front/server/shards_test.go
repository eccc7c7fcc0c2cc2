package server

import (
	"errors"
	"io"
	"testing"

	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/pubsub"
	"lanternfall.example/tallow/internal/testing/knownbug"
)

// twoNodes share a hub. The first has the slot of "news", and a subscriber to that shard channel.
func twoNodes(t *testing.T) (former, next *fixture, subscriber *testClient) {
	config := conn.Config{Relay: pubsub.NewRelay(t.Context(), newsOnly{t.Context()})}
	former, next = start(t, variants[0], config, newFakeBackend()), start(t, variants[0], config, newFakeBackend())
	former.backend.lead("news", true)
	former.NoteMap(nil, former.backend.Map())
	subscriber = former.dial()
	subscriber.converse("SSUBSCRIBE news", `*["ssubscribe"`)
	return former, next, subscriber
}

func moveNews(f *fixture) {
	f.backend.lead("news", false)
	f.NoteMap(nil, f.backend.Map())
}

func expectNews(f *fixture, subscriber *testClient) {
	f.dial().converse("SPUBLISH news hello", ":")
	subscriber.expect(`*["smessage"`)
	subscriber.converse("PING", `*["pong"`)
}

// Most libraries stay where they have subscribed. ioredis subscribes at the slot's next node too, and counts on the last one to have ended its subscription.
func TestShardSubscriptionLastsUntilItsClientSubscribesAtAnotherNode(t *testing.T) {
	toEdge := func(f *fixture) { f.openEdges(map[string][]clustermap.NodeID{"news": {3}}) }
	for name, leave := range map[string]func(*fixture){"a move": moveNews, "an edge": toEdge} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			former, next, subscriber := twoNodes(t)
			ordinary := former.dial()
			ordinary.converse("SUBSCRIBE news", `*["subscribe"`)
			leave(former)
			expectNews(former, subscriber)

			next.dial().converse("CLIENT SETNAME other", "+OK", "SSUBSCRIBE news", `*["ssubscribe"`)
			next.dial().converse("SSUBSCRIBE {news}other", `*["ssubscribe"`)
			late := former.dial() // it does not go by the table
			late.converse("SSUBSCRIBE news", `*["ssubscribe"`)
			expectNews(former, subscriber)
			late.expect(`*["smessage"`)

			next.dial().converse("SSUBSCRIBE news", `*["ssubscribe"`)
			subscriber.expectEnd()
			expectNews(former, late)
			ordinary.converse("PING", `*["pong"`)
		})
	}
}

func TestShardSubscriberThatHasLeftTheChannelKeepsItsConnection(t *testing.T) {
	t.Parallel()
	former, next, subscriber := twoNodes(t)
	moveNews(former)
	subscriber.converse("SUNSUBSCRIBE news", `*["sunsubscribe"`)
	again := next.dial()
	again.converse("SSUBSCRIBE news", `*["ssubscribe"`)
	expectNews(former, again)
	subscriber.converse("PING", "+PONG", "PING", "+PONG")
}

// The second connection may be another program's, or the same one's for another purpose.
func TestOpenBugShardSubscriptionEndsForALikeClient(t *testing.T) {
	t.Parallel()
	former, next, subscriber := twoNodes(t)
	moveNews(former)
	expectNews(former, subscriber)
	next.dial().converse("SSUBSCRIBE news", `*["ssubscribe"`)
	var symptom error
	if _, err := subscriber.reader.ReadValue(); errors.Is(err, io.EOF) {
		symptom = errors.New("the node has closed the first subscriber's connection")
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
