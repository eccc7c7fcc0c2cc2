package node_test

import (
	"testing"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/internal/testing/testcluster"
)

func TestFailoverIsAnnouncedOnTheReconfigurationChannel(t *testing.T) {
	t.Parallel()
	const channel = "__Booksleeve_MasterChanged"
	cluster := testcluster.Start(t, testcluster.Options{})
	silent := cluster.Primary(channel)
	subscriptions := map[string]*redis.PubSub{}
	for _, node := range cluster.Nodes {
		if node == silent {
			continue
		}
		client := redis.NewClient(&redis.Options{Addr: node.Addr})
		t.Cleanup(func() { _ = client.Close() })
		subscriptions[node.Name] = client.Subscribe(t.Context(), channel)
		if _, err := subscriptions[node.Name].ReceiveTimeout(t.Context(), testcluster.Patience); err != nil {
			t.Fatal(err)
		}
	}
	silent.Pause()
	for name, subscription := range subscriptions {
		got, err := subscription.ReceiveTimeout(t.Context(), testcluster.Patience)
		if message, _ := got.(*redis.Message); message == nil || message.Payload != "*" {
			t.Errorf("the subscriber at %s got %v, %v", name, got, err)
		}
	}
}
