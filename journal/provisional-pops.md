# Provisional pops

**Problem.** A pop was final when its entry committed, before anyone knew whether its reply could be delivered. A client with a request ID can ask again, and a stock client can't.
So an outage lost the jobs that were on their way ([A42](bugs/A42.md)). After a hang-up a push tried to undo the pop, which failed in a failover ([Q2](bugs/Q2.md)) and was wrong when it worked ([M2](bugs/M2.md)).

A *take* here is a command or block of one slot that removes what it returns: the pops, `GETDEL`, `HGETDEL`, `GETSET`, `SET ... GET`, `XREADGROUP ... NOACK`, and a block that has one of them or deletes after it has read.

| option | verdict |
| --- | --- |
| A better put-back: replicated, with the expiry, and refused after a `DEL` | No. A read between the two still sees a job vanish and return, and reads are not logged. Each type would need an inverse |
| Give an undelivered reply to the next pop | No, for the same reads |
| Reply from a reservation in the primary's memory, and log afterwards | No. A failover delivers the job twice |
| Only stop answering `UNKNOWN` to a client that is still there | Built too. Alone it leaves every client that times out, and would weaken what blocking pops promised |
| Let the primary void an entry that has not committed | Free when nothing fails, and it would cover scripts. But the next primary commits whatever the last one sent, so a hang-up during a failover loses the job. Every replay would have to look ahead |
| Lock the keys, and let the socket's owner decide | Chosen |
| The same, with many takes stacked on one key | Not built: [see below](#why-a-keys-pops-do-not-share-a-commit) |

## The design

The rules are P1 to P3 in `proto/twophase/doc.go`. The entry runs the take, keeps its reply, undoes it and locks its keys, as a `Prepare` does.
The node or gateway that has the client's socket asks the kernel for a hang-up. It then passes the reply on and sends a committing `Finish`, or drops the reply and sends an aborting one.
Nobody sees the keys in between, so a withdrawn take leaves no trace in the value, its expiry or its version.

- A gateway marks such a take in the request ID that it makes. A node of 0.3 then runs it as any write, so no handshake is needed.
- The primary decides whether the entry is provisional, and says so in the payload. Below level 5 none is.
- A take without a verdict is committed. Its reply may have been delivered, and a reward must not be paid twice.
- That waits for a second if a request wants the key, and otherwise for a minute. Only ticks in which the partition serves count. The second is below the 1.5 s for which a plain push may wait.
- After such a sweep the primary sends away that gateway's other waiters. A frozen gateway would otherwise take one job a second.
- A backup of the cluster looks past its cut for the verdict on a locked take ([T29](bugs/T29.md)).
- A client whose pipeline only takes gets no `UNKNOWN` for five minutes. That covers an owner that is cut off while the sweep commits: it delivers the reply once it is back.

## A take acts at its verdict

Three rules of order still took its entry for the moment at which it acts.

| who went ahead | rule now |
| --- | --- |
| A later write of its connection ([L35](bugs/L35.md)) | It waits at the connection's gate for the verdict |
| Its own verdict, ahead of the replies before it ([M25](bugs/M25.md)) | The take starts once earlier calls to other partitions have ended |
| A removal, ahead of woken waiters ([M26](bugs/M26.md)) | It waits until they are in the log |

## Why a key's pops do not share a commit

Let two takes hold `a` and `b` from one list. If `b` is delivered and `a` withdrawn, no order of the requests explains why `a` is still the head. So the second reply may leave only once the first is decided, and there are two ways to arrange that.

| way | what it keeps, and what it loses |
| --- | --- |
| Release the replies one by one, each on the last one's verdict | The line remains, at a round trip for each pop, so every rule against starving others remains too. And the next primary can't know how many of a shared commit's replies have left. It must count them all as delivered, so a node that dies loses a job for each of its clients in that commit, where it now loses one for each key |
| Have all owners vote at once, and release the longest run of yeses | An owner has then promised before it has the reply. If the primary fails in between and the client leaves, the job is lost, which is [A42](bugs/A42.md) again |

Neither was built or measured. The first would help where a commit takes much longer than a round trip. With commits of about 200 ms on a crowded disk, 40 workers got 24 to 58 jobs in 6 s and 13 to 28 refusals, where 0.3.0 gave 480 to 1,113 and none.
That stays open ([M24](bugs/M24.md)). It costs refusals, and sharing would cost jobs.

## What no server can prevent

1. **The reply dies in the socket.** In one run a client reads the reply, pays the reward and dies. In another it dies just before reading. Its kernel may have acknowledged the bytes in both, and the protocol has no receipt, so the server sees the same. It must not return the job in the first run, and so loses it in the second.
2. **The owner fails together with its client's connection.** In one run the owner writes the reply and is killed before its verdict leaves. In another it is killed just before the write. The partition sees the same, and must commit. An owner that is frozen or cut off looks killed for as long as that lasts. Waiting for it would let one process stop the queue.

The second argument shows that some window remains, and not how wide it must be. It does not excuse giving a job to an owner that had failed before the push.
That window was a whole round, and is now 1.5 s ([M17](bugs/M17.md)). Asking the gateway before each take would shrink it to a round trip and a commit, and add that round trip to every job. That was not tried.

Nor can more steps before the reply help once the primary is lost too. Some entry must be the last that is needed before the reply may leave. The backups may store it while their acknowledgements are delayed, and the survivors see the same whether or not those arrived.
If the primary lives and has never sent the reply, it could in principle withdraw the take, but it would have to void the reply that is stored for the gateway's retry. That was not built.
It does lose jobs: a gateway that was killed while its waiter's take waited for the backups lost one, though the primary had seen its link close 0.3 s before the commit.

Nor does the argument cover the sweep after a minute, when nobody waits for the key. A gateway that was frozen for 66 s lost a job which it would have withdrawn. That sweep is a choice: it bounds a partition's locks, and a backup's wait.

`ONCE` closes both, since the retry is the receipt. So does `BLMOVE`.

## What is still final at once

These can lose what they took if their client hangs up between the logging and the reply.

| case | why |
| --- | --- |
| A script | It may use keys that it does not declare, so no lock holds its outcome. Nobody knows before it runs whether it pops, so every plain script, score updates included, would take a commit of its own and hold up its pipeline. An outage still gives it `UNKNOWN`, since a client that waits longer resends it |
| `LMPOP`, `ZMPOP` or a block across slots, and a wait across slots that runs as such a block | The pivot's entry is the commit. The pivot would have to lock as well. Not tried |
| A block that publishes or sorts | A lock holds back neither the message nor the keys of a pattern |
| A reply over 4 MiB, or a request over 256 KiB | The limits of a vote and of a lock's memory. A partition also holds only 4,096 locks |
| A take behind 16 unanswered ones of its connection | 10,000 pipelined pops would take 15 s. A client that times out drops all the replies of its pipeline, so that loses more |
| A take in a pipeline that has taken something, and has been 500 ms behind its input | Each would cost a commit, as above |
| A take that has waited 500 ms in a line of over 64, or is in one of over 2,048 ([M19](bugs/M19.md)) | See below |

## Cost

A take is two entries, and one key passes one take in each commit. Pops under a request ID, and moves, are as before. Score updates are not affected, unless plain pops take from their board.

Through the gateway, on one list, with the machine's load between 60 and 140. The old build ran twice, and the new rows are from the last run.

| | 0.3.0 | now |
| --- | --- | --- |
| `LPOP`s a second, 1 client | 543, 975 | 342 |
| 32 clients | 6,652, 4,886 | 520 |
| 500 clients | 24,631, 15,060 | 819 |
| 2,000 clients | 18,957 | 2,813 |
| 50 clients with pipelines of 16 | 50,314 | 1,358 |
| One pipeline of 10,000 | 0.16 s, 0.21 s | 0.22 s |
| One push to 3,000 waiters | 0.13 s, 0.18 s | 0.75 s |

**Wrong guesses.**

- A long line would only be slow. But 500 clients got `TRYAGAIN`, and 3,000 waiters took 31 s, with nothing wrong. Hence the last row of the table of final takes.
- A gateway could send a verdict for a final take at no cost. Each was logged and had the whole line looked at, so a fifth or more of 2,000 clients' pops timed out. The primary now answers those at once.
- Takes could rank like plain calls at the gate. They would then starve every block across slots, and `FLUSHALL` too.

**Tests.** `faults/takes_test.go` checks that each job was received or remains, for 17 ways to take, at a node and at the gateway, with and without a hang-up, through an outage, a kill, a pause, a cut and a move. `engine/take_test.go` and `replica/takes_test.go` have the parts.
