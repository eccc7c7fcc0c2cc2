package handler

import (
	"fmt"
	"math"

	"lanternfall.example/tallow/internal/proto/command"
)

// A call's limits are in its partition's settings, and the meter of its Tx enforces them. Entries of
// release 0.1 keep the limits below, which fail one command and let the rest of its block run.
const (
	// MaxBuiltElements bounds one command's result.
	MaxBuiltElements = 1 << 20
	// MaxBuiltBytes bounds what one read, or all the writes of a call, make out of stored data or padding.
	MaxBuiltBytes = 128 << 20
	// builtOverhead is what an element counts for beside its own bytes.
	builtOverhead = 16
)

var (
	errTooMany  = command.ErrResultTooLong + command.Error(fmt.Sprintf(" %d elements at most", MaxBuiltElements))
	errTooLarge = command.ErrResultTooLarge + command.Error(fmt.Sprintf(" %d bytes at most", MaxBuiltBytes))
)

// elementCost is the memory of a built element, and of its place in an index, beside its bytes.
const elementCost = 96

// canBuild precedes the growth of a result to count elements, and reports whether all is well.
func (c *run) canBuild(count int) bool {
	if c.isOld() {
		return c.require(count <= MaxBuiltElements, errTooMany)
	}
	if count > c.elementsCharged {
		c.Tx.Charge(int64(min(count-c.elementsCharged, math.MaxInt32)) * elementCost)
		c.elementsCharged = count
	}
	return c.ok()
}

// canHold precedes the building of one more thing of some size, and reports whether all is well.
func (c *run) canHold(size int) bool {
	c.Tx.StepOver(size)
	if c.isOld() {
		return c.fitsOldLimit(size)
	}
	c.Tx.Charge(int64(size))
	return c.ok()
}
