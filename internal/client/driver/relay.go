package driver

import (
	"context"
	"errors"
	"net"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/pubsub"
)

// Relay returns what serves the client's subscriptions.
func (c *Client) Relay() *pubsub.Relay {
	c.mu.Lock()
	defer c.unlock()
	if c.relay == nil {
		c.relay = pubsub.NewRelay(c.life, hubs{c})
	}
	return c.relay
}

// hubs implements pubsub.Cluster.
type hubs struct{ *Client }

func (h hubs) Hubs(slot clustermap.Slot) []string {
	h.mu.Lock()
	defer h.unlock()
	if h.router.routes == nil {
		return nil
	}
	partition := h.router.routes.partition(slot)
	replicas := h.router.routes.replicas(partition)
	return append(replicas[:], h.router.primary(partition))
}

func (h hubs) Locate(ctx context.Context, name string) { _, _ = h.Do(ctx, "EXISTS", name) }

func (h hubs) Dial(ctx context.Context, address string) (net.Conn, error) {
	socket, err := h.dialSide(ctx, address, relayModes)
	if errors.Is(err, Error("ERR")) {
		return nil, command.Error(err.Error())
	}
	return socket, err
}
