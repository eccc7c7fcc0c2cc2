package records

// This file reads the records of one collection in order, from its scan cache if it has one.

// Extent is the size of a whole collection. One of a single element, as a string is, gets no scan cache.
type Extent struct {
	Count int
	Bytes int64
}

// ScanCollection is Scan for part of a collection. Scanning one often makes it cheaper.
func (tx *Tx) ScanCollection(keys Span, size Extent, visit func(key, value []byte) bool) {
	if m := tx.scanCacheForScan(keys); m != nil {
		o := newOverlay(tx.ownChanges(nil, keys))
		counted := func(key, value []byte) bool {
			tx.StepOver(len(key) + len(value))
			return visit(key, value)
		}
		m.scan(keys, func(key, value []byte) bool { return o.offer(key, value, counted) })
		o.finish(counted)
		return
	}
	passed := 0
	tx.Scan(keys, func(key, value []byte) bool {
		passed++
		return visit(key, value)
	})
	tx.earnScanCache(keys, size, passed)
}

// ScansInMemory reports whether even a short scan of a generation costs less than getting each record.
func (tx *Tx) ScansInMemory(g Generation) bool {
	m := tx.partition.scanCaches[g]
	return m != nil && m.complete
}

// A Reader is a span of records at one instant. It outlives its Tx, and must be closed.
// Unless it is a RangeSnapshot, it must be read on the core.
type Reader interface {
	// Read visits records until visit returns false, and resumes after that one next time.
	Read(visit func(key, value []byte) bool)
	Close()
}

// ReadCollection returns a span of a collection, which has count records, as this Tx sees it now.
func (tx *Tx) ReadCollection(keys Span, count int, size Extent) Reader {
	s := tx.partition.store
	if m := tx.scanCacheForScan(keys); m != nil && len(tx.ownChanges(nil, keys)) == 0 {
		runs, shared := m.share(keys)
		if scanCaches := &s.memory.scanCaches; s.memory.fitsScanCache(scanCaches.viewedBytes.Load() + shared) {
			scanCaches.viewedBytes.Add(shared)
			return &scanCacheReader{scanCaches, runs, shared}
		}
	}
	tx.earnScanCache(keys, size, count)
	return tx.Capture(keys)
}

// A scanCacheReader shares blocks that the scan cache copies before it changes them.
type scanCacheReader struct {
	scanCaches *scanCacheSet
	runs       [][]byte
	shared     int64
}

func (r *scanCacheReader) Read(visit func(key, value []byte) bool) {
	for more := true; more && len(r.runs) > 0; {
		if len(r.runs[0]) == 0 {
			r.runs[0], r.runs = nil, r.runs[1:]
			continue
		}
		var key, value []byte
		key, value, r.runs[0] = nextRecord(r.runs[0])
		more = visit(key, value)
	}
}

func (r *scanCacheReader) Close() { r.scanCaches.viewedBytes.Add(-r.shared) }

// LoadThen runs a read of the disk off the core, and then done on it.
func (s *Store) LoadThen(read, done func()) {
	s.loaders.add(func() {
		read()
		s.post(done)
	})
}
