package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternfall.example/tallow/internal/base/sleep"
	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/tap"
)

// reportInterval is not a cut's, or every report could come just before a cut and overstate the lag.
const reportInterval = 700 * time.Millisecond

// report tells every node how far the archive is. The node keeps its logs from there, and shows the lag.
func (a *archiver) report(ctx context.Context) error {
	return tap.WithEveryNode(ctx, a.cluster, func(ctx context.Context, id clustermap.NodeID, link *tap.Links) error {
		for ok := true; ok; ok = sleep.For(ctx, reportInterval) {
			m := a.cluster.Map()
			if m.Node(id).Removed {
				continue
			}
			asked := time.Now()
			if reply, err := link.Exchange(ctx, a.cluster, m.Node(id).PeerAddr, a.reportFor(m, id), nil); err != nil {
				link.Close()
			} else {
				a.clock.hear(reply.Number, asked)
			}
		}
		return nil
	})
}

func (a *archiver) reportFor(m *clustermap.Map, id clustermap.NodeID) transfer.Request {
	a.mutex.Lock()
	stored, report := a.stored, &control.ArchiveReport{
		ID: a.ID, Location: a.Dir, Lag: time.Since(a.cutAt), Gaps: a.last.Gaps, LastGap: a.last.LastGap,
	}
	if a.oldest != 0 {
		report.Restorable = control.Period{From: a.oldest, To: a.last.Instant}
	}
	a.mutex.Unlock()
	after := tap.PositionsOn(m, id, func(p int) (clustermap.Position, bool) { return stored[p].End, stored[p].Base != nil })
	return transfer.Request{Verb: transfer.VerbArchived, Reader: a.ID, Archive: report, After: after}
}

// Forget tells the nodes that an archive has been stopped for good, so that they neither keep logs for it nor report its lag.
func Forget(ctx context.Context, options Options) error {
	if err := options.locate(); err != nil {
		return err
	}
	c, err := options.openInAnyRole(ctx)
	if err != nil {
		return err
	}
	defer c.close()
	id, err := c.archiveID(ctx)
	if err != nil {
		return err
	}
	return c.forgetReader(ctx, id)
}

// forgetReader ends a reader's leases on the logs.
func (c *cluster) forgetReader(ctx context.Context, id uint64) error {
	return c.tellEveryNode(ctx, func(m *clustermap.Map, node clustermap.NodeID) transfer.Request {
		all := tap.PositionsOn(m, node, func(int) (clustermap.Position, bool) { return clustermap.Position{}, true })
		return transfer.Request{Verb: transfer.VerbArchived, Reader: id, After: all}
	})
}

func (c *cluster) tellEveryNode(ctx context.Context, request func(*clustermap.Map, clustermap.NodeID) transfer.Request) error {
	var nodes errgroup.Group
	m := c.Map()
	for _, node := range m.Nodes {
		if node.Removed || node.Down {
			continue
		}
		nodes.Go(func() error {
			var link tap.Links
			defer link.Close()
			if _, err := link.Exchange(ctx, c, node.PeerAddr, request(m, node.ID), nil); err != nil {
				return fmt.Errorf("%s: %w", node.Name, err)
			}
			return nil
		})
	}
	return nodes.Wait()
}

// archiveID asks the nodes first, since the archive's files may have been deleted.
func (c *cluster) archiveID(ctx context.Context) (uint64, error) {
	status, err := c.controllers.Status(ctx)
	if err != nil {
		return 0, err
	}
	var furthest control.ArchiveReport
	for _, report := range status.Archives {
		if report.Location == c.Dir && report.Lag > furthest.Lag {
			furthest = report
		}
	}
	if furthest.ID != 0 {
		return furthest.ID, nil
	}
	a, err := c.openArchive(ctx)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, fmt.Errorf("%q is not an archive; `tallow status` lists them", c.Dir)
	} else if err != nil {
		return 0, err
	}
	return a.ID, nil
}
