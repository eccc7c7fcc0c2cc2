package clustermap

import "lanternfall.example/tallow/internal/base/wire"

// A DiskGrant is how many bytes a partition's writes may still store, beyond what they carry. From Level4
// on its primary logs one, and every replica draws it down alike.
type DiskGrant struct {
	// Given is false until the partition's first grant. Nothing is refused before that.
	Given bool
	// Growth is for calls that may add data, and Spare for the others. Every call draws on both.
	Growth, Spare int64
	// StoppedAt is the entry that has exceeded the grant, or from Level5 a script that has met a limit, or zero. No write
	// runs after that entry, until a grant that names it here.
	StoppedAt Seq
}

// Append appends a grant that has been given.
func (g DiskGrant) Append(dst []byte) []byte {
	return wire.AppendUint(dst, uint64(g.Growth), uint64(g.Spare), uint64(g.StoppedAt))
}

// ReadDiskGrant reads what Append wrote.
func ReadDiskGrant(in *wire.Reader) DiskGrant {
	return DiskGrant{Given: true, Growth: int64(in.Uint()), Spare: int64(in.Uint()), StoppedAt: Seq(in.Uint())}
}
