package wal

import (
	"cmp"
	"fmt"
	"slices"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/repl/replica"
)

// recover rebuilds the index from the files. It changes them only after all have proved sound.
func (l *Log) recover(scribe *scribe) (*janitor, error) {
	files, err := l.folder.openAll()
	if err != nil {
		return nil, err
	}
	slices.SortFunc(files, func(a, b *file) int { return cmp.Compare(b.number, a.number) })
	chain, err := followChain(files)
	if err != nil {
		return nil, err
	}
	lastData, mends, err := l.replayChain(chain)
	if err != nil {
		return nil, err
	}
	l.recovered = map[clustermap.PartitionID]replica.History{}
	for id, p := range l.index.occupied() {
		l.recovered[id] = p.history()
	}

	// A killed process may have renamed a file without syncing the folder.
	if err := l.folder.handle.Sync(); err != nil {
		return nil, err
	}
	if err := scribe.writeMends(mends); err != nil {
		return nil, fmt.Errorf("mend the log: %w", err)
	}
	janitor := &janitor{log: l, next: 1}
	if len(l.segments) > 0 {
		last := l.lastSegment()
		if err := scribe.resume(last, lastData); err != nil {
			return nil, fmt.Errorf("resume log segment %d: %w", last.number, err)
		}
		l.mark = last.markAt(last.size)
		l.begun, l.durable = l.mark, l.mark
		janitor.next = last.number + 1
	}
	// Spares lose their names, and so their salts, since one may hold part of a
	// torn first write. The newest goes first, which keeps the chain whole.
	for _, f := range files {
		if slices.Contains(chain[:len(l.segments)], f) {
			continue
		}
		if err := l.folder.rename(f, freeName()); err != nil {
			return nil, err
		}
		dispose := janitor.recycle
		if !l.folder.hasRoom(0) { // the store needs some to open, and only then can keys be deleted
			dispose = l.folder.remove
		}
		if err := dispose(f); err != nil {
			return nil, err
		}
	}
	return janitor, nil
}

// followChain takes files sorted newest first, and returns those in the chain, oldest first.
func followChain(files []*file) ([]*file, error) {
	var chain []*file
	var wanted segmentNumber
	for i, f := range files {
		if i > 0 && f.number != 0 && f.number == files[i-1].number && f.salt != files[i-1].salt {
			return nil, fmt.Errorf("%w: %q and %q are from different logs", ErrCorrupt, files[i-1].name, f.name)
		}
		if f.number != 0 && (i == 0 || f.number == wanted) {
			chain = append(chain, f)
			wanted = f.previous
		}
	}
	if wanted != 0 {
		return nil, fmt.Errorf("%w: segment %d is missing", ErrCorrupt, wanted)
	}
	slices.Reverse(chain)
	return chain, nil
}

// replayChain indexes the files that hold records, which come before the spares,
// and returns the contents of the last of them.
func (l *Log) replayChain(chain []*file) (lastData []byte, mends []mend, err error) {
	var data []byte
	open := false // whether an earlier file stopped short of its end record
	for _, f := range chain {
		if data, err = readWhole(f, data); err != nil {
			return nil, nil, err
		}
		s := &segment{number: f.number, file: f}
		if err := l.replaySegment(s, data); err != nil {
			return nil, nil, err
		}
		var vouched int
		if !s.ended {
			var found []mend
			found, vouched = applyCopies(f, data, s.size)
			mends = append(mends, found...)
			if err := l.replaySegment(s, data); err != nil {
				return nil, nil, err
			}
		}
		switch {
		case s.size < vouched || !s.ended && hasFence(data, f.salt, s.size):
			return nil, nil, fmt.Errorf("%w: %q has a bad record at offset %d, before synced ones", ErrCorrupt, f.name, s.size)
		case open && s.size > 0:
			return nil, nil, fmt.Errorf("%w: a segment before %q is cut short", ErrCorrupt, f.name)
		case s.size == 0 && f.previous != f.number-1:
			return nil, nil, fmt.Errorf("%w: %q has lost its checkpoint", ErrCorrupt, f.name)
		case s.size > 0:
			l.segments = append(l.segments, s)
			lastData, data = data, lastData
		}
		open = open || !s.ended
	}
	return lastData, mends, nil
}

func readWhole(f *file, buffer []byte) ([]byte, error) {
	buffer = slices.Grow(buffer[:0], f.written)[:f.written]
	if count, err := f.reader.ReadAt(buffer, 0); count < len(buffer) {
		return nil, fmt.Errorf("read %q: %w", f.name, err)
	}
	return buffer, nil
}

// replaySegment indexes records up to the end record or the first bad one.
func (l *Log) replaySegment(s *segment, data []byte) error {
	for !s.ended {
		s.size += gapBeforeSeal(data[s.size:], s.file.salt, s.size)
		r := firstRecord(data[s.size:])
		if r == nil || !r.intact(s.file.salt, s.size) {
			break
		}
		if !l.replay(s, r) {
			return fmt.Errorf("%w: %q has a senseless record at offset %d", ErrCorrupt, s.file.name, s.size)
		}
		s.size += len(r)
	}
	return nil
}

// replay indexes the record at s.size, and reports whether it made sense.
func (l *Log) replay(s *segment, r record) bool {
	if (r.kind() == kindCheckpoint) != (s.size == 0) {
		return false
	}
	body, end := r.body(), s.size+len(r)
	switch r.kind() {
	case kindEntries:
		if span := readSpan(&body); body.Err() == nil {
			l.index.of(r.partition()).add(span, s, s.size, end)
			l.lastTime = cmp.Or(int64(body.Uint()), l.lastTime)
		}
	case kindReset:
		l.index.of(r.partition()).reset(s, end)
	case kindMap:
		l.mapVersion = clustermap.Version(body.Uint())
	case kindStore:
		l.store = StoreStamp{Run: body.Uint(), Flush: body.Uint()}
	case kindCheckpoint:
		l.replayCheckpoint(&body)
	case kindEnd:
		s.ended = true
	case kindFence, kindSeal:
	default:
		return false
	}
	return body.Err() == nil
}

// replayCheckpoint drops the entries of each partition that a trimmed segment has changed since.
func (l *Log) replayCheckpoint(body *wire.Reader) {
	l.mapVersion = clustermap.Version(body.Uint())
	lastTouched := make([]segmentNumber, len(l.index.partitions))
	for body.Len() > 0 {
		if id, number := body.Uint(), body.Uint(); id < uint64(len(lastTouched)) {
			lastTouched[id] = segmentNumber(number)
		}
	}
	for id, p := range l.index.occupied() {
		if p.lastTouched != lastTouched[id] {
			p.runs = nil
		}
	}
}
