package values

// The meter also counts what a call adds to the disk, in logical sizes like the rest. Changes in memory reach the disk
// only with the commit, so the caller checks those once, at the end. A job writes at once, so it is stopped at the limit.

// bufferedWeight is what a byte counts that is written from memory. A job can wait for disk space and a flush
// cannot, so such a byte must fit even if the primaries on all of a partition's nodes give away the same space.
const bufferedWeight = 3

type diskMeter struct {
	// buffered is the bytes added in memory, and streamed those written by jobs.
	buffered, streamed int64
	// carried is the part of buffered that is free, since the call's entry is as large.
	carried int64
	// rewritten is the bytes of values that are written anew, named those of their keys, and removed those of members' tombstones.
	// See diskmeter_rewrites.go.
	rewritten, named, removed int64
	// hasChanged says that the call has changed a key, and chargesRewrites that its level counts those three.
	hasChanged, chargesRewrites bool
	// rebuilt is the most that the call's edits within lists have jobs write, on average. Edits that cannot add up to
	// a rewrite of the longest of those lists are left to the primary, which admits them only if that fits.
	rebuilt, longestList int64

	limited bool
	limit   int64
}

func (d *diskMeter) charge() int64 {
	charge := bufferedWeight*max(d.buffered-d.carried, 0) + d.streamed + d.rewriteCharge()
	if d.rebuilt >= d.longestList {
		charge += d.rebuilt
	}
	return charge
}

func (d *diskMeter) allows(streamed int64) bool { return !d.limited || d.charge()+streamed <= d.limit }

// Carry exempts so much of what the call stores from its DiskCharge.
func (tx *Tx) Carry(carried Size) { tx.meter.disk.carried = carried.DiskBytes() }

// LimitDisk has the Tx refuse to run a job that would take its DiskCharge past a limit.
func (tx *Tx) LimitDisk(limit int64) { tx.meter.disk.limited, tx.meter.disk.limit = true, limit }

// DiskCharge is the disk space that the call needs. After a refusal it includes the job that was refused.
func (tx *Tx) DiskCharge() int64 { return tx.meter.disk.charge() }

// ExceedsDiskLimit reports whether the call must be rolled back for its DiskCharge.
func (tx *Tx) ExceedsDiskLimit() bool { return !tx.meter.disk.allows(0) }

// ChargeDisk counts bytes that the caller will store with the call, outside any key.
func (tx *Tx) ChargeDisk(bytes int) { tx.meter.disk.buffered += int64(bytes) }

// chargeBuffered precedes the adding of elements in memory.
func (k *Key) chargeBuffered(added Size) {
	k.chargeName()
	k.tx.meter.disk.buffered += added.DiskBytes()
}

// chargeStreamed counts what a job writes to the key, and may refuse the call.
func (k *Key) chargeStreamed(result Size) {
	k.chargeName()
	disk := &k.tx.meter.disk
	disk.streamed += result.DiskBytes()
	if !disk.allows(0) {
		panic(Refusal{DiskLimit, disk.limit})
	}
}

// chargeName counts the name of a key that the call creates.
func (k *Key) chargeName() {
	if !k.nameCharged && !k.exists() {
		k.tx.meter.disk.buffered += int64(len(k.name()))
		k.rewrites.hasRecord = true // all of it is added data
	}
	k.nameCharged = true
}

// chargeDiskForCopy precedes a copy to a key that has been deleted.
func (k *Key) chargeDiskForCopy(destination *Key) {
	size := k.Size().Plus(expirySize(k.ExpiringFields(), 0))
	streams := k.StreamsCopy()
	if k.mayHaveWrongSize() && (!streams || k.tx.meter.disk.limited) {
		size = k.measureList()
	}
	if streams {
		destination.chargeStreamed(size)
	} else {
		destination.chargeBuffered(size)
	}
}
