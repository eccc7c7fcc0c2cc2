package handler

import (
	"lanternfall.example/tallow/internal/data/hyperloglog"
	"lanternfall.example/tallow/internal/data/values"
)

func init() {
	bind(handlers{"pfadd": addToSketch, "pfcount": countSketches, "pfmerge": mergeSketches})
}

// sketchMemory outlasts a command.
type sketchMemory struct {
	other  []byte // the buffer for a sketch that is being merged
	counts hyperloglog.Memo
}

func (c *run) sketchMemory() *sketchMemory {
	if c.sketches == nil {
		c.sketches = new(sketchMemory)
	}
	return c.sketches
}

// sketch returns the key at position i, and a copy in a buffer of its HyperLogLog. That is empty if the key is absent or the command has failed.
func (c *run) sketch(i int, buffer *[]byte) (*values.Key, hyperloglog.Sketch) {
	key, ok := c.source(i, values.TypeString)
	if !ok || !exists(key) {
		return key, hyperloglog.New(*buffer)
	}
	*buffer = (*buffer)[:0]
	for piece := range key.Pieces(0, min(key.Len(), hyperloglog.MostBytes)) {
		*buffer = append(*buffer, piece...)
	}
	c.Tx.VisitOne(len(*buffer))
	sketch, valid := hyperloglog.Open(*buffer)
	if !c.require(valid, "WRONGTYPE Key is not a valid HyperLogLog string value.") {
		return key, hyperloglog.New(*buffer)
	}
	sketch.Corrupt = key.Len() > hyperloglog.MostBytes
	return key, sketch
}

func (c *run) requireSound(sketch *hyperloglog.Sketch) bool {
	return c.require(!sketch.Corrupt, "INVALIDOBJ Corrupted HLL object detected")
}

// These are about the most microseconds that it takes to add one element, and to pass over one sketch.
const elementSteps, sketchSteps = 4, 16

func addToSketch(c *run) {
	c.key(1, values.TypeString)
	key, sketch := c.sketch(1, &c.scratch)
	changed := !exists(key)
	for _, element := range c.args[2:] {
		c.Tx.Compute(elementSteps+len(element)>>12, func() { changed = sketch.Add(element) || changed })
	}
	if c.requireSound(&sketch) && changed {
		key.SetValue(sketch.Bytes)
	}
	c.boolean(changed)
}

// mergeOthers adds the sketches after the first to it.
func (c *run) mergeOthers(into *hyperloglog.Sketch) {
	for i := 2; i < len(c.args) && c.requireSound(into); i++ {
		_, other := c.sketch(i, &c.sketchMemory().other)
		c.Tx.Step(sketchSteps)
		into.Merge(&other)
	}
}

// countSketches is a plain read: it does not store its result in the string, as Valkey does.
func countSketches(c *run) {
	_, union := c.sketch(1, &c.scratch)
	if len(c.args) > 2 {
		union.MakeDense()
		c.mergeOthers(&union)
	}
	c.Tx.Step(sketchSteps)
	c.number(c.sketchMemory().counts.Count(&union))
	c.requireSound(&union)
}

func mergeSketches(c *run) {
	c.key(1, values.TypeString)
	key, sketch := c.sketch(1, &c.scratch)
	sketch.Check()
	c.requireSound(&sketch)
	if sketch.IsDense() {
		c.mergeOthers(&sketch)
	} else { // each register must rise once, and in order, to give Valkey's bytes
		others := hyperloglog.New(nil)
		if c.mergeOthers(&others); c.requireSound(&others) {
			sketch.Merge(&others)
		}
	}
	if c.requireSound(&sketch) {
		key.SetValue(sketch.Bytes)
		c.okay()
	}
}
