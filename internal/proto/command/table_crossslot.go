package command

import "lanternfall.example/tallow/internal/proto/clustermap"

// strictOpcode precedes, in a payload, the opcode of a command under STRICT.
const strictOpcode = 576

var crossSlotFamily = family{
	title: "Blocks across slots", group: "transactions",
	rows: []row{
		{0, "strict", clustermap.Level4, -3, Wrapper | Extension | FailsBlock, noKeys, NoElements, LoadHeader, NoMerge,
			"command key [arg ...]", "that of the command", "Runs a command whose error undoes its whole block, and is the reply of EXEC."},
		{0, "blockstep", clustermap.Level4, 3, Write | Extension | CarriesStep, oneKey, NoElements, LoadHeader, NoMerge,
			"key step", "that of the step", "One step of a block across slots. Only Tallow's own client sends it, and only to nodes."},
	},
}

var strictSpec, stepSpec = byName["strict"], byName["blockstep"]
