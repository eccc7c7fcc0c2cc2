package handler

import (
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/command"
)

// Some field of a large hash may expire in every millisecond. A vote that heeded them all would never last until its block's decision.

// byField has the commands that depend only on fields among their arguments. To leave one out is safe.
var byField = map[string]bool{
	"hget": true, "hmget": true, "hexists": true, "hstrlen": true, "hset": true, "hmset": true, "hsetnx": true, "hdel": true,
	"hincrby": true, "hincrbyfloat": true, "hgetdel": true, "hgetex": true, "hsetex": true, "hpersist": true,
	"hexpire": true, "hpexpire": true, "hexpireat": true, "hpexpireat": true,
	"httl": true, "hpttl": true, "hexpiretime": true, "hpexpiretime": true,
}

func (c *run) namesItsFields() bool {
	for i := 2; c.spec.Name == "hsetex" && i < len(c.args) && !c.is(i, "fields"); i++ {
		if c.is(i, "nx") || c.is(i, "xx") { // these ask whether any field is left
			return false
		}
	}
	return byField[c.spec.Name]
}

// useNamedFields follows the opening of a key.
func (c *run) useNamedFields(key *values.Key) {
	if c.namesItsFields() {
		key.UseFields(c.args[2:])
	}
}

// useOtherFields follows a command.
func (c *run) useOtherFields(cmd *command.Command) {
	if c.namesItsFields() {
		return
	}
	for name := range cmd.Keys() {
		c.Tx.UseWhole(name)
	}
	if c.spec.Is(command.FollowsPatterns) {
		c.Tx.UseAll()
	}
}
