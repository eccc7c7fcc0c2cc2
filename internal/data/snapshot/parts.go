package snapshot

import (
	"github.com/cespare/xxhash/v2"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// Parts has a hash of each part of what a digest covers, which tells where two copies differ.
type Parts [partCount]uint64

const (
	partTime = iota
	partSettings
	partDiskGrant
	partLocks
	partScripts
	partFeeds
	// partStream covers the keys, the outbox and all of the above. To hash the keys alone would take a second pass.
	partStream
	partRequestIDs
	partCount
)

var partNames = [partCount]string{"time or versions", "settings", "disk grant", "locks or open pops", "scripts", "feeds", "keys", "request IDs"}

// DifferencesFrom names the parts that differ. It names the keys only if nothing that is hashed with them does.
func (p *Parts) DifferencesFrom(other *Parts) (names []string) {
	for i, name := range partNames {
		if p[i] != other[i] && (i != partStream || names == nil) {
			names = append(names, name)
		}
	}
	return names
}

// Parts returns those of the latest digest.
func (s *Snapshot) Parts() Parts { return s.parts }

func (s *Snapshot) noteParts(stream, requestIDs uint64) {
	state := &s.State
	withGrant, settings := clustermap.Settings{Level: state.Settings.Level, DiskGrant: state.Settings.DiskGrant}, state.Settings
	settings.DiskGrant = clustermap.DiskGrant{}
	s.parts = Parts{
		partTime:       xxhash.Sum64(wire.AppendUint(nil, uint64(state.OwnTime), uint64(state.SetBack), state.VersionBase)),
		partSettings:   xxhash.Sum64(append(settings.Append(nil), state.Metadata...)),
		partDiskGrant:  xxhash.Sum64(withGrant.Append(nil)),
		partLocks:      xxhash.Sum64(state.Blocks.Append(nil)),
		partScripts:    xxhash.Sum64(state.Scripts),
		partFeeds:      xxhash.Sum64(append(wire.AppendUint(nil, state.Feeds.Head, state.Feeds.Tail), state.Feeds.Inboxes...)),
		partStream:     stream,
		partRequestIDs: requestIDs,
	}
}
