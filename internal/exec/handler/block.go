package handler

import (
	"time"

	"lanternfall.example/tallow/internal/data/idtable"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/requestid"
)

// blockHandlers serve MULTI blocks and request IDs: the tokens behind WATCH, and the keyless
// commands that a block may hold.
func init() {
	bind(handlers{
		"watchtoken": watchToken,
		"dropreply":  dropReply,
		"flushids":   flushIDs,
		"unwatch":    func(c *run) { c.okay() },
		"oncekey":    func(c *run) { c.okay() },
		"watchid":    func(c *run) { c.Error(command.ErrBadWatchID) }, // the engine answers its proper form
		"echo":       func(c *run) { c.bulk(c.args[1]) },
		"ping":       ping,
		"select":     func(c *run) { c.Body = command.AppendSelectReply(c.roomy(), c.args[1]) },
		"time":       func(c *run) { c.Body = command.AppendTimeReply(c.roomy(), time.UnixMilli(c.showClock())) },
	})
}

func ping(c *run) {
	if len(c.args) == 1 {
		c.status("PONG")
	} else if c.requireArity(len(c.args) == 2) {
		c.bulk(c.args[1])
	}
}

// watchToken replies, for each key, with its version if it exists, or else with
// the partition's version, negated.
func watchToken(c *run) {
	c.Array(len(c.args) - 1)
	for _, name := range c.args[1:] {
		if key := c.Tx.Key(name); exists(key) {
			c.version(key, WatchedVersion(key))
		} else {
			c.number(-int64(c.Tx.AbsenceVersion()))
		}
	}
}

const errVersionUnsettled command.Error = "CROSSSLOT beside a command across slots, a script can't read the version of a key that its block has changed, " +
	"so nothing was changed; send VERSION outside the script, or give the keys one {hash tag}"

// version refuses the whole call if a script could act on a version that the key will not keep.
func (c *run) version(key *values.Key, version uint64) {
	if c.InScript && c.Tx.MayRenumber(key) {
		c.Withheld = errVersionUnsettled
	}
	c.number(int64(version))
}

// WatchedVersion is a key's version, mixed with what the expiry of its fields changes between writes.
func WatchedVersion(key *values.Key) uint64 {
	const scatter, unusedBits = 0x9e3779b97f4a7c15, 14
	return key.Version() ^ uint64(key.ExpiringFields())*scatter>>unusedBits
}

// OpenToken returns the version in a token: the key's if it existed, or else the partition's.
func OpenToken(token command.WatchToken) (version uint64, existed bool) {
	return uint64(max(token, -token)), token > 0
}

func flushIDs(c *run) {
	c.Tx.ForgetKeptIDs()
	c.okay()
}

// dropReply frees the room of a reply that has reached its client.
func dropReply(c *run) {
	id, err := requestid.Parse(c.args[2])
	if requestid.IsKept(c.args[2]) { // its reply stays, and every level gives the same error
		err = requestid.ErrMalformed
	}
	if err != nil {
		c.Error(command.Error("ERR " + err.Error()))
		return
	}
	isUndoneWithVote := c.Level() >= sinceDropsAreUndone
	if c.require(isUndoneWithVote || !c.Tx.IsUnderLock(), "ERR DROPREPLY must be in the first slot of its block") {
		c.Tx.DropReply(idtable.NewRequest(id, c.args[1], 0, nil))
		c.okay()
	}
}
