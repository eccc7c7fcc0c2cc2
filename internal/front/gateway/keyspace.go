package gateway

import (
	"context"
	"errors"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/keyspace"
)

// runOnCluster runs a command that spans all partitions.
func (h *handler) runOnCluster(op *conn.Call, parsed *command.Command) {
	if h.conn.FollowsShed() {
		op.ShedWithFollowers()
		return
	}
	if !op.Span(parsed.Writes()) {
		return
	}
	request, cluster, write := keyspace.NewRequest(parsed), wholeCluster{h.client}, parsed.Writes()
	spent, walks := h.charged(h.conn.Delayed()), parsed.Spec.Merge == command.MergeKeys
	op.Go(write, func(ctx context.Context) ([]byte, error) {
		limited, cancel := context.WithTimeout(ctx, cluster.Timeout()-spent)
		defer cancel()
		switch {
		case walks && spent > 0: // it may take long, so only its search for an outage is limited
			if _, err := cluster.DBSize(limited); err != nil {
				return nil, asReply(err)
			}
		case write || spent > 0: // a write takes two steps, and must not begin the second when its client is about to resend it
			ctx = limited
		}
		reply, err := request.Run(ctx, cluster)
		if err != nil {
			return nil, asReply(err)
		}
		return reply, nil
	})
}

// wholeCluster is the Go client as a keyspace.Keyspace.
type wholeCluster struct{ *client.Client }

func (c wholeCluster) RandomKey(ctx context.Context) (key string, found bool, err error) {
	key, err = c.Client.RandomKey(ctx)
	if errors.Is(err, client.ErrNull) {
		return "", false, nil
	}
	return key, err == nil, err
}
