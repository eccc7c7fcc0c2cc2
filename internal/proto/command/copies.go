package command

// ZChanges and ZPage feed the copies of a sorted set. See package copies.
var ZChanges, ZPage = byName["zchanges"], byName["zpage"]

// SuitsCopy reports whether a command needs nothing but the members and scores of the sorted set in its one key.
func (c *Command) SuitsCopy() bool {
	group := c.Spec.Group
	return (group == sortedSetFamily.group || group == geoFamily.group) && c.Spec.Is(Read) && c.RequestID == nil && !c.HasVersion && !c.Strict && c.KeyCount() == 1
}
