package clustermap

import (
	"cmp"
	"time"

	"lanternfall.example/tallow/internal/base/wire"
)

// Role is a cluster's part in a pair, of which one takes writes and the other is its standby.
type Role uint8

const (
	// Serves is the role of any ordinary cluster, whether or not a standby follows it.
	Serves Role = iota
	// Follows is that of a standby. All its partitions are Following.
	Follows
	// Promoting lasts from a promotion until every partition is Active. Those that are serve already.
	Promoting
	// Yielding is that of a source in a switch. Its primaries finish their requests, and then log nothing.
	Yielding
	// Replaced is that of a source which has learnt that its standby was promoted without it.
	Replaced
)

func (r Role) String() string {
	return [...]string{"serves", "follows", "promoting", "yielding", "replaced"}[r]
}

// ServesClients reports whether a cluster in this role may answer for any key.
func (r Role) ServesClients() bool { return r == Serves || r == Promoting }

// Refusal returns what a client is told by a cluster in this role, or "" if that serves. The request has not run.
func (r Role) Refusal() string {
	switch r {
	case Follows:
		return "CLUSTERDOWN this cluster is a standby, and serves nothing until it is promoted; the request was not run"
	case Yielding:
		return "CLUSTERDOWN this cluster is handing over to its standby; the request was not run"
	case Replaced:
		return "CLUSTERDOWN this cluster has been replaced by its standby, and serves nothing more; the request was not run"
	default:
		return ""
	}
}

// IsForAnotherCluster reports whether a refusal says that another cluster serves in this one's place, so that waiting would not help.
func IsForAnotherCluster(refusal string) bool {
	return refusal == Follows.Refusal() || refusal == Replaced.Refusal()
}

// Standby is a cluster's place in a pair. It is zero below Level6, and at a source that has only ever been followed.
// Package failover has the rules, S1 to S7.
type Standby struct {
	// Changed is the map version that last changed this value.
	Changed Version `cbor:"1,keyasint,omitempty"`
	Role    Role    `cbor:"2,keyasint,omitempty"`
	// Began is the version in which the cluster took its role. Emptied is the last in which it gave up data of its own in order to follow.
	Began   Version `cbor:"10,keyasint,omitempty"`
	Emptied Version `cbor:"11,keyasint,omitempty"`
	// Term counts the promotions that have led to the data.
	Term uint64 `cbor:"3,keyasint,omitempty"`
	// Peer is the other cluster, and Seeds are its controllers. A cluster that serves has no Seeds.
	Peer  ClusterID `cbor:"4,keyasint,omitempty"`
	Seeds []string  `cbor:"5,keyasint,omitempty"`
	// Source is set while the cluster Follows, once the source has been heard.
	Source *Source `cbor:"6,keyasint,omitempty"`
	// Instant is the cut up to which replicas apply (S2), and from which a promotion goes on (S5).
	// It is nil in other roles than Follows and Promoting, and until there is one.
	Instant *Cut `cbor:"7,keyasint,omitempty"`
	// Horizon is a later cut, set while replicas are being filled. Those that have no Instant to keep apply up to it, so that their logs stay short.
	Horizon Ends `cbor:"9,keyasint,omitempty"`
	// Promotion is the cluster's last.
	Promotion Promotion `cbor:"8,keyasint,omitzero"`
	// Untold lists the sources that have been replaced and may not know it. It follows to a standby, so whichever cluster serves tells them.
	Untold []Predecessor `cbor:"12,keyasint,omitempty"`
}

// A Predecessor is a source whose standby was promoted without it.
type Predecessor struct {
	Cluster ClusterID `cbor:"1,keyasint,omitempty"`
	Seeds   []string  `cbor:"2,keyasint,omitempty"`
	// Heir is that standby.
	Heir ClusterID `cbor:"3,keyasint,omitempty"`
	// PeerAddrs are those of its nodes, which are told too. They need Level7.
	PeerAddrs []string `cbor:"4,keyasint,omitempty"`
}

// Limit returns the last entry that a Following replica may apply, given where its data stands (S2).
func (s *Standby) Limit(p PartitionID, applied Position) Position {
	switch {
	case s.Instant != nil && (s.Horizon == nil || !s.Instant.Ends[p].Less(applied)):
		return s.Instant.Ends[p]
	case s.Horizon != nil:
		return s.Horizon[p]
	}
	return Position{}
}

// StandbyLag returns the age of a standby's instant at its own time in Unix milliseconds, or zero if it has none.
func (m *Map) StandbyLag(now int64) time.Duration {
	if m.Standby.Role != Follows || m.Standby.Instant == nil {
		return 0
	}
	return max(time.Duration(now-m.Standby.Instant.Time)*time.Millisecond-m.StandbySkew(), 0)
}

// StandbySkew returns how far a standby's time is ahead of the one in which its instant is dated, or zero if that is not known.
func (m *Map) StandbySkew() time.Duration {
	instant := m.Standby.Instant
	if m.Standby.Role != Follows || instant == nil || instant.Taken == 0 {
		return 0
	}
	return time.Duration(instant.Taken+m.Clock.Stepped-instant.Time) * time.Millisecond
}

// Majority returns how many copies of a Following partition must hold an instant. It is never all of them, even while their number
// changes, since one must keep the old instant while the others are filled anew.
func (p *Partition) Majority() int { return min(p.Quorum(), len(p.Replicas)/2) + 1 }

// KeepsUp reports whether a majority of a Following partition's replicas are in its set, and work.
func (p *Partition) KeepsUp(works func(Member) bool) bool {
	working := 0
	for _, member := range p.InSync {
		if works(member) {
			working++
		}
	}
	return working >= p.Majority()
}

// A Promotion made a standby take writes.
type Promotion struct {
	// Instant is the time up to which it had everything, and At the time of the order. Both are in Unix milliseconds.
	Instant int64 `cbor:"1,keyasint,omitempty"`
	At      int64 `cbor:"2,keyasint,omitempty"`
	// Generation is the one in which every partition went on. It is above all of the source's.
	Generation uint32 `cbor:"3,keyasint,omitempty"`
	// Switched says that the source had stopped first, so that nothing was lost.
	Switched bool `cbor:"4,keyasint,omitempty"`
	// Stepped is by how much the steps of the clock that the partitions had counted exceeded the cluster's own, in milliseconds.
	Stepped int64 `cbor:"9,keyasint,omitempty"`
	// Earlier is the source's [Map.ResendHold], if that still lasted at the instant.
	Earlier IDHold `cbor:"5,keyasint,omitzero"`
	// LacksArchive says that the source had an archive, and that this cluster has had none since. It needs Level7.
	LacksArchive bool `cbor:"10,keyasint,omitempty"`
	// Layout is the [Source.Layout] that had been followed. A source that lacks it may have used the same epochs for other entries. It needs Level7.
	Layout Stamp `cbor:"11,keyasint,omitzero"`
}

// An IDHold stops the time by which request IDs age at a promotion's instant, until one retention after the order. However long
// the operator took, a resend then finds its reply if it ran, and is still young enough to run if it was lost.
type IDHold struct{ At, Until int64 }

// Time returns the IDs' time when the cluster's is now.
func (h IDHold) Time(now int64) int64 {
	if now < h.Until {
		return min(now, h.At)
	}
	return now
}

func (p Promotion) idHold(retention time.Duration) IDHold {
	if p.Instant == 0 {
		return IDHold{}
	}
	return IDHold{At: cmp.Or(p.Earlier.At, p.Instant), Until: max(p.At, p.Instant) + retention.Milliseconds()}
}

// ResendHold returns the hold under which the resends of the last disaster are awaited. A successor must keep to it too.
func (m *Map) ResendHold() IDHold {
	if promotion := m.Standby.Promotion; promotion.Switched {
		return promotion.Earlier
	}
	return m.Standby.Promotion.idHold(m.IDRetention)
}

// LoggedClock is the Clock as partitions' logs name it. A promoted cluster keeps its own time, but
// must not use an epoch that its source has, and must go on from the steps that were counted there.
func (m *Map) LoggedClock() Clock {
	const versionBits = 48
	promotion := m.Standby.Promotion
	return Clock{Epoch: Version(promotion.Generation)<<versionBits | m.Clock.Epoch, Stepped: m.Clock.Stepped + promotion.Stepped}
}

// Source says where a standby's replicas pull from.
type Source struct {
	// Version is that of the source's map.
	Version Version `cbor:"1,keyasint,omitempty"`
	// Layout names the last of its maps that changed a partition. A source that lacks it has gone back to old folders.
	Layout Stamp `cbor:"5,keyasint,omitzero"`
	// Clock is its [Map.LoggedClock].
	Clock Clock `cbor:"6,keyasint,omitzero"`
	// Hold is its [Map.ResendHold].
	Hold IDHold `cbor:"7,keyasint,omitzero"`
	// PeerAddrs has that of the source's node n at index n-1.
	PeerAddrs []string `cbor:"2,keyasint,omitempty"`
	// Holders has the nodes of each partition's replicas, its leader or last primary first.
	Holders [][]NodeID `cbor:"3,keyasint,omitempty"`
	// Generation is the highest of its epochs'. Replicas take nothing of a later one, so that none has any of a promotion's.
	Generation uint32 `cbor:"8,keyasint,omitempty"`
	// WentBack says that one of its logs has since been found to lack entries of the instant. It needs Level7.
	WentBack bool `cbor:"9,keyasint,omitempty"`
}

// A Cut is one instant of all of a cluster's partitions.
type Cut struct {
	// Time is that cluster's, in Unix milliseconds. The cut has every write that was acknowledged before it.
	Time int64 `cbor:"1,keyasint,omitempty"`
	Ends Ends  `cbor:"2,keyasint,omitempty"`
	// Yield, if set, is the Changed of that cluster's Standby, under which it was Yielding and every primary had stopped.
	// For as long as that value stands, no write is acknowledged after the cut.
	Yield Version `cbor:"3,keyasint,omitempty"`

	// A map has the rest from Level7 on.

	// Stepped is that of the [Map.LoggedClock] by which Time was read.
	Stepped int64 `cbor:"4,keyasint,omitempty"`
	// Taken is the standby's own time at that moment, less its Clock's Stepped, so that no later step changes it.
	Taken int64 `cbor:"5,keyasint,omitempty"`
	// Archived says that the cluster had an archive, or was due one.
	Archived bool `cbor:"6,keyasint,omitempty"`
}

// At returns as much of c as a map of some level may have.
func (c Cut) At(level Level) *Cut {
	if level < Level7 {
		return &Cut{Time: c.Time, Ends: c.Ends, Yield: c.Yield}
	}
	return &c
}

// Ends says where the log of partition p ends, at index p.
type Ends []Position

// MarshalBinary packs them, since each node of a standby is sent them all every second.
func (e Ends) MarshalBinary() (data []byte, _ error) {
	for _, end := range e {
		data = wire.AppendUint(data, uint64(end.Epoch), uint64(end.Seq))
	}
	return data, nil
}

// UnmarshalBinary reads what MarshalBinary wrote.
func (e *Ends) UnmarshalBinary(data []byte) error {
	in := wire.NewReader(data)
	for *e = nil; in.Len() > 0; {
		*e = append(*e, Position{Epoch(in.Uint()), Seq(in.Uint())})
	}
	return in.Err()
}
