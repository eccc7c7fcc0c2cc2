package failover

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// SourceMap is what a standby needs of its source's map.
type SourceMap struct {
	// Settings has all but the nodes and partitions.
	Settings *clustermap.Delta
	Routes   *clustermap.Source
	// resumed has each partition's [clustermap.Partition.Resumed]. Only the director needs it, so it is not logged.
	resumed []clustermap.Position
}

// SourceMapOf sums up the map of a cluster that has been created.
func SourceMapOf(m *clustermap.Map) *SourceMap {
	settings := m.Since(0)
	settings.Nodes, settings.Partitions, settings.RollCall = nil, nil, nil
	own := &m.Standby
	settings.Users, settings.Standby = &m.Users, &clustermap.Standby{Role: own.Role, Term: own.Term, Peer: own.Peer, Seeds: own.Seeds, Promotion: own.Promotion, Untold: own.Untold}
	routes := &clustermap.Source{Version: m.Version, Generation: m.Generation(), Clock: m.LoggedClock(), Hold: m.ResendHold()}
	for _, node := range m.Nodes {
		routes.PeerAddrs = append(routes.PeerAddrs, node.PeerAddr)
	}
	var changed clustermap.Version
	resumed := make([]clustermap.Position, len(m.Partitions))
	for _, p := range m.Partitions {
		holders := []clustermap.NodeID{p.Primary().Node}
		for _, node := range replicaNodes(p) {
			if node != holders[0] {
				holders = append(holders, node)
			}
		}
		routes.Holders, changed = append(routes.Holders, holders), max(changed, p.Changed)
		if p.Resumed.Epoch.Generation() == p.Epoch.Generation() { // an earlier one may be from before it took another cluster's logs
			resumed[p.ID] = p.Resumed
		}
	}
	routes.Layout = m.History().StampAt(changed)
	return &SourceMap{Settings: settings, Routes: routes, resumed: resumed}
}

// hasGoneBack reports whether the source lacks a map or an entry that the standby has followed. Its positions may then name other entries.
func (s *SourceMap) hasGoneBack(followed *clustermap.Source) bool {
	history := clustermap.History{Cluster: s.Settings.Cluster, Version: s.Settings.To, Eras: s.Settings.Eras}
	return followed != nil && (followed.WentBack || !history.Contains(followed.Layout))
}

// hasResumedShortOf reports whether some partition has gone on from a log that lacked an entry of the instant.
// Unlike a short log, that shows however much it has logged since.
func (s *SourceMap) hasResumedShortOf(instant *clustermap.Cut) bool {
	if instant == nil || len(instant.Ends) != len(s.resumed) {
		return false
	}
	for p, held := range instant.Ends {
		if resumed := s.resumed[p]; held.Epoch < resumed.Epoch && isShorter(resumed, held) {
			return true
		}
	}
	return false
}

// isShorter reports whether a later log has lost entries. Within a generation, nothing that has committed is ever given up.
func isShorter(later, held clustermap.Position) bool {
	return later.Epoch.Generation() == held.Epoch.Generation() && later.Seq < held.Seq
}

// hasStopped reports whether a standby keeps its instant until an operator decides, since its source has lost entries.
func hasStopped(m *clustermap.Map) bool { return m.Standby.Source != nil && m.Standby.Source.WentBack }

var errSourceWentBack = errors.New("the source has gone back to old folders; promote this cluster, or run `tallow standby follow --accept-data-loss` to copy everything anew")

var errSourceIsNewer = errors.New("the source has a higher feature level; upgrade the standby first")

// ErrSucceeded says that a standby has no place to take, since its source has given that to another.
var ErrSucceeded = errors.New("another cluster has taken the source's place")

// CheckSource says why a standby must take nothing more from the cluster at its source's addresses, if that is so.
func CheckSource(m *clustermap.Map, source *SourceMap) error {
	switch theirs := source.Settings.Standby; {
	case source.Settings.Cluster != m.Standby.Peer:
		return errors.New("another cluster answers at the source's addresses")
	case (theirs.Role == clustermap.Follows || theirs.Role == clustermap.Replaced) && theirs.Peer != m.Cluster:
		return fmt.Errorf("%w; run `tallow standby follow %s`, or `tallow standby forget` to serve this copy on its own", ErrSucceeded, strings.Join(theirs.Seeds, ","))
	case source.Settings.Level > m.Level:
		return errSourceIsNewer
	case source.hasGoneBack(m.Standby.Source):
		return errSourceWentBack
	case theirs.Role == clustermap.Follows:
		return errors.New("the source is a standby too; if a switch was interrupted, run its `tallow standby promote` again")
	}
	return nil
}

func isWorthAdopting(m *clustermap.Map, source *SourceMap) bool {
	return CheckSource(m, source) == nil && (m.Standby.Source == nil || m.Standby.Source.Version < source.Routes.Version)
}

// adopt takes over the source's routes, and the settings that its clients rely on. Nodes, copies and the home stay the standby's own.
func (e *edit) adopt(source *SourceMap) {
	if !isWorthAdopting(e.Map, source) {
		return
	}
	standby, settings := e.changeStandby(), source.Settings
	standby.Source, standby.Term, standby.Untold = source.Routes, settings.Standby.Term, without(settings.Standby.Untold, e.Map.Cluster)
	if e.Map.Level >= clustermap.Level7 && len(settings.Controllers) > 0 {
		standby.Seeds = settings.Controllers
	}
	e.Map.IDRetention, e.Map.Events, e.Map.Hot = settings.IDRetention, settings.Events, withoutEdges(settings.Hot)
	if own, users := e.Map.Users, *settings.Users; !bytes.Equal(own.Table, users.Table) || own.OwnPassword != users.OwnPassword {
		users.Changed = own.Changed
		_ = e.setUsers(users, 0) // the source's controllers have accepted them
	}
}

// withoutEdges keeps each slot's keys and number of edges. A standby gets the edges once it is promoted.
func withoutEdges(slots []*clustermap.HotSlot) (kept []*clustermap.HotSlot) {
	for _, hot := range slots {
		if hot.Manual || hot.Wanted > 0 {
			kept = append(kept, &clustermap.HotSlot{Slot: hot.Slot, Keys: slices.Clone(hot.Keys), Wanted: hot.Wanted, Manual: hot.Manual})
		}
	}
	return kept
}
