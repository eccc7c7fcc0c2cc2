package control

import (
	"slices"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// Offer is what a node tells controllers that have lost the map, so that they can rebuild it.
type Offer struct {
	// Registration is the one with which the process started. Its PeerMarks also have those heard since.
	Registration Registration
	// Running is the process's incarnation, if it has been welcomed.
	Running clustermap.Member
	// Welcomed names the map in which the process was given that incarnation.
	Welcomed clustermap.Stamp
	// Stamp names the newest map that the node has acted on. It is zero if the folder is blank.
	Stamp clustermap.Stamp
	// Map is the newest whole map that the node has, unless the controllers have been given one as new.
	Map *clustermap.Delta `cbor:",omitempty"`
	// Copies lists the partitions of which the node may hold data, each with its epoch in that map.
	Copies []HeldCopy
	// Users are those of the node's newest whole map, which may have changes that the controllers' best one lacks.
	Users *HeldUsers `cbor:",omitempty"`
}

// HeldUsers are a map's users, with the history that led to them.
type HeldUsers struct {
	Users   clustermap.Users
	History clustermap.History
}

// UsersHeldIn returns nil for a map whose users have never been set, or can have no origins.
func UsersHeldIn(m *clustermap.Map) *HeldUsers {
	if m.Level < clustermap.Level5 || m.Users.Changed == 0 {
		return nil
	}
	return &HeldUsers{m.Users, m.History()}
}

// HeldCopy is a partition that a node holds.
type HeldCopy struct {
	Partition clustermap.PartitionID `cbor:"1,keyasint,omitempty"`
	Epoch     clustermap.Epoch       `cbor:"2,keyasint,omitempty"`
}

// Holdings is what a node knows, from which it makes an Offer.
type Holdings struct {
	// Map is the one in use or, before the welcome, the saved one. It is the zero Map if there is neither.
	Map *clustermap.Map
	// Running is zero before the welcome.
	Running clustermap.Member
	// Stored lists the partitions that the folder had data of at the start.
	Stored []clustermap.PartitionID
	// PeerMarks are those that a running process has heard.
	PeerMarks []PeerMark
}

// Offer describes h to controllers whose best map so far is the one that best names.
func (h Holdings) Offer(registration Registration, best clustermap.Stamp) *Offer {
	offer := &Offer{Registration: registration, Running: h.Running, Stamp: registration.Stamp(), Users: UsersHeldIn(h.Map)}
	if h.Map.Created() && (h.Map.Cluster != best.Cluster || h.Map.Version > best.Version) {
		offer.Map = h.Map.Since(0)
	}
	if h.Running.Node == 0 {
		for _, id := range h.Stored {
			held := HeldCopy{Partition: id}
			if int(id) < len(h.Map.Partitions) {
				held.Epoch = h.Map.Partitions[id].Epoch
			}
			offer.Copies = append(offer.Copies, held)
		}
		return offer
	}
	offer.Registration.PeerMarks = slices.Concat(registration.PeerMarks, h.PeerMarks)
	if h.Map.Created() {
		offer.Stamp = h.Map.Stamp()
	}
	for _, p := range h.Map.Partitions {
		if _, assigned := p.Replica(h.Running.Node); assigned {
			offer.Copies = append(offer.Copies, HeldCopy{p.ID, p.Epoch})
		}
	}
	return offer
}
