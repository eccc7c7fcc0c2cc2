package admin

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"lanternfall.example/tallow/internal/proto/control"
)

// archives returns each archive's report from the node that has the newest.
func (c *Cluster) archives() []control.ArchiveReport {
	reports := []control.ArchiveReport{}
	for _, node := range c.Nodes {
		if usage := c.View.Health[node.ID-1].Usage; usage != nil && c.Heard(node.ID) {
			reports = append(reports, usage.Archives...)
		}
	}
	slices.SortFunc(reports, func(a, b control.ArchiveReport) int {
		return cmp.Or(cmp.Compare(a.ID, b.ID), cmp.Compare(b.Restorable.To, a.Restorable.To), cmp.Compare(b.Lag, a.Lag))
	})
	return slices.CompactFunc(reports, func(a, b control.ArchiveReport) bool { return a.ID == b.ID })
}

func checkArchives(c *Cluster, found *control.Findings) {
	for _, archive := range c.archives() {
		if archive.Lag >= control.WorryingArchiveLag {
			found.Notice("the archive in %q is %v behind; see the output of `tallow archive`, or start it again, or retire it with --forget",
				archive.Location, archive.Lag.Round(time.Second))
		}
	}
}

func archiveSummary(archive control.ArchiveReport) string {
	if archive.Restorable.To == 0 {
		return fmt.Sprintf("%q has nothing to restore yet", archive.Location)
	}
	gaps := "no gap"
	if archive.Gaps > 0 {
		gaps = fmt.Sprintf("%s, the last from %v", english.Plural(int(archive.Gaps), "gap", ""), archive.LastGap)
	}
	return fmt.Sprintf("%q is %.1f s behind, and covers %v; %s", archive.Location, archive.Lag.Seconds(), archive.Restorable, gaps)
}
