package handler

import (
	"bytes"
	"cmp"
	"iter"
	"math"
	"slices"

	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/command"
)

// algebraHandlers combine sets or sorted sets. One implementation serves both,
// since a set is a sorted set whose scores are all 1 and go unused.
func init() {
	bind(handlers{
		"sunion":      combining(union, values.TypeSet, toReply),
		"sinter":      combining(intersection, values.TypeSet, toReply),
		"sdiff":       combining(difference, values.TypeSet, toReply),
		"sunionstore": combining(union, values.TypeSet, toKey),
		"sinterstore": combining(intersection, values.TypeSet, toKey),
		"sdiffstore":  combining(difference, values.TypeSet, toKey),
		"sintercard":  combining(intersection, values.TypeSet, toCount),
		"zunion":      combining(union, values.TypeSortedSet, toReply),
		"zinter":      combining(intersection, values.TypeSortedSet, toReply),
		"zdiff":       combining(difference, values.TypeSortedSet, toReply),
		"zunionstore": combining(union, values.TypeSortedSet, toKey),
		"zinterstore": combining(intersection, values.TypeSortedSet, toKey),
		"zdiffstore":  combining(difference, values.TypeSortedSet, toKey),
		"zintercard":  combining(intersection, values.TypeSortedSet, toCount),
	})
	bindForecasts(forecasts{
		"sunionstore": func(f *forecaster) Forecast { return f.combination(union) },
		"sinterstore": func(f *forecaster) Forecast { return f.combination(intersection) },
		"sdiffstore":  func(f *forecaster) Forecast { return f.combination(difference) },
		"zunionstore": func(f *forecaster) Forecast { return f.combination(union) },
		"zinterstore": func(f *forecaster) Forecast { return f.combination(intersection) },
		"zdiffstore":  func(f *forecaster) Forecast { return f.combination(difference) },
	})
}

type operation uint8

const (
	union operation = iota
	intersection
	difference
)

// outlet is where the result of a combination goes.
type outlet uint8

const (
	toReply outlet = iota
	toKey
	toCount
)

// operandCost is the memory of an operand.
const operandCost = 32

// operand is one input of a combination.
type operand struct {
	key    *values.Key
	weight float64
	// contains, if set, stands in for a set's own lookup.
	contains func(member []byte) bool
}

func (o operand) lookUp(member []byte) (score float64, present bool) {
	if o.contains != nil {
		return 1, o.contains(member)
	}
	if o.key.Type() == values.TypeSet {
		return 1, o.key.Set().Contains(member)
	}
	return o.key.SortedSet().Score(member)
}

// weigh rounds the product before anything is added to it. Go may otherwise fuse
// the two steps on some processors, and replicas would disagree.
func (o operand) weigh(score float64) float64 { return float64(score * o.weight) }

// combination is one parsed command of this family.
type combination struct {
	operation  operation
	kind       values.Type
	outlet     outlet
	operands   []operand
	aggregate  func(total, score float64) float64
	withScores bool
	limit      int64
}

func combining(op operation, kind values.Type, to outlet) func(*run) {
	return func(c *run) {
		job := combination{operation: op, kind: kind, outlet: to, aggregate: sumScores}
		next := job.parseOperands(c)
		if kind == values.TypeSortedSet { // Valkey checks types first for these, and last for sets
			job.checkTypes(c)
		}
		job.parseOptions(c, next)
		if job.checkTypes(c) {
			job.deliver(c)
		}
	}
}

// parseOperands returns the position after the last key.
func (j *combination) parseOperands(c *run) int {
	keys := sourcePositions(c, j.outlet)
	c.Tx.Charge(int64(keys.len()) * operandCost)
	for i := keys.start; i < keys.stop; i++ {
		j.operands = append(values.Grow(c.Tx, j.operands, 1), operand{key: c.Tx.Key(c.args[i]), weight: 1})
	}
	return keys.stop
}

// sourcePositions is empty, at the end of the arguments, if their number is wrong.
func sourcePositions(c *run, to outlet) span {
	keys := span{1, len(c.args)}
	if to == toKey {
		keys.start++
	}
	if c.spec.Keys.CountAt != 0 {
		count := c.integer(keys.start)
		keys.start++
		c.require(count > 0 || !c.isOld(), "ERR at least 1 input key is needed")
		if count <= 0 {
			c.fail(command.NoInputKey(c.spec.Name))
		}
		if !c.require(count <= int64(keys.len()), errSyntax) {
			return span{len(c.args), len(c.args)}
		}
		keys.stop = keys.start + int(count)
	}
	return keys
}

func (j *combination) checkTypes(c *run) bool {
	for _, input := range j.operands {
		c.Tx.Step(1)
		c.require(!exists(input.key) || input.key.Type() == values.TypeSet || input.key.Type() == j.kind, errWrongType)
	}
	return c.ok()
}

func (j *combination) parseOptions(c *run, i int) {
	weighs := j.operation != difference && j.outlet != toCount
	for ; i < len(c.args) && c.ok(); i++ {
		switch {
		case weighs && c.isOption(i, "weights", len(j.operands)):
			for k := range j.operands {
				i++
				c.Tx.Step(1)
				weight, ok := c.parseScore(c.args[i])
				c.require(ok, "ERR weight value is not a float")
				j.operands[k].weight = weight
			}
		case weighs && c.isOption(i, "aggregate", 1):
			i++
			j.aggregate = c.parseAggregate(i)
		case j.outlet == toReply && c.is(i, "withscores"):
			j.withScores = true
		case j.outlet == toCount && c.isOption(i, "limit", 1):
			i++
			j.limit = c.atLeast(i, 0, "ERR LIMIT can't be negative")
		default:
			c.fail(errSyntax)
		}
	}
}

func (c *run) parseAggregate(i int) func(total, score float64) float64 {
	switch {
	case c.is(i, "min"):
		return lowerScore
	case c.is(i, "max"):
		return higherScore
	default:
		c.require(c.is(i, "sum"), errSyntax)
		return sumScores
	}
}

func sumScores(total, score float64) float64 { return zeroIfNaN(total + score) }

// lowerScore and higherScore ignore a NaN (see sinceAllWeighAlike), which the built-in min and max would spread.
func lowerScore(total, score float64) float64 {
	if score < total {
		return score
	}
	return total
}

func higherScore(total, score float64) float64 { return -lowerScore(-total, -score) }

func zeroIfNaN(score float64) float64 {
	if math.IsNaN(score) {
		return 0
	}
	return score
}

func (j *combination) deliver(c *run) {
	if j.operation != difference {
		// Smallest first is the cheapest order, and the one in which Valkey adds scores up.
		c.Tx.Compute(len(j.operands), func() {
			slices.SortStableFunc(j.operands, func(a, b operand) int { return a.key.Len() - b.key.Len() })
		})
	}
	switch {
	case j.outlet == toCount:
		c.number(j.size(c))
	case j.outlet == toKey:
		if destination, ok := c.key(1, anyType); ok {
			j.store(c, destination)
		}
	case j.kind == values.TypeSet:
		c.elements(memberSet, j.result(c))
	default:
		result := j.result(c)
		c.sort(result, func(a, b values.Element) int {
			return cmp.Or(cmp.Compare(a.Score, b.Score), bytes.Compare(a.Member, b.Member))
		})
		c.elements(shapeWithScores(j.withScores), result)
	}
}

func (j *combination) size(c *run) (count int64) {
	for range j.filtered(c) {
		count++
		if count == j.limit {
			break
		}
	}
	return count
}

// result returns a copy of the combined elements.
func (j *combination) result(c *run) (elements []values.Element) {
	if j.operation == union {
		return j.merged(c)
	}
	for element := range j.filtered(c) {
		if !c.canBuild(len(elements) + 1) {
			return nil
		}
		elements = append(values.Grow(c.Tx, elements, 1), c.detach(element))
	}
	return elements
}

func (j *combination) merged(c *run) (elements []values.Element) {
	least := j.operands[len(j.operands)-1].key.Len()
	if !c.canBuild(least) {
		return nil
	}
	elements = values.Grow(c.Tx, elements, least)
	indexes := map[string]int{}
	for _, input := range j.operands {
		c.Tx.Step(1)
		for element := range c.elementsOf(input.key) {
			element.Score = zeroIfNaN(input.weigh(element.Score))
			if index, seen := indexes[string(element.Member)]; seen {
				elements[index].Score = j.aggregate(elements[index].Score, element.Score)
				continue
			}
			if !c.canBuild(len(elements) + 1) {
				return nil
			}
			element = c.detach(element)
			indexes[asString(element.Member)] = len(elements)
			elements = append(values.Grow(c.Tx, elements, 1), element)
		}
	}
	return elements
}

// filtered yields the first operand's members that are in all the others, for
// an intersection, or in none of them, for a difference.
func (j *combination) filtered(c *run) iter.Seq[values.Element] {
	return func(yield func(values.Element) bool) {
		first, others := j.operands[0], j.operands[1:]
		var excluded map[string]bool
		if j.operation == difference {
			excluded, others = c.excludeSmall(first.key, others)
		}
		finders := c.addFinders(first.key, others)
		defer c.Tx.DropFinders(finders)
		for element := range c.elementsToLookUp(first.key, others) {
			element.Score = zeroIfNaN(first.weigh(element.Score))
			kept := !excluded[string(element.Member)] && j.keeps(c, &element, others)
			if kept && !yield(element) {
				return
			}
		}
	}
}

// addFinders speeds up the search for a set's members in the first few other sets. Each finder holds a page, so there can't be many.
func (c *run) addFinders(first *values.Key, others []operand) (count int) {
	const mostFinders = 32
	finders := map[*values.Key]func([]byte) bool{}
	for i, other := range others {
		c.Tx.Step(1)
		if first.Type() != values.TypeSet || other.key.Type() != values.TypeSet {
			continue
		}
		if finders[other.key] == nil && len(finders) < mostFinders {
			if finder := other.key.Set().Finder(first.Len()); finder != nil {
				finders[other.key] = finder
			}
		}
		others[i].contains = finders[other.key]
	}
	return len(finders)
}

// elementsToLookUp is elementsOf for members that will be looked for in other operands, where it loads them ahead.
func (c *run) elementsToLookUp(key *values.Key, others []operand) iter.Seq[values.Element] {
	const fewMembers, mostLoadedOperands = 16, 8
	others = others[:min(len(others), mostLoadedOperands)]
	isSet := func(other operand) bool { return other.key.Type() == values.TypeSet }
	if key.Len() <= fewMembers || !slices.ContainsFunc(others, isSet) {
		return c.elementsOf(key)
	}
	return func(yield func(values.Element) bool) {
		for page := range values.Pages(c.elementsOf(key)) {
			want := func(i int, batch *values.Batch) {
				for _, other := range others {
					if isSet(other) && other.contains == nil {
						batch.AddMember(other.key, page[i].Member)
					}
				}
			}
			for i := range c.Tx.Ahead(len(page), want) {
				if !yield(page[i]) {
					return
				}
			}
		}
	}
}

// keeps looks an element up in the other operands, and adds in their scores.
func (j *combination) keeps(c *run, element *values.Element, others []operand) bool {
	for _, other := range others {
		c.Tx.VisitOne(len(element.Member))
		score, present := other.lookUp(element.Member)
		if present != (j.operation == intersection) {
			return false
		}
		if present {
			if score = other.weigh(score); c.Level() >= sinceAllWeighAlike {
				score = zeroIfNaN(score)
			}
			element.Score = j.aggregate(element.Score, score)
		}
	}
	return true
}

// excludeSmall walks the operands of a difference that are much smaller than the first, if they are
// many, since looking for each of its members in each of them would cost more. It returns a map
// that is true for the first's members among theirs, and the other operands.
func (c *run) excludeSmall(first *values.Key, others []operand) (excluded map[string]bool, large []operand) {
	const manyOperands, muchSmaller = 4, 4
	var small []*values.Key
	total := 0
	for _, other := range others {
		c.Tx.Step(1)
		if other.key.Len()*muchSmaller < first.Len() {
			small, total = append(values.Grow(c.Tx, small, 1), other.key), total+other.key.Len()
		} else {
			large = append(values.Grow(c.Tx, large, 1), other)
		}
	}
	if len(small) < manyOperands {
		return nil, others
	}
	// The map has the names of the first operand or those of the small ones, whichever are fewer.
	excluded, ofFirst := map[string]bool{}, first.Len() < total
	enter := func(name []byte, value bool) {
		c.Tx.Charge(int64(elementCost + len(name)))
		excluded[asString(c.keep(name))] = value
	}
	if ofFirst {
		for element := range c.elementsOf(first) {
			enter(element.Member, false)
		}
	}
	for _, key := range small {
		c.Tx.Step(1)
		for element := range c.elementsOf(key) {
			if marked, listed := excluded[string(element.Member)]; !marked && (listed || !ofFirst) {
				enter(element.Member, true)
			}
		}
	}
	return excluded, large
}
