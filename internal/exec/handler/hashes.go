package handler

import (
	"lanternfall.example/tallow/internal/data/values"
)

func init() {
	bind(handlers{
		"hset":    func(c *run) { c.count(putFields(c)) },
		"hmset":   func(c *run) { putFields(c); c.okay() },
		"hsetnx":  putFieldIfAbsent,
		"hget":    func(c *run) { c.bulkOrNull(field(c)) },
		"hexists": func(c *run) { _, present := field(c); c.boolean(present) },
		"hstrlen": func(c *run) { value, _ := field(c); c.count(len(value)) },
		"hmget":   getFields,
		"hgetdel": getAndDeleteFields,
		"hdel":    deleteFields,
		"hlen":    lengthOf(values.TypeHash),
		"hgetall": func(c *run) { wholeHash(c, valueMap) },
		"hkeys":   func(c *run) { wholeHash(c, memberArray) },
		"hvals":   func(c *run) { wholeHash(c, valueArray) },
	})
}

func putFields(c *run) (added int) {
	c.requireArity(len(c.args)%2 == 0)
	hash, ok := c.hash(1)
	if !ok {
		return 0
	}
	pairs := c.args[2:]
	for i := range hash.Fields(pairs, 2) {
		added += oneIf(hash.Put(pairs[i], pairs[i+1]))
	}
	return added
}

func putFieldIfAbsent(c *run) {
	if hash, ok := c.hash(1); ok {
		_, present := hash.Get(c.args[2])
		c.boolean(!present && hash.Put(c.args[2], c.args[3]))
	}
}

// field looks up the field that the second argument names.
func field(c *run) (value []byte, present bool) {
	if hash, ok := c.hash(1); ok {
		return hash.Get(c.args[2])
	}
	return nil, false
}

func getFields(c *run) {
	if hash, ok := c.hash(1); ok {
		names := c.args[2:]
		c.Array(len(names))
		for i := range hash.Fields(names, 1) {
			c.bulkOrNull(hash.Get(names[i]))
		}
	}
}

func getAndDeleteFields(c *run) {
	names := c.fieldsAfter(2, 1, errFieldCount)
	if hash, ok := c.hash(1); ok {
		c.Array(len(names))
		for i := range hash.Fields(names, 1) {
			c.bulkOrNull(hash.Get(names[i]))
			hash.Remove(names[i])
		}
	}
}

func deleteFields(c *run) {
	if hash, ok := c.hash(1); ok {
		names, removed := c.args[2:], 0
		for i := range hash.Fields(names, 1) {
			removed += oneIf(hash.Remove(names[i]))
		}
		c.count(removed)
	}
}

func wholeHash(c *run, form shape) {
	key, ok := c.key(1, values.TypeHash)
	if !ok {
		return
	}
	c.header(form, key.Len())
	view := func() *values.View { return key.Hash().View() }
	c.elementRange(form, key, key.Len(), view, func() {
		for name, value := range key.Hash().All() {
			if !c.element(form, values.Element{Member: name, Value: value}) {
				break
			}
		}
	})
}
