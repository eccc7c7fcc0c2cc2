package values

// recordOverhead is about what a record takes on the disk beside its name and value.
const recordOverhead = 32

// RewriteBytes returns what any change to a key writes anew: its record, which holds all of a packed value, and the
// listing of its expiry, if that moves. It is 0 for an absent key. A key that is not in memory is taken to be packed and long.
func (p *Partition) RewriteBytes(name []byte, movesExpiry bool) (bytes int64, spread bool) {
	l, known := p.peekKey(name)
	named := int64(len(name) + recordOverhead)
	switch {
	case !known:
		return 3*named + longestWhole, false
	case !l.exists() || l.expiredAt(p.State().OwnTime):
		return 0, false
	case movesExpiry && l.expiresAt != 0:
		named *= 3 // the old listing is deleted, and a new one made
	}
	return named + int64(len(l.packed)+len(l.exceptions)), l.spread()
}

// ListCutBytes bounds what is written to remove so many elements from an end of a spread list.
func ListCutBytes(elements int) int64 { return Size{Elements: min(elements, cachedRun)}.DiskBytes() }

// ListRemovalBytes estimates what is written, other than by a job, to remove one or many elements from within a spread list.
// One moves those between it and a near end, or takes an exception, of which many end in a rewrite.
func (p *Partition) ListRemovalBytes(whole Size, one bool) int64 {
	moved := whole.Part(min(nearEnd, whole.Elements/2)).DiskBytes()
	switch {
	case p.Streams(whole):
		return min(moved, int64(p.store.packing.StreamedElements)*streamedElementBytes)
	case one:
		return moved + whole.DiskBytes()/mostExceptions
	}
	return whole.DiskBytes()
}
