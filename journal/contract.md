# One contract for clients without request IDs

**Problem.** Release 0.4 tried to give exactly-once and order to clients that say nothing about their retries. It compared the bytes of pipelines, made a connection repeat its refused commands, timed hang-ups, detected freezes, and kept each refusal until its client had paused.
[Any such rule](resends.md) either counts twice or fails an innocent client, and this one did both. Three black-box runs showed losses that Tallow itself caused:

| scene | 0.4.0 | now, and on Valkey |
| --- | --- | --- |
| A producer exits. Others of its host then send the same `INCR`s, and three close without waiting | 300 of 400 dropped, and the rest held for 3 s | All 400, in 10 ms |
| A `GET` is refused in an outage. 4 s after the outage, a `SET` in that slot | `TRYAGAIN`, and the connection closed | `OK` |
| Three `INCR`s and a close, while the gateway is paused for 0.6 s | None runs | All run |

The guesses were also most of what made a connection unreadable, and they had caused over twenty numbered bugs.

**Chosen.** [Seven rules](../docs/guarantees.md#without-a-request-id) that go by what arrived when, and by two deadlines. `front/pipeline` keeps them, and its opening comment explains how. The three protections that users lose are stated there as limits.

The push's wait within its own partition ([L12](bugs/L12.md)) had to go first. It made a pipeline of data and pushes 30 times slower, and so slow enough to be resent.
A 0.4.0 gateway still asks the hubs for its bulletins during a roll. They refuse as 0.3 did, which it already understands. One served a cluster of new nodes with no error, and answered after 1.52 s in an outage.

## What a refusal holds back

A command is stamped with the oldest reply that had not left when it arrived. Three things were harder than they looked.

**A follower's refusal is a refusal.** Release 0.4 did not record one, so that a client which never pauses would be served again. But a follower's reply can wait behind a slow command to another partition, and a new command then passed it.
Recording it is exact, and can refuse a busy shared connection for good. No exact rule avoids that: the chain ends only at a moment when nothing that has arrived is unanswered.

| way to end a chain | why not |
| --- | --- |
| Keep every refusal until the client pauses for 50 ms, as 0.4 did | Each refusal is late. A client that never pauses needed five more constants, and was then served inexactly |
| Read ahead until the socket is empty, and mark that byte | Over loopback a socket is often empty in mid-pipeline. It also needs memory just when there is none |
| Stop recording followers after a while | A write can pass a refused one |
| **Drain** (chosen): after 250 ms of followers alone, keep all replies and refuse all input until nothing is unanswered | Commands to other partitions are refused for about one commit |

The drain is a third time constant beside the two deadlines. It decides only when a connection is served again, and never lets a command pass. *It [once did](bugs/write-passes-after-a-drain.md), and it now [waits for its partition](bugs/drain-refuses-healthy-reads.md).*
At first its 250 ms ran by the clock, so it refused what was left of the input that had piled up behind a stuck write. They now run by when the followers arrived.
One connection sent a gateway 1,300 to 6,300 `GET`s a second, and 600 `INCR`s to a paused primary, on a busy machine. Of the `GET`s, 17% and 19% were refused before, and 0, 0, 0 and 0.4% after. Those that arrive during a drain still are.

**Unread input.** The pipeline notes how many bytes have arrived each time that replies leave while input waits. What lies beyond such a mark is new, unless the socket was nearly full or a request lies across the mark.
The latter is tighter than the rule asks. go-redis writes a pipeline in pieces that end in mid-command, and resends all of it after a first refusal.

**The first reply.** Without the pause, a first refusal often leaves while input is unread, which 0.4 would have renamed `UNKNOWN`. Pipelines of reads, or with IDs, would then get `UNKNOWN` in every overload. The refusal now stays what it is, and the unread plain writes are refused with it.

## A hang-up

A write's age is counted from the earliest time at which it can have reached the socket. The kernel times only the last of the unread bytes, so each event loop keeps a heartbeat of 50 ms, and input is no older than the beat before the last.
After a pause of over 0.9 s, all the unread writes of a client that has left are therefore dropped, even if they were young.

Scripts and blocks count as pops only if they can be withdrawn. Any other is a write, and runs.

## Overload

[Holding back an open loop](overload.md) lets its backlog grow in its socket, and cut the prompt answers from 78,000 a second to 704. That was measured with request IDs, for which a refusal is harmless.
So only a connection without IDs is pushed back, and one whose latest write had an ID is refused as before. An open loop without IDs builds a backlog, as it does on Valkey.

| way to push back | why not |
| --- | --- |
| Never shed such connections, and rely on the limits of a pipeline | 3,000 pipelines of 64 make each round of turns take seconds, for clients with IDs too |
| Admit one command for each connection | More connections than the queue has room for keep it full, and starve those that are refused when it is |
| **Wait outside and try again** (chosen), joining the queue after a third of the timeout | |

The last two were rejected and chosen on paper. On a crowded machine `TestSurge` passed in 4 runs of 5, and with release 0.4.0 in 1 of 3. Its writes have IDs, so no such measurement covers the push-back.

## The simulator

`TestSeeds` plays a client, a socket, the owner and three partitions with outages, refusals, pauses and hang-ups. Its checks use the true times of events. Sixteen hooks break one rule each, and each is noticed.
It found these in the first version, none of which the 147 tests over real sockets had shown:

- A waiting message was refused for the redirect of a later write, and another passed a redirected one.
- A drain counted as over while a streamed reply still kept its refusals from leaving.
- A command passed one that its partition was about to refuse behind a withheld read.
- After a hang-up, commands followed refusals that had long left.
- A drain that ended within a declared pipeline ended nothing. To wait for that pipeline's end was worse, since its client may be waiting for replies.

A last search of 12,000 seeds, with 15 million commands, found nothing.
It does not cover tagged connections, requests that arrive in pieces, or `front/conn` itself.

## A script behind a script

A script that meets a limit [still stops the log](bugs/L12.md). That was removed along with the push's wait, and put back: without it the next script of the pipeline ran, against the fifth rule.
To have each script wait for the one before it would need no stop, but 2,000 pipelined scripts then took 3.4 s in place of 0.04 s.

## Size and cost

`front/conn` is now a session's input and dispatch (2,500 lines). `front/calls` carries commands to their backend and renders replies (2,600), and `front/pacing` slows senders (360). A test holds each under 3,000.
The code as a whole did not shrink. The pipeline's 1,800 lines and exact rules took about what the guesses had.

The machine was too crowded to compare CPU time. These are the statements that `front`, `proto` and `base` run for one request, by coverage counters:

| request | 0.4.0 | now |
| --- | --- | --- |
| `ONCE ZINCRBY`, pipelined | 1,232 | 1,168 |
| `ZINCRBY`, pipelined | 1,098 | 1,049 |
| `GET`, pipelined | 1,015 | 968 |
| `ONCE ZINCRBY`, alone | 1,561 | 1,462 |
| `GET`, alone | 1,356 | 1,277 |

## What is not exact

- A refusal may lie in the kernel, since its client does not read. If the server is then frozen, it can't tell whether input came before that refusal left, and takes it for new.
- A node or gateway that resumes after a pause could start a held write before its event loop had seen the hang-up. It now needs [a lease](old-writes.md).
- A node [refuses a gateway's write that it reads too late](bugs/late-cancel.md), but a cancel can still lose the race in the cases on that page.
- A message that the relay already had was not recalled. It [now is](bugs/late-message.md).
- The portable transport can't see what TLS has buffered. It takes a full read for a sign of more input, and dates input by when it was read.
- At a gateway, an `XREADGROUP` without `BLOCK` that no plain write precedes is awaited like a lone pop, and so for as long as an outage lasts, [unless input follows it](bugs/group-read-outlasts-its-pipeline.md). A change of users and `SCRIPT FLUSH` keep their own timeouts. Nothing behind any of them starts meanwhile.
- A pop that [can no longer be withdrawn](bugs/pipelined-pops-cut-off.md) keeps its pipeline waiting, since rule 3 comes first. A block that pops and publishes does so for 4 s.
- A `SLOWLOG` that answers without some nodes counts as progress, so a write behind it gets its own 1.5 s.

## Tests that demanded a guess

| was | now |
| --- | --- |
| `server/twin_test.go`, `gateway/resend_test.go`, `conn/trace_test.go`, and the tests of `front/resends` and of the bulletins | Gone with their mechanism. For the same scenes, `TestResendOfASlowPipelineCountsOnceUnderAnID` and `TestEveryLibraryHasTheSameDeadline` |
| `server/owed_test.go` | `TestCommandSentAfterARefusalWasReadRuns` and `TestNoCommandOfADeclaredPipelinePassesARefusalThatWasRead`, on the same pairs of commands |
| `TestRefusalWaitsForThePipelineToPause`, `TestAnsweredRequestsLeaveRoomBehindARefusal`, `conn/lull_test.go` | Gone with the pause. The simulator checks rule 4 |
| `conn/deadline_test.go`, `conn/publish_test.go`, and three tests of when the deadline applied | The simulator's rules 1 and 4, and `TestEveryLibraryHasTheSameDeadline` |
| `TestPipelineThatOutlastsEveryWaitDoesNotPassARefusal` | `TestPipelineThatIsStillBeingWrittenDoesNotPassARefusal`. The first reply is the refusal itself |
| `TestFirstCommandIsInsistedOnOnlyIfItsRefusalWouldBeRenamed`, `TestInsistedRequestOutlastsAnOverloadButNoOutage` | `TestPatientRequestIsRetriedThroughAnOverloadUntilItsTimeout`, `TestPlainWriteThatIsUnreadBehindARefusedFirstCommandIsRefused` |
| Tests of refusals at a full partition, in `front/server` | The same with request IDs, and `TestOverloadDelaysAClientWithoutIDsAndRefusesItNothing` |
| Two tests of a write that is dropped after 150 ms and a hang-up | The same after 0.9 s, and `TestWriteOfAClientThatHasLeftRunsButItsPopDoesNot` |
| `TestPushIsNotSubmittedUntilTheWriteBeforeItInItsPartitionHasRun` | `TestPushSharesACommitWithTheWriteBeforeItInItsPartition`, `TestPushDoesNotPassAWriteThatFindsNoDiskSpace` |
| `TestOpenBugUpdatesOfManyColdBoardsEndInDoubt`, and the test of L68, which passed whatever happened | Gone. [D31](bugs/D31.md) is a stated limit |

### A second reading

Someone who wrote none of this compared each of those tests with its replacement. Most scenes are covered as strictly, or ended with the guess that they tested. These were not:

| test | finding |
| --- | --- |
| `TestAMessageFollowsRedirectsOnlyToOneNode` | It demanded no guess. The simulator has one node to redirect to, and passed with the rule removed. Restored in `pipeline/scenes_test.go` |
| `TestTimeoutEndsTheRestOfItsPipelineSoon`, `TestTimeoutSparesALaterCallerOnTheSameConnection` | Likewise. The simulator allows each reply a whole timeout, so it passed when a timeout ended nothing else. Both are restored there, with `TestEachReplyRenewsTheTimeout` |
| `TestPlainWritesOutwaitASlowFailover` | It had no successor, and no test raised the timeout of a real process. `TestPlainWriteOutwaitsASlowFailoverIfItsTimeoutIsRaised` does |
| `TestNothingRunsBehindAScriptThatALimitStops` | It demanded no guess, and its replacement was weaker: a second script ran behind the stopped one in 799 of 800 tries. Restored, with [its mechanism](#a-script-behind-a-script) |

Raw connections were also checked against the rules, at nodes and gateways, with and without TLS, through kills, pauses and moves. In five million commands none was lost, doubled, out of order, or refused although it ran.
Directed scenes found [a needless refusal](bugs/leftover-preflight.md) and [a late write](bugs/late-cancel.md). They also showed two costs of rule 2, with no fault:

- A client that closes only its sending side, and still reads, loses what has not started within 0.9 s. Of 2,000 pairs of `INCR` and `GET`, 413 ran at a gateway, and the rest got errors. Release 0.4.0 ran all.
- `GETSET`, `SET` with `GET` and a script that pops are dropped if their client closes at once. Release 0.4.0 ran them.

Two more showed while a primary was out with no failover:

- A script that a gateway had already sent waited 3.4 s, although it took nothing. Whatever might return the only copy of some data was awaited for 4 s. Now only what is known to remove data for good is, and the gateway's `EXPIRE` makes a request impatient at its node.
  With the primary or both backups paused, a pipeline of scripts got its `UNKNOWN` after 1.5 to 1.8 s, in four runs. The cost is that a script whose pop turns out to be final gets `UNKNOWN` as soon as it would at a node. An `XREAD` across slots took 4 s, and now times out as a walk does.
- On a shared connection with thousands of `GET`s a second, up to 16% of those to healthy partitions were refused in some runs. Release 0.4.0 refused none of those, but a quarter of such `INCR`s, where now none are. The cause was [an early drain](#what-a-refusal-holds-back).
