package handler

import (
	"bytes"

	"lanternfall.example/tallow/internal/data/values"
)

// One piece of a stream holds this much at most, which takes about 0.1 ms to make.
// A read that fits in a piece is not streamed.
const (
	pieceElements = 1024
	pieceBytes    = 256 << 10
)

// deferredView stands for elements that belong at an offset of Output.Body.
type deferredView struct {
	offset    int
	view      *values.View
	form      shape
	remaining int
}

// maxInlineRangeBytes bounds the short ranges that a block builds at once. Later ones are streamed.
const maxInlineRangeBytes = 4 * pieceBytes

// elementRange adds count elements of key, under a header that is already written.
// It has build add a short range, and keeps a view of a long one.
//
// Only its elements can tell that a range is short. Every replica builds it that far, and so is charged alike.
func (o *Output) elementRange(form shape, key *values.Key, count int, view func() *values.View, build func()) {
	if count == 0 {
		return
	}
	if o.Mode == Whole || o.Mode == Muted {
		build()
		return
	}
	start, size := len(o.Body), pieceBytes
	isFarApart := key.IsLittered() && o.isOnlyCopy()
	short := !isFarApart && mayBeShort(key, count) && o.buildShort(build)
	if short {
		size = len(o.Body) - start
	} else {
		o.Owner.ChargeSnapshot()
	}
	o.Owner.Charge(int64(min(size+count*elementCost, pieceBytes)))
	if short && o.Mode == Streamed && o.exempt <= maxInlineRangeBytes {
		o.exempt += size
		return
	}
	o.Body = o.Body[:start]
	if o.Mode == Streamed {
		o.deferView(form, view(), count)
	}
}

// deferView adds count elements that are read after the call has ended.
func (o *Output) deferView(form shape, view *values.View, count int) {
	o.deferred = append(o.deferred, deferredView{len(o.Body), view, form, count})
	o.pay(int64(max(view.Held()-pieceBytes, 0))) // earlier calls' changes that are not on the disk yet
}

// mayBeShort goes by logical sizes alone, which a list lacks.
func mayBeShort(key *values.Key, count int) bool {
	return count <= pieceElements && (key.Type() == values.TypeList || key.Size().Part(count).Bytes <= pieceBytes)
}

// buildShort stops build at the end of one piece, and reports whether it had finished by then.
func (o *Output) buildShort(build func()) (finished bool) {
	overflowed := o.overflowed
	o.rangeEnd, o.overflowed = len(o.Body)+pieceBytes, false
	build()
	finished = !o.overflowed
	o.rangeEnd, o.overflowed = 0, overflowed
	return finished
}

// Finish returns the start of the reply and, if there is more, a stream of the rest.
func (o *Output) Finish() ([]byte, *Stream) {
	if len(o.deferred) == 0 {
		return o.Body, nil
	}
	split := o.deferred[0].offset
	start, rest := o.Body[:split], &Stream{between: o.Body[split:], offset: split, views: o.deferred}
	o.deferred = nil
	if len(start) < len(rest.between) { // the longer part keeps the buffer
		return bytes.Clone(start), rest
	}
	rest.between = bytes.Clone(rest.between)
	return start, rest
}

// AroundRanges returns the parts of the body before, between and after the ranges that are left to be streamed.
func (o *Output) AroundRanges() (texts [][]byte) {
	start := 0
	for _, deferred := range o.deferred {
		texts, start = append(texts, o.Body[start:deferred.offset]), deferred.offset
	}
	return append(texts, o.Body[start:])
}

// TakeRanges stands in for Finish, for a caller that sends AroundRanges itself. It returns a stream of each range.
func (o *Output) TakeRanges() (ranges []*Stream) {
	for _, deferred := range o.deferred {
		ranges = append(ranges, &Stream{views: []deferredView{deferred}})
	}
	o.deferred = nil
	return ranges
}

// Stream yields the rest of a long reply, as of the instant of its call. A MULTI
// block can hold several views, with ordinary replies between them.
type Stream struct {
	views []deferredView
	// between holds the unsent bytes of the reply's body, which start at offset.
	between []byte
	offset  int
	// long is an element that Load has encoded off the core, after headroom spare bytes.
	long []byte
}

// headroom takes what a piece holds already, so that a long element need not be copied to the end of that.
const headroom = 4 << 10

// Load calls done, at once or in a later turn, when Next needs no disk.
func (s *Stream) Load(done func()) {
	if len(s.views) == 0 {
		done()
		return
	}
	current := &s.views[0]
	encode := func(element values.Element) {
		size := headroom + len(element.Member) + len(element.Value)
		s.long = appendElement(make([]byte, headroom, size+headroom), current.form, element)
	}
	current.view.Load(func() {
		taken := current.view.TakeLong(encode, done)
		if !taken {
			done()
		}
	})
}

func (s *Stream) appendLong(piece []byte) []byte {
	long := s.long
	s.long = nil
	if len(piece) > headroom {
		return append(piece, long[headroom:]...)
	}
	long = long[headroom-len(piece):]
	copy(long, piece)
	return long
}

// Held returns the memory that the stream holds before it is read.
func (s *Stream) Held() int {
	held := len(s.between)
	for _, deferred := range s.views {
		held += deferred.view.Held()
	}
	return held
}

// Next appends the next piece.
func (s *Stream) Next(piece []byte) (_ []byte, more bool, err error) {
	if len(s.views) == 0 {
		return piece, false, nil
	}
	current := &s.views[0]
	limit := len(piece) + pieceBytes
	if s.long != nil {
		piece = s.appendLong(piece)
		current.remaining--
	}
	for count := 0; current.remaining > 0 && count < pieceElements && len(piece) < limit; count++ {
		if current.view.NeedsDisk() || count > 0 && current.view.NextIsLong() {
			break
		}
		element, ok := current.view.Next()
		if !ok {
			return piece, false, current.view.Err()
		}
		piece = appendElement(piece, current.form, element)
		current.remaining--
	}
	if current.remaining > 0 {
		return piece, true, nil
	}
	return s.finishView(piece), len(s.views) > 0, nil
}

// finishView closes the first view and appends what lies between it and the next.
func (s *Stream) finishView(piece []byte) []byte {
	s.views[0].view.Close()
	s.views = s.views[1:]
	size := len(s.between)
	if len(s.views) > 0 {
		size = s.views[0].offset - s.offset
	}
	piece = append(piece, s.between[:size]...)
	s.between, s.offset = s.between[size:], s.offset+size
	return piece
}

// Close releases the views that are left.
func (s *Stream) Close() {
	for _, deferred := range s.views {
		deferred.view.Close()
	}
	s.views = nil
}
