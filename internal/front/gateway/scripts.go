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
// Each change of the cluster's role counts as one, so that is also when it asks the node for its role.
func (g *gateway) followFlushes(ctx context.Context, address string) {
	const patience = library.FlushPoll + 2*time.Second
	for known := int64(0); ctx.Err() == nil; pause(ctx) {
		node, err := dialNode(ctx, g.model, address, patience)
		if err != nil {
			continue
		}
		vote, votedAt := int32(0), int64(-1)
		known = g.scripts.FollowFlushes(known, func(known int64) (int64, error) {
			if votedAt != known {
				before := vote
				vote, votedAt = node.voteOnStandby(patience), known
				g.standbyVotes.Add(vote - before)
			}
			reply, err := node.ask(patience, "TALLOW", "FLUSHES", strconv.FormatInt(known, 10))
			return reply.Int, err
		})
		g.standbyVotes.Add(-vote)
		node.close()
	}
}

// voteOnStandby returns zero for a node that does not say.
func (l *nodeLink) voteOnStandby(patience time.Duration) int32 {
	switch role, err := l.ask(patience, "ROLE"); {
	case err != nil || len(role.Elements) == 0:
		return 0
	case role.Elements[0].Text() == "slave":
		return 1
	}
	return -1
}
