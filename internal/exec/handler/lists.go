package handler

import (
	"bytes"

	"lanternfall.example/tallow/internal/data/values"
)

func init() {
	bind(handlers{
		"lpush":     func(c *run) { push(c, values.Head, true) },
		"rpush":     func(c *run) { push(c, values.Tail, true) },
		"lpushx":    func(c *run) { push(c, values.Head, false) },
		"rpushx":    func(c *run) { push(c, values.Tail, false) },
		"lpop":      func(c *run) { pop(c, values.Head) },
		"rpop":      func(c *run) { pop(c, values.Tail) },
		"lmpop":     popFirstList,
		"lmove":     func(c *run) { moveElement(c, c.parseEnd(3), c.parseEnd(4)) },
		"rpoplpush": func(c *run) { moveElement(c, values.Tail, values.Head) },
		"llen":      lengthOf(values.TypeList),
		"lindex":    elementAt,
		"lset":      replaceElement,
		"lrange":    listRange,
		"ltrim":     trimList,
		"linsert":   insertElement,
		"lrem":      removeElements,
		"lpos":      findElement,
	})
	bindForecasts(forecasts{
		"linsert": (*forecaster).listEdit,
		"lrem":    (*forecaster).listEdit,
	})
	bindPops(values.TypeList, "lpop", "rpop")
}

func endOf(isTail bool) values.End {
	if isTail {
		return values.Tail
	}
	return values.Head
}

func (c *run) parseEnd(i int) values.End { return endOf(c.either(i, "left", "right")) }

func push(c *run, end values.End, create bool) {
	list, ok := c.list(1)
	if !ok {
		return
	}
	if create || list.Len() > 0 {
		for _, element := range c.args[2:] {
			list.Push(end, element)
		}
	}
	c.count(list.Len())
}

func pop(c *run, end values.End) {
	count, counted := int64(1), len(c.args) > 2
	if counted && c.requireArity(len(c.args) == 3) {
		count = c.atLeast(2, 0, errNegative)
	}
	switch list, ok := c.list(1); {
	case !ok:
	case list.Len() == 0 && counted:
		c.NullArray()
	case list.Len() == 0:
		c.null()
	case counted:
		c.popSeveral(list, end, count)
	default:
		c.bulk(list.Pop(end))
	}
}

func (c *run) popSeveral(list values.List, end values.End, wanted int64) {
	count := atMost(wanted, list.Len())
	c.expect(list.Size(), count)
	c.Array(count)
	list.PopSeveral(end, count, c.bulk)
}

func popFirstList(c *run) {
	request, ok := c.parseMultiPop("left", "right")
	for i := request.keys.start; ok && i < request.keys.stop; i++ {
		var list values.List
		list, ok = c.list(i)
		if ok && list.Len() > 0 {
			c.Array(2)
			c.bulk(c.args[i])
			c.popSeveral(list, endOf(request.fromEnd), request.count)
			return
		}
	}
	c.NullArray()
}

func moveElement(c *run, from, to values.End) {
	source, ok := c.list(1)
	if !ok || source.Len() == 0 {
		c.null()
		return
	}
	destination, ok := c.list(2)
	if !ok {
		return
	}
	// Popping a list's only element would delete the key, and its expiry with it.
	if source.Len() == 1 && bytes.Equal(c.args[1], c.args[2]) {
		element := c.Tx.Clone(source.Get(0))
		source.Put(0, element)
		c.bulk(element)
		return
	}
	element := source.Pop(from)
	destination.Push(to, element)
	c.bulk(element)
}

// position resolves the second argument, negative from the end, to an index of list.
func (c *run) position(list values.List) (index int, inRange bool) {
	value := c.integer(2)
	if value < 0 {
		value += int64(list.Len())
	}
	return int(value), c.ok() && 0 <= value && value < int64(list.Len())
}

func elementAt(c *run) {
	if list, ok := c.list(1); ok && list.Len() > 0 {
		if index, inRange := c.position(list); inRange {
			c.bulk(list.Get(index))
			return
		}
	}
	c.null()
}

func replaceElement(c *run) {
	if list, ok := c.list(1); ok && c.require(list.Len() > 0, errNoSuchKey) {
		if index, inRange := c.position(list); c.require(inRange, "ERR index out of range") {
			list.Put(index, c.args[3])
			c.okay()
		}
	}
}

func listRange(c *run) {
	first, last := c.integer(2), c.integer(3)
	key, ok := c.key(1, values.TypeList)
	if !ok {
		return
	}
	part := clampSpan(first, last, key.Len())
	c.Array(part.len())
	view := func() *values.View { return key.List().View(part.start, part.stop) }
	c.elementRange(memberArray, key, part.len(), view, func() {
		for element := range key.List().Range(part.start, part.stop) {
			if !c.element(memberArray, values.Element{Member: element}) {
				break
			}
		}
	})
}

func trimList(c *run) {
	first, last := c.integer(2), c.integer(3)
	if list, ok := c.list(1); ok {
		if part := clampSpan(first, last, list.Len()); part.len() < list.Len() {
			list.Trim(part.start, part.stop)
		}
		c.okay()
	}
}

func insertElement(c *run) {
	after := c.either(2, "before", "after")
	list, ok := c.list(1)
	if !ok || list.Len() == 0 {
		c.count(0)
		return
	}
	pivot := -1
	for index, element := range list.From(values.Head) {
		if bytes.Equal(element, c.args[3]) {
			pivot = index
			break
		}
	}
	if pivot < 0 {
		c.count(-1)
		return
	}
	if after {
		pivot++
	}
	list.Insert(pivot, c.args[4])
	c.count(list.Len())
}

func removeElements(c *run) {
	count := c.negatable(2)
	if list, ok := c.list(1); ok {
		c.count(list.Remove(c.args[3], endOf(count < 0), atMost(max(count, -count), list.Len())))
	}
}

// search holds the options of LPOS. A zero count or depth means no limit.
type search struct {
	rank, count, depth int64
	counted            bool
}

func (c *run) parseSearch() search {
	options := search{rank: 1, count: 1}
	for i := 3; i < len(c.args); i += 2 {
		switch {
		case c.isOption(i, "rank", 1):
			options.rank = c.negatable(i + 1)
			c.require(options.rank != 0, "ERR RANK can't be zero: use 1 to start from the first match, "+
				"2 from the second ... or use negative to start from the end of the list")
		case c.isOption(i, "count", 1):
			options.count, options.counted = c.atLeast(i+1, 0, "ERR COUNT can't be negative"), true
		case c.isOption(i, "maxlen", 1):
			options.depth = c.atLeast(i+1, 0, "ERR MAXLEN can't be negative")
		default:
			c.fail(errSyntax)
		}
	}
	return options
}

func (s search) find(c *run, list values.List, wanted []byte) (indexes []int) {
	skip, visited := max(s.rank, -s.rank)-1, int64(0)
	for index, element := range list.From(endOf(s.rank < 0)) {
		if bytes.Equal(element, wanted) {
			skip--
			if skip < 0 {
				c.Tx.Charge(framingBytes)
				indexes = append(values.Grow(c.Tx, indexes, 1), index)
			}
		}
		visited++
		if visited == s.depth || (s.count > 0 && int64(len(indexes)) == s.count) {
			break
		}
	}
	return indexes
}

func findElement(c *run) {
	options := c.parseSearch()
	list, ok := c.list(1)
	if !ok {
		return
	}
	indexes := options.find(c, list, c.args[2])
	if options.counted {
		c.Array(len(indexes))
	} else if len(indexes) == 0 {
		c.null()
	}
	for _, index := range indexes {
		c.Tx.Step(1)
		c.count(index)
	}
}
