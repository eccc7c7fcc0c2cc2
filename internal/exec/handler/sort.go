package handler

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/command"
)

func init() {
	bind(handlers{"sort": sortKey, "sort_ro": sortKey})
	bindForecasts(forecasts{"sort": func(f *forecaster) Forecast { return Forecast{Written: f.sizeAt(1)} }})
}

// sorting holds the options of SORT.
type sorting struct {
	descending, alphabetic bool
	// unsorted is set by a BY pattern without a star.
	unsorted      bool
	by            []byte
	gets          [][]byte
	offset, limit int64
	destinationAt int
}

func (c *run) parseSorting() sorting {
	options := sorting{limit: -1}
	for i := 2; i < len(c.args) && c.ok(); i++ {
		switch {
		case c.is(i, "asc"), c.is(i, "desc"):
			options.descending = c.is(i, "desc")
		case c.is(i, "alpha"):
			options.alphabetic = true
		case c.isOption(i, "limit", 2):
			options.offset, options.limit = c.integer(i+1), c.integer(i+2)
			i += 2
		case c.writes && c.isOption(i, "store", 1):
			i++
			options.destinationAt = i
		case c.isOption(i, "by", 1):
			i++
			options.by = c.parseKeyPattern(i)
			options.unsorted = options.unsorted || !bytes.ContainsRune(options.by, '*')
		case c.isOption(i, "get", 1):
			i++
			options.gets = append(values.Grow(c.Tx, options.gets, 1), c.parseKeyPattern(i))
		default:
			c.fail(errSyntax)
		}
	}
	return options
}

// parseKeyPattern accepts a pattern with a star only if a hash tag before the
// star keeps every key that it forms in the slot of the key being sorted.
func (c *run) parseKeyPattern(i int) []byte {
	if prefix, _, starred := bytes.Cut(c.args[i], []byte("*")); starred {
		_, afterBrace, _ := bytes.Cut(prefix, []byte("{"))
		c.require(bytes.IndexByte(afterBrace, '}') > 0 && command.SameSlot(prefix, c.args[1]),
			"ERR a BY or GET pattern of SORT needs the sorted key's hash tag before its '*'")
	}
	return c.args[i]
}

// follow returns what a pattern such as "weight:*" or "user:*->name" gives for member.
func (c *run) follow(pattern, member []byte) (value []byte, present bool) {
	c.Tx.VisitOne(len(pattern))
	if string(pattern) == "#" {
		return member, true
	}
	if !bytes.Contains(pattern, star) || !c.canHold(len(pattern)+len(member)) { // the Tx keeps the name
		return nil, false
	}
	name, field := expand(pattern, member)
	switch key := c.Tx.Key(name); {
	case len(field) > 0 && key.Type() == values.TypeHash:
		value, present = key.Hash().Get(field)
	case len(field) == 0 && key.Type() == values.TypeString:
		value, present = key.Value(), true
	}
	return c.detach(values.Element{Value: value}).Value, present
}

var star = []byte("*")

// expand returns the key that a pattern with a star names for member, and its field if it names one.
func expand(pattern, member []byte) (name, field []byte) {
	prefix, suffix, _ := bytes.Cut(pattern, star)
	if keySuffix, field, _ := bytes.Cut(suffix, []byte("->")); len(field) > 0 {
		return slices.Concat(prefix, member, keySuffix), field
	}
	return slices.Concat(prefix, member, suffix), nil
}

// following counts the pairs of an element and a pattern, element by element, and loads ahead what follow will give for them.
func (c *run) following(elements []values.Element, patterns ...[]byte) iter.Seq[int] {
	return c.Tx.Ahead(len(elements)*len(patterns), func(i int, batch *values.Batch) {
		pattern := patterns[i%len(patterns)]
		if !bytes.Contains(pattern, star) {
			return
		}
		name, field := expand(pattern, elements[i/len(patterns)].Member)
		batch.Add(name, values.Hint{HeaderOnly: field == nil, Members: [][]byte{field}})
	})
}

// weigh gives each element the Value or the Score that it sorts by. An element
// that has no Value scores below one whose Value is empty.
func (s *sorting) weigh(c *run, elements []values.Element) {
	for i := range c.following(elements, s.by) {
		element := &elements[i]
		c.Tx.StepOver(len(element.Member))
		weight, present := element.Member, true
		if s.by != nil {
			weight, present = c.follow(s.by, element.Member)
		}
		element.Score = 0
		switch {
		case s.alphabetic && present:
			element.Score, element.Value = 1, weight
		case present:
			weight, _, _ = bytes.Cut(weight, []byte{0}) // Valkey reads it as a C string
			score, ok := c.parseScore(weight)
			c.require(ok, "ERR One or more scores can't be converted into double")
			element.Score = score
		}
	}
}

// arrange orders the elements and applies LIMIT.
func (s *sorting) arrange(c *run, elements []values.Element) []values.Element {
	if !s.unsorted {
		s.weigh(c, elements)
		c.sort(elements, func(a, b values.Element) int {
			return cmp.Or(cmp.Compare(a.Score, b.Score), bytes.Compare(a.Value, b.Value), bytes.Compare(a.Member, b.Member))
		})
	}
	if s.descending {
		c.Tx.Compute(len(elements)/64, func() { slices.Reverse(elements) })
	}
	elements = elements[atMost(max(s.offset, 0), len(elements)):]
	if s.limit >= 0 {
		elements = elements[:atMost(s.limit, len(elements))]
	}
	return elements
}

// selectSorted returns the elements that a SORT selects, in order.
func (c *run) selectSorted() (options sorting, elements []values.Element, ok bool) {
	options = c.parseSorting()
	c.writes = options.destinationAt != 0
	key := c.Tx.Key(c.args[1])
	if !c.require(key.Type() != values.TypeString && key.Type().Traits().Shape != values.Fields, errWrongType) {
		return options, nil, false
	}
	if options.unsorted && (c.writes || c.InScript) && key.Type() == values.TypeSet {
		options.unsorted, options.alphabetic, options.by = false, true, nil
	}
	if len(options.gets) == 0 {
		options.gets = [][]byte{[]byte("#")}
	}
	return options, options.arrange(c, c.collect(key)), true
}

func sortKey(c *run) {
	options, elements, ok := c.selectSorted()
	if !ok {
		return
	}
	if c.writes {
		options.storeResult(c, elements)
		return
	}
	if !c.canBuild(len(elements) * len(options.gets)) {
		return
	}
	c.prepaid = len(options.gets) == 1 // or else the reply may repeat each member
	if c.prepaid && string(options.gets[0]) == "#" && len(elements) > 0 {
		c.expect(c.Tx.Key(c.args[1]).Size(), len(elements))
	}
	c.Array(len(elements) * len(options.gets))
	for i := range c.following(elements, options.gets...) {
		c.bulkOrNull(options.get(c, elements, i))
	}
}

// get returns item i of the result, which has one for each element and pattern.
func (s *sorting) get(c *run, elements []values.Element, i int) (value []byte, present bool) {
	return c.follow(s.gets[i%len(s.gets)], elements[i/len(s.gets)].Member)
}

func (s *sorting) storeResult(c *run, elements []values.Element) {
	destination, ok := c.key(s.destinationAt, anyType)
	var result []values.Element
	for i := range c.following(elements, s.gets...) {
		if !ok {
			break
		}
		value, _ := s.get(c, elements, i)
		result = append(values.Grow(c.Tx, result, 1), values.Element{Member: value})
		ok = c.canBuild(len(result)) && c.canHold(len(value))
	}
	c.replaceWith(destination, values.TypeList, result)
}
