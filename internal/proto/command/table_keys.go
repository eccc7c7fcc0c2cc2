package command

import "lanternfall.example/tallow/internal/proto/clustermap"

var keyFamily = family{
	title: "Keys", group: "generic",
	leftOut: Omission{"Valkey's serialized values", "dump migrate restore"},
	rows: []row{
		{1, "copy", level0, -3, grow | StreamsResult, twoKeys, NoElements, LoadHeader, NoMerge,
			"source destination [DB 0] [REPLACE]", "O(N)", "Copies a value and its expiry to another key."},
		{2, "del", level0, -2, Write | DeletesKeys | OnlyDeletes, allKeys, AllElements, LoadHeader, MergeSum,
			"key [key ...]", "O(1) per key", "Deletes keys."},
		{3, "unlink", level0, -2, Write | DeletesKeys | OnlyDeletes, allKeys, AllElements, LoadHeader, MergeSum,
			"key [key ...]", "O(1) per key", "Same as DEL."},
		{4, "exists", level0, -2, Read | Brief, allKeys, NoElements, LoadHeader, MergeSum,
			"key [key ...]", "O(1) per key", "Counts the keys that exist."},
		{5, "touch", level0, -2, Read, allKeys, NoElements, LoadHeader, MergeSum,
			"key [key ...]", "O(1) per key", "Same as EXISTS."},
		{6, "type", level0, 2, Read | Brief, oneKey, NoElements, LoadHeader, NoMerge,
			"key", "O(1)", "Returns the type of a key's value."},
		{7, "object", level0, -2, Read, secondKey, NoElements, LoadHeader, NoMerge,
			"ENCODING key", "O(1)", "Returns Valkey's name for a value of this type and length."},
		{8, "rename", level0, 3, Write | Renames, twoKeys, NoElements, LoadHeader, NoMerge,
			"key newkey", "O(1)", "Renames a key, replacing the destination."},
		{9, "renamenx", level0, 3, Write | Renames, twoKeys, NoElements, LoadHeader, NoMerge,
			"key newkey", "O(1)", "Renames a key unless the destination exists."},
		{10, "expire", level0, -3, Write | SetsExpiry | Trims, oneKey, NoElements, LoadHeader, NoMerge,
			"key seconds [NX|XX|GT|LT]", "O(1)", "Sets a time to live in seconds."},
		{11, "pexpire", level0, -3, Write | SetsExpiry | Trims, oneKey, NoElements, LoadHeader, NoMerge,
			"key milliseconds [NX|XX|GT|LT]", "O(1)", "Sets a time to live in milliseconds."},
		{12, "expireat", level0, -3, Write | SetsExpiry | Trims, oneKey, NoElements, LoadHeader, NoMerge,
			"key unix-seconds [NX|XX|GT|LT]", "O(1)", "Sets the moment of expiry in seconds."},
		{13, "pexpireat", level0, -3, Write | SetsExpiry | Trims, oneKey, NoElements, LoadHeader, NoMerge,
			"key unix-milliseconds [NX|XX|GT|LT]", "O(1)", "Sets the moment of expiry in milliseconds."},
		{14, "persist", level0, 2, Write, oneKey, NoElements, LoadHeader, NoMerge,
			"key", "O(1)", "Removes a key's expiry."},
		{15, "ttl", level0, 2, Read | Brief, oneKey, NoElements, LoadHeader, NoMerge,
			"key", "O(1)", "Returns the time to live in seconds."},
		{16, "pttl", level0, 2, Read | Brief, oneKey, NoElements, LoadHeader, NoMerge,
			"key", "O(1)", "Returns the time to live in milliseconds."},
		{17, "expiretime", level0, 2, Read | Brief, oneKey, NoElements, LoadHeader, NoMerge,
			"key", "O(1)", "Returns the moment of expiry in seconds."},
		{18, "pexpiretime", level0, 2, Read | Brief, oneKey, NoElements, LoadHeader, NoMerge,
			"key", "O(1)", "Returns the moment of expiry in milliseconds."},
		{19, "sort", level0, -2, grow | FollowsPatterns | StreamsResult | WritesIfStoring, keyAndStore, FoundElements, LoadValue, NoMerge,
			"key [BY pattern] [LIMIT offset count] [GET pattern ...] [ASC|DESC] [ALPHA] [STORE destination]", "O(N log N)", "Sorts a list, set or sorted set, and may store the result."},
		{20, "sort_ro", level0, -2, Read | FollowsPatterns, oneKey, FoundElements, LoadValue, NoMerge,
			"key [BY pattern] [LIMIT offset count] [GET pattern ...] [ASC|DESC] [ALPHA]", "O(N log N)", "SORT without STORE."},
		{21, "scan", level0, -2, Read | PerPartition, noKeys, FoundElements, LoadHeader, MergePages,
			"cursor [MATCH pattern] [COUNT count] [TYPE type]", "O(count)", "Walks the keys, a few at a time."},
		{22, "keys", level0, 2, Read | PerPartition, noKeys, FoundElements, LoadHeader, MergeKeys,
			"pattern", "O(keys)", "Returns all keys that match a pattern."},
		{23, "randomkey", level0, 1, Read | PerPartition, noKeys, RandomElements, LoadRanks, MergeRandom,
			"", "O(1), or O(N) if nearly all keys have just expired", "Returns a random key."},
		{24, "dbsize", level0, 1, Read | PerPartition, noKeys, NoElements, LoadHeader, MergeSum,
			"", "O(partitions)", "Counts the keys."},
		{25, "flushall", level0, -1, Write | PerPartition, noKeys, AllElements, LoadHeader, MergeOK,
			"[ASYNC|SYNC]", "O(partitions)", "Deletes every key, one partition at a time."},
		{26, "flushdb", level0, -1, Write | PerPartition, noKeys, AllElements, LoadHeader, MergeOK,
			"[ASYNC|SYNC]", "O(partitions)", "Same as FLUSHALL."},
		{31, "flushids", clustermap.Level7, 1, Write | PerPartition | Extension, noKeys, NoElements, LoadHeader, MergeOK,
			"", "O(partitions)", "Forgets every kept request ID, to free its disk space. A write that is sent again under one then runs again."},
		{27, "version", level0, 2, Read | Brief | ReadsVersion | Extension, oneKey, NoElements, LoadHeader, NoMerge,
			"key", "O(1)", "Returns a key's version, or 0 if it is absent."},
		{28, "freeze", level0, 2, Write | IgnoresFreeze | Extension, oneKey, NoElements, LoadHeader, NoMerge,
			"key", "O(1)", "Makes a key refuse changes until it is thawed."},
		{29, "thaw", level0, 2, Write | IgnoresFreeze | Extension, oneKey, NoElements, LoadHeader, NoMerge,
			"key", "O(1)", "Lets a frozen key change again."},
		{30, "frozen", level0, 2, Read | Brief | Extension, oneKey, NoElements, LoadHeader, NoMerge,
			"key", "O(1)", "Tells whether a key is frozen."},
	},
}

var keyAndStore = KeyPositions{First: 1, Last: 1, Step: 1, find: sortDestination}

// sortDestination finds the key after SORT's last STORE. It skips the values of other options, which may themselves read "store".
func sortDestination(args [][]byte) (at, count int) {
	for i := 2; i < len(args)-1; i++ {
		switch {
		case IsWord(args[i], "limit"):
			i += 2
		case IsWord(args[i], "by"), IsWord(args[i], "get"):
			i++
		case IsWord(args[i], "store"):
			i++
			at, count = i, 1
		}
	}
	return at, count
}
