package resp

import "bytes"

// IsSoundValue reports whether some pieces are one neutral value, once any value is put between each two. It is for replies that
// a client supplies. A sound value renders as one value in both protocols, and is no deeper than a [Reader] allows.
func IsSoundValue(pieces ...[]byte) bool {
	rest := bytes.Join(pieces, []byte{tagOK})
	nest := append(make(nesting, 0, maxDepth+1), aggregate{left: 1})
	for i, piece := range pieces {
		// The value that follows a piece must be an item of its own, and no part of a string or a count.
		for end := len(rest) - len(piece); len(rest) > end; {
			if !nest.take(&rest) || len(rest) < end {
				return false
			}
		}
		if i < len(pieces)-1 && !nest.take(&rest) {
			return false
		}
	}
	return len(pieces) > 0 && len(nest) == 0
}

// An aggregate lacks some elements. They must have its tag, unless that is zero.
type aggregate struct {
	left int
	tag  byte
}

// A nesting has the aggregates around the next item, the outermost first.
type nesting []aggregate

// take passes over the next item, and reports whether it may stand there.
func (n *nesting) take(items *[]byte) bool {
	nest := *n
	elements, rest, ok := skipItem(*items)
	if !ok || len(nest) == 0 || len(nest) > maxDepth {
		return false
	}
	tag, outer := (*items)[0], &nest[len(nest)-1]
	if tag != outer.tag && (outer.tag != 0 || tag == tagPair || tag == tagNamed) {
		return false
	}
	outer.left--
	inner := aggregate{left: elements}
	switch tag {
	case tagPairs:
		inner.tag = tagPair
	case tagNamedList:
		inner.tag = tagNamed
	}
	for nest = append(nest, inner); len(nest) > 0 && nest[len(nest)-1].left == 0; {
		nest = nest[:len(nest)-1]
	}
	*n, *items = nest, rest
	return true
}
