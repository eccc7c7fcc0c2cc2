# L15: the interpreter refused valid scripts

Found by the review of c65b260. Each fix changes an entry's outcome, so it comes with level 5, and a script is compiled for each level.

| script | cause | fix |
| --- | --- | --- |
| 202 arguments | gopher-lua has 200 registers | Long lists of arguments or results go through a table |
| 7,000 values in `pcall`, or a depth of 15,900 | Stacks too small | They grow four and eight times as far, and are charged for it |
| The comment `--[==` | The scanner takes it for a long one | Its bracket is blanked first |
| `CLUSTER KEYSLOT` | It has no opcode | The interpreter answers it |

**`PUBSUB` stays refused.** Every replica runs a script, and so does each replay of an archive. The subscribers are no part of a partition, so each run would get another answer and could write other data.
The answer would have to travel in the entry. But the channels are known only once the script has run, which is after the commit. That takes logging effects, or refusing and logging again with the answers, and neither was tried.

**Tests.** `TestWideAndDeepScriptsMatchValkey`, `TestScriptsMayAskForASlot`, `TestScriptsFollowTheLevelOfTheirEntry` and `TestOpenBugScriptsCannotCountSubscribers`.
