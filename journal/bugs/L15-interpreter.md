# L15: the interpreter refused valid scripts

Found by the review of c65b260. Each fix changes an entry's outcome, so it comes with level 5, and a script is compiled for each level.

| script | cause | fix |
| --- | --- | --- |
| 202 arguments | gopher-lua has 200 registers | Long lists of arguments or results go through a table |
| 7,000 values in `pcall`, or a depth of 15,900 | Stacks too small | They grow four and eight times as far, and are charged for it |
| The comment `--[==` | The scanner takes it for a long one | Its bracket is blanked first |
| `CLUSTER KEYSLOT` | It has no opcode | The interpreter answers it |

`PUBSUB` was refused since every replica runs a script, and none knows the subscribers. Its answers now [travel in the entry](../briefings.md).

**Tests.** `TestWideAndDeepScriptsMatchValkey`, `TestScriptsMayAskForASlot`, `TestScriptsFollowTheLevelOfTheirEntry` and `TestScriptsKnowOfSubscribers`.
