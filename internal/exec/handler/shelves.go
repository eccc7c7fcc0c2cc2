package handler

import (
	"bytes"
	"slices"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/script"
)

// A partition's shelf lets any node or gateway find a script by its digest. It lists the newest last:
//
//	| ( kept (1) | packed: bytes ) ... |
//
// A loaded script is kept until SCRIPT FLUSH. One that was only run makes way for later ones.
// From level 6, a packed script.Catalog may come first, with catalogMark in the place of kept.
const maxKeptBytes, maxCachedBytes = 512 << 10, 64 << 10

const errShelfFull command.Error = "OOM too many scripts are loaded; use SCRIPT FLUSH, and pass values as arguments rather than in the text"

func init() {
	bind(handlers{"shelve": shelve, "shelved": shelved, "catalog": catalog, "swapcatalog": swapCatalog})
}

type shelvedScript struct {
	kept   bool
	packed []byte
}

// shelf returns the partition's scripts, and the place among them of one, or -1.
func (c *run) shelf(digest []byte) (scripts []shelvedScript, place int) {
	scripts = decodeShelf(c.Tx.Scripts())
	c.Tx.Visit(len(scripts))
	return scripts, slices.IndexFunc(scripts, func(s shelvedScript) bool { return bytes.HasPrefix(s.packed, digest) })
}

func shelved(c *run) {
	digest, _ := command.ParseDigest(c.args[2])
	if scripts, place := c.shelf(digest[:]); place >= 0 {
		c.bulk(scripts[place].packed)
	} else {
		c.null()
	}
}

// shelve replies whether it has changed the shelf.
func shelve(c *run) {
	if len(c.args) == 3 && command.IsWord(c.args[2], "clear") {
		libraries, scripts := CutCatalog(c.Tx.Scripts())
		c.boolean(len(scripts) > 0)
		c.Tx.SetScripts(joinCatalog(libraries, nil))
		return
	}
	added := shelvedScript{command.IsWord(c.args[2], "keep"), c.args[len(c.args)-1]}
	if !c.require(len(c.args) == 4 && (added.kept || command.IsWord(c.args[2], "cache")), errSyntax) || !c.require(len(added.packed) <= maxKeptBytes, errShelfFull) {
		return
	}
	var source *script.Source
	c.Tx.Compute(script.UnpackSteps(added.packed), func() { source = script.Unpack(added.packed) })
	if !c.require(source != nil && bytes.Equal(c.args[1], source.Digest.ShelfKey()), "ERR this is no packed script of that shelf") {
		return
	}
	scripts, place := c.shelf(source.Digest[:])
	if place >= 0 && (scripts[place].kept || !added.kept) {
		c.boolean(false)
		return
	} else if place >= 0 {
		scripts = slices.Delete(scripts, place, place+1)
	}
	if shelf, fits := encodeShelf(append(scripts, added)); c.require(fits, errShelfFull) {
		libraries, _ := CutCatalog(c.Tx.Scripts())
		c.Tx.SetScripts(joinCatalog(libraries, shelf))
		c.boolean(true)
	}
}

func decodeShelf(shelf []byte) (scripts []shelvedScript) {
	_, shelf = CutCatalog(shelf)
	for in := wire.NewReader(shelf); in.Len() > 0; {
		scripts = append(scripts, shelvedScript{in.Uint() == 1, in.Bytes()})
	}
	return scripts
}

// LoadedScripts returns those that a shelf keeps until SCRIPT FLUSH, packed.
func LoadedScripts(shelf []byte) (loaded [][]byte) {
	for _, s := range decodeShelf(shelf) {
		if s.kept {
			loaded = append(loaded, s.packed)
		}
	}
	return loaded
}

// encodeShelf leaves out the oldest cached scripts for which there is no room, but never the newest.
func encodeShelf(scripts []shelvedScript) (shelf []byte, fits bool) {
	var kept, cached int
	for _, s := range scripts {
		if s.kept {
			kept += len(s.packed)
		} else {
			cached += len(s.packed)
		}
	}
	for i, s := range scripts {
		if !s.kept && cached > maxCachedBytes && i < len(scripts)-1 {
			cached -= len(s.packed)
		} else {
			shelf = wire.AppendBytes(append(shelf, byte(oneIf(s.kept))), s.packed)
		}
	}
	return shelf, kept <= maxKeptBytes
}
