package command

import "strconv"

// ZChanges and ZPage feed the copies of a sorted set. See package copies.
var ZChanges, ZPage = byName["zchanges"], byName["zpage"]

// ParseCursor reads the last argument of ZChanges, which is a key's version.
func ParseCursor(arg []byte) (uint64, error) { return strconv.ParseUint(string(arg), 10, 64) }

// SuitsCopy reports whether a command needs nothing but the members and scores of the sorted set in its one key.
func (c *Command) SuitsCopy() bool {
	group := c.Spec.Group
	return (group == sortedSetFamily.group || group == geoFamily.group) && c.Spec.Is(Read) && c.RequestID == nil && !c.HasVersion && !c.Strict && c.KeyCount() == 1
}
