package command

import "lanternfall.example/tallow/internal/proto/clustermap"

const fieldsSyntax = "FIELDS numfields field [field ...]"

var fieldExpiryFamily = family{
	title: "Expiry of hash fields", group: "hash",
	rows: []row{
		{448, "hexpire", clustermap.Level4, -6, grow | SetsExpiry | NamesFields, oneKey, NamedElements, LoadMembers, NoMerge,
			"key seconds [NX|XX|GT|LT] " + fieldsSyntax, "O(1) per field", "Has fields expire after some seconds."},
		{449, "hpexpire", clustermap.Level4, -6, grow | SetsExpiry | NamesFields, oneKey, NamedElements, LoadMembers, NoMerge,
			"key milliseconds [NX|XX|GT|LT] " + fieldsSyntax, "O(1) per field", "Has fields expire after some milliseconds."},
		{450, "hexpireat", clustermap.Level4, -6, grow | SetsExpiry | NamesFields, oneKey, NamedElements, LoadMembers, NoMerge,
			"key unix-seconds [NX|XX|GT|LT] " + fieldsSyntax, "O(1) per field", "Has fields expire at a time."},
		{451, "hpexpireat", clustermap.Level4, -6, grow | SetsExpiry | NamesFields, oneKey, NamedElements, LoadMembers, NoMerge,
			"key unix-milliseconds [NX|XX|GT|LT] " + fieldsSyntax, "O(1) per field", "Has fields expire at a time in milliseconds."},
		{452, "hpersist", clustermap.Level4, -5, Write | NamesFields, oneKey, NamedElements, LoadMembers, NoMerge,
			"key " + fieldsSyntax, "O(1) per field", "Removes fields' expiries."},
		{453, "httl", clustermap.Level4, -5, Read | NamesFields, oneKey, NoElements, LoadMembers, NoMerge,
			"key " + fieldsSyntax, "O(1) per field", "Returns the seconds that fields have left."},
		{454, "hpttl", clustermap.Level4, -5, Read | NamesFields, oneKey, NoElements, LoadMembers, NoMerge,
			"key " + fieldsSyntax, "O(1) per field", "Returns the milliseconds that fields have left."},
		{455, "hexpiretime", clustermap.Level4, -5, Read | NamesFields, oneKey, NoElements, LoadMembers, NoMerge,
			"key " + fieldsSyntax, "O(1) per field", "Returns when fields expire."},
		{456, "hpexpiretime", clustermap.Level4, -5, Read | NamesFields, oneKey, NoElements, LoadMembers, NoMerge,
			"key " + fieldsSyntax, "O(1) per field", "Returns when fields expire, in milliseconds."},
		{457, "hgetex", clustermap.Level4, -5, grow | OptionsSetExpiry | ReturnsData | NamesFields, oneKey, NamedElements, LoadMembers, NoMerge,
			"key [EX seconds|PX milliseconds|EXAT unix-seconds|PXAT unix-milliseconds|PERSIST] " + fieldsSyntax,
			"O(1) per field", "Returns fields' values, and may change their expiry."},
		{458, "hsetex", clustermap.Level4, -6, grow | OptionsSetExpiry | AddsFields | NamesFields, oneKey, NoElements, LoadPairs, NoMerge,
			"key [NX|XX] [FNX|FXX] [EX seconds|PX milliseconds|EXAT unix-seconds|PXAT unix-milliseconds|KEEPTTL] FIELDS numfields field value [field value ...]",
			"O(1) per field", "Sets fields and their expiry, all or none."},
		{459, "hexpiries", clustermap.Level4, 2, Read | Extension, oneKey, FoundElements, LoadHeader, NoMerge,
			"key", "O(M)", "Maps each field that has an expiry to that time, in milliseconds."},
		{460, "writeversion", clustermap.Level5, 2, Read | Brief | ReadsVersion | Extension, oneKey, NoElements, LoadHeader, NoMerge,
			"key", "O(1)", "Returns a number that rises with each write to a key, but not as its fields expire, or 0 if it is absent."},
	},
}
