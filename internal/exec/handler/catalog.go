package handler

import (
	"bytes"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/script"
)

// CATALOG and SWAPCATALOG both name a version of the libraries. They reply 0 if that is the shelf's, and else with the shelf's own.

// catalogMark starts a shelf that has libraries. See shelves.go.
const catalogMark = 2

// CutCatalog splits a shelf into its packed libraries, if any, and its scripts.
func CutCatalog(shelf []byte) (packed, scripts []byte) {
	if len(shelf) == 0 || shelf[0] != catalogMark {
		return nil, shelf
	}
	in := wire.NewReader(shelf[1:])
	packed = in.Bytes()
	return packed, shelf[len(shelf)-in.Len():]
}

func joinCatalog(packed, scripts []byte) []byte {
	if len(packed) == 0 {
		return scripts
	}
	return append(wire.AppendBytes([]byte{catalogMark}, packed), scripts...)
}

// replyByVersion gives the reply of both commands, and reports whether the version is the shelf's.
func (c *run) replyByVersion() bool {
	packed, _ := CutCatalog(c.Tx.Scripts())
	isCurrent := bytes.Equal(command.CatalogVersion(packed), c.args[2])
	if isCurrent {
		c.boolean(false)
	} else {
		c.bulk(packed)
	}
	return isCurrent
}

func catalog(c *run) { c.replyByVersion() }

func swapCatalog(c *run) {
	packed := c.args[3]
	if !c.require(len(packed) <= script.MaxPackedCatalogBytes, script.ErrCatalogFull) {
		return
	}
	var err error
	c.Tx.Compute(script.UnpackSteps(packed), func() { _, err = script.UnpackCatalog(packed) })
	if c.require(err == nil && bytes.Equal(c.args[1], command.CatalogKey()), "ERR these are no packed libraries of that shelf") && c.replyByVersion() {
		_, scripts := CutCatalog(c.Tx.Scripts())
		c.Tx.SetScripts(joinCatalog(packed, bytes.Clone(scripts)))
	}
}
