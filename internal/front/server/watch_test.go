package server

import (
	"fmt"
	"slices"
	"testing"

	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// changeFirst gives the node a map in which partition 0 and its first primary have been changed.
func (f *fixture) changeFirst(change func(*clustermap.Partition, *clustermap.Node)) {
	previous := f.backend.Map()
	next, partition, node := *previous, *previous.Partitions[0], *previous.Nodes[0]
	next.Version++
	partition.Changed = next.Version
	change(&partition, &node)
	next.Partitions, next.Nodes = slices.Clone(next.Partitions), slices.Clone(next.Nodes)
	next.Partitions[0], next.Nodes[0] = &partition, &node
	f.backend.layout.Store(&next)
	f.NoteMap(previous, &next)
}

func (f *fixture) replacePrimary(successor clustermap.NodeID, bar clustermap.Bar) {
	f.changeFirst(func(p *clustermap.Partition, n *clustermap.Node) {
		p.Phase, p.Successor, n.Bar = clustermap.Active, successor, bar
	})
	f.changeFirst(func(p *clustermap.Partition, _ *clustermap.Node) {
		p.Epoch, p.Phase, p.Successor = p.Epoch+1, clustermap.Sealing, 0
	})
	f.changeFirst(func(p *clustermap.Partition, _ *clustermap.Node) { p.Phase = clustermap.Active })
}

func TestAWatchEndsWhenAPartitionHasLeftANodeInTrouble(t *testing.T) {
	inEveryVariant(t, conn.Config{}, func(t *testing.T, f *fixture) {
		c := f.dial()
		for name, trouble := range map[string]func(){
			"a failover": func() { f.replacePrimary(0, clustermap.NoBar) },
			"a limp":     func() { f.replacePrimary(2, clustermap.NoBar+1) },
		} {
			have := f.backend.Map().Version
			f.replacePrimary(2, clustermap.NoBar)
			select {
			case <-f.news.after(have):
				t.Fatal("a planned handover was news")
			default:
			}
			c.send(fmt.Sprint("TALLOW WATCH ", have))
			trouble()
			want := string(f.backend.Map().AppendRoutes(nil, have, 1))
			if got := c.read().Text(); got != want {
				t.Errorf("after %s the watch got %q, and the routes are %q", name, got, want)
			}
		}
		c.converse("TALLOW TAGGED", "+OK")
		c.send(fmt.Sprint("TALLOW WATCH ", f.backend.Map().Version))
		must(t, c.Close())
		f.eventually("the watcher is gone", func() bool { return f.Stats().Connections == 0 })
	})
}
