# Briefings: what a script knows of subscribers

**Problem.** A script's `PUBLISH` replied 0 ([Q1](bugs/Q1.md)), and its `PUBSUB` was refused ([L15](bugs/L15-interpreter.md)). Every replica and every replay runs the script, so the answers must be in the entry. But the questions are known only once it has run.

| option, judged by reasoning | verdict |
| --- | --- |
| Log the script's effects | Another design of the log |
| Pause the script until a later entry brings the answer | Applying would depend on entries that may never come, as at an archive's end |
| Log all subscriptions with every script | Too large, and paid by scripts that never ask |
| Rehearse without data | Misses each channel that comes from a key |
| **Undo the run, ask the hubs, and log the call again** | Chosen. It is the stop that locks and disk grants already use, so a pipeline keeps its order |

A run that lacks an answer guesses that nobody listens, and goes on, so one run finds many questions.

**Keeping stops rare.** A `PUBLISH` that is called as a statement drops its reply, and needs no answer. That is how most queues publish. And a primary remembers what each script has lacked, as a constant or as an argument between two texts, and asks that before it logs the next call. That was not enough, and later calls are now [fenced](bugs/U34.md) too.

**Making it end.** A channel named after a counter, a random pick or the time differs in each run. So the third run repeats the seeds of the second, and the script's other calls wait. The fourth also reads the time of the third, unless a write has come between. After that all writes wait. A key may then have expired a few milliseconds before the script's clock says so. After 32 runs the call is refused, and has changed nothing.

**Shares.** A Prepare has taken its lock before its vote lacks an answer, and the Finish runs what the lock holds. So a later copy adds its answers to the lock. It never replaces one, since the coordinator may have acted on any vote.

**Cost.** A script that uses a count waits for a trip to the hubs. One whose channel comes from stored data, or that lists channels, takes two or three commits, one such call at a time in its partition.
A pipeline of 1,000 calls through a gateway, timed once on a crowded machine:

| the script | seconds |
| --- | --- |
| drops the count, and so runs as before | 0.27 |
| returns it, for a channel named after an argument | 0.47 |
| returns it, for a channel named after a counter | 9.8 |

**Tests.** `TestScriptsKnowOfSubscribers` in `internal/testing/queues`, and `briefing_test.go` in `internal/exec/engine`.
