package handler

import (
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/command"
)

func init() {
	for name, unit := range expiryUnits {
		bind(handlers{"h" + name: func(c *run) { expireFields(c, unit) }})
	}
	bind(handlers{
		"httl":         func(c *run) { fieldLifetimes(c, inSeconds) },
		"hpttl":        func(c *run) { fieldLifetimes(c, inMilliseconds) },
		"hexpiretime":  func(c *run) { fieldLifetimes(c, atSecond) },
		"hpexpiretime": func(c *run) { fieldLifetimes(c, atMillisecond) },
		"hpersist":     persistFields,
		"hgetex":       getAndExpireFields,
		"hsetex":       putExpiringFields,
		"hexpiries":    listExpiries,
		"writeversion": func(c *run) { key := c.Tx.Key(c.args[1]); c.version(key, key.WriteVersion()) },
	})
}

const errFieldCount command.Error = "ERR numfields should be greater than 0 and match the provided number of fields"

// These are the replies for one field.
const (
	fieldAbsent = iota - 2
	fieldLasting
	fieldUnchanged
	fieldChanged
	fieldDeleted
)

// fieldsAfter parses "FIELDS numfields item ..." at position i, where an item is width arguments.
func (c *run) fieldsAfter(i, width int, miscounted command.Error) [][]byte {
	c.require(c.is(i, "fields"), errSyntax)
	count, items := c.integer(i+1), c.args[i+2:]
	c.require(count > 0 && len(items)%width == 0 && count == int64(len(items)/width), miscounted)
	return items
}

// optionsAndFields is fieldsAfter for a command with options from position i on. parseOptions sees no arguments beyond them.
func (c *run) optionsAndFields(i, width int, parseOptions func()) [][]byte {
	for all := c.args; i < len(all); i++ {
		if c.isOption(i, "fields", 1) {
			c.args = all[:i]
			parseOptions()
			c.args = all
			return c.fieldsAfter(i, width, errFieldCount)
		}
	}
	c.fail(errFieldCount)
	return nil
}

// numberPerField replies with what act returns for each field that exists.
func (c *run) numberPerField(fields [][]byte, act func(hash values.Hash, field []byte, expiry int64) int64) {
	hash, ok := c.hash(1)
	if !ok {
		return
	}
	c.Array(len(fields))
	for i := range hash.Fields(fields, 1) {
		if _, present := hash.Get(fields[i]); present {
			c.number(act(hash, fields[i], hash.ExpiresAt(fields[i])))
		} else {
			c.number(fieldAbsent)
		}
	}
}

// fieldMoment is moment for a field. It never returns 0, which means no expiry.
func (c *run) fieldMoment(i int, unit timeUnit) int64 { return max(c.moment(i, unit, 0), 1) }

func expireFields(c *run, unit timeUnit) {
	var condition expiryCondition
	fields := c.optionsAndFields(3, 1, func() { condition = c.parseExpiryCondition() })
	moment := c.fieldMoment(2, unit)
	c.numberPerField(fields, func(hash values.Hash, field []byte, expiry int64) int64 {
		if !condition.allows(expiry, moment) {
			return fieldUnchanged
		}
		hash.SetExpiresAt(field, moment)
		if moment <= c.Now {
			return fieldDeleted
		}
		return fieldChanged
	})
}

func persistFields(c *run) {
	c.numberPerField(c.fieldsAfter(2, 1, errFieldCount), func(hash values.Hash, field []byte, expiry int64) int64 {
		if expiry == 0 {
			return fieldLasting
		}
		hash.SetExpiresAt(field, 0)
		return fieldChanged
	})
}

func fieldLifetimes(c *run, unit timeUnit) {
	c.numberPerField(c.fieldsAfter(2, 1, errSyntax), func(_ values.Hash, _ []byte, expiry int64) int64 {
		if expiry == 0 {
			return fieldLasting
		}
		return c.inUnit(expiry, unit)
	})
}

func getAndExpireFields(c *run) {
	var options stringOptions
	fields := c.optionsAndFields(2, 1, func() { options = c.parseStringOptions(2, "persist") })
	hash, _ := c.hash(1)
	moment := c.fieldExpiryOf(options)
	if !c.ok() {
		return
	}
	c.Array(len(fields))
	for i := range hash.Fields(fields, 1) {
		value, present := hash.Get(fields[i])
		c.bulkOrNull(value, present)
		if present && (options.persist || moment != 0) {
			hash.SetExpiresAt(fields[i], moment)
		}
	}
}

func (c *run) fieldExpiryOf(options stringOptions) int64 {
	if options.momentAt == 0 {
		return 0
	}
	return c.fieldMoment(options.momentAt, options.unit)
}

func putExpiringFields(c *run) {
	var options stringOptions
	pairs := c.optionsAndFields(2, 2, func() { options = c.parseStringOptions(2, "nx", "xx", "fnx", "fxx", "keepttl") })
	key, ok := c.key(1, values.TypeHash)
	if !ok || !options.allows(key) {
		c.boolean(false)
		return
	}
	hash, moment := key.Hash(), c.fieldExpiryOf(options)
	applies := c.ok() && options.allowsFields(hash, pairs)
	if c.boolean(applies); !applies {
		return
	}
	for i := range hash.Fields(pairs, 2) {
		switch {
		case options.keepExpiry:
			hash.Update(pairs[i], pairs[i+1])
		case moment != 0 && moment <= c.Now:
			hash.Remove(pairs[i])
		default:
			hash.PutUntil(pairs[i], pairs[i+1], moment)
		}
	}
}

// allowsFields applies FNX and FXX.
func (o stringOptions) allowsFields(hash values.Hash, pairs [][]byte) bool {
	if o.onFields == "" {
		return true
	}
	for i := range hash.Fields(pairs, 2) {
		if _, present := hash.Get(pairs[i]); present != (o.onFields == "fxx") {
			return false
		}
	}
	return true
}

func listExpiries(c *run) {
	key, ok := c.key(1, values.TypeHash)
	if !ok || !c.canBuild(key.ExpiringFields()) {
		return
	}
	c.header(valueMap, key.ExpiringFields())
	for field, moment := range key.Hash().Expiries() {
		c.Tx.VisitOne(len(field))
		c.bulk(field)
		c.number(moment)
	}
}
