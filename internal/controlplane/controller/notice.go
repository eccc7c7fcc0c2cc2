package controller

import (
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// NodeMessage is what a node sends to the leader: a registration, a report or an offer. An empty one asks for a notice.
type NodeMessage struct {
	// Name is that of the sender of Report. Has names its map, and Blank says that this has no partitions.
	Name         string                `cbor:",omitempty"`
	Has          clustermap.Stamp      `cbor:",omitzero"`
	Blank        bool                  `cbor:",omitempty"`
	Offer        *control.Offer        `cbor:",omitempty"`
	Registration *control.Registration `cbor:",omitempty"`
	// Follows repeats the LastIncarnation of the notice that prompted Registration.
	Follows clustermap.Incarnation `cbor:",omitempty"`
	Report  *control.Report        `cbor:",omitempty"`
}

// Notice is what the leader sends to nodes. Followers send nothing of their own but a
// Greeting, so any other notice also shows a way from the leader.
type Notice struct {
	control.Update
	// Has names the leader's map.
	Has             clustermap.Stamp       `cbor:",omitzero"`
	LastIncarnation clustermap.Incarnation `cbor:",omitempty"`
	// Welcomed lists the registrations just granted, by their Boot. Map is then
	// whole. Nodes that start together share one notice, which is encoded once.
	Welcomed map[uint64]clustermap.Member `cbor:",omitempty"`
	Refusal  *Refusal                     `cbor:",omitempty"`
	// Lost is set while the controllers lack the nodes' map. It asks for offers.
	Lost *Lost `cbor:",omitempty"`
	// NoWayBack says that the leader does not hear the node directly on the link that brings this notice.
	NoWayBack bool `cbor:",omitempty"`
	// Greeting comes alone, at the start of a link.
	Greeting *Seating `cbor:",omitempty"`
}

// Lost tells nodes how far a rebuild has come.
type Lost struct {
	// Best names the newest map that has been offered.
	Best clustermap.Stamp
}

// Refusal says why the controllers will not deal with a node.
type Refusal struct {
	Reason string
	// Temporary says that asking again may succeed.
	Temporary bool
	// Removed says that an operator has removed the node.
	Removed bool `cbor:",omitempty"`
	// GivenUp asks a node that has called its folder so to set the data aside, and start again.
	GivenUp bool `cbor:",omitempty"`
}

func (r *Refusal) Error() string { return "the controllers refuse this node: " + r.Reason }
