package command

import "lanternfall.example/tallow/internal/proto/clustermap"

// FillKey is the command with which `tallow restore --match` writes. It comes by the peer port, and trusts its
// items as a restore's batch does. So it is in no table of names, and no client can send it.
var FillKey = &Spec{row: row{39, "fillkey", clustermap.Level4, 5, grow | IgnoresFreeze | SetsExpiry, twoKeys, NoElements, LoadHeader, NoMerge,
	"key draft NEW|MORE items", "O(items)", "Adds a restore's items to a new or existing draft, and renames that to the key."}}
