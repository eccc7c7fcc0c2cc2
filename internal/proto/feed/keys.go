package feed

import (
	"bytes"
	"regexp"
	"slices"
	"strconv"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

const streamPrefix = "tallow-feed:"

// StreamKey names one of a feed's shards.
func StreamKey(name string, shard int) string {
	return streamPrefix + "{" + name + "." + strconv.Itoa(shard) + "}"
}

// ShardOf returns the one that has a key's changes. It goes by the slot, so a block within one stays together.
func ShardOf(f *clustermap.Feed, key []byte) int {
	if f.Shards == 1 {
		return 0
	}
	return int(clustermap.SlotOf(key)) % f.Shards
}

// ShardsHearing returns those that get a partition's gaps: each that has some of its keys, or is itself one of them (F2).
func ShardsHearing(f *clustermap.Feed, partition clustermap.PartitionID, partitions int) (shards []int) {
	first, last := partition.Slots(partitions)
	for shard := range f.Shards {
		firstOwn := int(first) + (shard+f.Shards-int(first)%f.Shards)%f.Shards
		if firstOwn <= int(last) || clustermap.SlotOf(StreamKey(f.Name, shard)).Partition(partitions) == partition {
			shards = append(shards, shard)
		}
	}
	return shards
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

var oldScratchNames = regexp.MustCompile(`^\{\d+\}\d+-~\d+~[A-Z2-7]{16}[0-9a-v]+:\d+$`)

// IsOldScratchKey reports whether a name has the form that a gateway or Go client of release 0.4 gives its scratch keys.
func IsOldScratchKey(name []byte) bool {
	return bytes.HasPrefix(name, []byte("{")) && oldScratchNames.Match(name)
}
