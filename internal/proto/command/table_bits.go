package command

import "lanternfall.example/tallow/internal/proto/clustermap"

var bitFamily = family{
	title: "Bits", group: "bitmap",
	rows: []row{
		{480, "setbit", clustermap.Level4, 4, grow, oneKey, NoElements, LoadBit, NoMerge,
			"key offset bit", "O(1)", "Sets or clears a bit of a string, and returns the old one."},
		{481, "getbit", clustermap.Level4, 3, Read | Brief, oneKey, NoElements, LoadBit, NoMerge,
			"key offset", "O(1)", "Returns a bit."},
		{482, "bitcount", clustermap.Level4, -2, Read | Brief, oneKey, NoElements, LoadHeader, NoMerge,
			"key [start] [end] [BYTE|BIT]", "O(N)", "Counts the bits that are set."},
		{483, "bitpos", clustermap.Level4, -3, Read | Brief, oneKey, NoElements, LoadHeader, NoMerge,
			"key bit [start] [end] [BYTE|BIT]", "O(N)", "Finds the first bit that is set, or clear."},
		{484, "bitop", clustermap.Level4, -4, grow | ReplacesFirstKey, KeyPositions{First: 2, Last: -1, Step: 1}, NoElements, LoadValue, NoMerge,
			"AND|OR|XOR|NOT destination key [key ...]", "O(N)", "Combines strings bit by bit, and stores the result."},
		{485, "bitfield", clustermap.Level4, -2, grow, oneKey, NoElements, LoadHeader, NoMerge,
			"key [GET encoding offset ...] [OVERFLOW mode] [SET encoding offset integer ...] [INCRBY encoding offset increment ...]",
			"O(1) per operation", "Reads and changes integers of any width in a string, in the order given. A mode is WRAP, SAT or FAIL."},
		{486, "bitfield_ro", clustermap.Level4, -2, Read, oneKey, NoElements, LoadHeader, NoMerge,
			"key [GET encoding offset ...]", "O(1) per operation", "Reads integers of any width from a string."},
	},
}
