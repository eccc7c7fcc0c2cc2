package command

import "lanternfall.example/tallow/internal/proto/clustermap"

var functionFamily = family{
	title: "Functions", group: "scripting",
	rows: []row{
		{fcallOpcode, "fcall", clustermap.Level6, -3, writingScript, scriptKeys, FoundElements, LoadHeader, NoMerge,
			"function" + scriptInput, "that of the function", "Runs a function of a loaded library atomically."},
		{fcallReadOnlyOpcode, "fcall_ro", clustermap.Level6, -3, readingScript, scriptKeys, FoundElements, LoadHeader, NoMerge,
			"function" + scriptInput, "that of the function", "Runs a function that has the no-writes flag, without logging it."},
		{0, "function", clustermap.Level6, -2, Local | Stateless, noKeys, NoElements, LoadHeader, NoMerge,
			"LOAD [REPLACE] code|LIST [LIBRARYNAME pattern] [WITHCODE]|DELETE library|FLUSH [ASYNC|SYNC]|DUMP|RESTORE payload [FLUSH|APPEND|REPLACE]|STATS|KILL",
			"O(libraries)", "Loads, lists or deletes the libraries of the whole cluster."},
		{292, "swapcatalog", clustermap.Level6, 4, grow | Extension | NotInScripts | ChangesShelf, oneKey, NoElements, LoadHeader, NoMerge,
			"key sha1 packed", "O(shelf)", "For nodes and gateways: replaces the libraries behind FUNCTION, unless they have changed."},
		{293, "catalog", clustermap.Level6, 3, Read | Extension | NotInScripts, oneKey, FoundElements, LoadHeader, NoMerge,
			"key sha1", "O(shelf)", "For nodes and gateways: returns those libraries, if they have changed."},
	},
}
