package handler

import (
	"lanternfall.example/tallow/internal/data/values"
)

// This file has the writes whose results, if large, a job streams to the disk. They take no memory
// for those, so no limit on what a call builds applies. Entries of release 0.1 keep their limits.

// streams reports whether a result of at most some size is left to a job.
func (c *run) streams(result values.Size) bool {
	return !c.isOld() && c.Partition.Streams(result)
}

// widen takes the bound on a combination of i operands, and returns that with one more of some size.
func (op operation) widen(most values.Size, i int, size values.Size) values.Size {
	switch {
	case op == union:
		return most.Plus(size)
	case i == 0, op == intersection && size.Elements < most.Elements:
		return size
	}
	return most
}

// store replaces a key with the combination's result.
func (j *combination) store(c *run, destination *values.Key) {
	var most values.Size
	for i, input := range j.operands {
		c.Tx.Step(1)
		most = j.operation.widen(most, i, input.key.Size())
	}
	if !c.streams(most) {
		c.replaceWith(destination, j.kind, j.result(c))
		return
	}
	if c.Level() >= sinceWholeCopies && j.isCopy() {
		j.operands[0].key.StoreWhole(destination)
		c.count(destination.Len())
		return
	}
	sources := j.sources(c)
	// The job may outlast a cancelled call, so it gets nothing that points to a key.
	rule := scoring{operation: j.operation, aggregate: j.aggregate, sources: len(sources)}
	rule.keepsNaN = j.operation == intersection && c.Level() < sinceAllWeighAlike
	rule.weights = values.Grow(c.Tx, rule.weights, len(j.operands))
	for _, input := range j.operands {
		c.Tx.Step(1)
		rule.weights = append(rule.weights, operand{weight: input.weight})
	}
	destination.Merge(j.kind, sources, most, rule.combine)
	c.count(destination.Len())
}

// isCopy reports whether the result is just the one operand. The partition need not wait for such a job.
func (j *combination) isCopy() bool {
	return len(j.operands) == 1 && j.operands[0].weight == 1 && j.operands[0].key.Type() == j.kind
}

// sources returns the operands' keys. Where a repeat adds nothing, each but the first is there once.
func (j *combination) sources(c *run) []*values.Key {
	repeatsCount := j.kind != values.TypeSet && j.operation != difference
	sources, seen := values.Grow[*values.Key](c.Tx, nil, len(j.operands)), map[*values.Key]bool{}
	for i, input := range j.operands {
		c.Tx.Step(1)
		if !seen[input.key] {
			sources = append(sources, input.key)
		}
		if i > 0 && !repeatsCount {
			seen[input.key] = true
		}
	}
	return sources
}

// scoring is what a merge needs of a combination.
type scoring struct {
	operation operation
	aggregate func(total, score float64) float64
	sources   int
	weights   []operand
	keepsNaN  bool
}

func (s scoring) combine(matches []values.Match) (total float64, kept bool) {
	first := matches[0]
	total = zeroIfNaN(s.weights[first.Source].weigh(first.Score))
	switch {
	case s.operation == difference:
		return total, first.Source == 0 && len(matches) == 1
	case s.operation == intersection && len(matches) < s.sources:
		return 0, false
	}
	for _, match := range matches[1:] {
		score := s.weights[match.Source].weigh(match.Score)
		if !s.keepsNaN {
			score = zeroIfNaN(score)
		}
		total = s.aggregate(total, score)
	}
	return total, true
}
