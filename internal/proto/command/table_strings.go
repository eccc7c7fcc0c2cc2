package command

import "lanternfall.example/tallow/internal/proto/clustermap"

var stringFamily = family{
	title: "Strings", group: "string",
	rows: []row{
		{40, "get", level0, 2, Read, oneKey, AllElements, LoadValue, NoMerge,
			"key", "O(1)", "Returns a string."},
		{41, "set", level0, -3, grow | OptionsSetExpiry | OptionReturnsData, oneKey, AllElements, LoadHeader, NoMerge,
			"key value [NX|XX|IFEQ old|IFNE old] [GET] [EX seconds|PX milliseconds|EXAT unix-seconds|PXAT unix-milliseconds|KEEPTTL]", "O(1)", "Sets a string, replacing a value of any type."},
		{42, "setnx", level0, 3, grow, oneKey, NoElements, LoadHeader, NoMerge,
			"key value", "O(1)", "Old name for SET with NX."},
		{43, "setex", level0, 4, grow | SetsExpiry, oneKey, NoElements, LoadHeader, NoMerge,
			"key seconds value", "O(1)", "Old name for SET with EX."},
		{44, "psetex", level0, 4, grow | SetsExpiry, oneKey, NoElements, LoadHeader, NoMerge,
			"key milliseconds value", "O(1)", "Old name for SET with PX."},
		{45, "getset", level0, 3, grow | ReturnsData, oneKey, AllElements, LoadValue, NoMerge,
			"key value", "O(1)", "Old name for SET with GET."},
		{46, "getdel", level0, 2, Write | ReturnsData | OnlyDeletes, oneKey, AllElements, LoadValue, NoMerge,
			"key", "O(1)", "Returns a string and deletes it."},
		{47, "getex", level0, -2, Write | OptionsSetExpiry | ReturnsData | KeepsReturned, oneKey, AllElements, LoadValue, NoMerge,
			"key [EX seconds|PX milliseconds|EXAT unix-seconds|PXAT unix-milliseconds|PERSIST]", "O(1)", "Returns a string and changes its expiry."},
		{48, "delifeq", level0, 3, Write | OnlyDeletes, oneKey, AllElements, LoadValue, NoMerge,
			"key value", "O(1)", "Deletes a string if it equals a value."},
		{64, "delex", clustermap.Level6, 4, Write | OnlyDeletes, oneKey, AllElements, LoadValue, NoMerge,
			"key IFEQ|IFNE value", "O(1)", "Deletes a string if it equals a value, or if it differs."},
		{49, "mget", level0, -2, Read, allKeys, AllElements, LoadValue, MergeValues,
			"key [key ...]", "O(1) per key", "Returns several strings."},
		{50, "mset", level0, -3, grow, keysAndValue, NoElements, LoadHeader, MergeOK,
			"key value [key value ...]", "O(1) per key", "Sets several strings."},
		{51, "msetnx", level0, -3, grow, keysAndValue, NoElements, LoadHeader, NoMerge,
			"key value [key value ...]", "O(1) per key", "Sets several strings if none of the keys exists."},
		{52, "msetex", level0, -4, grow | OptionsSetExpiry, countedPairs, NoElements, LoadHeader, NoMerge,
			"numkeys key value [key value ...] [NX|XX] [EX seconds|PX milliseconds|EXAT unix-seconds|PXAT unix-milliseconds|KEEPTTL]", "O(1) per key", "Sets several strings with one expiry."},
		{53, "append", level0, 3, grow, oneKey, NoElements, LoadPatch, NoMerge,
			"key value", "O(M)", "Appends to a string."},
		{54, "strlen", level0, 2, Read | Brief, oneKey, NoElements, LoadHeader, NoMerge,
			"key", "O(1)", "Returns a string's length."},
		{55, "getrange", level0, 4, Read, oneKey, FoundElements, LoadBytes, NoMerge,
			"key start end", "O(M)", "Returns part of a string."},
		{56, "substr", level0, 4, Read, oneKey, FoundElements, LoadBytes, NoMerge,
			"key start end", "O(M)", "Old name for GETRANGE."},
		{57, "setrange", level0, 4, grow, oneKey, NoElements, LoadPatch, NoMerge,
			"key offset value", "O(M)", "Overwrites part of a string."},
		{58, "incr", level0, 2, grow, oneKey, NoElements, LoadValue, NoMerge,
			"key", "O(1)", "Adds one to an integer."},
		{59, "decr", level0, 2, grow, oneKey, NoElements, LoadValue, NoMerge,
			"key", "O(1)", "Takes one from an integer."},
		{60, "incrby", level0, 3, grow, oneKey, NoElements, LoadValue, NoMerge,
			"key increment", "O(1)", "Adds to an integer."},
		{61, "decrby", level0, 3, grow, oneKey, NoElements, LoadValue, NoMerge,
			"key decrement", "O(1)", "Takes from an integer."},
		{62, "incrbyfloat", level0, 3, grow, oneKey, NoElements, LoadValue, NoMerge,
			"key increment", "O(1)", "Adds to a decimal number."},
		{63, "lcs", level0, -3, Read, twoKeys, FoundElements, LoadValue, NoMerge,
			"key1 key2 [LEN] [IDX] [MINMATCHLEN length] [WITHMATCHLEN]", "O(length1 × length2)", "Finds the longest common subsequence of two strings."},
	},
}

const errBadPairCount Error = "ERR invalid numkeys value or out of range"

var (
	keysAndValue = KeyPositions{First: 1, Last: -1, Step: 2}
	countedPairs = KeyPositions{Step: 2, CountAt: 1, badCount: countErrors{errBadPairCount, errBadPairCount, errSyntax}}
)
