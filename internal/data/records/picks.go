package records

// Picks that lie far apart each take a scan of their own. This file reads many of them in one wait for the disk.

const (
	// leastPickedTogether is the number of ranks from which that is worth a snapshot.
	leastPickedTogether = 4
	// One wait takes this many scans and ranks at most.
	mostPickScans, mostPickedTogether = 256, 8192
)

// A pickScan passes over part of a family, whose first record has a known rank, to find some ranks in it.
type pickScan struct {
	keys      Span
	firstRank int
	ranks     []int
}

// visitRanksOnDisk is VisitRanks for an indexed family that is not in memory.
func (tx *Tx) visitRanksOnDisk(x *rankIndex, whole Span, size Extent, ranks []int, visit func(i int, key, value []byte)) {
	s := tx.partition.store
	together := int(min(s.MostLoadedBytes()/(size.Bytes/int64(size.Count)+1)+1, mostPickedTogether))
	for next := 0; next < len(ranks); {
		scans := tx.planPicks(x, whole, ranks[next:min(next+together, len(ranks))])
		source := tx.Capture(Span{scans[0].keys.From, scans[len(scans)-1].keys.To})
		var picked []byte
		var passed int
		tx.load(func() { picked, passed = readPicks(source, scans) })
		if picked == nil {
			panic(ErrMissingElements)
		}
		tx.earnScanCache(whole, size, passed)
		for ; len(picked) > 0; next++ {
			var key, value []byte
			key, value, picked = nextRecord(picked)
			tx.StepOver(len(key) + len(value))
			visit(next, key, value)
		}
	}
}

// planPicks returns the scans for the first of some ranks.
func (tx *Tx) planPicks(x *rankIndex, whole Span, ranks []int) (scans []pickScan) {
	for len(ranks) > 0 && len(scans) < mostPickScans {
		count := x.endOfRun(ranks, 0)
		keys, firstRank := x.narrow(whole, ranks[0], ranks[count-1])
		scans, ranks = append(scans, pickScan{keys, firstRank, ranks[:count]}), ranks[count:]
		tx.Step(4)
	}
	return scans
}

// readPicks consumes source, off the core. It returns a copy of the record at each rank, or nil if one is missing, and what finding them has cost.
func readPicks(source *RangeSnapshot, scans []pickScan) (picked []byte, passed int) {
	defer source.Close()
	for _, scan := range scans {
		rank, left := scan.firstRank, scan.ranks
		source.Scan(scan.keys, func(key, value []byte) bool {
			for ; len(left) > 0 && left[0] == rank; left = left[1:] {
				picked = appendRecord(picked, key, value)
			}
			rank++
			return len(left) > 0
		})
		if len(left) > 0 {
			return nil, passed
		}
		passed += scanStartSteps + rank - scan.firstRank
	}
	return picked, passed
}
