package command

import "strconv"

// WatchID and IFWATCHED keep the retries of a pipeline in their order. exec/engine/idwatch.go explains how.
// That order is kept within a partition. A write across slots is repeated under its ID alone, and a gateway drops its IFWATCHED,
// since an adapter can't know which keys a script will use. A refusal would pass for the write's own error.
var WatchID, ifWatchedSpec = byName["watchid"], byName["ifwatched"]

// ErrBadWatchID is the reply to any other use of the two.
const ErrBadWatchID Error = "ERR use ONCE id WATCHID key token outside a block, and then ONCE id IFWATCHED token around a write in one slot; a token is a positive integer"

// ErrIDWatchEnded refuses a write under IFWATCHED. Only its client can do anything about that, so a gateway does not retry it.
const ErrIDWatchEnded Error = "TRYAGAIN another write of this pipeline has run or failed out of turn, so this one was not run; send WATCHID again"

// ParseIDWatch returns zero for a bad token.
func ParseIDWatch(text []byte) uint64 {
	token, err := strconv.ParseUint(string(text), 10, 64)
	if err != nil {
		return 0
	}
	return token
}

func (c *Command) takeIDWatch(text []byte) error {
	followsOnce := c.RequestID != nil && !c.HasVersion && !c.Strict && c.IDWatch == 0
	if c.IDWatch = ParseIDWatch(text); c.IDWatch == 0 || !followsOnce {
		return ErrBadWatchID
	}
	return nil
}
