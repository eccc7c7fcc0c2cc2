package clustermap

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"
)

// Delta carries what changed between two versions of a map. One whose From is
// zero is a whole map.
type Delta struct {
	Cluster     ClusterID
	From, To    Version
	Level       Level
	IDRetention time.Duration
	Restore     Restore
	Clock       Clock
	ExtraCopies uint8      `cbor:",omitempty"`
	Hot         []*HotSlot `cbor:",omitempty"`
	Home        []string   `cbor:",omitempty"`
	Events      Events     `cbor:",omitzero"`
	Nodes       []*Node
	Partitions  []*Partition
	// Eras and Controllers are set only if an era has begun since From.
	Eras        []Era    `cbor:",omitempty"`
	Controllers []string `cbor:",omitempty"`
	// RollCall is set only if it has changed since From.
	RollCall *RollCall `cbor:",omitempty"`
	// So are Users and Standby.
	Users   *Users   `cbor:",omitempty"`
	Standby *Standby `cbor:",omitempty"`
}

// Errors of Map.Apply.
var (
	ErrForeignCluster = errors.New("the map belongs to another cluster")
	ErrStaleMap       = errors.New("the map is not newer than one already seen")
	ErrMapGap         = errors.New("the map update skips versions")
)

// Since returns what has changed in m after version from.
func (m *Map) Since(from Version) *Delta {
	d := &Delta{
		Cluster: m.Cluster, From: from, To: m.Version, Level: m.Level, IDRetention: m.IDRetention, Restore: m.Restore, Clock: m.Clock,
		ExtraCopies: m.ExtraCopies, Hot: m.Hot, Home: m.Home, Events: m.Events,
	}
	if len(m.Eras) > 0 && m.Eras[len(m.Eras)-1].From > from {
		d.Eras, d.Controllers = m.Eras, m.Controllers
	}
	if m.RollCall.Changed > from {
		d.RollCall = &m.RollCall
	}
	if m.Users.Changed > from {
		d.Users = &m.Users
	}
	if m.Standby.Changed > from {
		d.Standby = &m.Standby
	}
	for _, n := range m.Nodes {
		if n.Changed > from {
			d.Nodes = append(d.Nodes, n)
		}
	}
	for _, p := range m.Partitions {
		if p.Changed > from {
			d.Partitions = append(d.Partitions, p)
		}
	}
	return d
}

// Apply returns the map that d leads to, and leaves m as it is. The zero Map
// accepts a whole map of any cluster.
func (m *Map) Apply(d *Delta) (*Map, error) {
	switch {
	case m.Cluster != 0 && d.Cluster != m.Cluster:
		return nil, ErrForeignCluster
	case d.To <= m.Version:
		return nil, ErrStaleMap
	case d.From > m.Version:
		return nil, ErrMapGap
	}
	nodes, err := merge(m.Nodes, d.Nodes, func(n *Node) int { return int(n.ID) - 1 })
	if err != nil {
		return nil, fmt.Errorf("nodes: %w", err)
	}
	partitions, err := merge(m.Partitions, d.Partitions, func(p *Partition) int { return int(p.ID) })
	if err != nil {
		return nil, fmt.Errorf("partitions: %w", err)
	}
	eras, controllers := m.Eras, m.Controllers
	if len(d.Eras) > 0 {
		eras, controllers = d.Eras, d.Controllers
	}
	return &Map{
		Cluster: d.Cluster, Version: d.To, Level: d.Level, IDRetention: d.IDRetention, Restore: d.Restore, Clock: d.Clock,
		ExtraCopies: d.ExtraCopies, Eras: eras, Controllers: controllers, RollCall: *cmp.Or(d.RollCall, &m.RollCall), Nodes: nodes, Partitions: partitions,
		Users: *cmp.Or(d.Users, &m.Users), Standby: *cmp.Or(d.Standby, &m.Standby), Hot: d.Hot, Home: d.Home, Events: d.Events,
	}, nil
}

// merge returns a copy of old with each changed item, given in order, at its index.
func merge[T any](old, changed []*T, index func(*T) int) ([]*T, error) {
	if len(changed) == 0 {
		return old, nil
	}
	merged := slices.Clone(old)
	for _, item := range changed {
		switch i := index(item); {
		case i < 0 || i > len(merged):
			return nil, ErrMapGap
		case i == len(merged):
			merged = append(merged, item)
		default:
			merged[i] = item
		}
	}
	return merged, nil
}
