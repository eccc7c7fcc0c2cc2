package values

import (
	"bytes"
	"iter"
	"slices"

	"lanternfall.example/tallow/internal/data/records"
)

// End is one end of a list.
type End uint8

// The ends of a list.
const (
	Head End = iota
	Tail
)

// firstBlock and longestBlock bound how many elements a walk copies at a time.
const firstBlock, longestBlock = 16, 2048

// blockBytes is about as much as it copies.
const blockBytes = mebibyte

// List is a key seen as a list. Indexes count from 0 and must be in range, and a
// range is [start, stop).
type List struct{ key *Key }

// List returns the key as a list.
func (k *Key) List() List {
	k.expect(TypeList)
	return List{k}
}

type listEncoding interface {
	get(index int) []byte
	put(index int, element []byte)
	insert(index int, element []byte)
	// pushNew adds to the tail of a list that is being filled.
	pushNew(element []byte)
	bytesOutside(start, stop int) int
	// keep and removeAt must leave an element. The gaps ascend.
	keep(start, stop, removedBytes int)
	removeAt(gaps []int, removedBytes int)
	view(start, stop int) *View
}

func (l List) encoding() listEncoding {
	if l.key.spread() {
		return spreadList{l.key}
	}
	return packedList{l.key}
}

// Len counts the elements.
func (l List) Len() int { return l.key.count }

// Size has the recorded bytes, in which replicas may differ: see Key.Bytes.
func (l List) Size() Size { return l.key.Size() }

// Get returns one element.
func (l List) Get(index int) []byte { return l.encoding().get(index) }

// Put replaces one element.
func (l List) Put(index int, element []byte) {
	l.key.chargeChange(listCost + len(element))
	l.key.chargeBuffered(Size{1, int64(len(element))})
	l.key.chargePiece(uint64(index), listCost)
	if start := l.key.standIn(element); start != nil {
		l.encoding().put(index, start)
	}
	l.encoding().put(index, element)
}

// Insert adds an element before an index, or at the tail if the index is Len.
func (l List) Insert(index int, element []byte) {
	l.key.chargeWrite(len(element))
	l.key.chargePush()
	l.key.chargeEdit(1, index, index)
	if start := l.key.standIn(element); start != nil {
		l.encoding().insert(index, start)
		l.encoding().put(index, element)
		return
	}
	l.encoding().insert(index, element)
}

// Fill makes the list of some members under an absent key, without caching them.
func (l List) Fill(elements []Element) {
	for _, e := range elements {
		if records.IsLong(e.Member) {
			l.Push(Tail, e.Member)
			continue
		}
		l.key.chargeWrite(len(e.Member))
		l.encoding().pushNew(e.Member)
	}
}

// Push adds an element at one end.
func (l List) Push(end End, element []byte) {
	if end == Head {
		l.Insert(0, element)
	} else {
		l.Insert(l.Len(), element)
	}
}

// Pop removes the element at one end and returns it in memory that lasts as long as the Tx. The list must not be empty.
func (l List) Pop(end End) []byte {
	index, start, stop := 0, 1, l.Len()
	if end == Tail {
		index, start, stop = stop-1, 0, stop-1
	}
	element := l.lasting(l.Get(index))
	l.keep(start, stop, len(element))
	return element
}

// lasting copies an element, unless it is long and so in a record of its own, which the Tx never overwrites in place.
func (l List) lasting(element []byte) []byte {
	if l.key.spread() && records.IsLong(element) {
		return element
	}
	return append([]byte{}, element...)
}

// PopSeveral visits and removes count elements, from one end inwards. The list must have as many.
func (l List) PopSeveral(end End, count int, visit func(element []byte)) {
	if count <= cachedRun {
		for range count {
			visit(l.Pop(end))
		}
		return
	}
	left, removedBytes := count, 0
	for _, element := range l.From(end) {
		visit(element)
		removedBytes, left = removedBytes+len(element), left-1
		if left == 0 {
			break
		}
	}
	start := int(1-end) * count
	l.keep(start, start+l.Len()-count, removedBytes)
}

// Trim keeps only a range.
func (l List) Trim(start, stop int) {
	switch {
	case start >= stop:
		l.key.Delete()
	case stop-start < l.Len():
		l.keep(start, stop, l.encoding().bytesOutside(start, stop))
	}
}

func (l List) keep(start, stop, removedBytes int) {
	if start == stop {
		l.key.Delete()
		return
	}
	l.key.tx.Charge(changeCost * int64(min(l.Len()-(stop-start), cachedRun)))
	l.encoding().keep(start, stop, removedBytes)
}

// Remove deletes copies of an element, at most limit of them unless that is 0,
// starting from one end. It returns how many.
func (l List) Remove(element []byte, from End, limit int) int {
	const indexBytes = 16
	var matches []int
	for index, candidate := range l.From(from) {
		if bytes.Equal(candidate, element) {
			l.key.tx.Charge(indexBytes)
			matches = append(Grow(l.key.tx, matches, 1), index)
			if len(matches) == limit {
				break
			}
		}
	}
	switch len(matches) {
	case 0:
	case l.Len():
		l.key.Delete()
	default:
		if from == Tail {
			l.key.tx.Compute(len(matches)/256, func() { slices.Reverse(matches) })
		}
		l.key.chargeEdit(len(matches), matches[0], matches[len(matches)-1]+1)
		l.encoding().removeAt(matches, len(matches)*len(element))
	}
	return len(matches)
}

// Range yields a range from head to tail.
func (l List) Range(start, stop int) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		switch { // through the interface, yield would escape to the heap
		case start >= stop:
		case l.key.spread():
			spreadList{l.key}.walk(start, stop, yield)
		default:
			packedList{l.key}.walk(start, stop, yield)
		}
	}
}

// From yields every index and element, walking inwards from one end. The list must not change meanwhile.
func (l List) From(end End) iter.Seq2[int, []byte] {
	l.key.tx.meter.edits.searched = Size{}
	if end == Tail {
		return l.backward
	}
	return func(yield func(int, []byte) bool) {
		// A search that ends early stays in the cache, and a long one is a single scan.
		index, near := 0, min(firstBlock, l.Len())
		for _, stop := range [...]int{near, l.Len()} {
			for element := range l.Range(index, stop) {
				l.key.tx.visitInSearch(len(element))
				if !yield(index, element) {
					return
				}
				index++
			}
		}
	}
}

// backward yields copies, in growing blocks, so that a search that ends early reads little.
func (l List) backward(yield func(int, []byte) bool) {
	var block elementBuffer
	longest := max(min(longestBlock, blockBytes*l.Len()/int(l.key.size+1)), 1)
	for size, stop := min(firstBlock, longest), l.Len(); stop > 0; size = min(size*4, longest) {
		start := max(stop-size, 0)
		if fitting := l.copyBlock(&block, start, stop); fitting < stop-start {
			size = max(fitting/2, 1) // these elements are far longer than the list's average
			for start = stop - size; l.copyBlock(&block, start, stop) < stop-start; start = stop - size {
				size = max(size/2, 1)
			}
		}
		for i, element := range slices.Backward(block.elements) {
			l.key.tx.visitInSearch(len(element.Member))
			if !yield(start+i, element.Member) {
				return
			}
		}
		stop = start
	}
}

// copyBlock replaces a block with a range, or with as many of its first elements as fit, and returns their number.
func (l List) copyBlock(block *elementBuffer, start, stop int) int {
	const mostBytes = 4 * blockBytes
	block.reset()
	size := 0
	for element := range l.Range(start, stop) {
		if size += len(element); size > mostBytes && len(block.elements) > 0 {
			break
		}
		if records.IsLong(element) {
			block.elements = append(block.elements, Element{Member: l.key.tx.Clone(element)})
		} else {
			block.add(Element{Member: element})
		}
	}
	return len(block.elements)
}

// View returns a range as it is now.
func (l List) View(start, stop int) *View { return l.encoding().view(start, stop) }

// copies returns a copy of a range, unless that would take more than some bytes.
func (l List) copies(start, stop, mostBytes int) (copies elementBuffer, fits bool) {
	for element := range l.Range(start, stop) {
		if len(copies.bytes)+len(element) > mostBytes {
			return elementBuffer{}, false
		}
		copies.add(Element{Member: element})
	}
	return copies, true
}
