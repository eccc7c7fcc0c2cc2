package replog

import "cmp"

// Capacity is the space on a node's disk and in its memory, in bytes.
type Capacity struct {
	// Growth is how much more data it can take. Writes that may add data are refused while it is negative.
	Growth int64
	// Spare adds the space that is kept for the work of deleting. It is negative only if the disk is wholly full.
	Spare int64
	// SortedSet is the largest that it can load without evicting a board that is being written, or 0 if it has no such board.
	SortedSet int64
	// Node names the one whose Growth this is. It is not sent, since the receiver knows it.
	Node string
}

// LowerTo makes c what both of two nodes have.
func (c *Capacity) LowerTo(other *Capacity) {
	if other.Growth < c.Growth {
		c.Growth, c.Node = other.Growth, other.Node
	}
	c.Spare = min(c.Spare, other.Spare)
	c.SortedSet = min(cmp.Or(c.SortedSet, other.SortedSet), cmp.Or(other.SortedSet, c.SortedSet))
}

// A DiskClaim is the disk space that a write asks of each of its replicas.
type DiskClaim struct {
	Bytes int64
	// Frees says that the write is a removal, which may use the Spare space.
	Frees bool
}
