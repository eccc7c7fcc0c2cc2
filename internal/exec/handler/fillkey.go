package handler

import (
	"time"

	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/command"
)

// draftLife is how long an incomplete key outlives a restore that was killed.
const draftLife = 10 * time.Minute

func init() { byOpcode[command.FillKey.Opcode] = fillKey }

// fillKey replies whether the draft has taken the key's place. The key is kept if the draft has gone, or its value has expired by
// the entry's time. Each piece of a large key leaves it under another name, so a piece that comes twice, or before its turn, does nothing.
func fillKey(c *run) {
	if c.Level() >= sinceFillsKeepLiveKeys {
		c.Tx.AllowOvershoot()
	}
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
	if draft.Type() == values.TypeNone && c.Level() >= sinceFillsKeepLiveKeys {
		c.boolean(false)
		return
	}
	if draft.MoveTo(key); !complete {
		key.ReserveNoVersions()
	}
	c.boolean(true)
}
