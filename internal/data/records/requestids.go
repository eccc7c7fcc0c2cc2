package records

import (
	"github.com/cockroachdb/pebble/v2"

	"lanternfall.example/tallow/internal/data/idtable"
)

// RequestIDs returns the partition's request-ID table, which Install, Drop and Tx.ReplaceHome replace.
//
// The table is outside the Tx: a rollback leaves it alone, and the next cut of a layer saves it
// with the committed position. So an entry records an ID only when it will end without another pause.
// It may age the table earlier, since its replay would age it no further.
func (p *Partition) RequestIDs() *idtable.Table {
	if p.requestIDs == nil {
		p.requestIDs = p.store.mustOpenRequestIDs(p.state.Home)
	}
	return p.requestIDs
}

func (s *Store) mustOpenRequestIDs(a Area) *idtable.Table {
	table, err := s.openRequestIDs(a)
	s.Check(err)
	return table
}

func (s *Store) openRequestIDs(a Area) (*idtable.Table, error) {
	return idtable.Open(s.requestIDs, requestIDReader{s.db, a})
}

// LoadRequestIDs brings a span of the request-ID table's keys into Pebble's cache, then calls done on the core.
func (p *Partition) LoadRequestIDs(from, to []byte, done func()) {
	s, keys := p.store, p.state.Home.someRequestIDs(from, to)
	s.loaders.add(func() {
		s.touchBlocks(keys)
		s.post(done)
	})
}

func (a Area) someRequestIDs(from, to []byte) Span {
	return Span{a.RequestIDKey(nil, from), a.RequestIDKey(nil, to)}
}

// requestIDReader shows a request-ID table the records that it has in Pebble.
type requestIDReader struct {
	source pebble.Reader
	area   Area
}

func (r requestIDReader) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	return scanDisk(r.source, r.area.someRequestIDs(from, to), func(key, value []byte) bool {
		return visit(NameOfListedKey(key), value)
	})
}

// requestIDWriter adds a request-ID table's changes to the partition's layer.
type requestIDWriter struct{ *Partition }

func (w requestIDWriter) Put(key, value []byte) {
	buffer := &w.store.writeback.key
	*buffer = w.state.Home.RequestIDKey((*buffer)[:0], key)
	w.openLayer().add(*buffer, Present(value))
}

func (w requestIDWriter) DeleteRange(from, to []byte) {
	l := w.openLayer()
	l.cleared = append(l.cleared, w.state.Home.someRequestIDs(from, to))
	w.store.reclaimer.uncounted = true
	signal(w.store.writeback.changed) // the next flush decides on reclaiming
}
