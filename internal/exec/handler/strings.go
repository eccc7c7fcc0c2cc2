package handler

import (
	"bytes"

	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/command"
)

func init() {
	bind(handlers{
		"get":      func(c *run) { get(c) },
		"getdel":   getDelete,
		"getex":    getExpire,
		"mget":     multiGet,
		"set":      set,
		"setnx":    setIfAbsent,
		"setex":    func(c *run) { setExpiring(c, inSeconds) },
		"psetex":   func(c *run) { setExpiring(c, inMilliseconds) },
		"getset":   getSet,
		"mset":     multiSet,
		"msetnx":   multiSetIfAbsent,
		"msetex":   multiSetExpiring,
		"delifeq":  func(c *run) { deleteIf(c, true, c.args[2]) },
		"delex":    deleteByComparison,
		"strlen":   lengthOf(values.TypeString),
		"append":   appendString,
		"getrange": getRange,
		"substr":   getRange,
		"setrange": setRange,
		"lcs":      longestCommonSubsequence,
	})
	bindPops(values.TypeString, "getdel")
}

// get replies with the string in the first key, and returns that key.
func get(c *run) (*values.Key, bool) {
	key, ok := c.key(1, values.TypeString)
	if ok {
		c.stringOrNull(key)
	}
	return key, ok
}

func getDelete(c *run) {
	if key, ok := get(c); ok {
		key.Delete()
	}
}

func getSet(c *run) {
	if key, ok := get(c); ok {
		c.putString(key, c.args[2], newExpiry{})
	}
}

func getExpire(c *run) {
	options := c.parseStringOptions(2, "persist")
	expiry := c.expiryOf(options)
	key, ok := get(c)
	switch {
	case !ok || !exists(key):
	case expiry.moment != 0:
		c.expireAt(key, expiry.moment)
	case options.persist:
		persistKey(key)
	}
}

func multiGet(c *run) {
	size := 0
	for _, name := range c.args[1:] {
		if key := c.Tx.Key(name); key.Type() == values.TypeString {
			size += key.Len() + framingBytes
		}
	}
	c.hasRoom(size)
	names := c.args[1:]
	c.Array(len(names))
	want := func(i int, batch *values.Batch) {
		if c.Tx.Key(names[i]).Type() == values.TypeString {
			batch.Add(names[i], values.Hint{Whole: true})
		}
	}
	for i := range c.Tx.Ahead(len(names), want) {
		c.stringOrNull(c.Tx.Key(names[i]))
	}
}

// putString replaces whatever key holds with a string.
func (c *run) putString(key *values.Key, value []byte, expiry newExpiry) {
	key.SetValue(value)
	if expiry.moment != 0 {
		c.expireAt(key, expiry.moment)
	} else if !expiry.keep {
		key.SetExpiresAt(0)
	}
}

func set(c *run) {
	options := c.parseStringOptions(3, "nx", "xx", "ifeq", "ifne", "get", "keepttl")
	expiry := c.expiryOf(options)
	kind := anyType
	if options.get || options.expectedAt != 0 {
		kind = values.TypeString
	}
	key, ok := c.key(1, kind)
	if !ok {
		return
	}
	applies := options.allows(key)
	if options.expectedAt != 0 {
		applies = holds(key, c.args[options.expectedAt]) != options.ifDifferent
	}
	switch {
	case options.get:
		c.stringOrNull(key)
	case applies:
		c.okay()
	default:
		c.null()
	}
	if applies {
		c.putString(key, c.args[2], expiry)
	}
}

func holds(key *values.Key, value []byte) bool {
	if !exists(key) || key.Len() != len(value) {
		return false
	}
	for piece := range key.Pieces(0, key.Len()) {
		rest, same := bytes.CutPrefix(value, piece)
		if !same {
			return false
		}
		value = rest
	}
	return true
}

func setIfAbsent(c *run) {
	c.boolean(c.putStrings(span{1, 3}, stringOptions{ifAbsent: true}))
}

func setExpiring(c *run, unit timeUnit) {
	expiry := newExpiry{moment: c.moment(2, unit, 1)}
	if key, ok := c.key(1, anyType); ok {
		c.putString(key, c.args[3], expiry)
		c.okay()
	}
}

// putStrings sets all the keys and values in a span of the arguments, or none.
func (c *run) putStrings(pairs span, options stringOptions) bool {
	expiry := c.expiryOf(options)
	applies := c.requireArity(pairs.len()%2 == 0)
	for i := pairs.start; i < pairs.stop && applies; i += 2 {
		key, ok := c.key(i, anyType)
		applies = ok && options.allows(key)
	}
	for i := pairs.start; i < pairs.stop && applies; i += 2 {
		c.putString(c.Tx.Key(c.args[i]), c.args[i+1], expiry)
	}
	return applies
}

func multiSet(c *run) {
	c.putStrings(span{1, len(c.args)}, stringOptions{})
	c.okay()
}

func multiSetIfAbsent(c *run) {
	c.boolean(c.putStrings(span{1, len(c.args)}, stringOptions{ifAbsent: true}))
}

func multiSetExpiring(c *run) {
	count := c.atLeast(1, 1, command.ErrNumKeys)
	if c.require(count <= int64(len(c.args)-2)/2, errSyntax) {
		pairs := span{2, 2 + 2*int(count)}
		c.boolean(c.putStrings(pairs, c.parseStringOptions(pairs.stop, "nx", "xx", "keepttl")))
	}
}

func deleteByComparison(c *run) {
	if isEqual := c.is(2, "ifeq"); c.require(isEqual || c.is(2, "ifne"), errSyntax) {
		deleteIf(c, isEqual, c.args[3])
	}
}

// deleteIf deletes a string that equals a value, or else one that differs from it.
func deleteIf(c *run, isEqual bool, value []byte) {
	if key, ok := c.key(1, values.TypeString); ok {
		c.boolean(exists(key) && holds(key, value) == isEqual && key.Delete())
	}
}

func appendString(c *run) {
	key, ok := c.key(1, values.TypeString)
	if ok && c.require(key.Len()+len(c.args[2]) <= command.MaxValueBytes, command.ErrValueTooLong) {
		key.Patch(key.Len(), c.args[2])
		c.count(key.Len())
	}
}

func getRange(c *run) {
	first, last := c.integer(2), c.integer(3)
	key, ok := c.key(1, values.TypeString)
	if !ok {
		return
	}
	// Unlike a list's range, one that ends before the start still holds the first byte.
	if first >= 0 || first <= last {
		last = max(last, -int64(key.Len()))
	}
	c.substring(key, clampSpan(first, last, key.Len()))
}

func setRange(c *run) {
	offset, patch := c.integer(2), c.args[3]
	c.require(offset >= 0, "ERR offset is out of range")
	key, ok := c.key(1, values.TypeString)
	if !ok {
		return
	}
	if len(patch) > 0 && c.require(offset <= int64(command.MaxValueBytes-len(patch)), command.ErrValueTooLong) &&
		c.fitsOldLimit(max(int(offset)-key.Len(), 0)) {
		key.Patch(int(offset), patch)
	}
	c.count(key.Len())
}
