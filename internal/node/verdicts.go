package node

import (
	"fmt"

	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// Conclude implements server.Backend.
func (n *Node) Conclude(verdict twophase.Step, answered func(twophase.Outcome)) {
	n.Post(func() {
		request := &call.Request{Partition: verdict.Slot.Partition(len(n.Map().Partitions)), Write: true, Payload: verdict.AppendPayload(nil, nil)}
		request.Owner = ownRequest(func() {
			if request.Outcome != call.Done || resp.IsError(request.Reply.Body) {
				n.sendErrands([]twophase.Errand{n.sweeps.Insist(verdict, answered)})
			} else if answered != nil {
				answered(answerTo(request).Outcome)
			}
		})
		n.host.Submit(request)
	})
}

// reportPops answers transfer.VerbPops, on the core.
func (n *Node) reportPops(id clustermap.PartitionID) transfer.Reply {
	var names []byte
	for _, lock := range n.engine.Blocks(id).Locks() {
		if lock.IsPop && !n.host.IsStale(id, lock) {
			names = fmt.Appendf(names, "%x ", lock.Attempt)
		}
	}
	at := clustermap.LogPosition{Partition: id, Position: n.engine.Applied(id)}
	return transfer.Reply{Outcome: transfer.Done, Reason: string(names), Ends: []clustermap.LogPosition{at}}
}
