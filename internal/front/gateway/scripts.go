package gateway

import (
	"context"
	"strconv"
	"time"

	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/front/library"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/script"
)

func newLibrary(cluster *driver.Client) *library.Library {
	return &library.Library{
		Cache:  new(script.Cache),
		Dating: cluster.Dating,
		Do: func(ctx context.Context, args ...[]byte) (resp.Value, error) {
			reply, err := cluster.Do(driver.WithoutAwaitingPromotion(ctx), args)
			if err != nil {
				return resp.Value{}, err
			}
			return resp.ParseValue(reply)
		},
	}
}

// followFlushes has the gateway's cache emptied whenever a node hears of a flush, until ctx ends.
func (g *gateway) followFlushes(ctx context.Context, address string) {
	const patience = library.FlushPoll + 2*time.Second
	for known := int64(0); ctx.Err() == nil; pause(ctx) {
		node, err := dialNode(ctx, g.model, address, patience)
		if err != nil {
			continue
		}
		known = g.scripts.FollowFlushes(known, func(known int64) (int64, error) {
			reply, err := node.ask(patience, "TALLOW", "FLUSHES", strconv.FormatInt(known, 10))
			return reply.Int, err
		})
		node.close()
	}
}
