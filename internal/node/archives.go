package node

import (
	"time"

	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/repl/replica"
)

// archiveLease is how long the log waits for an archiver that has stopped. It outlasts a reboot of that one's machine.
const archiveLease = 10 * time.Minute

// diskIsCramped reports whether the log that is kept for archives and backups must go. What is left lasts until it has been deleted.
func (n *Node) diskIsCramped() bool {
	const leastGrowth = 256 << 20
	growth, _ := n.engine.Store().DiskSpace()
	return growth < leastGrowth
}

// archives holds each archive's last report, by its ID. The nodes keep them, since an archiver that has died reports no lag.
type archives map[uint64]heardReport

type heardReport struct {
	control.ArchiveReport
	at time.Time
}

// noteArchived keeps the log that an archive lacks, or forgets an archive that has no report.
func (n *Node) noteArchived(request transfer.Request) transfer.Reply {
	reply := stoppingReply
	var lease time.Duration
	n.onHost(func() {
		if request.Archive == nil {
			delete(n.archives, request.Reader)
		} else {
			n.archives[request.Reader], lease = heardReport{*request.Archive, time.Now()}, archiveLease
		}
		reply = transfer.Reply{Outcome: transfer.Done, Number: n.host.Now()}
	})
	n.eachLog(request, func(tap replica.Tap, after clustermap.LogPosition) { tap.KeepFor(after, lease) })
	return reply
}

// reports returns them as they stand now.
func (a archives) reports() (reports []control.ArchiveReport) {
	for _, heard := range a {
		heard.Lag += time.Since(heard.at)
		reports = append(reports, heard.ArchiveReport)
	}
	return reports
}

func (a archives) figures() []figure {
	var lag time.Duration
	var gaps int64
	for _, report := range a.reports() {
		lag, gaps = max(lag, report.Lag), gaps+report.Gaps
	}
	return []figure{
		{"archives", int64(len(a)), "Archives that have reported to this process."},
		{"archive_lag_seconds", int64(lag.Seconds()), "Age of the newest instant that can be restored, in the archive that is furthest behind."},
		{"archive_gaps", gaps, "Periods that those archives have had in which no instant can be restored."},
	}
}
