package handler

import (
	"bytes"
	"math"
	"strconv"

	"lanternfall.example/tallow/internal/data/stream"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/command"
)

const errBadStreamID command.Error = "ERR Invalid stream ID specified as stream command argument"

// parseStreamID reads "time-seq", or a time alone.
func parseStreamID(text []byte, missingSeq uint64) (id stream.ID, ok bool) {
	const longestText = 127
	if len(text) > longestText {
		return id, false
	}
	time, seq, hasSeq := bytes.Cut(text, []byte("-"))
	id.Seq = missingSeq
	if id.Time, ok = parseIDPart(time); ok && hasSeq {
		id.Seq, ok = parseIDPart(seq)
	}
	return id, ok
}

// parseIDPart allows what C's strtoull does before the digits.
func parseIDPart(text []byte) (uint64, bool) {
	if len(text) > 0 && text[0] < '0' {
		text = bytes.TrimPrefix(bytes.TrimLeft(text, " \t\n\v\f\r"), []byte("+"))
	}
	number, err := strconv.ParseUint(string(text), 10, 64)
	return number, err == nil
}

func (c *run) strictID(i int) stream.ID { return c.idIn(c.args[i], 0) }

func (c *run) idIn(text []byte, missingSeq uint64) stream.ID {
	c.stepOverArgument()
	id, ok := parseStreamID(text, missingSeq)
	c.require(ok, errBadStreamID)
	return id
}

// idOrEnd also takes - and + for the lowest and the highest ID.
func (c *run) idOrEnd(i int, missingSeq uint64) stream.ID {
	switch string(c.args[i]) {
	case "-":
		return stream.ID{}
	case "+":
		return stream.MaxID
	}
	return c.idIn(c.args[i], missingSeq)
}

// lowID and highID read the bounds of a range, which leaves out one that follows a bracket.
func (c *run) lowID(i int) stream.ID {
	text, isOpen := bytes.CutPrefix(c.args[i], []byte("("))
	if !isOpen {
		return c.idOrEnd(i, 0)
	}
	id := c.idIn(text, 0)
	c.require(id != stream.MaxID, "ERR invalid start ID for the interval")
	return id.Next()
}

func (c *run) highID(i int) stream.ID {
	text, isOpen := bytes.CutPrefix(c.args[i], []byte("("))
	if !isOpen {
		return c.idOrEnd(i, math.MaxUint64)
	}
	id := c.idIn(text, math.MaxUint64)
	c.require(id != stream.ID{}, "ERR invalid end ID for the interval")
	return id.Previous()
}

func (c *run) idRange(low, high int) stream.Range {
	return stream.Range{Low: c.lowID(low), High: c.highID(high)}
}

func idsFrom(id stream.ID) stream.Range { return stream.Range{Low: id, High: stream.MaxID} }

func idsAfter(id stream.ID) stream.Range {
	if id == stream.MaxID {
		return stream.Range{Low: id} // which is empty
	}
	return idsFrom(id.Next())
}

// A newID is what XADD is told of its entry's ID.
type newID struct {
	stream.ID
	anyTime, anySeq bool
}

func (c *run) parseNewID(i int) newID {
	if string(c.args[i]) == "*" {
		return newID{anyTime: true}
	}
	time, anySeq := bytes.CutSuffix(c.args[i], []byte("-*"))
	id := c.idIn(time, 0)
	c.require(!anySeq || !bytes.Contains(time, []byte("-")), errBadStreamID)
	return newID{ID: id, anySeq: anySeq}
}

// after fills in what is missing. The result may not be above last.
func (n newID) after(last stream.ID, now int64) stream.ID {
	switch {
	case n.anyTime:
		return stream.Later(stream.ID{Time: uint64(now)}, last.Next())
	case n.anySeq && n.Time == last.Time:
		return stream.ID{Time: n.Time, Seq: last.Seq + 1}
	}
	return n.ID
}

// An idList holds the IDs that a walk has found, since the stream can be changed only afterwards.
type idList struct {
	tx  *values.Tx
	ids []stream.ID
}

func (l *idList) add(id stream.ID) {
	const idCost = 32
	l.tx.Charge(idCost)
	l.ids = append(values.Grow(l.tx, l.ids, 1), id)
}
