package handler

import (
	"math"
	"strconv"

	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/command"
)

// counterHandlers treat a string or a hash field as a number.
func init() {
	bind(handlers{
		"incr":         func(c *run) { incrementString(c, 1) },
		"decr":         func(c *run) { incrementString(c, -1) },
		"incrby":       func(c *run) { incrementString(c, c.integer(2)) },
		"decrby":       decrementString,
		"incrbyfloat":  incrementStringByFloat,
		"hincrby":      incrementField,
		"hincrbyfloat": incrementFieldByFloat,
	})
}

func decrementString(c *run) {
	decrement := c.integer(2)
	c.require(decrement != math.MinInt64, "ERR decrement would overflow")
	incrementString(c, -decrement)
}

func incrementString(c *run, increment int64) {
	if key, ok := c.key(1, values.TypeString); ok {
		if sum, ok := c.addInteger(numberIn(key), exists(key), increment, command.ErrNotInteger); ok {
			key.SetValue(sum)
		}
	}
}

// numberIn does not read a string that is too long to be a number. It returns an empty one, which is none either.
func numberIn(key *values.Key) []byte {
	if key.Len() >= extendedMaxTextBytes {
		return nil
	}
	return key.Value()
}

func incrementField(c *run) {
	increment := c.integer(3)
	if hash, ok := c.hash(1); ok {
		old, present := hash.Get(c.args[2])
		if sum, ok := c.addInteger(old, present, increment, "ERR hash value is not an integer"); ok {
			hash.Update(c.args[2], sum)
		}
	}
}

// addInteger replies with old plus increment, and returns the sum as text.
func (c *run) addInteger(old []byte, present bool, increment int64, notInteger command.Error) ([]byte, bool) {
	value, isInteger := parseInteger(old)
	c.require(isInteger || !present, notInteger)
	sum := value + increment
	if !c.require((sum < value) == (increment < 0), errOverflow) {
		return nil, false
	}
	c.number(sum)
	c.scratch = strconv.AppendInt(c.scratch[:0], sum, 10)
	return c.scratch, true
}

func incrementStringByFloat(c *run) {
	if key, ok := c.key(1, values.TypeString); ok {
		if sum, ok := c.addFloat(numberIn(key), exists(key), c.extended(c.args[2], errNotFloat), errNotFloat); ok {
			key.SetValue(sum)
		}
	}
}

func incrementFieldByFloat(c *run) {
	increment := c.extended(c.args[3], errNotFloat)
	c.require(!increment.IsInf(), "ERR value is NaN or Infinity")
	if hash, ok := c.hash(1); ok {
		old, present := hash.Get(c.args[2])
		if sum, ok := c.addFloat(old, present, increment, "ERR hash value is not a float"); ok {
			hash.Update(c.args[2], sum)
		}
	}
}
