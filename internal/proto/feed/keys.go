package feed

import (
	"bytes"
	"fmt"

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

// IsOwnKey reports whether a key is a feed's stream, or a draft of an import or a restore. Nothing is told of those.
func IsOwnKey(name []byte) bool {
	return bytes.HasPrefix(name, []byte("tallow-")) &&
		(bytes.HasPrefix(name, []byte(streamPrefix)) || bytes.HasPrefix(name, []byte("tallow-import:")) || bytes.HasPrefix(name, []byte("tallow-restore:")))
}
