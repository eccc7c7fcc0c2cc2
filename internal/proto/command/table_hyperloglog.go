package command

import "lanternfall.example/tallow/internal/proto/clustermap"

var hyperLogLogFamily = family{
	title: "HyperLogLog", group: "hyperloglog",
	rows: []row{
		{512, "pfadd", clustermap.Level4, -2, grow, oneKey, NoElements, LoadValue, NoMerge,
			"key [element ...]", "O(1) per element", "Adds elements to a HyperLogLog."},
		{513, "pfcount", clustermap.Level4, -2, Read | Brief, allKeys, NoElements, LoadValue, NoMerge,
			"key [key ...]", "O(1) per key", "Estimates how many different elements have been added to any of them."},
		{514, "pfmerge", clustermap.Level4, -2, grow, allKeys, NoElements, LoadValue, NoMerge,
			"destination [key ...]", "O(1) per key", "Adds other HyperLogLogs to one."},
	},
}
