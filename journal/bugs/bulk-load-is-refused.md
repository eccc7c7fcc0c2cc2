# A bulk load is refused in a short stall

**Found by** a tester of the fixes to order (a model). It came with the fix of [a hidden hang-up](hang-up-behind-a-full-socket.md).

**How it showed.** A client streamed 80 MB of plain `SET`s to a gateway while the backups were paused for 1.1 s. All but the first 50 were refused. Release 0.5.0 ran them all.
With no fault, 24 clients streamed slow scripts to a gateway. Ten were refused within 5 s, although the queue moved, and none by 0.5.0. The gateway grew to 816 MiB, against 262. A `BLPOP` with 80 MB behind it is refused too.
Pipelines of 10 MB passed, 16 at a time. No refused write runs.

**Cause.** Such a client fills all that may be read ahead, so only a reply can show that it is there. After 0.9 s without one it counts as gone. That keeps the rule for hang-ups, and breaks the one that overload pushes back before it refuses.

**Fix** (`front/presence`). A client that has closed can send no more than its kernel holds, which by default is 4 MiB. So 6 MiB of new input shows that it was there when that began to come. A stalled connection that holds as much is now left unread for 0.7 s after each sign, where it was read to the limit at once. The same 64 MiB then last for over 5 s, which is longer than any stall before the timeout.
In the stall above, all 80,000 writes ran, against none, and the gateway took 134 MiB, against 193.

**Cost.** A hang-up behind over 6 MiB is noticed up to 0.7 s later. A client whose kernel holds more hides one for another 0.7 s for each 6 MiB. A pop can't bear that, so a connection with one is read as before.

**Its error.** The first refusal blamed something else: `CLUSTERDOWN the partition has no working primary`, `CLUSTERDOWN the gateway cannot use the cluster`, or an earlier refusal that had never been. A command that is cancelled for a hidden client now gets `TRYAGAIN too much input is waiting`. One in doubt keeps its `UNKNOWN`. At a gateway, the first refusal of a stream of writes can still blame an earlier one. The likely cause is that the driver gives up what follows a cancelled write, which then commits after all.

**Tests.** `TestBulkLoadOutlastsAShortStall`, `TestBulkLoadIsReadOnlyAsFarAsItTakesToSeeItsClient` and `TestWriteThatIsGivenUpForAHiddenClientSaysSo`.
Three tests of reading ahead met this bug when their process was paused for a second. They now send their bulk only once their first write has run.

## Old writes landed on newer data

**Found by** a tester of this fix (a model).

**How it showed.** A client streamed 15 to 60 MB of `SET`s to a gateway while the backups were paused for 1.2 to 1.4 s, and closed 0.3 to 0.9 s before that ended. About 1,000 of its writes then ran, on top of another client's newer value. That was so in 9 trials of 10, and in none before the fix above.

**Cause.** The cost above breaks the rule for hang-ups: a sign lets old writes start, and nothing looked for the next 0.7 s. And a program may ask Linux for a send buffer of 8 MiB, so one that had long left still gave a sign.

**Fix.** A sign takes 8.25 MiB, and the next is looked for after 0.2 s. That is within the 0.25 s by which any write may [follow a hang-up](../old-writes.md#what-is-left). No write landed late in 12 trials. A client that stayed with 120 MB through stalls of 1.35 s had none refused.

**Cost.** The 64 MiB last for about 1.7 s of a stall, and the last sign for 0.9 s more. That still covers the default timeout. Of 24 clients that streamed slow scripts on an overloaded machine, 16, 11 and 7 were refused, against 13, 13 and 4 with the longer wait, and 19 to 24 with no such sign.

**Test.** `TestBulkLoadIsReadOnlyAsFarAsItTakesToSeeItsClient` now bounds how long a hang-up is hidden, whenever it comes.

## Slow scripts at a gateway

A node gives its connections turns, but a gateway's clients share its links. The first could put 1,024 scripts there, so the others went without a reply for as long as all of those took.

**Fix** (`driver/window.go`). A gateway's stream starts with 16 scripts in flight, and each prompt reply adds one. Once replies take over 100 ms, it has twice as many as are answered in 10 ms, and at least 4. Quick scripts behind a slow commit are answered together, so their number still doubles with each commit.

These are 24 clients that streamed scripts of about a millisecond for 20 s, on a very busy machine. That also made 0.5.0's time out.

| build | clients refused | gateway, MiB |
| --- | --- | --- |
| 0.5.0 | 6, 16, 16 | 249, 290, 308 |
| Before | 16, 16, 16 | 626, 888, 858 |
| With 6 MiB as a sign | 16 | 671 |
| And a window that shrinks when replies are 200 ms slower than its fastest | 7 | 504 |
| **And this window** | 0, 5 | 380, 474 |

**Cost.** A pipeline of 1,000 scripts through a gateway takes six round trips, where it took one.

**Tests.** `TestGatewaysStreamOfScriptsStartsSlowly` and `TestWindowOfScriptsShrinksForAQueueAndNotForSlowCommits`.

## Still open

With scripts of 7 to 10 ms, 10 of those clients were still refused. Each gap in the replies costs a sign's worth of memory, which a slow stream does not use up, until the connection has its share of the buffers.
Without a reply to send, or memory to read into, a client that has left looks the same as one that has stayed. So the cure must shorten that gap.

| cure, judged by reasoning | why it was not built |
| --- | --- |
| Hold the old writes, and don't cancel them | A connection with nothing in the log would never get a sign |
| Keep the last bytes of some replies back, and send one to draw a reset | It delays replies, and does nothing before the first |
| Send a byte of urgent data | A second one, or a middlebox, puts it into the stream |
| Have the primary give turns to a gateway's clients | It changes how every request of a gateway is held |

`TestOpenBugBulkLoadIsRefusedWithoutMemoryToSeeItsClient` shows the refusal.
