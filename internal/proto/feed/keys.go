package feed

import (
	"bytes"
	"fmt"
	"slices"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

const streamPrefix = "tallow-feed:"

// StreamKey names one of a feed's shards.
func StreamKey(name string, shard int) string {
	return fmt.Sprintf("%s{%s.%d}", streamPrefix, name, shard)
}

// ShardOf returns the one that has a key's changes. It goes by the slot, so a block within one stays together.
func ShardOf(f *clustermap.Feed, key []byte) int {
	if f.Shards == 1 {
		return 0
	}
	return int(clustermap.SlotOf(key)) % f.Shards
}

// IsStreamOf reports whether a name is set aside for one of some feeds.
func IsStreamOf(events *clustermap.Events, name []byte) bool {
	rest, isSetAside := bytes.CutPrefix(name, []byte(streamPrefix+"{"))
	if !isSetAside {
		return false
	}
	feedName, _, _ := bytes.Cut(rest, []byte("."))
	return events.FeedNamed(string(feedName)) != nil
}

// IsStream reports whether a name is of the kind that feeds use.
func IsStream(name []byte) bool { return bytes.HasPrefix(name, []byte(streamPrefix+"{")) }

// ScratchPrefix starts the keys that a command across slots makes and deletes on its way.
const ScratchPrefix = "tallow-scratch:"

var ownPrefixes = [][]byte{[]byte(streamPrefix), []byte(ScratchPrefix), []byte("tallow-import:"), []byte("tallow-restore:")}

// IsOwnKey reports whether a key is a feed's stream, a scratch key, or a draft of an import or a restore. Nothing is told of those.
func IsOwnKey(name []byte) bool {
	return bytes.HasPrefix(name, []byte("tallow-")) && slices.ContainsFunc(ownPrefixes, func(prefix []byte) bool { return bytes.HasPrefix(name, prefix) })
}
