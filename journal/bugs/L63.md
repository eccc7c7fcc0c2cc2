# L63: a young write of ioredis behind a slow read counted twice

**The mechanism is gone.** Resends are no longer recognised. Under [the contract](../contract.md), only a request ID makes one safe.

**Found by** a developer, before any release had it. ioredis had a `socketTimeout` of 2 s, and nodes on one core were paused at random. Among 80% reads, 10 of 3,958 writes that met a reconnection counted twice. Without reads, none of 22,764 did.

**Cause.** The wait was measured from the oldest unanswered write, but the client's timer ran from a read before it. A write under 0.5 s old at the hang-up so got no [notice](../resends.md). That fits two of the ten.

**Fix** (`followOldestWrite`). The wait counts from the oldest unanswered command.

**Cost.** A notice for such a write.

**Test.** `TestResendOfAYoungWriteBehindASlowReadCountsOnce`.

## The rest, traced

A gateway that logged each write, notice and hang-up ran under the same load, and under one with an `MGET` across slots for a tenth of the reads. That holds back the writes behind it.
The guess had been that a resend outlasts the second in which its writes are compared. No traced write showed that.

| cause | fix |
| --- | --- |
| The hang-up came just as the late replies did. Another caller had sent a command within 100 ms, so the client looked like one that never meant to wait, and its notices were withdrawn | For such a client the wait counts from its oldest unanswered command (`noteLeaving`) |
| Input that was held back at the hang-up ran after the last notice, and so had none. The resend ran, or got `TRYAGAIN` for a write that had run | The last notice waits for that input (`hasUncoveredInput`) |
| The client timed out again and again, on `INFO` or a read before its writes, and its notices expired after 10 s | Such a timeout keeps the notices, as a wait for the hubs does (`timedOutBeforeResend`) |

To drop the held input would be simpler, but a client that sends a long pipeline and hangs up at once would lose its end.

Each cell is one run, on a busy machine: writes that counted twice, of those that met a reconnection.

| | without `MGET` | with `MGET` |
| --- | --- | --- |
| Before | 0 of 4,866; 7 of 4,117 | 20 of 10,061, and 273 that had run were refused as not run |
| First fix | 0 of 9,212; 1 of 9,711; 0 of 11,540 | 19 of 5,555, and 206 |
| First two | | 4 of 11,305; 7 of 11,230; no such refusal |
| All three | 0 of 7,203 | 0 of 7,282; 0 of 6,773; no such refusal |

**Cost.** While such clients time out, their gateway or node keeps all notices for up to 5 minutes, so an innocent twin can get its one `UNKNOWN` that much later. A resend waits for the held input of its first connection.

**Tests.** `TestHangUpOfABusySharedConnectionCountsAsLeaving`, `TestWriteThatStartsAfterTheHangUpOfASharedConnectionHasANotice`, `TestNoticeOutlastsTheTimeoutsOfASharedConnection`.

## What a tester found in those fixes

**An idle client kept all notices.** One that had only read, and closed after 1.5 s of silence, counted as timed out. With one such close every 4 s, 10 of 10 new writes of redis-py got `UNKNOWN` 40 s after a timeout.
A timeout now needs a reply that is owed, and none did (`TestIdleSharedConnectionProlongsNoNotice`).

**The wait for held input holds up bystanders.** A job sent 6,000 writes, half of them pushes, and disconnected. The first write on its host's new ioredis connections then waited up to 3.7 and 4.7 s in two runs, and 45 s on an overloaded machine. Before the fix it was 1.1 s.
To wait only if the replies had stood still shortened that, but 57 to 345 writes that had run were again refused as not run, in each of four runs. So the wait stays.

## Still open

A write under 0.5 s old is forgotten once its reply is sent, though that may cross the hang-up of a client that has timed out on a read before it. That was the one double count without `MGET` after the first fix. `TestOpenBugYoungWriteWhoseReplyCrossesTheHangUpCountsTwice` shows it.

Three more forms follow from the code. They were not seen, and have no test:

- A slow read holds a resend up for over a second between two of its writes (`mayBeResendingSingly`).
- All the writes are still held back at a hang-up that drops nothing, so no notice makes the resend wait for them.
- The timeouts are at one gateway, and the resend reaches another over 10 s after the first.
