package gateway

import (
	"context"
	"time"

	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/keyspace"
)

// A walk is a connection's command that reads several partitions or spans all, while that runs. Later commands wait for it.
type walk struct {
	op   *conn.Call
	stop context.CancelFunc
}

// runOnCluster runs a command that spans all partitions.
func (h *handler) runOnCluster(op *conn.Call, parsed *command.Command) {
	if !op.Span(parsed.Writes()) {
		return
	}
	request, cluster, write := keyspace.NewRequest(parsed), h.client, parsed.Writes()
	ctx, stop := context.WithCancel(h.conn.Waiting())
	h.walk = walk{op, stop}
	op.Then = func(*conn.Call) {
		stop()
		h.walk = walk{}
		op.Answer(op.Reply.Body)
	}
	op.Go(write, func(context.Context) ([]byte, error) {
		if write { // it takes two steps, which share one timeout
			defer time.AfterFunc(cluster.Timeout(), stop).Stop()
		}
		reply, err := request.Run(ctx, cluster)
		if err != nil {
			return nil, asReply(err)
		}
		return reply, nil
	})
}
