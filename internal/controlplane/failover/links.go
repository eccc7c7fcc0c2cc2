package failover

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/controlplane/placement"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// A node may report to the controllers and yet be useless to its peers: its address is wrong,
// a firewall drops their packets, or its disk hangs. This file finds such nodes from what
// the peers say, so that the steward can treat them as lost.

// longestRetryPause is the most grace periods that pass before a broken link is tried again.
const longestRetryPause = 60

// mendedAfter, in times Policy.DownAfter, outlasts the patience that a node has with a peer that it has never heard.
const mendedAfter = 3

// link is two processes that should work together, the lower node first.
type link [2]clustermap.Member

func linkOf(a, b clustermap.Member) link {
	if a.Node > b.Node {
		return link{b, a}
	}
	return link{a, b}
}

// outage is a spell in which one end of a link suspects the other, or fails to send it snapshots.
type outage struct {
	// The link is known to have been broken from since until last.
	since, last time.Time
	// reported is when an end last complained, and round is Balancing.Asked at that time.
	reported time.Time
	round    uint64
	// failedCopies is the latest count from each end.
	failedCopies [2]int
	// retrying says that the link is being given another chance, which the next complaint ends.
	retrying bool
	// relapses counts the chances that have ended so.
	relapses int
	// inherited says that it needs no grace period.
	inherited bool
	// sharedSince is when the two were first seen in one set since the last complaint.
	sharedSince time.Time
	// The link has been suspected from hiccupSince until hiccupAt, after it had been quiet.
	hiccupSince, hiccupAt time.Time
}

// unreachableNodes returns, by index, the nodes to do without so that no broken link is needed.
func (d *Director) unreachableNodes() []bool {
	d.reviewTrouble()
	d.noteComplaints()
	d.forgetMendedLinks()
	var faulty []link
	for l, o := range d.outages {
		if d.outlastsGrace(o) && !o.reported.Equal(d.now) && d.retryDue(o) {
			o.retrying = true
		}
		if (d.outlastsGrace(o) || o.inherited) && !o.retrying {
			faulty = append(faulty, l)
		}
	}
	return d.blame(faulty)
}

func (d *Director) outlastsGrace(o *outage) bool { return o.last.Sub(o.since) >= d.Policy.RepairAfter }

func (d *Director) longestHiccup() time.Duration {
	return min(d.Policy.DownAfter, d.Policy.RepairAfter)
}

func (d *Director) lasting(o *outage) bool { return o.last.Sub(o.since) >= d.longestHiccup() }

func (d *Director) noteComplaints() {
	for i, w := range d.nodes {
		accuser := d.state.Map.Nodes[i].Member()
		for _, accused := range w.suspects {
			l := linkOf(accuser, accused)
			if d.isHiccup(d.outages[l]) && !d.mostlyBroken(l) {
				continue
			}
			o := d.noteComplaint(accuser, accused)
			if o != nil && !d.silent(accuser.Node) && !d.silent(accused.Node) {
				o.last = d.now
				if d.mostlyBroken(l) && !d.outlastsGrace(o) {
					o.since = d.now.Add(-d.Policy.RepairAfter) // the outages before it make up the grace period
				}
			}
		}
		if w.usage == nil {
			continue
		}
		for _, failure := range w.usage.FailedCopies {
			// Only another failure extends the outage, since the attempt under way may be a long one that works.
			o, end := d.noteComplaint(accuser, failure.To), demerit(accuser.Node > failure.To.Node)
			if o != nil && o.failedCopies[end] != failure.Attempts {
				o.last, o.failedCopies[end] = d.now, failure.Attempts
			}
		}
	}
	for _, o := range d.outages {
		if !o.hiccupAt.Equal(d.now) {
			o.hiccupSince = time.Time{}
		}
	}
}

// isHiccup notes a suspicion on a link that has been quiet, and reports whether that is still too short to mean a relapse.
func (d *Director) isHiccup(o *outage) bool {
	patience := d.longestHiccup()
	if o == nil || d.now.Sub(o.reported) < patience {
		return false
	}
	if o.hiccupAt = d.now; o.hiccupSince.IsZero() {
		o.hiccupSince = d.now
	}
	return d.now.Sub(o.hiccupSince) < patience
}

// noteComplaint returns the link's outage, or nil if an end that is down explains the complaint.
func (d *Director) noteComplaint(accuser, accused clustermap.Member) *outage {
	if !d.up(accuser) || !d.up(accused) {
		return nil
	}
	l := linkOf(accuser, accused)
	if d.outages[l] == nil {
		d.outages[l] = &outage{since: d.now, last: d.now}
	}
	o := d.outages[l]
	o.inherited = o.inherited || d.mayInherit(l)
	o.relapses += demerit(o.retrying)
	o.reported, o.round, o.retrying, o.sharedSince = d.now, d.state.Balancing.Asked, false, time.Time{}
	return o
}

func (d *Director) up(member clustermap.Member) bool {
	return d.state.Map.Current(member) && !d.state.Map.Node(member.Node).Down
}

// forgetMendedLinks needs proof that a long outage is over, since complaints also end
// when the two nodes cease to share a partition. Two backups can be in one set without a link, and take a
// while to complain of that. So they are given another chance at once, and cleared once they have had time.
func (d *Director) forgetMendedLinks() {
	maps.DeleteFunc(d.outages, func(l link, o *outage) bool {
		quiet := d.now.Sub(o.reported)
		needsProof := d.outlastsGrace(o) || o.inherited && quiet < d.longestHiccup()
		return !d.up(l[0]) || !d.up(l[1]) || quiet > 0 && !needsProof || quiet > 2*longestRetryPause*d.Policy.RepairAfter
	})
	if len(d.outages) == 0 {
		return
	}
	working := make([]bool, len(d.nodes))
	for _, p := range d.state.Map.Partitions {
		for i, member := range p.InSync {
			working[member.Node-1] = true
			for _, other := range p.InSync[:i] {
				d.noteShared(linkOf(member, other))
			}
		}
	}
	// Two that are both back at work may never share a set. Their monitors' silence is then the proof, though not that copies work.
	vouches := func(end clustermap.Member) bool { return working[end.Node-1] && d.nodes[end.Node-1].monitoring }
	maps.DeleteFunc(d.outages, func(l link, o *outage) bool {
		return o.retrying && o.failedCopies == [2]int{} && vouches(l[0]) && vouches(l[1]) &&
			o.hiccupSince.IsZero() && d.now.Sub(o.reported) >= d.Policy.RepairAfter
	})
}

func (d *Director) noteShared(l link) {
	o := d.outages[l]
	if o == nil || o.reported.Equal(d.now) {
		return
	}
	if o.sharedSince.IsZero() {
		o.sharedSince, o.retrying = d.now, true
	}
	if d.now.Sub(o.sharedSince) >= mendedAfter*d.Policy.DownAfter {
		delete(d.outages, l)
	}
}

// complains reports whether either of two processes says at present that it cannot work with the other.
func (d *Director) complains(a, b clustermap.Member) bool {
	o := d.outages[linkOf(a, b)]
	return o != nil && o.reported.Equal(d.now)
}

// retryDue waits for a grace period without complaints, and twice as long after each relapse, but no longer than
// the outage has lasted. It waits just one if replicas have nowhere else to go, and none once a round is asked for.
func (d *Director) retryDue(o *outage) bool {
	periods := min(1<<min(o.relapses, longestRetryPause), longestRetryPause)
	pause := min(time.Duration(periods)*d.Policy.RepairAfter, o.last.Sub(o.since))
	if len(d.stranded) > 0 {
		pause = d.Policy.RepairAfter
	}
	return d.now.Sub(o.reported) >= pause || o.round != d.state.Balancing.Asked
}

// blame picks one end of every broken link that may be needed. A link to a node that is being drained
// never counts against a node that stays, and is not needed once the drain is over.
func (d *Director) blame(faulty []link) []bool {
	m := d.state.Map
	draining := func(end clustermap.Member) bool { return m.Node(end.Node).Draining }
	drained := func(end clustermap.Member) bool { return draining(end) && replicasOn(m, end.Node) == 0 }
	var staying, leaving []link
	for _, l := range faulty {
		if !slices.ContainsFunc(l[:], draining) {
			staying = append(staying, l)
		} else if !slices.ContainsFunc(l[:], drained) {
			leaving = append(leaving, l)
		}
	}
	blamed := make([]bool, len(d.nodes))
	d.blameEnds(staying, blamed)
	d.blameEnds(leaving, blamed)
	return blamed
}

// blameEnds adds to blamed until every link has an end in it. It prefers a node that is being drained, then one that
// works with no in-sync peer, one that is in no in-sync set, one cut off from more machines, one that is blamed already,
// one whose zone has more nodes left, and one that lags in more partitions.
func (d *Director) blameEnds(faulty []link, blamed []bool) {
	if len(faulty) == 0 {
		return
	}
	records := d.workRecords()
	settled := func(l link) bool { return blamed[l[0].Node-1] || blamed[l[1].Node-1] }
	for faulty = slices.DeleteFunc(faulty, settled); len(faulty) > 0; faulty = slices.DeleteFunc(faulty, settled) {
		cutFrom := make(map[clustermap.NodeID][]string) // machines
		for _, l := range faulty {
			for i, end := range l {
				if machine := d.state.Map.Node(l[1-i].Node).Machine; !slices.Contains(cutFrom[end.Node], machine) {
					cutFrom[end.Node] = append(cutFrom[end.Node], machine)
				}
			}
		}
		guilt := func(node clustermap.NodeID) []int {
			r, already := records[node-1], d.standings[node-1].standing == unreachable
			return []int{
				demerit(d.state.Map.Node(node).Draining), demerit(!r.connected), demerit(!r.inSync),
				len(cutFrom[node]), demerit(already), d.leftInZoneOf(node, blamed), r.lagging,
			}
		}
		worst := slices.MaxFunc(slices.Collect(maps.Keys(cutFrom)), func(a, b clustermap.NodeID) int {
			return cmp.Or(broken.If("repair the wrong end of a broken link is blamed", 0, slices.Compare(guilt(a), guilt(b))), cmp.Compare(a, b))
		})
		blamed[worst-1] = true
	}
}

// leftInZoneOf counts the other nodes of a node's zone that could take its replicas.
func (d *Director) leftInZoneOf(id clustermap.NodeID, blamed []bool) (left int) {
	m := d.state.Map
	for i, node := range m.Nodes {
		left += demerit(node.ID != id && node.SharesZone(m.Node(id)) && placement.Usable(node) && !blamed[i])
	}
	return left
}

// workRecord is what speaks for and against a node with a broken link.
type workRecord struct {
	// connected says that it has a sound link to a member of a set on another machine, and inSync that some set names it.
	connected, inSync bool
	lagging           int
}

// workRecords returns node n's at index n-1.
func (d *Director) workRecords() []workRecord {
	m := d.state.Map
	records := make([]workRecord, len(d.nodes))
	for _, p := range m.Partitions {
		for _, replica := range p.Replicas {
			node, r := m.Node(replica.Node), &records[replica.Node-1]
			r.connected = r.connected || slices.ContainsFunc(p.InSync, func(peer clustermap.Member) bool {
				l := linkOf(node.Member(), peer)
				return d.up(peer) && m.Node(peer.Node).Machine != node.Machine && d.outages[l] == nil && !d.troubled(l)
			})
			if InSync(m, p, node.ID) {
				r.inSync = true
			} else {
				r.lagging++
			}
		}
	}
	return records
}

// futileFor returns the unreachable nodes that have a broken link to every running member of a stopped partition's set.
func (d *Director) futileFor(p *clustermap.Partition) (futile []clustermap.NodeID) {
	if p.Phase == clustermap.Active || len(d.outages) == 0 {
		return nil
	}
	for i, node := range d.state.Map.Nodes {
		untried := func(member clustermap.Member) bool {
			holder := d.state.Map.Node(member.Node).Member()
			return d.up(holder) && d.outages[linkOf(holder, node.Member())] == nil
		}
		if d.standings[i].standing == unreachable && !slices.ContainsFunc(p.InSync, untried) {
			futile = append(futile, node.ID)
		}
	}
	return futile
}

// fallbacksFor returns the unreachable nodes that a serving partition's primary is not known to be cut off from.
func (d *Director) fallbacksFor(p *clustermap.Partition) (fallbacks []clustermap.NodeID) {
	if p.Phase != clustermap.Active || len(d.outages) == 0 {
		return nil
	}
	for i, node := range d.state.Map.Nodes {
		if d.standings[i].standing == unreachable && !d.nodes[i].diskHung && d.outages[linkOf(p.Leader, node.Member())] == nil {
			fallbacks = append(fallbacks, node.ID)
		}
	}
	return fallbacks
}

// deposeUnreachable ends the epochs of leaving primaries that cannot copy to their replacements.
// A handover would wait for just that copy, whereas a backup may well be able to make it.
func (d *Director) deposeUnreachable() (deposals []Deposal) {
	m := d.state.Map
	for _, p := range m.Partitions {
		if p.Phase != clustermap.Active || d.standings[p.Leader.Node-1].standing != unreachable {
			continue
		}
		target := d.state.Goals[p.ID].Target
		blocked := slices.ContainsFunc(target, func(node clustermap.NodeID) bool { return d.complains(p.Leader, m.Node(node).Member()) })
		hasHeir := slices.ContainsFunc(p.Backups(), func(backup clustermap.Member) bool {
			return m.Current(backup) && !d.silent(backup.Node) && !d.standings[backup.Node-1].givenUp()
		})
		if blocked && hasHeir && !broken.Rule("repair an unreachable primary is waited for") && !slices.Contains(target, p.Leader.Node) && d.now.Sub(d.watch(p).since) >= levellingTimeout {
			deposals = append(deposals, Deposal{Partition: p.ID, Epoch: p.Epoch, Reason: control.CannotCopy})
		}
	}
	return deposals
}

// brokenLinks returns the pairs of nodes that can't work together, or couldn't when they last tried, in order.
func (d *Director) brokenLinks() (pairs [][2]clustermap.NodeID) {
	for l, o := range d.outages {
		if !o.retrying && d.lasting(o) {
			pairs = append(pairs, [2]clustermap.NodeID{l[0].Node, l[1].Node})
		}
	}
	slices.SortFunc(pairs, func(a, b [2]clustermap.NodeID) int { return slices.Compare(a[:], b[:]) })
	return pairs
}
