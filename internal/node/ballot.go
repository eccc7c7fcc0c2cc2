package node

import (
	"cmp"
	"slices"
	"strings"

	"lanternfall.example/tallow/internal/data/snapshot"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// An auditID names the entry of an audit. Its position alone would not: a cluster that becomes
// a standby takes its source's entries at the positions of its own, whose digests may still be about.
type auditID struct {
	clustermap.Position
	// stamp is made of the entry's time and seed, or zero below Level7.
	stamp uint64
}

func auditIDOf(entry *call.Entry, level clustermap.Level) auditID {
	if level < clustermap.Level7 {
		return auditID{Position: entry.Position}
	}
	return auditID{entry.Position, uint64(entry.Time) ^ uint64(entry.Seed)<<32}
}

// ballot collects the digests of one audit.
type ballot struct {
	at      auditID
	digests map[clustermap.NodeID]uint64
	// origins names, for each voter, the node that its data comes from.
	origins map[clustermap.NodeID]clustermap.NodeID
	// hashes is empty unless the partition's were in doubt.
	hashes map[clustermap.NodeID]snapshot.HashFindings
	// parts has this node's, and from Level6 the others'.
	parts map[clustermap.NodeID]snapshot.Parts
}

// openBallots is how many of a partition's audits may wait for their digests. With a short
// interval, a replica's digest can arrive after the others have sent their next.
const openBallots = 4

// ballotBox holds each partition's undecided ballots, in the order of their first digests.
type ballotBox map[clustermap.PartitionID][]ballot

// open returns an audit's ballot. A new one displaces the oldest if there are too many.
func (box ballotBox) open(p clustermap.PartitionID, at auditID) ballot {
	ballots := box[p]
	if i := slices.IndexFunc(ballots, func(b ballot) bool { return b.at == at }); i >= 0 {
		return ballots[i]
	}
	added := ballot{at, map[clustermap.NodeID]uint64{}, map[clustermap.NodeID]clustermap.NodeID{}, map[clustermap.NodeID]snapshot.HashFindings{}, map[clustermap.NodeID]snapshot.Parts{}}
	box[p] = append(ballots[max(len(ballots)+1-openBallots, 0):], added)
	return added
}

// close forgets an audit and all before it. Their verdicts could condemn a copy that this one has had replaced.
func (box ballotBox) close(p clustermap.PartitionID, at auditID) {
	box[p] = slices.DeleteFunc(box[p], func(b ballot) bool { return !at.Less(b.at.Position) })
}

// differences names the parts in which some copy is known to differ from a node's.
func (b ballot) differences(node clustermap.NodeID) string {
	var names []string
	own := b.parts[node]
	for _, other := range b.parts {
		names = append(names, own.DifferencesFrom(&other)...)
	}
	slices.Sort(names)
	return cmp.Or(strings.Join(slices.Compact(names), ", "), "unknown")
}

// count returns how many machines have voted, and how many independent votes each digest has. Two nodes of one
// machine are one vote, since its bad memory or disk may have misled both. So are a copy and its origin.
func (b ballot) count(m *clustermap.Map) (voters int, support map[uint64]int) {
	type vote struct {
		machine string
		digest  uint64
	}
	voted, cast := map[string]bool{}, map[vote]bool{}
	machines := map[uint64][]string{}
	for voter, digest := range b.digests {
		if node := m.Node(voter); node != nil {
			origin := cmp.Or(m.Node(b.origins[voter]), node)
			voted[node.Machine], cast[vote{origin.Machine, digest}] = true, true
			machines[digest] = append(machines[digest], node.Machine)
		}
	}
	support = map[uint64]int{}
	for v := range cast {
		support[v.digest]++
	}
	for digest, names := range machines {
		slices.Sort(names)
		support[digest] = min(support[digest], len(slices.Compact(names)))
	}
	if support[inconsistentDigest] > 1 { // such copies agree on nothing, and must not outvote a sound one
		support[inconsistentDigest] = 1
	}
	return len(voted), support
}

// complete reports whether a ballot has all the votes that it can expect: those of a machine for each copy, or of every replica that is up.
func (b ballot) complete(m *clustermap.Map, p *clustermap.Partition) bool {
	machines, _ := b.count(m)
	return machines >= m.Copies() || machines > 1 && !slices.ContainsFunc(p.Replicas, func(r clustermap.Replica) bool {
		_, voted := b.digests[r.Node]
		return !voted && !m.Node(r.Node).Down
	})
}
