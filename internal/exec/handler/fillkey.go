package handler

import (
	"time"

	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/command"
)

// draftLife is how long an incomplete key outlives a restore that was killed.
const draftLife = 10 * time.Minute

func init() { byOpcode[command.FillKey.Opcode] = fillKey }

// fillKey replies whether there was a draft to go on with. Each piece of a large key leaves it
// under another name, so a piece that comes twice, or before its turn, does nothing.
func fillKey(c *run) {
	key, _ := c.key(1, anyType)
	draft, _ := c.key(2, anyType)
	batch := transfer.OpenBatch(c.args[4])
	if _, kind := batch.FirstKey(); c.is(3, "new") {
		draft.Delete()
	} else if draft.Type() != kind { // a client may have replaced it
		c.boolean(false)
		return
	}
	complete, err := batch.FillKey(c.Tx, draft)
	if !c.require(err == nil, "ERR the items of a key are malformed") {
		draft.Delete()
		return
	}
	if !complete {
		draft.SetExpiresAt(c.Now + draftLife.Milliseconds())
	}
	draft.MoveTo(key)
	c.boolean(true)
}
