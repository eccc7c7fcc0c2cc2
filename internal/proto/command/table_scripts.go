package command

import (
	"strconv"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

const (
	// A script may do whatever a command can.
	readingScript = Read | RunsScript | FollowsPatterns | ReadsClock
	writingScript = grow | RunsScript | FollowsPatterns | ReadsClock | SetsExpiry | ReturnsData

	evalOpcode = 256

	scriptInput = " numkeys [key [key ...]] [arg [arg ...]]"
)

// The opcode of a command that names its script is odd, and follows that of the one that takes the text.
var scriptFamily = family{
	title: "Scripts", group: "scripting",
	rows: []row{
		{evalOpcode, "eval", clustermap.Level4, -3, writingScript, scriptKeys, FoundElements, LoadHeader, NoMerge,
			"script" + scriptInput, "that of the script", "Runs a Lua script atomically."},
		{257, "evalsha", clustermap.Level4, -3, writingScript | NamesScript, scriptKeys, FoundElements, LoadHeader, NoMerge,
			"sha1" + scriptInput, "that of the script", "Runs a script that has been loaded or run before."},
		{258, "eval_ro", clustermap.Level4, -3, readingScript, scriptKeys, FoundElements, LoadHeader, NoMerge,
			"script" + scriptInput, "that of the script", "Runs a script that only reads, without logging it."},
		{259, "evalsha_ro", clustermap.Level4, -3, readingScript | NamesScript, scriptKeys, FoundElements, LoadHeader, NoMerge,
			"sha1" + scriptInput, "that of the script", "EVAL_RO for a script that has been loaded or run before."},
		{0, "script", clustermap.Level4, -2, Local | Stateless, noKeys, NoElements, LoadHeader, NoMerge,
			"LOAD script|EXISTS sha1 [sha1 ...]|SHOW sha1|FLUSH [ASYNC|SYNC]|KILL", "O(1) per script", "Loads, finds or forgets the scripts of the whole cluster."},
		{260, "shelve", clustermap.Level4, -3, grow | Extension | NotInScripts | ChangesShelf, oneKey, NoElements, LoadHeader, NoMerge,
			"key KEEP packed|CACHE packed|CLEAR", "O(shelf)", "For nodes and gateways: changes one of the shelves behind SCRIPT."},
		{261, "shelved", clustermap.Level4, 3, Read | Extension | NotInScripts, oneKey, FoundElements, LoadHeader, NoMerge,
			"key sha1", "O(shelf)", "For nodes and gateways: returns a script from its shelf."},
	},
}

var scriptKeys = KeyPositions{Step: 1, CountAt: 2, find: findScriptKeys, badCount: countErrors{
	ErrNotInteger, "ERR Number of keys can't be negative", "ERR Number of keys can't be greater than number of args",
}}

// findScriptKeys also takes "AT key" in place of a numkeys of 0.
func findScriptKeys(args [][]byte) (first, count int) {
	if len(args) < 4 {
		return 0, 0
	}
	if isOnlyRouted(args) {
		return 3, 1
	}
	count, err := strconv.Atoi(string(scriptNumKeys(args)))
	if err != nil || count < 0 || count > len(args)-3 {
		return 0, 0
	}
	return 3, count
}
