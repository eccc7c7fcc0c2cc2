package handler

import (
	"bytes"

	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/command"
)

func init() {
	bind(handlers{
		"del":      del,
		"unlink":   del,
		"exists":   countExisting,
		"touch":    countExisting,
		"type":     func(c *run) { c.status(c.Tx.Key(c.args[1]).Type().String()) },
		"version":  func(c *run) { key := c.Tx.Key(c.args[1]); c.version(key, key.Version()) },
		"object":   object,
		"rename":   func(c *run) { rename(c, true) },
		"renamenx": func(c *run) { rename(c, false) },
		"copy":     copyKey,
		"dbsize":   func(c *run) { c.number(c.Partition.KeyCount()) },
		"flushall": flush,
		"flushdb":  flush,
	})
	bindForecasts(forecasts{"copy": func(f *forecaster) Forecast { return f.result(f.sizeAt(1)) }})
}

func del(c *run) {
	for i := 1; i < len(c.args); i++ {
		if _, ok := c.key(i, anyType); !ok {
			return
		}
	}
	c.countWhere(c.args[1:], func(name []byte) bool { return c.Tx.Key(name).Delete() })
}

func countExisting(c *run) {
	c.countWhere(c.args[1:], func(name []byte) bool { return exists(c.Tx.Key(name)) })
}

const errNoVersions = "ERR since its restore or recovery, this partition has renamed or copied over a million expiring fields a second; try again later"

func rename(c *run, replace bool) {
	source, _ := c.key(1, anyType)
	c.require(exists(source), errNoSuchKey)
	destination, ok := c.key(2, anyType)
	if !ok {
		return
	}
	moves := !bytes.Equal(c.args[1], c.args[2]) && (replace || !exists(destination))
	if !c.require(!moves || c.Tx.HasVersionsFor(source), errNoVersions) {
		return
	}
	if moves {
		source.MoveTo(destination)
	}
	if replace {
		c.okay()
	} else {
		c.boolean(moves)
	}
}

func copyKey(c *run) {
	replace := false
	for i := 3; i < len(c.args); i++ {
		switch {
		case c.is(i, "replace"):
			replace = true
		case c.isOption(i, "db", 1):
			i++
			c.require(c.integer(i) == 0, "ERR DB index is out of range")
		default:
			c.fail(errSyntax)
		}
	}
	c.require(!bytes.Equal(c.args[1], c.args[2]), "ERR source and destination objects are the same")
	source, _ := c.source(1, anyType)
	destination, ok := c.key(2, anyType)
	if !ok {
		return
	}
	copies := exists(source) && (replace || !exists(destination)) && (!c.isOld() || c.fitsOldLimit(copyBytes(source)))
	if !c.require(!copies || c.Tx.HasVersionsFor(source), errNoVersions) {
		return
	}
	if copies {
		source.CopyTo(destination)
		destination.Note(values.CopiedTo)
	}
	c.boolean(copies)
}

func flush(c *run) {
	if c.require(len(c.args) == 1 || (len(c.args) == 2 && (c.is(1, "sync") || c.is(1, "async"))), errSyntax) {
		c.Tx.DeleteAll()
		c.okay()
	}
}

// object answers OBJECT ENCODING for tools that ask. The name follows from the
// type and the length alone, because the real layout may differ between replicas.
func object(c *run) {
	if !c.is(1, "encoding") || len(c.args) != 3 {
		c.fail(command.Error("ERR unknown subcommand " + command.Quote(c.args[1]) + "; Tallow has only OBJECT ENCODING key"))
		return
	}
	const longestListpack = 128
	switch key := c.Tx.Key(c.args[2]); {
	case !exists(key):
		c.null()
	case key.Len() <= longestListpack:
		c.text(key.Type().Traits().Encodings[0])
	default:
		c.text(key.Type().Traits().Encodings[1])
	}
}
