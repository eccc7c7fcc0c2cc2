# U10: a script's `LRANGE`, and `SCRIPT SHOW`, passed `--memory`

Found by the review of c65b260, on nodes of 256 MiB.

**A script's command** built up to 128 MiB of reply before the script was charged for it, and nodes reached 377 MiB. From level 5 the reply stops at the call's limit, which the script would have passed anyway. They peak at 236 MiB. Level 4 keeps its behaviour, since a command may fail in another way after a long reply.

**`SCRIPT SHOW`** built its reply on a goroutine, and was charged once that had returned. 500 clients took a node to 666 MiB. It now reserves the memory first, and the node peaks at 203 MiB. Every other reply of `Call.Go` counts on its way back, and is dropped if the budget is overrun.

**The script cache** has a fixed 16 MiB, outside the budget for connections. It now counts spare capacity and the names of callees too, and callers share its copy of a text. It was not seen to pass its bound.

**Tests.** `TestScriptsBuildNoReplyThatTheyCouldNotHold` and `TestShowBuildsNoReplyThatItHasNoMemoryFor`.
