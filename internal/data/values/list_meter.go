package values

// Replicas differ in which edit rewrites a list, so the meter charges each its share of that. See list_rewrite.go.

type editMeter struct {
	// searched is what the latest walk from an end of a list has passed.
	searched Size
	// moved is about the most bytes that the call's edits have moved in memory.
	moved int64
	// owed is the visits of the edits that cannot add up to a rewrite yet.
	owed int
}

func (tx *Tx) visitInSearch(size int) {
	searched := &tx.meter.edits.searched
	searched.Elements, searched.Bytes = searched.Elements+1, searched.Bytes+int64(size)
	tx.VisitOne(size)
}

// chargeEdit precedes the insertion or removal of some elements within a range, which a search has just found.
func (k *Key) chargeEdit(elements, start, stop int) {
	distance := min(stop, k.count-start)
	if movesNothing := distance <= min(stop-start, elements); movesNothing {
		return
	}
	shares := elements
	if elements > mostRemovedInPlace {
		shares = editsPerRewrite
	}
	if k.records.Settings.Level >= sinceListRewritesAreMetered && k.mayNeedJob(shares) {
		k.visitForRewrite(shares)
	}
	if distance > max(elements, nearEnd) {
		k.chargeDiskForRewrite(shares)
	} else if distance == stop {
		k.chargeMove(0, stop)
	} else {
		k.chargeMove(start, k.count)
	}
}

// mayNeedJob reports whether the elements that an edit may move, with those of the call's earlier ones, are too many for memory.
func (k *Key) mayNeedJob(shares int) bool {
	edits := &k.tx.meter.edits
	reach := edits.searched
	if otherEndIsNearer := 2*reach.Elements > k.count; otherEndIsNearer {
		reach = k.mendedSize()
	}
	before := edits.moved
	edits.moved += (reach.Bytes + changeCost*int64(reach.Elements)) * int64(shares) / editsPerRewrite
	return k.tx.partition.Streams(Size{reach.Elements, reach.Bytes + before})
}

func (k *Key) visitForRewrite(shares int) {
	edits, size := &k.tx.meter.edits, k.mendedSize()
	whole := max(size.Elements, int(size.Bytes/kibibyte))
	if edits.owed += whole * shares / editsPerRewrite; edits.owed > whole {
		k.tx.Visit(edits.owed)
		edits.owed = 0
	}
}

func (k *Key) chargeDiskForRewrite(shares int) {
	size := k.Size()
	if k.mayHaveWrongSize() {
		size.Bytes = 0
	}
	if size.DiskBytes() <= packedCost {
		return
	}
	disk := &k.tx.meter.disk
	disk.rebuilt += size.DiskBytes() * int64(shares) / editsPerRewrite
	disk.longestList = max(disk.longestList, size.DiskBytes())
	k.chargeStreamed(Size{})
}

// mayHaveWrongSize reports whether the key is a list in a partition that has run release 0.1, and the call has not
// measured it. That release only estimated the bytes of a list that it trimmed, and replicas differ in the result.
func (k *Key) mayHaveWrongSize() bool {
	return k.kind == TypeList && k.records.Settings.LastOldVersion != 0 && !k.measured
}

func (k *Key) measureList() Size {
	size := Size{Elements: k.count}
	for element := range k.List().Range(0, k.count) {
		size.Bytes += int64(len(element))
	}
	return size
}

// mendedSize returns the true size of a list that is about to change, and records it. If that takes
// measuring, the call is charged a whole rewrite, since the primary could not tell whether one fits.
func (k *Key) mendedSize() Size {
	if k.mayHaveWrongSize() {
		k.resize(TypeList, 0, int(k.measureList().Bytes-k.size))
		if k.measured = true; k.tx.partition.Streams(k.Size()) {
			k.chargeDiskForRewrite(editsPerRewrite)
		}
	}
	return k.Size()
}
