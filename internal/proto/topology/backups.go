package topology

import (
	"net/netip"
	"slices"
	"strings"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// backupList has nodes in the order of their IDs, and then zeros.
type backupList [clustermap.MostCopies - 1]clustermap.NodeID

// WithBackups returns the same view, except that Slots and Shards list each range's backups as its replicas.
func (v *View) WithBackups() *View { return v.withBackups() }

// WithAliasedBackups is like WithBackups, but Slots names a backup by its alias.
func (v *View) WithAliasedBackups() *View { return v.withAliasedBackups() }

// alias spells a host in another way. Most libraries keep one role for each address, and leave out of a scan
// a node that they have seen as a replica. They compare addresses as text, so they take an alias for a second node.
func alias(host string) string {
	var spellings []string
	switch ip, err := netip.ParseAddr(host); {
	case err != nil:
		spellings = []string{strings.ToUpper(host), strings.ToLower(host)}
	case ip.Is4():
		spellings = []string{"::ffff:" + host}
	default:
		spellings = []string{ip.StringExpanded(), ip.String(), strings.ToUpper(host)}
	}
	if i := slices.IndexFunc(spellings, func(s string) bool { return s != host }); i >= 0 {
		return spellings[i]
	}
	return ""
}

// AliasesMatchCertificates reports whether a certificate for a node's host is also good for its alias.
// Few libraries take an IPv4-mapped address for the IPv4 address in a certificate.
func (v *View) AliasesMatchCertificates() bool {
	return !slices.ContainsFunc(v.shards, func(s shard) bool {
		ip, _ := netip.ParseAddr(s.host)
		return ip.Is4() && !s.Removed
	})
}

// readableBackups returns those of a partition's backups that may answer reads.
func (v *View) readableBackups(partition *clustermap.Partition, owner clustermap.NodeID) (list backupList) {
	if v.layout.Settings().Level < clustermap.Level4 {
		return list
	}
	var ids []clustermap.NodeID
	for _, member := range partition.Backups() {
		s := &v.shards[member.Node-1]
		if isGone := s.hidden || s.Down || s.Removed || s.Stopping; !isGone && member.Node != owner && s.backupHost != "" {
			ids = append(ids, member.Node)
		}
	}
	slices.Sort(ids) // so that more neighbours form one range
	copy(list[:], ids)
	return list
}

// nodes returns a range's owner, and then its listed backups.
func (r slotRange) nodes() []clustermap.NodeID {
	return slices.DeleteFunc(append([]clustermap.NodeID{r.owner}, r.backups[:]...), func(id clustermap.NodeID) bool { return id == 0 })
}

// A group is what Redis Cluster calls a shard: ranges that have the same nodes.
type group struct {
	nodes  []clustermap.NodeID
	ranges []slotRange
}

// groups returns at least one for each listed node.
func (v *View) groups() (groups []group) {
	for _, s := range v.listed() {
		places := map[backupList]int{}
		for _, r := range s.ranges {
			place, known := places[r.backups]
			if !known {
				place, places[r.backups] = len(groups), len(groups)
				groups = append(groups, group{nodes: r.nodes()})
			}
			groups[place].ranges = append(groups[place].ranges, r)
		}
		if len(s.ranges) == 0 {
			groups = append(groups, group{nodes: []clustermap.NodeID{s.ID}})
		}
	}
	return groups
}
