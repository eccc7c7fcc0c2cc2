package gateway

import (
	"context"
	"time"

	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/keyspace"
	"lanternfall.example/tallow/internal/proto/resp"
)

// A walk is a connection's command that reads several partitions or spans all, while that runs. Later commands wait for it.
type walk struct {
	op   *conn.Call
	stop context.CancelFunc
}

// walker returns the Caller for a walk. As limitStart does, it keeps a FLUSHALL from starting late.
func (h *handler) walker(op *conn.Call) driver.Caller {
	return h.client.LateIn(op.LateAt() - h.conn.Now())
}

// runOnCluster runs a command that spans all partitions.
func (h *handler) runOnCluster(op *conn.Call, parsed *command.Command) {
	request, cluster := keyspace.NewRequest(parsed), h.walker(op)
	h.runWalk(op, parsed.Writes(), func(ctx context.Context) ([]byte, error) { return request.Run(ctx, cluster) })
}

// RunOnPartition runs the command within TALLOW PARTITION, for an edge whose connection has nothing under way.
func (h *handler) RunOnPartition(op *conn.Call, id clustermap.PartitionID, parsed *command.Command) {
	h.useProtocol()
	cluster, words := h.walker(op), make([]string, len(parsed.Args))
	for i, arg := range parsed.Args {
		words[i] = string(arg)
	}
	h.runWalk(op, parsed.Writes(), func(ctx context.Context) ([]byte, error) {
		reply, err := cluster.DoOnPartition(ctx, id, words...)
		if err != nil {
			return nil, err
		}
		share, err := resp.ParseValue(reply)
		return appendShare(nil, share), err
	})
}

// appendShare makes a partition's reply to a walk neutral again.
func appendShare(dst []byte, share resp.Value) []byte {
	switch share.Kind {
	case resp.Status:
		return resp.AppendOK(dst)
	case resp.Int:
		return resp.AppendInt(dst, share.Int)
	case resp.Bulk:
		return resp.AppendBulk(dst, share.Bytes)
	case resp.Array:
		dst = resp.AppendArray(dst, len(share.Elements))
		for _, element := range share.Elements {
			dst = appendShare(dst, element)
		}
		return dst
	default:
		return resp.AppendNull(dst)
	}
}

func (h *handler) runWalk(op *conn.Call, write bool, run func(context.Context) ([]byte, error)) {
	if !op.Span(write) {
		return
	}
	timeout := h.client.Timeout()
	ctx, stop := context.WithCancel(h.conn.Waiting())
	h.walk = walk{op, stop}
	op.Then = func(*conn.Call) {
		stop()
		h.walk = walk{}
		op.Answer(op.Reply.Body)
	}
	op.Go(write, func(context.Context) ([]byte, error) {
		if write { // it takes two steps, which share one timeout
			defer time.AfterFunc(timeout, stop).Stop()
		}
		reply, err := run(ctx)
		if err != nil {
			return nil, asReply(err)
		}
		return reply, nil
	})
}
