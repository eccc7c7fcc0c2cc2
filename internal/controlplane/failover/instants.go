package failover

import (
	"cmp"
	"errors"
	"fmt"
	"math/bits"
	"reflect"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/controlplane/placement"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// This file is the director's part at a standby. It compares the source's cuts with what the replicas hold,
// to find the next instant (S3) and the copies that may be given up (S4).

const (
	// lagPatience is how long a replica stays in the set without the instant.
	lagPatience = 4 * time.Second
	// denseCuts is how many of the newest cuts are all kept. Of twice as many every second one is, and so on.
	denseCuts = 8
)

// standbyWatch is what has been heard of the other cluster, since this one took its role.
type standbyWatch struct {
	began  clustermap.Version
	source *SourceMap
	// cuts are those that may yet become the instant, oldest first, and taken counts all.
	cuts  []pendingCut
	taken uint
	// notices has the outcome of the last one to each old source.
	notices map[clustermap.ClusterID]error
	// advanced says that one of them has become the instant, and wentBack that the source has been found to have lost entries.
	advanced, wentBack bool
	// refusal is why nothing is taken from the source, and the others are why the last attempts failed.
	refusal, sourceErr, cutErr error
}

type pendingCut struct {
	*clustermap.Cut
	// source has the settings that go with it (S6).
	source *SourceMap
	number uint
	// lacking is the partition that was last found to lack it.
	lacking int
}

// holder is the last word of a node on its copy of one partition.
type holder struct {
	control.Holding
	from clustermap.Member
	// keptUpAt is when it last held the instant.
	keptUpAt time.Time
}

func (d *Director) standbyWatch() *standbyWatch {
	if began := d.state.Map.Standby.Began; d.standby.began != began {
		d.standby = standbyWatch{began: began, notices: map[clustermap.ClusterID]error{}}
	}
	return &d.standby
}

// HearSource takes the source's map, or why its controllers could not be asked.
func (d *Director) HearSource(source *SourceMap, err error) {
	w := d.standbyWatch()
	if w.sourceErr = nil; err != nil {
		w.sourceErr = fmt.Errorf("the source's controllers can't be asked: %w", err)
	} else {
		d.accept(source)
	}
}

func (d *Director) accept(source *SourceMap) bool {
	w := &d.standby
	if w.source, w.refusal = source, CheckSource(d.state.Map, source); w.refusal != nil {
		w.source = nil
	}
	d.nextReview = time.Time{}
	w.wentBack = w.wentBack || w.refusal == nil && source.hasResumedShortOf(d.state.Map.Standby.Instant)
	return w.refusal == nil && !w.wentBack
}

// HearCut takes the source's newest cut, or why there is none. source is a map from no earlier than the cut (S6),
// and during is when that was asked for and heard, by this cluster's time. It ends at zero if that is not known.
func (d *Director) HearCut(cut *clustermap.Cut, source *SourceMap, during control.Period, err error) {
	w, m := d.standbyWatch(), d.state.Map
	if w.cutErr = err; err != nil || source == nil || !d.accept(source) || len(cut.Ends) != len(d.partitions) {
		return
	}
	if m.Level >= clustermap.Level7 && hasLostEntries(m.Standby.Instant, cut) {
		w.wentBack = true
		return
	}
	dated := *cut
	if source.Settings.Level < clustermap.Level7 { // a node of release 0.5 does not say
		dated.Stepped = source.Routes.Clock.Stepped
	}
	if last := m.Standby.Instant; during.To != 0 {
		dated.Taken = min(max(cut.Time, during.From), during.To) - m.Clock.Stepped
	} else if last != nil && last.Taken != 0 { // as much time has passed here as there
		dated.Taken = last.Taken + (dated.Time - dated.Stepped) - (last.Time - last.Stepped)
	}
	w.taken++
	w.cuts = slices.DeleteFunc(append(w.cuts, pendingCut{Cut: dated.At(m.Level), source: source, number: w.taken}), func(old pendingCut) bool {
		return (w.taken-old.number)>>bits.TrailingZeros(old.number) >= denseCuts
	})
}

// hasLostEntries reports whether a later cut has a shorter log than the instant.
func hasLostEntries(instant, cut *clustermap.Cut) bool {
	if instant == nil || cut.Time <= instant.Time {
		return false
	}
	for p, end := range cut.Ends {
		if isShorter(end, instant.Ends[p]) {
			return true
		}
	}
	return false
}

// HearNotice takes the outcome of giving [Notice] to an old source.
func (d *Director) HearNotice(old clustermap.ClusterID, err error) {
	d.standbyWatch().notices[old] = err
}

// PeerTrouble says why a standby's last attempt to reach its source failed, or that an old source has answered with [ErrRival]. Otherwise it is empty.
func (d *Director) PeerTrouble() string {
	for _, old := range OwedNotices(d.state.Map) {
		if err := d.standbyWatch().notices[old.Cluster]; err != nil && err.Error() == ErrRival.Error() { // a refusal travels as text
			return err.Error()
		}
	}
	if err := cmp.Or(d.standbyWatch().refusal, d.standby.sourceErr, d.standby.cutErr); err != nil {
		return err.Error()
	}
	return ""
}

// ReadyTo returns the time up to which every partition of a standby has been applied, by a replica that holds the instant.
func (d *Director) ReadyTo() int64 {
	standby := &d.state.Map.Standby
	if standby.Role != clustermap.Follows || standby.Instant == nil {
		return 0
	}
	all := standby.Instant.Time
	for _, p := range d.state.Map.Partitions {
		var best int64
		for _, replica := range p.Replicas {
			if h := d.holderOf(p, replica); h != nil && !replica.Discard && h.keepsUp(standby.Instant) {
				best = max(best, h.ReadyTo)
			}
		}
		all = min(all, best)
	}
	return all
}

func (d *Director) hearHoldings(report *control.Report) {
	if len(report.Holdings) == 0 || report.Have < d.state.Map.Standby.Began {
		return
	}
	for _, holding := range report.Holdings {
		p := d.state.partition(holding.Partition)
		if p == nil {
			continue
		}
		w := d.watch(p)
		i := slices.IndexFunc(w.holders, func(h holder) bool { return h.from.Node == report.From.Node })
		if i < 0 {
			i, w.holders = len(w.holders), append(w.holders, holder{keptUpAt: w.since})
		}
		w.holders[i].Holding, w.holders[i].from = holding, report.From
	}
	if soon := d.now.Add(4 * busyReviewInterval); soon.Before(d.nextReview) {
		d.nextReview = soon
	}
}

// holderOf returns what a node that is being heard says of its present copy, or nil.
func (d *Director) holderOf(p *clustermap.Partition, replica clustermap.Replica) *holder {
	holders := d.watch(p).holders
	for i := range holders {
		h := &holders[i]
		if h.from.Node == replica.Node && h.Since == replica.Since && d.state.Map.Current(h.from) && !d.silent(replica.Node) {
			return h
		}
	}
	return nil
}

// machinesWhere counts those with a copy of p that matches, and is not to be discarded.
func (d *Director) machinesWhere(p *clustermap.Partition, matches func(*holder) bool) int {
	machines := make([]string, 0, 2*clustermap.MostCopies)
	for _, replica := range p.Replicas {
		machine := d.state.Map.Node(replica.Node).Machine
		if h := d.holderOf(p, replica); h != nil && !replica.Discard && matches(h) && !slices.Contains(machines, machine) {
			machines = append(machines, machine)
		}
	}
	return len(machines)
}

func (d *Director) reviewStandby() *StandbyNews {
	m, w := d.state.Map, d.standbyWatch()
	if m.Standby.Changed == 0 {
		return nil
	}
	news, instant := StandbyNews{}, m.Standby.Instant
	for _, old := range OwedNotices(m) {
		if err, heard := w.notices[old.Cluster]; heard && err == nil {
			news.Told = old.Cluster
		}
	}
	news.Archived = m.Standby.Promotion.LacksArchive && m.Standby.Role.ServesClients() && d.hasCurrentArchive()
	if m.Standby.Role == clustermap.Follows && !hasStopped(m) {
		news.WentBack, news.Source = w.wentBack && m.Standby.Source != nil, w.source
		if cut := d.nextInstant(); cut != nil {
			news.Instant, news.Source, instant = cut.Cut, cmp.Or(w.source, cut.source), cut.Cut
		} else {
			news.Horizon = d.nextHorizon()
		}
		if news.Source != nil && !isWorthAdopting(m, news.Source) {
			news.Source = nil
		}
	}
	for _, p := range m.Partitions {
		if u := d.upkeep(p, instant); u.InSync != nil || len(u.Discard)+len(u.Discarded) > 0 {
			news.Upkeep = append(news.Upkeep, u)
		}
	}
	if reflect.ValueOf(news).IsZero() {
		return nil
	}
	return new(news)
}

func (d *Director) hasCurrentArchive() bool {
	isCurrent := func(a control.ArchiveReport) bool { return a.Restorable.To != 0 && a.Lag < control.WorryingArchiveLag }
	for i := range d.nodes {
		if usage := d.nodes[i].usage; usage != nil && !d.silent(clustermap.NodeID(i+1)) && slices.ContainsFunc(usage.Archives, isCurrent) {
			return true
		}
	}
	return false
}

// isRefreshed reports whether a majority of a Following partition's replicas have shown, in this era, that they hold a cut that this
// leader has heard. The source then still has the cluster's data, so no map that the controllers may have forgotten matters (R15).
func (d *Director) isRefreshed(p *clustermap.Partition) bool {
	instant := d.state.Map.Standby.Instant
	return d.standbyWatch().advanced && instant != nil &&
		d.machinesWhere(p, func(h *holder) bool { return d.followsThisEra(h.from.Node) && h.keepsUp(instant) }) >= p.Majority()
}

// nextInstant returns the newest cut that a majority of each partition's replicas holds (S3), and drops it and the older ones.
func (d *Director) nextInstant() *pendingCut {
	w := &d.standby
	for i := len(w.cuts) - 1; i >= 0; i-- {
		if d.isHeld(&w.cuts[i]) && isOnward(d.state.Map, w.cuts[i].Ends) {
			cut := w.cuts[i]
			w.cuts, w.advanced = slices.Delete(w.cuts, 0, i+1), true
			return &cut
		}
	}
	return nil
}

func (d *Director) isHeld(cut *pendingCut) bool {
	for range cut.Ends {
		p, end := d.state.Map.Partitions[cut.lacking], cut.Ends[cut.lacking]
		if d.machinesWhere(p, func(h *holder) bool { return h.Holds(end) }) < broken.If("S3 one replica makes an instant", 1, p.Majority()) {
			return false
		}
		cut.lacking = (cut.lacking + 1) % len(cut.Ends)
	}
	return true
}

// nextHorizon returns the newest cut while no cut can become the instant, since some partition has too few copies with data.
func (d *Director) nextHorizon() clustermap.Ends {
	m, w := d.state.Map, &d.standby
	if len(w.cuts) == 0 || !slices.ContainsFunc(m.Partitions, func(p *clustermap.Partition) bool {
		return d.machinesWhere(p, func(h *holder) bool { return h.isFilled() && !h.Lost }) < p.Majority()
	}) {
		return nil
	}
	if w.cuts = w.cuts[len(w.cuts)-1:]; slices.Equal(w.cuts[0].Ends, m.Standby.Horizon) || !isOnward(m, w.cuts[0].Ends) {
		return nil
	}
	return w.cuts[0].Ends
}

func (h *holder) isFilled() bool { return h.Applied.Seq > 0 || len(h.Synced) > 0 }

// keepsUp reports whether the copy holds the instant or, while there is none, anything.
func (h *holder) keepsUp(instant *clustermap.Cut) bool {
	if instant == nil {
		return h.isFilled() && !h.Lost
	}
	return h.Holds(instant.Ends[h.Partition])
}

func (d *Director) upkeep(p *clustermap.Partition, instant *clustermap.Cut) Upkeep {
	u := Upkeep{Partition: p.ID}
	for _, replica := range p.Replicas {
		if !replica.Discard {
			continue
		}
		if h := d.holderOf(p, replica); h != nil && h.Discarded {
			u.Discarded = append(u.Discarded, replica.Node)
		}
	}
	if p.Phase != clustermap.Following {
		return u
	}
	set, target := d.keepingUp(p, instant), d.state.Goals[p.ID].Target
	if u.Arrived = p.Moving() && d.hasArrived(p, set, instant); u.Arrived {
		set = slices.DeleteFunc(set, func(member clustermap.Member) bool { return !slices.Contains(target, member.Node) })
	} else if !hasStopped(d.state.Map) && !errors.Is(d.standby.refusal, errSourceWentBack) { // its copies may be the only good ones
		u.Discard = d.nextToDiscard(p, instant)
	}
	if len(set) > 0 && (u.Arrived || !slices.Equal(set, p.InSync) || d.state.quorumWith(p, set) != p.Quorum()) {
		u.InSync = set
	}
	return u
}

// keepingUp returns the replicas that hold the instant, or have lately.
func (d *Director) keepingUp(p *clustermap.Partition, instant *clustermap.Cut) (set []clustermap.Member) {
	w := d.watch(p)
	for _, replica := range p.Replicas {
		if h := d.holderOf(p, replica); h != nil && !replica.Discard && h.keepsUp(instant) {
			h.keptUpAt, set = d.now, append(set, h.from)
			continue
		}
		member, keptUpAt := d.state.Map.Node(replica.Node).Member(), w.since
		if i := slices.IndexFunc(w.holders, func(h holder) bool { return h.from == member }); i >= 0 {
			keptUpAt = w.holders[i].keptUpAt
		}
		if !replica.Discard && slices.Contains(p.InSync, member) && d.now.Sub(keptUpAt) < lagPatience {
			set = append(set, member)
		}
	}
	return set
}

// hasArrived reports whether a move's whole target is in the set, and a majority of it holds the instant now (S4).
// They need never all hold it at once, since it advances as soon as a majority does.
func (d *Director) hasArrived(p *clustermap.Partition, set []clustermap.Member, instant *clustermap.Cut) bool {
	target := d.state.Goals[p.ID].Target
	if broken.Rule("S4 a move ends before its target holds the instant") {
		return slices.ContainsFunc(target, func(node clustermap.NodeID) bool { return holdsNode(set, node) })
	}
	holders := d.machinesWhere(p, func(h *holder) bool { return slices.Contains(target, h.from.Node) && h.keepsUp(instant) })
	return holders > d.state.Map.LeastQuorum(p) && !slices.ContainsFunc(target, func(node clustermap.NodeID) bool { return !holdsNode(set, node) })
}

// nextToDiscard returns the copies that can't go on, and are to be filled anew. Of those that hold the
// instant it takes one, and only if another is left, and too few others could ever make a later instant (S4).
func (d *Director) nextToDiscard(p *clustermap.Partition, instant *clustermap.Cut) (nodes []clustermap.NodeID) {
	var stuck []clustermap.NodeID
	var hopeful []*clustermap.Node
	for _, replica := range p.Replicas {
		switch h := d.holderOf(p, replica); {
		case d.silent(replica.Node):
		case h == nil || replica.Discard || !h.Lost:
			hopeful = append(hopeful, d.state.Map.Node(replica.Node))
		case h.keepsUp(instant) && !broken.Rule("S4 the last holder of the instant is discarded"):
			stuck = append(stuck, replica.Node)
		default:
			nodes, hopeful = append(nodes, replica.Node), append(hopeful, d.state.Map.Node(replica.Node))
		}
	}
	if len(stuck) == 0 || d.state.spanMachines(hopeful, p.Majority()) {
		return nodes
	}
	for _, node := range slices.Backward(stuck) {
		isNeeded := !slices.ContainsFunc(hopeful, func(other *clustermap.Node) bool { return other.Machine == d.state.Map.Node(node).Machine })
		if isNeeded && d.machinesWhere(p, func(h *holder) bool { return h.from.Node != node && h.keepsUp(instant) }) > 0 {
			return append(nodes, node)
		}
	}
	return nodes
}

// involvedInPulling is [Director.involved] for a partition whose replicas fill themselves. The set's first member stands for a sender.
func (d *Director) involvedInPulling(p *clustermap.Partition, target placement.Target) (nodes []clustermap.NodeID, awaited placement.Target) {
	nodes = []clustermap.NodeID{p.Primary().Node}
	for _, node := range target {
		switch {
		case d.silent(node):
			awaited = append(awaited, node)
		case !InSync(d.state.Map, p, node):
			nodes = append(nodes, node)
		}
	}
	return nodes, awaited
}
