package values

import (
	"slices"
)

// A change writes anew each record that it falls in, and the old copy stays until a compaction frees it. From clustermap.Level5
// the disk meter counts that. Replicas differ in their encodings, so a record counts as on the replica where it is largest.

const (
	// A call may rewrite freeRewriteBytes and remove freeRemovalBytes of names for nothing, so small writes and deletes need no grant.
	freeRewriteBytes, freeRemovalBytes = 512, 4 * kibibyte
	// SmallRewriteBytes is too little to matter if several primaries give it away, so it counts once and not at bufferedWeight.
	SmallRewriteBytes = 64 * kibibyte
	// A key is hot if one of its partition's last hotEntries has changed it. A flush writes only the latest copy of its record, and of a string's end.
	hotEntries = 8
)

// keyRewrites is what one key has added to the meter. It is taken off again if the call deletes the key.
type keyRewrites struct {
	bytes            int64
	hasRecord, isHot bool
	// pieces has the numbers, plus one, of the latest that were counted.
	next   uint8
	pieces [8]uint32
}

// rewriteCharge is the part of the charge that is for rewrites and tombstones.
func (d *diskMeter) rewriteCharge() int64 {
	if !d.chargesRewrites {
		return 0
	}
	bytes := d.rewritten + d.named + max(d.removed-freeRemovalBytes, 0) - max(d.carried-d.buffered, 0) - freeRewriteBytes
	return max(bytes, 0) + (bufferedWeight-1)*max(bytes-SmallRewriteBytes, 0)
}

// RewriteCharge is the part of DiskCharge that adds no data. It is a bound: changes to one record may reach the disk as one.
func (tx *Tx) RewriteCharge() int64 { return tx.meter.disk.rewriteCharge() }

func (k *Key) chargeRewrite(bytes int64) {
	k.rewrites.bytes += bytes
	k.tx.meter.disk.rewritten += bytes
}

// chargeRecord precedes the first change to a value. Only a call's first key can be hot, which bounds the records that are.
func (k *Key) chargeRecord() {
	disk := &k.tx.meter.disk
	isFirst := !disk.hasChanged
	k.rewrites.hasRecord, disk.hasChanged, disk.chargesRewrites = true, true, k.tx.Settings().Level >= sinceRewritesDrawOnGrant
	if !k.exists() {
		return
	}
	k.chargeRewrittenName()
	bytes := k.largestRecord()
	k.rewrites.isHot = isFirst && k.tx.Version()-k.version <= hotEntries && !k.tx.IsUnderLock()
	if !k.rewrites.isHot || bytes > longestUncut {
		k.chargeRewrite(bytes)
	}
}

// chargeRewrittenName is never taken back, since a tombstone has the name too.
func (k *Key) chargeRewrittenName() {
	if !k.nameRewritten {
		k.nameRewritten = true
		k.tx.meter.disk.named += int64(len(k.name()))
	}
}

// largestRecord is about the most of a value that any replica writes with its header.
func (k *Key) largestRecord() int64 {
	switch {
	case k.kind == TypeString:
		return k.textRecordCost()
	case k.kind == TypeList && k.count > fewMembers: // see chargePush
		return 0
	case k.kind == TypeList: // even a short one may end in a bundle that is full of popped elements
		return listCost
	case k.size <= packedCost, k.kind == TypeSet && k.size <= 2*packedCost: // see fitsUnchanged
		return k.size + int64(k.count) + expirySize(k.ExpiringFields(), 0).Bytes
	}
	return 0
}

// chargePiece precedes a change to a chunk, a page or a bundle that holds so many bytes already.
func (k *Key) chargePiece(number uint64, bytes int64) {
	k.touch()
	r := &k.rewrites
	if slices.Contains(r.pieces[:], uint32(number+1)) {
		return
	}
	r.pieces[int(r.next)%len(r.pieces)] = uint32(number + 1)
	r.next++
	if !k.mayHaveWrongSize() { // a call writes each record once
		bytes = min(bytes, max(k.size-r.bytes, 0))
	}
	k.chargeRewrite(bytes)
}

// chargeChunks precedes a change to the bytes [start, stop) of a string. The chunks between its ends count as added data.
func (k *Key) chargeChunks(start, stop int) {
	for _, offset := range [...]int{min(start, k.Len()), max(stop-1, 0)} {
		number := offset / longestUncut
		if k.rewrites.isHot && number == k.Len()/longestUncut {
			continue
		}
		k.chargePiece(uint64(number), int64(min(max(k.Len()-number*longestUncut, 0), longestUncut)))
	}
}

// chargePush precedes the adding of an element to a list. A long one rewrites a bundle then, and none as it shrinks.
func (k *Key) chargePush() {
	if k.touch(); k.count > fewMembers && !k.rewrites.isHot {
		k.chargePiece(0, listCost)
	}
}

// chargeMove precedes an edit that moves a range of a list's elements to other records.
func (k *Key) chargeMove(start, stop int) {
	if k.tx.Settings().Level < sinceRewritesDrawOnGrant {
		return
	}
	var bytes int64
	for element := range k.List().Range(start, stop) {
		bytes += int64(len(element))
	}
	clear(k.rewrites.pieces[:]) // the edit renumbers the elements
	k.chargePiece(uint64(k.count), bytes)
}

// chargeRemoval is chargeChange for a member that is removed. Its tombstone repeats its name.
func (k *Key) chargeRemoval(nameBytes int) {
	k.chargeChange(nameBytes)
	k.tx.meter.disk.removed += Size{1, int64(nameBytes)}.DiskBytes()
}
