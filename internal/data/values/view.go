package values

import (
	"iter"
	"unsafe"

	"lanternfall.example/tallow/internal/data/records"
)

const (
	// A view reads at most this many elements, or about this many bytes, in one step.
	viewStepElements = 512
	viewStepRecords  = 2 * viewStepElements // for a step over records, which may cost a trip to the disk
	viewStepBytes    = 256 * kibibyte
	// longElementBytes take too long to copy on the core, and too much memory for many readers at once.
	longElementBytes = mebibyte
)

// Element is one element of a collection. Value and ExpiresAt are for hashes, and Score for sorted sets.
type Element struct {
	Member, Value []byte
	Score         float64
	ExpiresAt     int64 // only in snapshots
}

// An elementBuffer holds copies of elements.
type elementBuffer struct {
	elements []Element
	bytes    []byte
}

func (b *elementBuffer) add(e Element) {
	e.Member, e.Value = b.copy(e.Member), b.copy(e.Value)
	b.elements = append(b.elements, e)
}

func (b *elementBuffer) copy(text []byte) []byte {
	start := len(b.bytes)
	b.bytes = append(b.bytes, text...)
	return b.bytes[start:len(b.bytes):len(b.bytes)]
}

func (b *elementBuffer) reset() {
	clear(b.elements) // they may point to long copies of their own
	b.elements, b.bytes = b.elements[:0], b.bytes[:0]
}

// Pages yields copies of some elements, each page valid until the next. Pages grow, so that a walk which ends early copies little.
func Pages(elements iter.Seq[Element]) iter.Seq[[]Element] {
	return func(yield func([]Element) bool) {
		var page elementBuffer
		size := firstBlock
		for element := range elements {
			page.add(element)
			if len(page.elements) < size && len(page.bytes) < viewStepBytes {
				continue
			}
			if !yield(page.elements) {
				return
			}
			page.reset()
			size = min(4*size, HintedMembers)
		}
		yield(page.elements)
	}
}

// View is part of a collection at one instant. It outlives its Tx and its key, is
// read on the core, and must be closed.
type View struct {
	length, read int
	buffer       elementBuffer
	next         int // in buffer
	// refill adds the next elements to the buffer: none for now, or a step's worth.
	refill  func(*elementBuffer) error
	release func()
	// readsDisk, if set, says whether the next refill reads the disk of store.
	readsDisk func() bool
	store     *Store
	// elementBytes is the usual size of an element there.
	elementBytes int
	// captured is the memory of the snapshot that refill reads.
	captured int64
	// slow says that a refill may take long, and must not keep a loader from the commands that wait for one.
	slow bool
	err  error
}

func viewOf(copies elementBuffer) *View { return &View{length: len(copies.elements), buffer: copies} }

func always() bool { return true }

// viewRecords has decode turn each record of a span into the elements that it holds.
func (k *Key) viewRecords(keys records.Span, length int, decode func(into *elementBuffer, key, value []byte)) *View {
	return k.viewReader(k.records.ReadCollection(keys, length, k.extent()), length, decode)
}

func (k *Key) viewReader(source records.Reader, length int, decode func(into *elementBuffer, key, value []byte)) *View {
	s, left := k.store(), length
	refill := func(buffer *elementBuffer) error {
		source.Read(func(key, value []byte) bool {
			decode(buffer, key, value)
			return len(buffer.elements) < min(viewStepRecords, left) && len(buffer.bytes) < viewStepBytes
		})
		if len(buffer.elements) == 0 {
			return records.ErrMissingElements
		}
		left -= len(buffer.elements)
		return nil
	}
	view := &View{length: length, refill: refill, release: source.Close}
	if snapshot, onDisk := source.(*records.RangeSnapshot); onDisk {
		view.store, view.readsDisk, view.elementBytes, view.captured = s, always, int(k.elementSize()), snapshot.Held()
	}
	return view
}

// Len counts the view's elements, read or not.
func (v *View) Len() int { return v.length }

// Held returns the memory of what the view has copied.
func (v *View) Held() int {
	return int(v.captured) + cap(v.buffer.bytes) + cap(v.buffer.elements)*int(unsafe.Sizeof(Element{}))
}

// Next returns the next element, which is valid until the next call.
func (v *View) Next() (Element, bool) {
	for v.read < v.length && v.err == nil {
		if v.next < len(v.buffer.elements) {
			v.read, v.next = v.read+1, v.next+1
			return v.buffer.elements[v.next-1], true
		}
		v.turn()
	}
	return Element{}, false
}

func (v *View) turn() {
	v.buffer.reset()
	v.next, v.err = 0, v.refill(&v.buffer)
}

// NeedsDisk reports whether Next would wait for the disk.
func (v *View) NeedsDisk() bool {
	return v.store != nil && v.read < v.length && v.next == len(v.buffer.elements) && v.readsDisk()
}

// Load calls done, at once or in a later turn, when Next needs no disk. The view must not be used meanwhile.
func (v *View) Load(done func()) {
	switch {
	case !v.NeedsDisk():
		done()
	case v.slow || v.elementBytes > longElementBytes:
		v.store.LoadLongThen(v.elementBytes, v.turn, done)
	default:
		v.store.LoadThen(v.turn, done)
	}
}

// TakeLong is Next for an element that is too long to copy on the core, and has use
// run off it, and then done on it. It reports false if the next element is not such a one.
func (v *View) TakeLong(use func(Element), done func()) bool {
	if !v.NextIsLong() {
		return false
	}
	element, _ := v.Next()
	if v.next == len(v.buffer.elements) {
		v.buffer, v.next = elementBuffer{}, 0
	}
	v.store.LoadLongThen(len(element.Member)+len(element.Value), func() { use(element) }, done)
	return true
}

// NextIsLong reports whether the next element is one for TakeLong.
func (v *View) NextIsLong() bool {
	if v.store == nil || v.read == v.length || v.next == len(v.buffer.elements) {
		return false
	}
	next := &v.buffer.elements[v.next]
	return len(next.Member)+len(next.Value) > longElementBytes
}

// Err says why Next stopped early: the store is closing.
func (v *View) Err() error { return v.err }

// Close releases the view. A second call does nothing.
func (v *View) Close() {
	if v.release != nil {
		v.release()
	}
	*v = View{length: v.length, read: v.length, err: v.err}
}
