package node

import (
	"maps"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/repl/peer"
)

// purposeProbe is that of a connection that only shows that one can be made.
const purposeProbe peer.Purpose = "probe"

// copyFailureMemory bridges the pause between one attempt at a snapshot and the next.
const copyFailureMemory = 2 * usageInterval

// copyFailures holds the peers to which snapshots keep failing. Such a peer may well answer on
// its link, so the controllers would not otherwise learn that it cannot be given replicas.
type copyFailures map[clustermap.Member]copyFailure

type copyFailure struct {
	attempts int
	last     time.Time
	// reachable says that a probe has connected since.
	reachable bool
}

// note takes the outcome of a snapshot that was wanted to its end.
func (f copyFailures) note(to clustermap.Member, err error, now time.Time) {
	if err == nil {
		delete(f, to)
		return
	}
	f[to] = copyFailure{attempts: f[to].attempts + 1, last: now}
}

// report forgets the peers that no snapshot is meant for any more, and lists the others.
func (f copyFailures) report(active []*outgoingCopy, now time.Time) (failures []control.CopyFailure) {
	maps.DeleteFunc(f, func(to clustermap.Member, failure copyFailure) bool {
		return now.Sub(failure.last) > copyFailureMemory && !isBoundFor(active, to)
	})
	for to, failure := range f {
		failures = append(failures, control.CopyFailure{To: to, Attempts: failure.attempts})
	}
	return failures
}

// dueForProbe reports whether the last snapshot to a peer failed, and nothing has tried to reach it
// for a while. If so, the failure is kept for as long as one more try takes.
func (f copyFailures) dueForProbe(to clustermap.Member, active []*outgoingCopy, now time.Time) bool {
	failure, failed := f[to]
	if !failed || failure.reachable || now.Sub(failure.last) < dialTimeout || isBoundFor(active, to) {
		return false
	}
	failure.last = now
	f[to] = failure
	return true
}

// noteProbe takes the outcome of a probe. A connection does not prove that a snapshot would arrive, so it only ends the probing.
func (f copyFailures) noteProbe(to clustermap.Member, err error, now time.Time) {
	switch failure, failed := f[to]; {
	case !failed:
	case err != nil:
		f.note(to, err, now)
	default:
		failure.reachable = true
		f[to] = failure
	}
}

func isBoundFor(active []*outgoingCopy, to clustermap.Member) bool {
	return slices.ContainsFunc(active, func(job *outgoingCopy) bool { return job.to == to })
}

// probe goes on dialling the monitored peers to which snapshots failed. Their links may well work, if they dial this node.
func (c *copier) probe(monitored []clustermap.Member) {
	n := c.node
	for _, to := range monitored {
		if n.life.Err() != nil || !c.failures.dueForProbe(to, c.active, time.Now()) {
			continue
		}
		n.tasks.Go(func() {
			conn, err := n.dial(n.life, to, purposeProbe)
			if err == nil {
				_ = conn.Close()
			}
			n.OnCore(func() { c.failures.noteProbe(to, err, time.Now()) })
		})
	}
}
