package command

import (
	"slices"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// Tallow's own commands come by the peer port, and trust their arguments. So they are in no table of names, and no client can send them.
var (
	// FillKey is the command with which `tallow restore --match` writes.
	FillKey = &Spec{row: row{39, "fillkey", clustermap.Level4, 5, grow | IgnoresFreeze | SetsExpiry, twoKeys, NoElements, LoadHeader, NoMerge,
		"key draft NEW|MORE items", "O(items)", "Adds a restore's items to a new or existing draft, and renames that to the key."}}
	// Reap only names keys, of any slots of one partition. Like every write, it first removes those that have expired, and tells of that.
	Reap = &Spec{row: row{637, "reap", clustermap.Level6, -2, Write | IgnoresFreeze | OnlyDeletes, allKeys, NoElements, LoadHeader, NoMerge,
		"key [key ...]", "O(1) per key", "Announces expiries."}}
	// FeedPut, FeedDrop and FeedTrim keep a feed's stream. See package feed.
	FeedPut = &Spec{row: row{638, "feedput", clustermap.Level6, 4, grow | IgnoresFreeze | ReadsClock, oneKey, NoElements, LoadStream, NoMerge,
		"key feed batch", "O(batch)", "Appends the changes that are new to a feed's stream, and trims it."}}
	FeedDrop = &Spec{row: row{639, "feeddrop", clustermap.Level6, 2, Write | IgnoresFreeze | OnlyDeletes, oneKey, NoElements, LoadHeader, NoMerge,
		"key", "O(1)", "Deletes a stream if its feed has been deleted."}}
	FeedTrim = &Spec{row: row{636, "feedtrim", clustermap.Level7, 3, Write | IgnoresFreeze | OnlyDeletes, oneKey, NoElements, LoadStream, NoMerge,
		"key bytes", "O(bytes)", "Removes about so many bytes of a feed's oldest records, and leaves a gap."}}

	ownCommands = []*Spec{FillKey, Reap, FeedPut, FeedDrop, FeedTrim}
)

// IsOwn reports whether the command is one of those.
func (s *Spec) IsOwn() bool { return slices.Contains(ownCommands, s) }

// OwnPayload returns the payload of one.
func (s *Spec) OwnPayload(args ...[]byte) []byte {
	cmd := Command{Spec: s, Args: append([][]byte{nil}, args...)}
	return cmd.AppendPayload(nil)
}
