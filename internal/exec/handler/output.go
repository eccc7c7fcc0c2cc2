package handler

import (
	"cmp"

	"lanternfall.example/tallow/internal/base/buffers"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// MaxReplyBytes bounds the part of a reply that is built at once. Streamed parts do not count.
const MaxReplyBytes = 128 << 20

// Mode says what becomes of a reply.
type Mode uint8

const (
	// Streamed lets a long read leave a view behind, to be sent in pieces.
	Streamed Mode = iota
	// Whole builds the reply at once, so that it can be stored under a request ID.
	Whole
	// Muted is for a replica that nobody waits for: reads are skipped and the reply is not usable.
	Muted
	// Measured is Muted for a call with a Limit. It builds all that counts towards that, to refuse as the primary does.
	Measured
)

// Output collects the protocol-neutral reply of one call.
type Output struct {
	Mode Mode
	Body []byte
	// Tail is that of a call.Reply.
	Tail [][]byte
	// Owner is the call's Tx, which may pause while a long reply grows.
	Owner *values.Tx
	// Limit, if set, bounds the reply of a call that writes. The caller must undo a call that passes it,
	// since what the call removed could never be shown. Without one, each command answers for itself.
	Limit int

	// Withheld is the error of a command that was refused for its size, or that must stop its script.
	Withheld command.Error

	// prepaid says that the running command has been charged for the bytes that it now copies to Body.
	prepaid bool
	// exempt counts the bytes of Body that are ranges which a replica may stream, and so do not count towards Limit.
	exempt int
	// rangeEnd, if set, is the length of Body at which the range being built is too long.
	rangeEnd   int
	deferred   []deferredView
	overflowed bool
}

// isOnlyCopy reports whether no other replica builds this reply, or is charged for it: the call only reads, and nothing stores it.
func (o *Output) isOnlyCopy() bool { return o.Mode == Streamed && o.Limit == 0 }

// Error adds an error.
func (o *Output) Error(failure command.Error) { o.Body = resp.AppendError(o.roomy(), string(failure)) }

// Array adds the header of an array.
func (o *Output) Array(count int) { o.Body = resp.AppendArray(o.roomy(), count) }

// NullArray adds the null that stands for an array.
func (o *Output) NullArray() { o.Body = resp.AppendNullArray(o.roomy()) }

func (o *Output) okay()               { o.Body = resp.AppendOK(o.roomy()) }
func (o *Output) null()               { o.Body = resp.AppendNull(o.roomy()) }
func (o *Output) status(text string)  { o.Body = resp.AppendStatus(o.roomy(), text) }
func (o *Output) text(text string)    { o.Body = resp.AppendBulk(o.roomy(), text) }
func (o *Output) number(value int64)  { o.Body = resp.AppendInt(o.roomy(), value) }
func (o *Output) count(value int)     { o.number(int64(value)) }
func (o *Output) score(value float64) { o.Body = resp.AppendDouble(o.roomy(), value) }

func (o *Output) boolean(value bool) { o.count(oneIf(value)) }

// framingBytes covers what an element adds to its own bytes, and a short string adds usualFramingBytes.
const framingBytes, usualFramingBytes = 24, 3

// hasRoom reports whether size more bytes are wanted and fit, and makes room for them.
func (o *Output) hasRoom(size int) bool {
	if o.Mode == Muted {
		return false
	}
	o.overflowed = o.overflowed || !o.fits(size)
	if !o.overflowed {
		o.grow(size + framingBytes)
	}
	return !o.overflowed
}

// longReplyBytes is the size from which a reply takes its share of the node's memory and time.
const longReplyBytes = 256 << 10

// roomy returns the body for a short item to be added to. One of many such items must not be what copies a long reply.
func (o *Output) roomy() []byte {
	const shortItemBytes = 256
	if len(o.Body) >= longReplyBytes {
		o.grow(shortItemBytes)
	}
	return o.Body
}

// expect makes room at once for so many elements of a value of some size, which spares a long reply its copies as it grows.
func (o *Output) expect(whole values.Size, count int) {
	size := int(whole.Part(count).Bytes) + count*usualFramingBytes
	if size >= longReplyBytes && o.Mode != Muted && size <= cmp.Or(o.Limit, MaxReplyBytes) {
		o.grow(size + longReplyBytes)
	}
}

func (o *Output) grow(more int) {
	if len(o.Body)+more < longReplyBytes {
		o.Body = buffers.Grow(o.Body, more)
		return
	}
	o.Owner.StepOver(more)
	if short := len(o.Body) + more - cap(o.Body); short > 0 {
		o.pay(int64(max(short, len(o.Body)/2)))
		o.Body = values.Grow(o.Owner, o.Body, more)
	}
}

func (o *Output) fits(size int) bool {
	switch {
	case o.rangeEnd > 0:
		return len(o.Body)+size <= o.rangeEnd
	case o.Limit == 0:
		return len(o.Body)+size <= MaxReplyBytes
	}
	return len(o.Body)-o.exempt+size <= o.Limit
}

// pay accounts for the growth of the reply's buffer, in which replicas differ. So it can refuse only a read.
func (o *Output) pay(bytes int64) {
	if o.Owner.Logged() || o.prepaid {
		o.Owner.Hold(bytes)
	} else {
		o.Owner.Charge(bytes)
	}
}

// OverLimit reports whether the reply has passed its Limit. All replicas agree on that.
func (o *Output) OverLimit() bool { return o.Limit > 0 && (o.overflowed || !o.fits(0)) }

// Discard forgets the reply so far.
func (o *Output) Discard() {
	for _, deferred := range o.deferred {
		deferred.view.Close()
	}
	*o = Output{Mode: o.Mode, Body: o.Body[:0], Owner: o.Owner, Limit: o.Limit}
}

func (o *Output) bulk(value []byte) {
	if o.hasRoom(len(value)) {
		o.Body = o.Owner.Append(resp.StartBulk(o.Body, len(value)), value)
	}
}

func (o *Output) stringOrNull(key *values.Key) {
	if key.Type() == values.TypeString {
		o.substring(key, span{0, key.Len()})
	} else {
		o.null()
	}
}

func (o *Output) substring(key *values.Key, part span) {
	if o.hasRoom(part.len()) {
		o.Body = resp.StartBulk(o.Body, part.len())
		for piece := range key.Pieces(part.start, part.stop) {
			o.Body = o.Owner.Append(o.Body, piece)
		}
	}
}

func (o *Output) bulkOrNull(value []byte, present bool) {
	if present {
		o.bulk(value)
	} else {
		o.null()
	}
}

func (o *Output) scoreOrNull(value float64, present bool) {
	if present {
		o.score(value)
	} else {
		o.null()
	}
}

// shape is the way that a run of a collection's elements looks in a reply.
type shape uint8

const (
	memberArray shape = iota
	memberSet
	valueArray
	valueMap
	valuePairs
	scorePairs
	// scoreTuples are arrays of a member and its score, in both protocols.
	scoreTuples
	// scoresInline is one flat array of members and scores, in both protocols.
	scoresInline
	// memberOrNull is one element without a header.
	memberOrNull
)

func shapeWithScores(withScores bool) shape {
	if withScores {
		return scorePairs
	}
	return memberArray
}

// header starts count elements of a shape.
func (o *Output) header(form shape, count int) {
	switch form {
	case memberSet:
		o.Body = resp.AppendSet(o.Body, count)
	case valueMap:
		o.Body = resp.AppendMap(o.Body, count)
	case valuePairs, scorePairs:
		o.Body = resp.AppendPairs(o.Body, count)
	case scoresInline:
		o.Array(2 * count)
	default:
		o.Array(count)
	}
}

// element adds one element under a header, and reports whether more are wanted.
func (o *Output) element(form shape, element values.Element) bool {
	o.Owner.VisitLong(len(element.Value))
	if !o.hasRoom(len(element.Member) + len(element.Value)) {
		return false
	}
	if len(element.Member)+len(element.Value) < longReplyBytes {
		o.Body = appendElement(o.Body, form, element)
	} else {
		o.longElement(form, element)
	}
	return true
}

var emptyBulkBytes = len(resp.AppendBulk(nil, ""))

// longElement may pause while it copies the text that the element ends with. A scored member is never very long.
func (o *Output) longElement(form shape, element values.Element) {
	var last []byte
	switch form {
	case memberArray, memberSet:
		last, element.Member = element.Member, nil
	case valueArray, valueMap, valuePairs:
		last, element.Value = element.Value, nil
	default:
		o.Body = appendElement(o.Body, form, element)
		return
	}
	body := appendElement(o.Body, form, element)
	o.Body = o.Owner.Append(resp.StartBulk(body[:len(body)-emptyBulkBytes], len(last)), last)
}

// Stored adds a whole reply that an earlier call built.
func (o *Output) Stored(reply []byte) {
	o.grow(len(reply))
	o.Body = o.Owner.Append(o.Body, reply)
}

func appendElement(body []byte, form shape, element values.Element) []byte {
	switch form {
	case valueArray:
		return resp.AppendBulk(body, element.Value)
	case valuePairs:
		return appendElement(resp.AppendPair(body), valueMap, element)
	case valueMap:
		return resp.AppendBulk(resp.AppendBulk(body, element.Member), element.Value)
	case scorePairs:
		return resp.AppendScoredPair(body, element.Member, element.Score)
	case scoreTuples:
		return appendElement(resp.AppendArray(body, 2), scoresInline, element)
	case scoresInline:
		return resp.AppendDouble(resp.AppendBulk(body, element.Member), element.Score)
	case memberOrNull:
		if element.Member == nil {
			return resp.AppendNull(body)
		}
	default:
	}
	return resp.AppendBulk(body, element.Member)
}

// elements adds a header and its elements.
func (o *Output) elements(form shape, elements []values.Element) {
	o.header(form, len(elements))
	for _, element := range elements {
		o.Owner.Step(1)
		o.element(form, element)
	}
}
