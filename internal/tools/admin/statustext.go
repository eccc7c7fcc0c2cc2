package admin

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// Unless asked for everything, a status fits on a screen whatever the cluster's size.
const (
	shownProblems = 6
	shownNodes    = 12
)

// WriteText writes the verdict first, then what is wrong, then the nodes.
func (s *Status) WriteText(out io.Writer, everything bool) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, s.Verdict())
	var seats []string
	for _, seat := range s.Controllers {
		seats = append(seats, fmt.Sprintf("%s %s", seat.Address, seat.Role))
	}
	fmt.Fprintf(w, "\ncontrollers: %s\n", strings.Join(seats, ", "))
	if s.Partitions > 0 {
		fmt.Fprintf(w, "partitions:  %d, of which %d %s, %d are fully in sync and %d are moving (map version %d, feature level %d)\n",
			s.Partitions, s.Serving, s.verb(), s.InSync, s.Moving, s.MapVersion, s.Level)
		fmt.Fprintf(w, "copies:      %s\n", s.MarginSummary())
		fmt.Fprintf(w, "zones:       %s\n", s.zoneSummary())
	}
	if len(s.Home) > 0 {
		fmt.Fprintf(w, "home:        %s\n", s.HomeSummary())
	}
	if s.Standby != nil {
		fmt.Fprintf(w, "standby:     %s\n", s.Standby.Summary())
	}
	for _, archive := range s.Archives {
		fmt.Fprintf(w, "archive:     %s\n", archiveSummary(archive))
	}
	for _, feed := range s.Feeds {
		fmt.Fprintf(w, "feed:        %s\n", feed.Summary())
	}
	for _, hot := range s.HotSlots {
		fmt.Fprintf(w, "hot key:     %s\n", hot.Summary())
	}
	if s.Backlog.Partitions > 0 {
		fmt.Fprintf(w, "to move:     %s, with %s to copy\n", partitionCount(s.Backlog.Partitions), size(s.Backlog.Bytes))
	}
	if s.Waiting != "" {
		fmt.Fprintf(w, "note:        %s\n", s.Waiting)
	}
	writeList(w, "Unavailable", s.Unavailable, everything)
	writeList(w, "Degraded", s.Degraded, everything)
	writeList(w, "Problems", s.Problems, everything)
	writeList(w, "Notices", s.Notices, everything)
	s.writeNodes(w, everything)
	writeKeys(w, "HOTTEST KEY\tOPS/S", s.Hottest, humanize.Comma)
	writeKeys(w, "LARGEST KEY\tSIZE", s.Largest, size)
	return w.Flush()
}

// Verdict says in a line how the cluster is.
func (s *Status) Verdict() string {
	switch {
	case s.Trouble != "":
		return "NOT READY: " + s.Trouble
	case s.Serving < s.Partitions:
		return fmt.Sprintf("UNAVAILABLE: %d of %d partitions don't %s", s.Partitions-s.Serving, s.Partitions, s.verb())
	case s.InSync < s.Partitions:
		return fmt.Sprintf("DEGRADED: every partition %ss, but %d have a replica that is not in sync, or not ready", s.verb(), s.Partitions-s.InSync)
	case len(s.Problems) > 0:
		return "UNHEALTHY: " + s.Problems[0]
	}
	return "HEALTHY: every partition " + s.verb() + "s, with all its replicas in sync"
}

// verb is what working partitions do.
func (s *Status) verb() string {
	if s.Standby != nil && s.Standby.Role == clustermap.Follows.String() {
		return "follow"
	}
	return "serve"
}

// Spread says how even the nodes that are up are.
func (s *Status) Spread() string {
	var held []int64
	var primaries []int
	for _, n := range s.Nodes {
		if n.State == stateUp {
			held, primaries = append(held, n.HeldBytes), append(primaries, n.Primaries)
		}
	}
	if len(held) == 0 {
		return "no node is up"
	}
	return fmt.Sprintf("%d nodes hold %s to %s, and lead %d to %d partitions", len(held),
		humanize.IBytes(uint64(slices.Min(held))), humanize.IBytes(uint64(slices.Max(held))), slices.Min(primaries), slices.Max(primaries))
}

func writeList[T any](w io.Writer, title string, all []T, everything bool) {
	if len(all) > 0 {
		fmt.Fprintf(w, "\n%s:\n", title)
	}
	for i, line := range all {
		if i == shownProblems && !everything {
			fmt.Fprintf(w, "  and %d more (see --all)\n", len(all)-i)
			return
		}
		fmt.Fprintf(w, "  %v\n", line)
	}
}

func (s *Status) writeNodes(w io.Writer, everything bool) {
	if len(s.Nodes) == 0 {
		return
	}
	nodes := s.Nodes
	if len(nodes) > shownNodes && !everything {
		nodes = slices.SortedStableFunc(slices.Values(nodes), func(a, b NodeStatus) int {
			return cmp.Or(cmp.Compare(b.concern(), a.concern()), cmp.Compare(b.OpsPerSecond, a.OpsPerSecond))
		})[:shownNodes]
	}
	fmt.Fprintln(w, "\nNODE\tSTATE\tMACHINE\tZONE\tADDRESS\tPRIMARIES\tREPLICAS\tLAGGING\tOPS/S\tLEADS\tHOLDS\tDISK FREE\tVERSION")
	for _, n := range nodes {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%d\t%d\t%d\t%s\t%s\t%s\t%s\t%s\n", n.Name, n.State, n.Machine, cmp.Or(n.Zone, "-"), n.Address,
			n.Primaries, n.Replicas, n.Lagging, humanize.Comma(int64(n.OpsPerSecond)), size(n.Bytes), size(n.HeldBytes), size(n.DiskFree),
			cmp.Or(n.Version, "-"))
	}
	if len(nodes) < len(s.Nodes) {
		up := len(slices.DeleteFunc(slices.Clone(s.Nodes), func(n NodeStatus) bool { return n.State != stateUp }))
		fmt.Fprintf(w, "%d of %d nodes are up. Those in trouble, then the busiest, are shown (see --all).\n", up, len(s.Nodes))
	}
}

func (n NodeStatus) concern() int {
	if n.State != stateUp {
		return 2
	}
	return min(n.Lagging, 1)
}

func writeKeys(w io.Writer, heading string, keys []KeyStatus, format func(int64) string) {
	if len(keys) > 0 {
		fmt.Fprintf(w, "\n%s\tNODE\n", heading)
	}
	for _, key := range keys {
		fmt.Fprintf(w, "%.60q\t%s\t%s\n", key.Key, format(key.Amount), key.Node)
	}
}

func size(bytes int64) string {
	if bytes <= 0 {
		return "-"
	}
	return humanize.IBytes(uint64(bytes))
}
