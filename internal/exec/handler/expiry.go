package handler

import (
	"math"

	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/command"
)

// timeUnit is one of the four ways in which a client can name a moment.
type timeUnit struct {
	milliseconds int64
	absolute     bool
}

var (
	inSeconds      = timeUnit{1000, false}
	inMilliseconds = timeUnit{1, false}
	atSecond       = timeUnit{1000, true}
	atMillisecond  = timeUnit{1, true}
)

// expiryUnits has the commands that only set an expiry.
var expiryUnits = map[string]timeUnit{"expire": inSeconds, "pexpire": inMilliseconds, "expireat": atSecond, "pexpireat": atMillisecond}

func init() {
	for name, unit := range expiryUnits {
		bind(handlers{name: func(c *run) { expire(c, unit) }})
	}
	bind(handlers{
		"ttl":         func(c *run) { timeToLive(c, inSeconds) },
		"pttl":        func(c *run) { timeToLive(c, inMilliseconds) },
		"expiretime":  func(c *run) { timeToLive(c, atSecond) },
		"pexpiretime": func(c *run) { timeToLive(c, atMillisecond) },
		"persist":     persist,
	})
}

// ExpiryOf returns the moment that a command asks for, by the partition's time, if it only sets an expiry.
func ExpiryOf(p *values.Partition, cmd *command.Command) (moment int64, ok bool) {
	unit, ok := expiryUnits[cmd.Spec.Name]
	if !ok {
		return 0, false
	}
	c := run{Scope: &Scope{Partition: p, Now: p.Time()}, spec: cmd.Spec, args: cmd.Args}
	moment = c.moment(2, unit, math.MinInt64)
	return moment, c.ok()
}

// ExpiresAtOnce reports whether a command only sets an expiry that has passed, and so deletes its key.
func ExpiresAtOnce(p *values.Partition, cmd *command.Command) bool {
	moment, ok := ExpiryOf(p, cmd)
	return ok && moment <= p.Time()
}

// moment parses argument i, which must be least or more, into Unix milliseconds.
func (c *run) moment(i int, unit timeUnit, least int64) int64 {
	value, base := c.integer(i), int64(0)
	if !unit.absolute {
		base = c.readClock()
	}
	if value < max(least, math.MinInt64/unit.milliseconds) || value > (math.MaxInt64-base)/unit.milliseconds {
		c.fail(command.Error("ERR invalid expire time in '" + c.spec.Name + "' command"))
	}
	return base + value*unit.milliseconds
}

// expireAt gives an existing key an expiry, or deletes it if that moment has come.
func (c *run) expireAt(key *values.Key, moment int64) {
	if moment <= c.Now {
		key.ExpireAtOnce()
	} else {
		key.Note(values.GivenExpiry)
		key.SetExpiresAt(moment)
	}
}

// expiryCondition holds the options of EXPIRE.
type expiryCondition struct{ ifNone, ifSome, ifLater, ifSooner bool }

func (c *run) parseExpiryCondition() (condition expiryCondition) {
	for i := 3; i < len(c.args); i++ {
		switch {
		case c.is(i, "nx"):
			condition.ifNone = true
		case c.is(i, "xx"):
			condition.ifSome = true
		case c.is(i, "gt"):
			condition.ifLater = true
		case c.is(i, "lt"):
			condition.ifSooner = true
		default:
			option := command.Quote(c.args[i])
			if !c.isOld() {
				option = option[1 : len(option)-1]
			}
			c.fail(command.Error("ERR Unsupported option " + option))
			return condition
		}
	}
	c.require(!condition.ifNone || condition == expiryCondition{ifNone: true},
		"ERR NX and XX, GT or LT options at the same time are not compatible")
	c.require(!condition.ifLater || !condition.ifSooner, "ERR GT and LT options at the same time are not compatible")
	return condition
}

// allows treats no expiry, which is 0, as later than every moment.
func (e expiryCondition) allows(current, wanted int64) bool {
	if current == 0 {
		return !e.ifSome && !e.ifLater
	}
	return !e.ifNone && (!e.ifLater || wanted > current) && (!e.ifSooner || wanted < current)
}

func expire(c *run, unit timeUnit) {
	condition := c.parseExpiryCondition()
	moment := c.moment(2, unit, math.MinInt64)
	key, ok := c.key(1, anyType)
	if !ok {
		return
	}
	applies := exists(key) && condition.allows(key.ExpiresAt(), moment)
	if applies {
		c.expireAt(key, moment)
	}
	c.boolean(applies)
}

func persist(c *run) {
	if key, ok := c.key(1, anyType); ok {
		c.boolean(persistKey(key))
	}
}

func persistKey(key *values.Key) (had bool) {
	had = key.ExpiresAt() != 0
	if had {
		key.SetExpiresAt(0)
		key.Note(values.Persisted)
	}
	return had
}

func timeToLive(c *run, unit timeUnit) {
	key := c.Tx.Key(c.args[1])
	switch moment := key.ExpiresAt(); {
	case !exists(key):
		c.number(-2)
	case moment == 0:
		c.number(-1)
	default:
		c.number(c.inUnit(moment, unit))
	}
}

func (c *run) inUnit(moment int64, unit timeUnit) int64 {
	if !unit.absolute {
		moment -= c.showClock()
	}
	return int64((uint64(moment) + uint64(unit.milliseconds)/2) / uint64(unit.milliseconds))
}
