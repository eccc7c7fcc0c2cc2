package goredis

import "time"

// A block that ends in doubt has used up its WATCH, and its caller repeats only the block. So the
// adapter keeps the guards under the block's ID and first argument, for as long as that ID may be accepted.
type blockName struct{ id, first string }

func (r *request) blockName() blockName {
	first := r.commands[0]
	return blockName{r.id, text(first[min(1, len(first)-1)])}
}

func (a *adapter) keepGuards(r *request) {
	if r.inDoubt && !r.answered && r.id != "" && len(r.block.guards) > 0 {
		name := r.blockName()
		a.keptGuards.Store(name, r.block.guards)
		time.AfterFunc(2*a.idRetention(), func() { a.keptGuards.Delete(name) })
	}
}

func (a *adapter) guardsKeptFor(r *request) [][]any {
	kept, _ := a.keptGuards.Load(r.blockName())
	guards, _ := kept.([][]any)
	return guards
}
