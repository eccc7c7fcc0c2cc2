package clustermap

import "slices"

// RollCall lists the nodes that the controllers have not heard since their group was founded. If that group
// runs on copies of another's folders, these addresses are the original's, and must not be given to clients.
type RollCall struct {
	// Changed is the map version that last changed this value.
	Changed Version
	Absent  []Absence `cbor:",omitempty"`
}

// Absence is a node that has not been heard since the founding at which After was the last incarnation.
type Absence struct {
	Node  NodeID      `cbor:"1,keyasint"`
	After Incarnation `cbor:"2,keyasint"`
}

// Find returns a node's absence, if it has one.
func (r *RollCall) Find(node NodeID) (Absence, bool) {
	i := slices.IndexFunc(r.Absent, func(a Absence) bool { return a.Node == node })
	if i < 0 {
		return Absence{}, false
	}
	return r.Absent[i], true
}

// Hides reports whether self must keep a node's address from its clients. A process that
// ran before the founding is no copy, so a restart of the controllers alone hides nothing.
func (m *Map) Hides(self, node NodeID) bool {
	absence, absent := m.RollCall.Find(node)
	return absent && m.Node(self).Incarnation > absence.After
}
