package failover

import (
	"cmp"
	"maps"
	"slices"

	"lanternfall.example/tallow/internal/proto/acl"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// Controllers on old folders can change the users before a node shows them that they have lost history. Each of the two
// histories then has confirmed changes, so a rebuild keeps those of both. It goes by each user's origin:
//
//	a user that            is
//	only one has           dropped if the other has seen it made, and so has deleted it
//	both have, unlike      taken from the one that has seen the other's last change
//	both have changed      left with no rules, since either set might undo a revocation

// A userMerge is the users of one or more histories.
type userMerge struct {
	records     map[string]clustermap.UserRecord
	histories   []clustermap.History
	ownPassword bool
}

func (m *userMerge) hasSeen(stamp clustermap.Stamp) bool {
	return slices.ContainsFunc(m.histories, func(h clustermap.History) bool { return h.Contains(stamp) })
}

func newUserMerge(held *control.HeldUsers) *userMerge {
	m := &userMerge{records: map[string]clustermap.UserRecord{}, histories: []clustermap.History{held.History}, ownPassword: held.Users.OwnPassword}
	records, _ := held.Users.Records() // controllers have accepted them
	for _, record := range records {
		m.records[record.Name] = record
	}
	return m
}

// mergeUsers adds to a rebuilt map the changes of users that its base lacks.
func mergeUsers(rebuilt, base *clustermap.Map, others []*control.HeldUsers) {
	merged := newUserMerge(&control.HeldUsers{Users: base.Users, History: base.History()})
	others = slices.DeleteFunc(others, func(held *control.HeldUsers) bool { return held == nil || held.History.Cluster != base.Cluster })
	// Of the maps of one history the last goes first, so that the others add nothing.
	slices.SortStableFunc(others, func(a, b *control.HeldUsers) int { return cmp.Compare(b.History.Version, a.History.Version) })
	for _, held := range others {
		if !merged.hasSeen(held.History.StampAt(held.Users.Changed)) {
			merged.add(newUserMerge(held), originStamp(rebuilt))
		}
	}
	if len(merged.histories) == 1 || hasNoUsers(rebuilt.Level) {
		return
	}
	rebuilt.Users = clustermap.Users{Changed: rebuilt.Version, OwnPassword: merged.ownPassword}
	for _, name := range slices.Sorted(maps.Keys(merged.records)) {
		rebuilt.Users.Add(merged.records[name])
	}
}

func (m *userMerge) add(other *userMerge, now clustermap.Stamp) {
	all := maps.Clone(m.records)
	maps.Copy(all, other.records)
	for name := range all {
		ours, inOurs := m.records[name]
		theirs, inTheirs := other.records[name]
		// A side is up to date if it has seen what the other has done to the user.
		weKnow, theyKnow := m.hasSeen(theirs.Changed), other.hasSeen(ours.Changed)
		switch {
		case inOurs && inTheirs && ours.Made == theirs.Made && slices.Equal(ours.Rules, theirs.Rules):
			continue
		case !inTheirs:
			weKnow, theyKnow = other.judgeAbsence(ours)
		case !inOurs:
			theyKnow, weKnow = m.judgeAbsence(theirs)
		}
		switch {
		case weKnow == theyKnow:
			m.records[name] = clustermap.UserRecord{Name: name, UserOrigin: clustermap.UserOrigin{Made: now, Changed: now}}
		case weKnow:
			continue
		case inTheirs:
			m.records[name] = theirs
		default:
			delete(m.records, name)
		}
		if name == acl.Default {
			m.ownPassword = other.ownPassword || weKnow == theyKnow
		}
	}
	m.histories = append(m.histories, other.histories...)
}

// judgeAbsence says whether a record that m lacks stands, or else its absence. The default user is absent
// when it may do everything, so its absence does not prevail over a change that m has not seen.
func (m *userMerge) judgeAbsence(record clustermap.UserRecord) (recordStands, absenceStands bool) {
	deleted := m.hasSeen(record.Made)
	return !deleted, deleted && (record.Name != acl.Default || m.hasSeen(record.Changed))
}
