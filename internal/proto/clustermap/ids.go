// Package clustermap describes a cluster: its nodes, and which of them hold and
// lead each partition. The controllers own the map; nodes and clients keep copies.
package clustermap

import (
	"cmp"
	"fmt"
)

// ClusterID is drawn at random when a cluster's controllers first meet.
type ClusterID uint64

// Version numbers the states of a map, rising with each change.
type Version uint64

// NodeID stands for a node's name. IDs start at 1 and are never reused.
type NodeID uint32

// Incarnation numbers one start of one node's process. The controllers hand
// them out in rising order, from 1, across the whole cluster.
type Incarnation uint64

// PartitionID numbers a partition from 0.
type PartitionID uint16

// Epoch numbers the attempts to lead a partition; each has one leader at most.
// Its upper 32 bits are the generation, which rises only when history is
// rewritten by a forced recovery. A restore carries on from its backup's.
type Epoch uint64

// Generation returns how many times the partition's history has been rewritten.
func (e Epoch) Generation() uint32 { return uint32(e >> 32) }

// NextGeneration returns the first epoch of the following generation.
func (e Epoch) NextGeneration() Epoch { return Epoch(e.Generation()+1)<<32 | 1 }

// Seq numbers the entries of a partition's log from 1.
type Seq uint64

// Position names a log entry. Two logs that hold the same position agree up to it.
// The zero Position is the end of an empty log.
type Position struct {
	Epoch Epoch
	Seq   Seq
}

// Less orders positions by epoch, then by sequence number.
func (p Position) Less(q Position) bool {
	return p.Epoch < q.Epoch || p.Epoch == q.Epoch && p.Seq < q.Seq
}

// Compare is Less for sorting.
func (p Position) Compare(q Position) int {
	return cmp.Or(cmp.Compare(p.Epoch, q.Epoch), cmp.Compare(p.Seq, q.Seq))
}

// KeyVersion is the version of a key last changed at p, less what a restore has added.
// The generation keeps it rising even where a forced recovery reuses sequence numbers.
func (p Position) KeyVersion() uint64 { return uint64(p.Epoch.Generation())<<48 | uint64(p.Seq) }

func (p Position) String() string { return fmt.Sprintf("%d.%d", p.Epoch, p.Seq) }

// Member is one incarnation of one node. The zero Member is nobody.
type Member struct {
	Node        NodeID      `cbor:"1,keyasint,omitempty"`
	Incarnation Incarnation `cbor:"2,keyasint,omitempty"`
}

func (m Member) String() string { return fmt.Sprintf("node%d/%d", m.Node, m.Incarnation) }

// LogPosition names an entry of one partition's log.
type LogPosition struct {
	Partition PartitionID
	Position
}
