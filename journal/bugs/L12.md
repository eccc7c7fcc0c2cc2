# L12: a push or script ran although a limit had stopped the write before it

**Half of the fix is gone.** A push no longer waits within its partition: see [the contract](../contract.md). A script that meets a limit still stops the log.

**Found by** the review of c65b260. It also noted (V9) that a script's `OOM` refused the writes behind it, while the manual said that a write's stops nothing.

**How it showed.** A pipeline wrote a job's data and pushed the job, in one partition. The write got `OOM` as it was applied, and the push ran. A script behind a script did likewise.

**Cause.** Both entries were in the log by then, and nothing in the second said that it depended on the first.

**Fix.** One rule: a command that a limit stops also stops what may depend on it.

- Behind a plain write, that is whatever hands over work. It now waits for the write in its own partition too, and at a node too (`conn/stages.go`). A write to the queue's own key, such as `LTRIM`, is not waited for.
- Behind a script, which may return data, it is everything. Other scripts are already in the log, so from level 5 the script stops its partition, as a write over its [grant](../disk-grants.md) does. The primary refuses its followers, and logs the other skipped writes again.

**Cost.** Seconds for one pipeline through the gateway, in three alternating runs on a crowded machine. The last column is one run.

| | before | if everything waits | as built |
| --- | --- | --- | --- |
| 1,000 scripts on one key | 0.06, 0.03, 0.04 | 1.22, 1.20, 1.07 | 0.06 |
| 1,000 pairs of `HSET` and `LPUSH`, under one hash tag | 0.05, 0.04, 0.04 | 1.14, 0.99, 1.16 | 1.21 |

Stopping the partition after any write's limit would spare the pairs their commits. But a board at its limit refuses every new member, and each would have all the writes under way logged again.

**Tests.** `TestWorkIsHandedOverAfterTheWritesAheadOfIt`, `TestPushIsNotSubmittedUntilTheWriteBeforeItInItsPartitionHasRun`, `TestPushDoesNotPassAWriteThatIsTooLarge`, `TestNothingRunsBehindAScriptThatALimitStops`.
