package node

import (
	"strings"
	"time"

	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/serve"
)

const (
	// confirmWait is how long a cut waits for the backups to confirm their primary.
	confirmWait = time.Second
	confirmPoll = 2 * time.Millisecond
	// verdictWait is how long it waits meanwhile for the owners of pops that have just been answered.
	verdictWait = 250 * time.Millisecond
)

// A cutter is the node's side of the cuts that one link takes.
type cutter struct {
	node *Node
	ends *serve.Ends // as last reported
}

// reportEnds says where the logs end, and holds them there for the given time at most.
func (c *cutter) reportEnds(hold time.Duration) transfer.Reply {
	n, reply := c.node, stoppingReply
	n.onHost(func() {
		if n.host.IsFenced() || clustermap.IsForAnotherCluster(n.host.Map().Standby.Role.Refusal()) { // its data is not that of this moment
			reply = transfer.Reply{Outcome: transfer.Again, Reason: "another cluster takes the writes, so back up or archive that one"}
			return
		}
		if hold == 0 {
			c.ends = n.host.Ends()
		} else if c.ends = n.host.HoldEnds(); c.ends == nil {
			reply = transfer.Reply{Outcome: transfer.Again, Reason: "another cut is being taken"}
			return
		} else {
			resume := c.ends.Resume
			time.AfterFunc(min(hold, transfer.LongestHold), func() { n.Post(resume) })
		}
		reply = transfer.Reply{Outcome: transfer.Done, Ends: c.ends.Positions()}
		if hold == 0 {
			reply.Number = int64(n.highestVersions(reply.Ends))
		}
	})
	return reply
}

func (n *Node) highestVersions(ends []clustermap.LogPosition) (versions uint64) {
	for _, end := range ends {
		versions = max(versions, n.engine.Store().Partition(end.Partition).Versions())
	}
	return versions
}

// release ends the hold, and answers with the ends that a cut may use, and the open pops that it must count as delivered.
func (c *cutter) release() transfer.Reply {
	n, ends := c.node, c.ends
	if c.ends = nil; ends == nil {
		return transfer.Reply{Outcome: transfer.Refused, Reason: "it has reported no ends"}
	}
	reply, more, began := transfer.Reply{Outcome: transfer.Done}, false, time.Now()
	namesPops := n.Map().Level >= clustermap.Level6 // archives store the names
	confirm := func() {
		if reply.Ends, more = ends.Confirmed(); !namesPops {
			return
		}
		more = more || ends.ExpectsVerdict() && time.Since(began) < verdictWait
		var names []string
		for partition, lock := range ends.Delivered {
			names = append(names, transfer.NameOfPop(partition, lock))
		}
		reply.Number, reply.Reason = transfer.NamesPops, strings.Join(names, " ")
	}
	n.onHost(func() {
		ends.Check()
		confirm()
	})
	for deadline := time.Now().Add(confirmWait); more && time.Now().Before(deadline); n.onHost(confirm) {
		time.Sleep(confirmPoll)
	}
	m := n.Map()
	if m.Restore.UnderWay() {
		return restoringReply
	}
	if m.Level >= clustermap.Level7 {
		reply.Number |= int64(m.Version) << transfer.MapShift
	}
	return reply
}

// onHost is OnCore for an event that needs the Host. It runs nothing while the node starts or stops.
func (n *Node) onHost(event func()) {
	n.OnCore(func() {
		if n.host != nil {
			event()
		}
	})
}
