package clustermap

import (
	"errors"
	"fmt"

	"lanternfall.example/tallow/internal/base/wire"
)

// Level is a cluster's feature level. It names the rules by which log entries are applied, in
// the partitions' logs and in the controllers'. A release that changes any outcome adds a level,
// and keeps the rules of the earlier ones, so that an old entry replays as it first ran.
//
// The controllers raise the level once every node and controller supports the next. It never falls.
// Release 0.1 had no levels, so its entries are at level zero.
type Level uint16

const (
	// Level2 is that of release 0.2.
	Level2 Level = 2
	// Level3 lets a step forward of the clocks undo a part of their steps back, takes hexadecimal increments,
	// counts all that a job reads towards CallVisits, keeps the stored reply of a SORT out of backups,
	// streams a removal that is too large to make in place, and does not charge a call for its longest string of release 0.1. Release 0.2 has it too.
	Level3 Level = 3
	// Level4 is that of release 0.3.
	Level4 Level = 4
	// Level5 is that of release 0.4.
	Level5 Level = 5
	// Level6 is that of release 0.5. Until a cluster has it, nothing is logged, stored or sent that release 0.4 cannot read.
	Level6 Level = 6
	// Level7 is that of release 0.6. Until a cluster has it, nothing is logged, stored or sent that release 0.5 cannot read.
	Level7 Level = 7

	// OldestLevel is the lowest that this build serves at, and that every other process in its cluster must support.
	// Lower levels matter only for replaying what was stored: the controllers raise such a cluster before they admit a node.
	OldestLevel = Level5
	// NewestLevel is the highest that this build supports.
	NewestLevel = Level7
)

// CheckSupported says why this build cannot run at level l, if it cannot.
func (l Level) CheckSupported() error {
	if l > NewestLevel {
		return fmt.Errorf("the cluster is at feature level %d, and this build supports only %d; run a newer Tallow", l, NewestLevel)
	}
	return nil
}

// upgradePath ends each refusal of a release from before OldestLevel.
const upgradePath = "either stop every controller and node and then start them all with this release, or finish a rolling upgrade to release 0.4 first"

// ErrOldRelease refuses a process that does not support OldestLevel. Such a process states no level.
var ErrOldRelease = errors.New("a release before 0.4 cannot run beside this one; " + upgradePath)

// CheckServable says why this build cannot work with a running cluster, if it cannot. A cluster has no fixed level until it is created.
func (m *Map) CheckServable() error {
	if m.Created() && m.Level < OldestLevel {
		return fmt.Errorf("the cluster is at feature level %d, and this build needs %d; %s", m.Level, OldestLevel, upgradePath)
	}
	return m.Level.CheckSupported()
}

// CheckTool says why a cluster at level l must not serve a tool, which would misread what it does not know.
func (l Level) CheckTool(supported Level) error {
	switch {
	case supported < OldestLevel:
		return fmt.Errorf("this command is from an older release: %w", ErrOldRelease)
	case supported < l:
		return fmt.Errorf("the cluster is at feature level %d, and this command is from an older release; run a newer Tallow", l)
	}
	return nil
}

// Settings are all that decides an entry's outcome, besides the entry and the partition's data.
// They travel in each partition's log, and are part of its state.
type Settings struct {
	Level Level
	// StoredReplyBytes is the longest reply that a call that writes may have. Without a
	// request ID the reply is not stored, and the ranges that it can stream do not count.
	StoredReplyBytes int64
	// ClockEpoch is that of the clock that stamps the entries from here on. Zero, from a primary
	// that does not know the time yet, leaves the partition's as it is.
	ClockEpoch Version
	// ClockStepped is the Clock's Stepped in that epoch.
	ClockStepped int64
	// CallBytes bounds what one call changes and builds in memory, by logical sizes.
	CallBytes int64
	// CallVisits bounds the elements that one call looks at, and so how long it keeps its partition.
	CallVisits int64
	// SortedSetBytes is the memory at which a sorted set takes no more members. The sets that
	// one call opens must fit in it together.
	SortedSetBytes int64
	// LastOldVersion is the highest version that the partition gave a key at level zero. The
	// partition sets it, so it is zero in an entry.
	LastOldVersion uint64
	// LeastSetBack is the smallest step back, in milliseconds, since the partition's time was last level with
	// Unix time. The partition sets it, from Level3 on.
	LeastSetBack int64
	// VersionLead is the most by which a restore, a forced recovery or an earlier level has put versions ahead of the
	// partition's own time in microseconds. The partition sets it, from Level5 on.
	VersionLead uint64
	// Level4Ended is the partition's own time after its last entry at Level4. OldHashVersion is the last of the versions
	// that it then set aside for its hashes. The partition sets both, and they are zero if it never had that level.
	Level4Ended    int64
	OldHashVersion uint64
	// HashesAgreed is the entry that has since told it that its replicas hold the same hashes, or 0.
	HashesAgreed Seq
	// Events are the map's, from Level6 on. The partition dates them.
	Events PackedEvents
	// IDHold follows a promotion, from Level6 on.
	IDHold IDHold
	// DiskGrant is what is left of the last grant. Entries of their own set it, so it is zero in one of settings.
	DiskGrant DiskGrant
}

// HashesInDoubt reports whether a partition has left Level4, at which a replica could damage a hash, and has yet to pass an audit.
func (s Settings) HashesInDoubt() bool { return s.OldHashVersion != 0 && s.HashesAgreed == 0 }

// Every replica runs a write, so the limits follow the smallest node's memory.
const (
	storedReplyShare, callShare = 16, 8
	// The least limits let the longest single value through.
	leastStoredReplyBytes, mostStoredReplyBytes = 33 << 20, 128 << 20
	leastCallBytes, mostCallBytes               = 34 << 20, 1 << 30
	// callVisits take about a minute.
	callVisits = 1 << 27
	// unboundedMemory stands for the smallest node of a map that has none.
	unboundedMemory = 1 << 40
)

// Settings returns those that suit any partition. A primary logs them with the SortedSetBytes of its own smallest replica.
func (m *Map) Settings() Settings {
	smallest := int64(unboundedMemory)
	for _, node := range m.Nodes {
		if !node.Removed {
			smallest = min(smallest, node.Memory)
		}
	}
	return Settings{
		Level:            m.Level,
		StoredReplyBytes: min(max(smallest/storedReplyShare, leastStoredReplyBytes), mostStoredReplyBytes),
		CallBytes:        min(max(smallest/callShare, leastCallBytes), mostCallBytes),
		CallVisits:       callVisits,
		SortedSetBytes:   LargestSortedSet(smallest),
		Events:           m.Events.Pack(),
		IDHold:           m.Standby.Promotion.idHold(m.IDRetention),
	}
}

// LargestSortedSet returns the memory of the largest sorted set that fits in the cache of a node with some budget.
// The cache is a growing part of a large budget, since the node's other needs stop growing.
func LargestSortedSet(memory int64) int64 { return max(memory*37/100, memory*7/16-145<<20) }

// These are added to the encoded level of settings that have Events, or an IDHold.
const eventsFlag, idHoldFlag = 1 << 15, 1 << 14

// Append appends the fields as varints. A new field goes last but for the grant, and comes with a new level.
func (s Settings) Append(dst []byte) []byte {
	level := s.Level
	if s.Events != "" {
		level |= eventsFlag
	}
	if s.IDHold != (IDHold{}) {
		level |= idHoldFlag
	}
	dst = wire.AppendUint(dst, uint64(level), uint64(s.StoredReplyBytes), uint64(s.ClockEpoch),
		uint64(s.CallBytes), uint64(s.CallVisits), uint64(s.SortedSetBytes), s.LastOldVersion, uint64(s.ClockStepped))
	if s.Level >= Level5 {
		dst = wire.AppendUint(dst, uint64(s.LeastSetBack), s.VersionLead, uint64(s.Level4Ended), s.OldHashVersion, uint64(s.HashesAgreed))
	} else if s.LeastSetBack != 0 || s.DiskGrant.Given { // so that the bytes of Level2 are the same in every build
		dst = wire.AppendUint(dst, uint64(s.LeastSetBack))
	}
	if s.Events != "" {
		dst = wire.AppendBytes(dst, string(s.Events))
	}
	if level&idHoldFlag != 0 {
		dst = wire.AppendUint(dst, uint64(s.IDHold.At), uint64(s.IDHold.Until))
	}
	if s.DiskGrant.Given {
		dst = s.DiskGrant.Append(dst)
	}
	return dst
}

// ParseSettings reads what Append wrote. Fields that are missing at the end are zero.
func ParseSettings(data []byte) (Settings, error) {
	in := wire.NewReader(data)
	next := func() uint64 {
		if in.Len() == 0 {
			return 0
		}
		return in.Uint()
	}
	settings := Settings{
		Level: Level(next()), StoredReplyBytes: int64(next()), ClockEpoch: Version(next()),
		CallBytes: int64(next()), CallVisits: int64(next()), SortedSetBytes: int64(next()), LastOldVersion: next(),
		ClockStepped: int64(next()), LeastSetBack: int64(next()),
	}
	hasEvents, hasIDHold := settings.Level&eventsFlag != 0, settings.Level&idHoldFlag != 0
	if settings.Level &^= eventsFlag | idHoldFlag; settings.Level >= Level5 {
		settings.VersionLead, settings.Level4Ended, settings.OldHashVersion = next(), int64(next()), next()
		settings.HashesAgreed = Seq(next())
	}
	if hasEvents {
		settings.Events = PackedEvents(in.Bytes())
		if _, err := settings.Events.Unpack(); err != nil {
			return settings, err
		}
	}
	if hasIDHold {
		settings.IDHold = IDHold{At: int64(in.Uint()), Until: int64(in.Uint())}
	}
	if in.Len() > 0 {
		settings.DiskGrant = ReadDiskGrant(&in)
	}
	return settings, in.Err()
}
