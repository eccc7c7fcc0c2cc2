package users

import (
	"bytes"
	"slices"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// An Edition is the cluster's users as they travel between processes.
type Edition struct {
	clustermap.Users
	// Era is that of a map that has them. Controllers on old folders use versions again, but never an era.
	// Zero stands for the era of the edition that it replaces.
	Era clustermap.EraID
	// Partial says that it has only the user who asked for it.
	Partial bool
}

// EditionOf returns a map's users.
func EditionOf(m *clustermap.Map) Edition { return Edition{Users: m.Users, Era: m.Stamp().Era} }

// Stamp names the edition.
func (e Edition) Stamp() clustermap.Stamp { return clustermap.Stamp{Era: e.Era, Version: e.Changed} }

// IsNewsTo reports whether a process with the given edition may lack a change that e has.
func (e Edition) IsNewsTo(have clustermap.Stamp) bool {
	return have.Era != e.Era || have.Version < e.Changed
}

func (e Edition) hasSameUsers(other Edition) bool {
	return e.Partial == other.Partial && bytes.Equal(e.Table, other.Table) &&
		slices.EqualFunc(e.Origins, other.Origins, func(a, b clustermap.UserOrigin) bool { return a.Made == b.Made })
}

// Encode returns what a process needs to enforce the users.
func (e Edition) Encode() []byte {
	encoded := wire.AppendBytes(wire.AppendUint(nil, uint64(e.Changed)), e.Table)
	encoded = wire.AppendUint(encoded, uint64(e.Era), uint64(len(e.Origins)))
	for _, origin := range e.Origins {
		encoded = wire.AppendUint(encoded, uint64(origin.Made.Era), uint64(origin.Made.Version))
	}
	if e.Partial {
		return append(encoded, 1)
	}
	return append(encoded, 0)
}

// DecodeEdition reads what Encode wrote, and keeps no reference to it.
func DecodeEdition(encoded []byte) (e Edition, err error) {
	in := wire.NewReader(encoded)
	e.Changed, e.Table = clustermap.Version(in.Uint()), bytes.Clone(in.Bytes())
	e.Era, e.Origins = clustermap.EraID(in.Uint()), make([]clustermap.UserOrigin, in.Count())
	for i := range e.Origins {
		e.Origins[i].Made = clustermap.Stamp{Era: clustermap.EraID(in.Uint()), Version: clustermap.Version(in.Uint())}
	}
	e.Partial = in.Uint() == 1
	return e, in.Err()
}
