package values

import (
	"bytes"
	"slices"

	"lanternfall.example/tallow/internal/data/records"
)

// A change in the middle of a list may move many elements. How many depends on the list's exceptions,
// in which replicas differ, so the meter cannot count them. A Tx therefore moves only a few in memory,
// and beyond that has a job write the whole list anew. The disk keeps each such copy until the call ends.

const (
	// A removal of more than mostRemovedInPlace elements always moves those beside them.
	mostRemovedInPlace = mostExceptions / 4
	// A list that has been written anew takes editsPerRewrite other insertions or removals at least, before any moves it again.
	editsPerRewrite = 32
)

// A listEdit inserts one element, or removes some, or changes nothing.
type listEdit struct {
	inserts bool
	index   int // before which the element goes
	element []byte
	gaps    []int // the ascending indexes to remove
}

// removes must be asked about each index in turn.
func (e *listEdit) removes(index int) bool {
	if len(e.gaps) == 0 || e.gaps[0] != index {
		return false
	}
	e.gaps = e.gaps[1:]
	return true
}

// rewrite makes an edit, and leaves no exception among count elements at one end. An insertion must be next to them.
func (l spreadList) rewrite(end End, count int, edit listEdit) {
	if !l.moveInMemory(end, count, edit) {
		l.rebuild(edit)
	}
}

// moveInMemory is rewrite, unless these elements are too many, or the Tx's moves would then hold too much.
// Elements that move again mostly overwrite their own changes, so a run of edits near one end needs no job.
func (l spreadList) moveInMemory(end End, count int, edit listEdit) (done bool) {
	tx, moved := l.tx, Size{Elements: count, Bytes: l.tx.meter.movedBytes}
	if tx.partition.Streams(moved) {
		return false
	}
	copies, index := make([][]byte, 0, count+1), int(end)*(l.count-count)
	for element := range (List{l.Key}).Range(index, index+count) {
		moved.Bytes += int64(len(element))
		if tx.partition.Streams(moved) {
			return false
		}
		if !edit.removes(index) {
			copies = append(copies, bytes.Clone(element))
		}
		index++
	}
	if end == Head {
		slices.Reverse(copies)
	}
	if edit.inserts {
		copies = slices.Insert(copies, 0, edit.element)
	}
	start, held := int(1-end)*count, l.records.ChangedBytes()
	l.replaceEnds(start, start+l.count-count, end, copies)
	tx.meter.movedBytes += l.records.ChangedBytes() - held
	return true
}

// rebuild has a job write the edited list under a new generation.
func (l spreadList) rebuild(edit listEdit) {
	area, old := l.records.Area, l.header
	source, reader := l.records.CaptureForJob(old.elementSpan(area, 0, old.count)), old.readList(0, old.count)
	next := old
	next.generation, next.head, next.exceptions, next.loose, next.count = l.records.NewGeneration(), 0, "", false, 0
	w := listWriter{packing: &l.store().packing, list: &next, area: area}
	add := func(element []byte) {
		next.count++
		_ = w.add(element) // the job keeps its own errors
	}
	l.records.Stream(next.generationSpan(area), old.logicalSize().DiskBytes(), []*records.RangeSnapshot{source}, func(job *records.Job) {
		w.put, w.putLoose = withoutError(job.Put), withoutError(job.PutOutOfOrder)
		index := 0
		job.Read(source, func(key, value []byte) bool {
			return reader.offer(key, value, func(element []byte) bool {
				if edit.inserts && index == edit.index {
					add(edit.element)
				}
				if !edit.removes(index) {
					add(element)
				}
				index++
				return true
			})
		})
		_ = w.flush()
	})
	l.records.Clear(old.generationSpan(area))
	l.header = next
}

func withoutError(put func(key, value []byte)) func(key, value []byte) error {
	return func(key, value []byte) error {
		put(key, value)
		return nil
	}
}
