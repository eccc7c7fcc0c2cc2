package failover

import (
	"cmp"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

const (
	// A candidate has levellingTimeout to activate, doubled for each one that
	// failed before it, up to copyPatience. It has that long after each sign that
	// a copy is advancing, and only suspectGrace if the other replicas can't reach it.
	levellingTimeout = 2 * time.Second
	copyPatience     = 16 * time.Second
	suspectGrace     = 100 * time.Millisecond

	// driftAfter is how long a partition must have been quiet, and its preferred
	// node healthy, before the primary returns there unasked. It outlasts a restart,
	// so a node that gave its primaries away in order to stop doesn't get them back.
	driftAfter = 30 * time.Second
	// Primaries return in waves, one each driftInterval, of a driftWaves-th of the partitions or
	// leastWave. A handover pauses a partition, so few requests may meet one at a time. And each
	// wave makes every client fetch routes, so a steady trickle would cost more.
	driftInterval = time.Second
	driftWaves    = 64
	leastWave     = 8
	// handoverRetry spaces the handovers of a move whose successor keeps losing.
	handoverRetry = time.Second
)

// partitionWatch holds a partition's timers, and the requests that await the next command.
type partitionWatch struct {
	epoch       clustermap.Epoch
	phase       clustermap.Phase
	since       time.Time // when the partition was first seen in that epoch and phase
	couldChoose time.Time // when it first had someone who may lead
	accusedAt   time.Time // since when all its backups have suspected the primary
	copied      int64
	copiedAt    time.Time
	handedOver  time.Time
	jam         jamWatch
	// primary is the last active one, and formerPrimary the node that was before it.
	primary, formerPrimary clustermap.NodeID

	holders     []holder
	answers     []Answer
	setChange   *SetChange
	resignation *Deposal
}

// watch returns p's watch, started afresh if p has moved on.
func (d *Director) watch(p *clustermap.Partition) *partitionWatch {
	w := &d.partitions[p.ID]
	if w.epoch != p.Epoch || w.phase != p.Phase {
		*w = partitionWatch{
			epoch: p.Epoch, phase: p.Phase, since: d.now,
			handedOver: w.handedOver, jam: w.jam, primary: w.primary, formerPrimary: w.formerPrimary,
		}
	}
	if primary := p.Primary().Node; primary != w.primary {
		w.primary, w.formerPrimary = primary, w.primary
	}
	return w
}

// hearOfPartitions keeps what is new in a report. Most of it is repeats.
func (d *Director) hearOfPartitions(report *control.Report) {
	for _, a := range report.Answers {
		if p := d.state.partition(a.Partition); p != nil && p.Epoch == a.Epoch && p.Phase == clustermap.Sealing {
			d.hearAnswer(p, Answer{
				From: report.From, End: usableEnd(d.state.Map, p, a.End), Unfit: a.Unfit, LogFrom: a.LogFrom, Backlogged: a.Backlogged, PanickedAt: a.PanickedAt,
				IntactSince: d.state.intactSince(p, report.From, a.End),
			})
		}
	}
	for _, c := range report.SetChanges {
		if p := d.state.partition(c.Partition); p != nil && p.Leader == report.From && (p.Changed == c.Basis || broken.Rule("R11 the set changes without compare-and-set")) {
			d.watch(p).setChange, d.nextReview = &SetChange{From: report.From, SetChange: c}, time.Time{}
		}
	}
	for _, r := range report.Resignations {
		if p := d.state.partition(r.Partition); p != nil && p.Leader == report.From && p.Epoch == r.Epoch {
			d.watch(p).resignation, d.nextReview = &r, time.Time{}
		}
	}
	d.hearHoldings(report)
	if report.Usage != nil {
		d.hearCopies(report.From, report.Usage.Copies)
		d.hearSizes(report.From, report.Usage.Partitions)
	}
}

func (d *Director) hearAnswer(p *clustermap.Partition, answer Answer) {
	if _, assigned := p.Replica(answer.From.Node); assigned {
		w := d.watch(p)
		if !slices.Contains(w.answers, answer) && !slices.Contains(d.state.Failovers[p.ID].Latest, answer) {
			w.answers, d.nextReview = append(w.answers, answer), time.Time{}
		}
	}
}

func (d *Director) hearCopies(from clustermap.Member, copies []control.CopyProgress) {
	for _, c := range copies {
		if p := d.state.partition(c.Partition); p != nil && p.Leader == from {
			if w := d.watch(p); c.Sent > w.copied {
				w.copied, w.copiedAt = c.Sent, d.now
			}
		}
	}
}

func (d *Director) reviewPartition(command *Command, p *clustermap.Partition) {
	w := d.watch(p)
	switch {
	case p.Phase == clustermap.Sealing:
		if tally := d.tally(p, w); len(tally.Answers) > 0 || tally.Candidate.Node != 0 {
			command.Tallies = append(command.Tallies, tally)
		}
	case w.resignation != nil:
		command.Deposals = append(command.Deposals, *w.resignation)
	case p.Phase == clustermap.Active && d.primaryFailed(p, w) && d.outlastsJam(p, &w.jam, d.now.Sub(w.accusedAt)):
		command.Deposals = append(command.Deposals, Deposal{Partition: p.ID, Epoch: p.Epoch, Reason: d.failureOf(p.Leader.Node)})
	case w.setChange != nil && (!d.state.mustWait(w.setChange) || broken.Rule("R15 a set changes while it is in doubt")):
		command.SetChanges = append(command.SetChanges, *w.setChange)
	case p.Phase == clustermap.Levelling && d.candidateFailed(p, w) && d.outlastsJam(p, &w.jam, d.now.Sub(w.since)):
		command.Deposals = append(command.Deposals, Deposal{Partition: p.ID, Epoch: p.Epoch, Reason: control.CandidateFailed})
	case d.handoverDue(p, w):
		command.Handovers, w.handedOver = append(command.Handovers, p.ID), d.now
	}
	w.answers, w.setChange, w.resignation = nil, nil, nil
}

// primaryFailed needs the word of a sealing quorum of in-sync backups, given in knowledge
// of the present set. Their answers would suffice (R6), and while a quorum works
// with the primary the partition serves. That the controllers
// can't hear the primary is no reason: they are not on the data path.
func (d *Director) primaryFailed(p *clustermap.Partition, w *partitionWatch) bool {
	accusers := 0
	for _, backup := range p.Backups() {
		accusers += demerit(d.suspects(backup, p.Leader) && d.nodes[backup.Node-1].have >= p.Changed)
	}
	if accusers < broken.If("all four backups must accuse the primary", len(p.Backups()), p.SealingQuorum()) {
		w.accusedAt = time.Time{}
		return false
	}
	w.accusedAt = cmp.Or(w.accusedAt, d.now)
	return !d.isSaturated(p.Leader.Node) || d.now.Sub(w.accusedAt) >= saturatedPatience
}

func (d *Director) candidateFailed(p *clustermap.Partition, w *partitionWatch) bool {
	waited, earlierCandidates := d.now.Sub(w.since), max(len(d.state.Failovers[p.ID].Tried)-1, 0)
	if accusers, witnesses := d.accusers(p, p.Leader); accusers > 0 && witnesses-accusers < d.state.Map.LeastQuorum(p) {
		return waited >= min(suspectGrace<<earlierCandidates, levellingTimeout)
	}
	return waited >= min(levellingTimeout<<earlierCandidates, copyPatience) && d.now.Sub(w.copiedAt) >= copyPatience
}

// accusers counts the other machines on which a replica of p is being heard, and those of them on
// which every such replica suspects member. Member's own machine has no say: its nodes still
// hear each other when it is cut off.
func (d *Director) accusers(p *clustermap.Partition, member clustermap.Member) (accusers, witnesses int) {
	m := d.state.Map
	accuses := make(map[string]bool, clustermap.MostCopies)
	for _, replica := range p.Replicas {
		node := m.Node(replica.Node)
		if node.Machine == m.Node(member.Node).Machine || d.silent(node.ID) {
			continue
		}
		soFar, seen := accuses[node.Machine]
		accuses[node.Machine] = (soFar || !seen) && d.suspects(node.Member(), member)
	}
	for _, accusation := range accuses {
		accusers += demerit(accusation)
	}
	return accusers, len(accuses)
}

func (d *Director) handoverDue(p *clustermap.Partition, w *partitionWatch) bool {
	successor := d.state.successorFor(p)
	if successor == 0 || p.Successor != 0 || d.silent(successor) {
		return false
	}
	prompt := d.state.Goals[p.ID].Prompt && !d.wouldLose(p, successor)
	if primary, _ := p.Replica(p.Leader.Node); primary.Leaving || prompt || d.state.Map.Node(primary.Node).Yields() {
		return d.now.Sub(w.handedOver) >= handoverRetry
	}
	if d.state.Map.Node(p.Replicas[0].Node).Bar.IsLimp() {
		return false // the present primary keeps the partition until the preferred node has recovered
	}
	accusers, _ := d.accusers(p, d.state.Map.Node(successor).Member())
	settled := d.now.Sub(w.since) >= driftAfter && d.now.Sub(d.nodes[successor-1].steadiness.since) >= driftAfter &&
		d.now.Sub(w.jam.jammedAt) >= driftAfterJam
	return accusers == 0 && settled && d.joinWave()
}

// wave counts the primaries that one review has sent back unasked.
type wave struct {
	at   time.Time
	size int
}

// joinWave reports whether one more primary may return now, and counts it if so.
func (d *Director) joinWave() bool {
	if d.now.Sub(d.wave.at) >= driftInterval {
		d.wave = wave{at: d.now}
	}
	if !d.wave.at.Equal(d.now) || d.wave.size >= max(len(d.partitions)/driftWaves, leastWave) {
		return false
	}
	d.wave.size++
	return true
}
