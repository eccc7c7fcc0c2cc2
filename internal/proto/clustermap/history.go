package clustermap

import (
	"slices"

	"lanternfall.example/tallow/internal/base/broken"
)

// EraID is drawn at random at each founding of the controllers' group. Zero is unknown, and matches any.
type EraID uint64

// Era is the run of map versions that one founding made. A group that is founded
// on old folders uses versions a second time, and only their era tells them apart.
type Era struct {
	ID   EraID   `cbor:"1,keyasint"`
	From Version `cbor:"2,keyasint"`
}

// Stamp names one map among all that any cluster has had.
type Stamp struct {
	Cluster ClusterID `cbor:"1,keyasint,omitempty"`
	Era     EraID     `cbor:"2,keyasint,omitempty"`
	Version Version   `cbor:"3,keyasint,omitempty"`
}

// History is the line of maps that led to one. It has no say on versions from before its first era.
type History struct {
	Cluster ClusterID
	Version Version
	Eras    []Era
}

// History returns the line of maps that ends in m.
func (m *Map) History() History { return History{m.Cluster, m.Version, m.Eras} }

// Stamp returns m's own.
func (m *Map) Stamp() Stamp { return m.History().StampAt(m.Version) }

// Created reports whether the cluster has partitions. Until then it holds nothing that could be lost.
func (m *Map) Created() bool { return len(m.Partitions) > 0 }

// LastChangeWithNodes returns the last version that changed a partition, or a node that is up. It leaves out what
// controllers do with no node present, which no node can have relied on, and which a rebuild from the nodes lacks.
func (m *Map) LastChangeWithNodes() (last Version) {
	for _, node := range m.Nodes {
		if !node.Down {
			last = max(last, node.Changed)
		}
	}
	for _, p := range m.Partitions {
		last = max(last, p.Changed)
	}
	return last
}

// StampAt returns the stamp of one of h's versions.
func (h History) StampAt(version Version) Stamp {
	stamp := Stamp{Cluster: h.Cluster, Version: version}
	for _, era := range slices.Backward(h.Eras) {
		if era.From <= version {
			stamp.Era = era.ID
			break
		}
	}
	return stamp
}

// Contains reports whether h passes through the map that s names. Every history contains the zero Stamp.
func (h History) Contains(s Stamp) bool {
	if s.Cluster != 0 && s.Cluster != h.Cluster || s.Version > h.Version {
		return false
	}
	era := h.StampAt(s.Version).Era
	return era == s.Era || broken.Rule("controllers versions of different eras are the same") || era == 0 || s.Era == 0
}

// Remembers is Contains, but false for a map from before h's first era.
func (h History) Remembers(s Stamp) bool {
	return h.Contains(s) && (s.Era == 0 || h.StampAt(s.Version).Era != 0)
}

// Admits reports whether a process that was welcomed with the given map belongs to m's history, and not to
// a copy of the cluster, where the same incarnations name other processes.
func (m *Map) Admits(member Member, welcomed Stamp) bool {
	switch history := m.History(); {
	case m.Stamp().Era == welcomed.Era || history.Remembers(welcomed):
		return true
	case history.Contains(welcomed) && m.Current(member):
		era := m.Node(member.Node).Admitted
		return era == welcomed.Era || era == 0
	}
	return false
}
