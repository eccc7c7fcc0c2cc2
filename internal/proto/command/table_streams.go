package command

import "lanternfall.example/tallow/internal/proto/clustermap"

const (
	streamRead = ReadsStreams | Blocks
	delivery   = grow | ReturnsData | ReadsClock
)

var keysAfterStreams = KeyPositions{Step: 1, find: findStreamKeys}

var streamFamily = family{
	title: "Streams", group: "stream",
	rows: []row{
		{384, "xadd", clustermap.Level4, -5, grow | AddsEntry | Enqueues | ReadsClock, oneKey, NoElements, LoadStream, NoMerge,
			"key [NOMKSTREAM] [MAXLEN [~] length|MINID [~] id] [LIMIT count] *|new-id field value [field value ...]", "O(log N + trimmed)",
			"Appends an entry, and may trim the oldest."},
		{385, "xtrim", clustermap.Level4, -4, Write | Trims, oneKey, FoundElements, LoadStream, NoMerge,
			"key MAXLEN|MINID [=|~] threshold [LIMIT count]", "O(log N + M)", "Removes the oldest entries."},
		{386, "xdel", clustermap.Level4, -3, Write, oneKey, NamedElements, LoadStream, NoMerge,
			"key id [id ...]", "O(log N) per ID", "Removes entries."},
		{387, "xlen", clustermap.Level4, 2, Read | Brief, oneKey, NoElements, LoadStream, NoMerge,
			"key", "O(1)", "Counts the entries."},
		{388, "xrange", clustermap.Level4, -4, Read, oneKey, FoundElements, LoadStream, NoMerge,
			"key start end [COUNT count]", "O(log N + M)", "Returns the entries between two IDs."},
		{389, "xrevrange", clustermap.Level4, -4, Read, oneKey, FoundElements, LoadStream, NoMerge,
			"key end start [COUNT count]", "O(log N + M)", "XRANGE, the newest first."},
		{390, "xread", clustermap.Level4, -4, Read | streamRead, keysAfterStreams, FoundElements, LoadStream, NoMerge,
			"[COUNT count] [BLOCK timeout-ms] STREAMS key [key ...] after [after ...]", "O(log N + M) per key",
			"Returns the entries after an ID in each stream, or waits for some."},
		{391, "xreadgroup", clustermap.Level4, -7, delivery | streamRead, keysAfterStreams, FoundElements, LoadStream, NoMerge,
			"GROUP group consumer [COUNT count] [BLOCK timeout-ms] [NOACK] STREAMS key [key ...] after [after ...]", "O(log N) per entry",
			"Gives a consumer entries that are new to its group, or its own pending ones."},
		{392, "xack", clustermap.Level4, -4, Write, oneKey, NamedElements, LoadStream, NoMerge,
			"key group id [id ...]", "O(log N) per ID", "Takes entries off a group's pending list."},
		{393, "xpending", clustermap.Level4, -3, Read, oneKey, FoundElements, LoadStream, NoMerge,
			"key group [[IDLE min-idle-time] start end count [consumer]]", "O(log N + examined)", "Sums up or lists a group's pending entries."},
		{394, "xclaim", clustermap.Level4, -6, delivery, oneKey, NamedElements, LoadStream, NoMerge,
			"key group consumer min-idle-time id [id ...] [IDLE idle-time] [TIME delivery-time] [RETRYCOUNT count] [FORCE] [JUSTID] [LASTID id]",
			"O(log N) per ID", "Gives pending entries to another consumer."},
		{395, "xautoclaim", clustermap.Level4, -6, delivery, oneKey, FoundElements, LoadStream, NoMerge,
			"key group consumer min-idle-time start [COUNT count] [JUSTID]", "O(count log N)", "Claims the next pending entries that have been idle."},
		{396, "xgroup", clustermap.Level4, -2, grow, secondKey, NoElements, LoadStream, NoMerge,
			"CREATE|SETID|DESTROY|CREATECONSUMER|DELCONSUMER key group [id|$|consumer] [MKSTREAM] [ENTRIESREAD count]", "O(log N + removed)",
			"Makes, moves or removes a group or a consumer."},
		{397, "xinfo", clustermap.Level4, -2, Read, secondKey, FoundElements, LoadStream, NoMerge,
			"STREAM|GROUPS|CONSUMERS key [group|FULL [COUNT count]]", "O(log N + M)", "Describes a stream, its groups or a group's consumers."},
		{398, "xsetid", clustermap.Level4, -3, grow, oneKey, NoElements, LoadStream, NoMerge,
			"key id [ENTRIESADDED count] [MAXDELETEDID id]", "O(1)", "Sets a stream's last ID and counters."},
		{399, "xload", clustermap.Level4, -2, grow | Extension, oneKey, NoElements, LoadStream, NoMerge,
			"key [ENTRY id pairs field value ...] [GROUP group id count ...] [CONSUMER group consumer seen-time active-time ...] " +
				"[PENDING group consumer id delivery-time count ...] [STATE id id count]",
			"O(log N) per part", "Adds parts of a stream that is being copied, with its groups."},
	},
}
