package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"lanternfall.example/tallow/internal/front/monitor"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// serveHTTP answers health checks and metrics until ctx ends.
func (n *Node) serveHTTP(ctx context.Context) {
	err := monitor.Serve(ctx, n.config.HTTP, monitor.Config{
		Alive: n.checkAlive, Ready: n.checkReady, Patience: maxBusy,
		Collectors: []prometheus.Collector{n.syncTimes, n.newCollector()}, Connections: n.config.OpenFiles.HTTP,
	})
	if err != nil {
		n.fail(err)
	}
}

// checkAlive passes once the core has had a turn, unless the disk is hung.
func (n *Node) checkAlive() error {
	n.OnCore(func() {})
	if n.folder.watch.Hung(time.Now()) {
		return errHungDisk
	}
	return nil
}

// staleMap is how long the controllers may be silent before the node's map proves nothing: it may have left every set since.
const staleMap = 3 * time.Second

// checkReady passes when the node is known to be in sync and ready wherever it is assigned,
// and those partitions serve, so that the next node may be restarted.
func (n *Node) checkReady() error {
	m, updatedAt := n.Map(), n.updatedAt.Load()
	switch {
	case m == nil || updatedAt == nil:
		return errors.New("opening the data folder, or waiting for the controllers")
	case time.Since(*updatedAt) > staleMap:
		return errors.New("the controllers are not heard, so this node cannot know whether it is in sync")
	case len(m.Partitions) == 0:
		return errors.New("waiting for tallow init")
	case n.diskIsHung():
		return errHungDisk
	}
	err := readiness(m, n.self)
	if err == nil {
		n.OnCore(func() {
			isExtra := func(id clustermap.PartitionID) bool { return !slices.Contains(m.Partitions[id].InSync, n.self) }
			if found := n.findings(); len(found.Problems) > 0 {
				err = errors.New(found.Problems[0])
			} else if loading := slices.DeleteFunc(n.host.Unready(), isExtra); len(loading) > 0 {
				err = fmt.Errorf("loading %d partitions, or applying their logs", len(loading))
			}
		})
	}
	return err
}

// readiness says what in the map keeps a node from being ready.
func readiness(m *clustermap.Map, self clustermap.Member) error {
	if bar := m.Node(self.Node).Bar; bar != clustermap.NoBar && !bar.IsLimp() {
		return fmt.Errorf("it leads nothing, since %v", bar)
	}
	var behind, stopped int
	for _, p := range m.Partitions {
		switch _, assigned := p.Replica(self.Node); {
		case !assigned:
		// Where enough others are in sync, or another node of this machine is, this copy is an extra one.
		case !slices.Contains(p.InSync, self) && !fullyInSync(m, p) && !m.MachineTaken(p.InSync, self.Node):
			behind++
		case !serves(m, p):
			stopped++
		}
	}
	switch {
	case behind > 0:
		return fmt.Errorf("catching up on %d partitions", behind)
	case stopped > 0:
		return fmt.Errorf("%d of its partitions do not serve", stopped)
	}
	return nil
}

func fullyInSync(m *clustermap.Map, p *clustermap.Partition) bool {
	return len(p.InSync) >= m.Copies() && !slices.ContainsFunc(p.InSync, func(member clustermap.Member) bool {
		return !m.Live(member)
	})
}
