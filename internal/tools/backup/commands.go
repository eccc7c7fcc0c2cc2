package backup

import (
	"context"

	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/requestid"
)

// A commander runs commands by the peer port, so it needs no client's password.
type commander struct {
	primaryClient
	ids *requestid.Generator
}

func (c *cluster) newCommander() *commander {
	return &commander{primaryClient{cluster: c}, requestid.NewGenerator()}
}

func newCommand(spec *command.Spec, key []byte, rest ...[]byte) command.Command {
	return command.Command{Spec: spec, Key: key, Args: append([][]byte{nil, key}, rest...)}
}

func (c *cluster) partitionOf(key []byte) clustermap.PartitionID {
	return clustermap.SlotOf(key).Partition(len(c.Map().Partitions))
}

// run sends commands of one partition, perhaps more than once, and reports which replies were not zero.
func (c *commander) run(ctx context.Context, commands ...command.Command) ([]bool, error) {
	reply, err := c.send(ctx, commands)
	return reply.Truths(), err
}

func (c *commander) send(ctx context.Context, commands []command.Command) (transfer.Reply, error) {
	request := transfer.Request{Verb: transfer.VerbRun, Partition: c.cluster.partitionOf(commands[0].Key)}
	for _, cmd := range commands {
		request.Batches = append(request.Batches, cmd.AppendPayload(nil))
	}
	return c.deliver(ctx, request, nil)
}

// runOnce is run under request IDs. If the cluster refuses their date, they get the one that it names.
func (c *commander) runOnce(ctx context.Context, commands ...command.Command) ([]bool, error) {
	for i := range commands {
		commands[i].RequestID = []byte(c.ids.Next())
	}
	reply, err := c.send(ctx, commands)
	dating, misdated := requestid.ParseRefusal(reply.Reason)
	if !misdated {
		return reply.Truths(), err
	}
	for i := range commands {
		commands[i].RequestID = c.ids.Append(nil, dating)
	}
	return c.run(ctx, commands...)
}
