package command

import "lanternfall.example/tallow/internal/proto/clustermap"

const (
	blockingPop  = Write | ReturnsData | Blocks
	blockingMove = blockingPop | MayGrow | MovesElement | Enqueues
)

var (
	keysBeforeTimeout       = KeyPositions{First: 1, Last: -2, Step: 1}
	countedKeysAfterTimeout = KeyPositions{Step: 1, CountAt: 2, badCount: countedKeys.badCount}
)

var blockingListFamily = family{
	title: "Blocking pops from lists", group: "list",
	rows: []row{
		{320, "blpop", clustermap.Level4, -3, blockingPop, keysBeforeTimeout, CountedElements, LoadEnds, NoMerge,
			"key [key ...] timeout", "O(keys)", "Pops the head of the first list that exists, or waits for one."},
		{321, "brpop", clustermap.Level4, -3, blockingPop, keysBeforeTimeout, CountedElements, LoadEnds, NoMerge,
			"key [key ...] timeout", "O(keys)", "Pops the tail of the first list that exists, or waits for one."},
		{322, "blmpop", clustermap.Level4, -5, blockingPop, countedKeysAfterTimeout, CountedElements, LoadEnds, NoMerge,
			"timeout numkeys key [key ...] LEFT|RIGHT [COUNT count]", "O(keys + M)", "LMPOP that waits for a list."},
		{323, "blmove", clustermap.Level4, 6, blockingMove, twoKeys, CountedElements, LoadEnds, NoMerge,
			"source destination LEFT|RIGHT LEFT|RIGHT timeout", "O(1)", "LMOVE that waits for its source."},
		{324, "brpoplpush", clustermap.Level4, 4, blockingMove, twoKeys, CountedElements, LoadEnds, NoMerge,
			"source destination timeout", "O(1)", "Old name for BLMOVE with RIGHT LEFT."},
	},
}

var blockingSortedSetFamily = family{
	title: "Blocking pops from sorted sets", group: "sorted-set",
	rows: []row{
		{336, "bzpopmin", clustermap.Level4, -3, blockingPop, keysBeforeTimeout, CountedElements, LoadValue, NoMerge,
			"key [key ...] timeout", "O(keys + log N)", "Pops the lowest member of the first sorted set that exists, or waits for one."},
		{337, "bzpopmax", clustermap.Level4, -3, blockingPop, keysBeforeTimeout, CountedElements, LoadValue, NoMerge,
			"key [key ...] timeout", "O(keys + log N)", "Pops the highest member of the first sorted set that exists, or waits for one."},
		{338, "bzmpop", clustermap.Level4, -5, blockingPop | StreamsResult, countedKeysAfterTimeout, CountedElements, LoadValue, NoMerge,
			"timeout numkeys key [key ...] MIN|MAX [COUNT count]", "O(keys + M log N)", "ZMPOP that waits for a sorted set."},
	},
}
