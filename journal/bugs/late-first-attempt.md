# A stream's write ran out of turn by its delayed first attempt

**Found by** `testing/clientsim`, once in about 40,000 seeds. It then showed in every run against the engine, a real node and all three adapters.

**How it showed.** Two writes of one stream to one partition both succeeded, but the second had taken effect first. That took four things at once:

1. The first attempt at both is delayed, in the network or at a frozen node.
2. The client sends both again. A limit stops the first as its entry is applied, and the second runs.
3. That refusal is lost with its connection.
4. The delayed attempt then arrives, and finds room. The next resend fetches both stored replies.

**Cause.** A write may pass an earlier one that is refused, but only if that one will never run. A refused first attempt is safe to pass, since its resends get the stored refusal.
A refused resend is not. Its first attempt may be on its way, and looks just like a caller's own retry, which must be able to run.

**Fix.** Nothing passes a resend that is refused. A refusal before the log already stopped the rest of a run. From level 6, one that comes as the entry is applied stops the partition, as a write over its [grant](../disk-grants.md) does.
The entries behind it are skipped on every replica. The primary refuses those of the same run, and logs the others again. This covers any refusal that leaves the ID unused, so `NOSCRIPT` too, and a stored refusal that is repeated.

The adapters' resends are the writes under [`IFWATCHED`](N2.md). A refusal of one, before the log or in it, now ends its watch, so the later ones are refused. Two gaps beside that are closed as well:

- A write's first attempt has no watch, so it is no longer sent in a round behind a write in doubt.
- Writes that got `UNKNOWN` were repeated with no watch. A gateway says that while its own attempt may be on its way, so they are now looked up like those of a lost connection.

| other cure, judged by reasoning | why not |
| --- | --- |
| Resend the writes in doubt one at a time | A deep pipeline would take a commit for each write after every failover |
| Hold an `OOM` of a resend against all attempts | A refusal would then be remembered under a caller's ID |
| Have each first attempt name its connection, and let a resend bar that connection in the partition | It adds bytes to every score update, and state to each partition |
| Have each resend name the write before it, and run only if that has | It would stop no one else's writes. But it needs a new field, and a first attempt behind the resends would have to carry it or wait |

**Cost.** A first attempt has no more bytes, and one more test of a flag. Each resend that is refused as it is applied has the partition's writes under way logged again, which takes about a commit. On a crowded machine, 200 connections that each had one resend refused were all answered in 0.60, 0.56 and 0.48 s, against 0.15, 0.08 and 0.12 s for first attempts.
A failover of a board that is at its size limit could meet that.
The writes in doubt behind an `OOM` now stay in doubt, where some used to get their replies. An adapter takes one more round after `UNKNOWN` in a pipeline, and two more for each missing script among its repeats.

**What remains.** The old behaviour lasts until an upgrade has reached level 6. An adapter whose user may not send `WATCHID` has no watch.

**Wrong guess.** The simulator's nodes refused the rest of a run after any `OOM`. Real ones did so only before the log, and the model now follows them.

**Tests.** `TestLateFirstAttemptDoesNotRunBehindAResend` and `TestRefusedRetryEndsItsWatch` on the engine, `TestLateFirstAttemptKeepsItsOrder` on a real node, and "a late first attempt whose repeat is refused keeps its turn" in `adapters/limits_test.go`.
A quarter of the simulator's seeds make these faults common, and its check of order has no exception for them. Without the fix, four searches each failed within 83 seeds. With it, 24,000 passed.
