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
func (n *Node) Conclude(verdict twophase.Step) {
	n.Post(func() {
		n.logVerdict(verdict, func() { n.sendErrands([]twophase.Errand{n.sweeps.Insist(verdict)}) })
	})
}

// sweepTakes ends the provisional takes of a partition that their owners have not.
func (n *Node) sweepTakes(id clustermap.PartitionID) {
	for _, verdict := range n.host.OrphanedTakes(id) {
		verdict.Swept = true
		n.sweeps.orphans++
		n.logVerdict(verdict, func() {}) // if it fails, the lock is found again
	}
}

func (n *Node) logVerdict(verdict twophase.Step, failed func()) {
	request := &call.Request{Partition: verdict.Slot.Partition(len(n.Map().Partitions)), Write: true, Payload: verdict.AppendPayload(nil, nil)}
	request.Owner = ownRequest(func() {
		if request.Outcome != call.Done || resp.IsError(request.Reply.Body) {
			failed()
		}
	})
	n.host.Submit(request)
}

// reportTakes answers transfer.VerbTakes, on the core.
func (n *Node) reportTakes(id clustermap.PartitionID) transfer.Reply {
	var names []byte
	for _, lock := range n.engine.Blocks(id).Locks() {
		if lock.IsTake {
			names = fmt.Appendf(names, "%x ", lock.Attempt)
		}
	}
	at := clustermap.LogPosition{Partition: id, Position: n.engine.Applied(id)}
	return transfer.Reply{Outcome: transfer.Done, Reason: string(names), Ends: []clustermap.LogPosition{at}}
}
