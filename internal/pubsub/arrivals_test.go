package pubsub

import "testing"

func TestArrivalsHaveTheHubsOfTheirChannelAndAreNotListed(t *testing.T) {
	hub := NewHub(1, nil, nil, 1<<20)
	for _, name := range []string{"news", "{room}chat", "", "}{", "{}"} {
		channel := Topic{Shard, name}
		arrivals := Arrivals(channel, "client")
		if arrivals.group() != channel.group() || arrivals == Arrivals(channel, "another") {
			t.Errorf("those of %q are %q", name, arrivals.Name)
		}
		hub.audiences[Shard][arrivals.Name] = nil
	}
	if names, err := hub.names(Shard, []byte("*")); len(names) > 0 || err != nil {
		t.Errorf("it lists %q, with %v", names, err)
	}
}
