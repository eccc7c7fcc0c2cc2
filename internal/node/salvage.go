package node

import (
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/data/diskspace"
	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// Want of room is not damage. A salvage that does not fit gives up only partitions that
// enough other nodes have, and otherwise the node keeps its damaged store and waits.

// salvageMeans is what an attempt at a salvage has to work with.
type salvageMeans struct {
	free int64
	// dispensable has the partitions that it may give up.
	dispensable map[clustermap.PartitionID]bool
}

// exceeds reports whether another attempt is worth reading the whole store for.
func (m salvageMeans) exceeds(last salvageMeans) bool {
	const leastGain = 16 << 20
	for id := range m.dispensable {
		if !last.dispensable[id] {
			return true
		}
	}
	return m.free >= last.free+leastGain
}

func (n *Node) salvageStore(ctx context.Context) error {
	const warnEvery = 30
	for means := n.salvageMeans(ctx); ; {
		err := n.trySalvage(means)
		if !errors.Is(err, diskspace.ErrNoSpace) {
			return err
		}
		for last, waits := means, 0; !means.exceeds(last); means, waits = n.salvageMeans(ctx), waits+1 {
			if waits%warnEvery == 0 {
				n.logger.Warn("waiting for room to copy the sound parts of the store, or for enough running nodes that have them; start those, or free or enlarge this disk", "error", err)
			}
			select {
			case <-ctx.Done():
				return ctx.Err()
			case <-time.After(rereadPause):
			}
		}
	}
}

func (n *Node) trySalvage(means salvageMeans) error {
	condemned, err := records.Patch(n.storeOptions(), n.folder.path(salvageDir))
	if err != nil {
		n.logger.Info("copying the store instead of patching it", "reason", err)
		condemned, err = records.Salvage(n.storeOptions(), n.folder.path(salvageDir), means.dispensable)
	}
	if err != nil {
		return errors.Join(err, os.RemoveAll(n.folder.path(salvageDir)))
	}
	n.logger.Error("setting the store aside; what could be read has been kept, and peers will send the rest", "partitions_to_refill", len(condemned))
	return n.folder.takeSalvage()
}

func (n *Node) salvageMeans(ctx context.Context) salvageMeans {
	free, _ := diskspace.New(diskspace.Options{FS: n.files(), Dir: n.folder.dir}).Usage()
	means := salvageMeans{free, map[clustermap.PartitionID]bool{}}
	if m, view := n.askControllers(ctx); m != nil {
		self := m.NodeNamed(n.config.Name)
		for _, p := range m.Partitions {
			if isDispensable(m, p, view.Failovers[p.ID], self) {
				means.dispensable[p.ID] = true
			}
		}
	}
	return means
}

// isDispensable reports whether as many other nodes of a partition's set run with a sound copy as a write needs. One would not do,
// since it may have damage that nothing has read yet. The same map must call this node down, so two nodes never count on each other.
func isDispensable(m *clustermap.Map, p *clustermap.Partition, f *failover.Failover, self *clustermap.Node) bool {
	if self == nil {
		return !p.Phase.FailsOver()
	}
	sound := 0
	for _, member := range p.LastServed() {
		isIntactSuccessor := func(a failover.Answer) bool {
			return a.From.Node == member.Node && m.Current(a.From) && !a.Unfit && a.IntactSince <= member.Incarnation
		}
		if !m.Node(member.Node).Down && (m.Current(member) || f != nil && slices.ContainsFunc(f.Latest, isIntactSuccessor)) {
			sound++
		}
	}
	return self.Down && sound > p.Quorum()
}
