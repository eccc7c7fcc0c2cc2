# Provisional pops

**Superseded in part.** [Pops now always stack](pops-released-together.md), and none becomes final with time. The code says *provisional pop* where this page says *take*. The locks and verdicts are as described here. [A script's run](trials.md) now says whether it pops, and the [guarantees](../docs/guarantees.md#pops-without-a-request-id) list the pops that are still final.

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
| The same, with many takes stacked on one key | [Added later](released-replies.md), for slow lines |

## The design

The rules are P1 to P3 in `proto/twophase/doc.go`. The entry runs the take, keeps its reply, undoes it and locks its keys, as a `Prepare` does.
The node or gateway that has the client's socket asks the kernel for a hang-up. It then passes the reply on and sends a committing `Finish`, or drops the reply and sends an aborting one.
Nobody sees the keys in between, so a withdrawn take leaves no trace in the value, its expiry or its version.

- A gateway marks such a take in the request ID that it makes. A node of 0.3 then runs it as any write, so no handshake is needed.
- The primary decides whether the entry is provisional, and says so in the payload. Below level 5 none is.
- A take without a verdict is committed if its reply may have been [released](released-replies.md), since a reward must not be paid twice.
- That waits until a request has wanted the key for a second. Only ticks in which the partition serves count. The second is below the 1.5 s for which a plain push may wait.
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

## How a key's pops could share a commit

Let two takes hold `a` and `b` from one list. If `b` is delivered and `a` withdrawn, no order of the requests explains why `a` is still the head. So the second reply may leave only once the first is decided, and there are two ways to arrange that.

| way | what it keeps, and what it loses |
| --- | --- |
| Release the replies one by one, each on the last one's verdict | The line remains, at a round trip for each pop, so every rule against starving others remains too. And the next primary can't know how many of a shared commit's replies have left. It must count them all as delivered, so a node that dies loses a job for each of its clients in that commit, where it now loses one for each key |
| Have all owners vote at once, and release the longest run of yeses | An owner has then promised before it has the reply. If the primary fails in between and the client leaves, the job is lost, which is [A42](bugs/A42.md) again |

The first is now [built](released-replies.md), with the backups told of each release so that the next primary does know.

## What no server can prevent

A reply can die in the client's socket, and an owner can fail just before its write. [That page](released-replies.md#what-is-left) has the arguments, and how far they reach.

`ONCE` closes both, since the retry is the receipt. So does `BLMOVE`.

## What is still final at once

These can lose what they took if their client hangs up between the logging and the reply.

| case | why |
| --- | --- |
| A script that adds scores, or hides its commands' names | Nobody knows before it runs whether it pops, so its text decides. A score update must not wait in line |
| `LMPOP`, `ZMPOP` or a block across slots, and a wait across slots that runs as such a block | The pivot's entry is the commit. The pivot would have to lock as well. Not tried |
| A block or script that publishes, asks about subscribers, or uses a key that it does not name | A lock holds none of those |
| A reply over 4 MiB, or a request over 256 KiB | The limits of a vote and of a lock's memory. A partition also holds only 4,096 locks |
| A take behind 16 unanswered ones of its connection | 10,000 pipelined pops would take 15 s. A client that times out drops all the replies of its pipeline, so that loses more |
| A take in a pipeline that has taken something, and has been 500 ms behind its input | Each would cost a commit, as above |
| A take that has waited 500 ms in a line of over 64 (over 8 for a script: [M34](bugs/M34.md)), or is in one of over 2,048 ([M19](bugs/M19.md)) | See below |

## Cost

These figures are from before takes could [share a commit](released-replies.md#cost). A take is two entries. Pops under a request ID, and moves, are as before. Score updates are not affected, unless plain pops take from their board.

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

**Tests.** `faults/pops_test.go` checks that each job was received or remains, for 17 ways to take, at a node and at the gateway, with and without a hang-up, through an outage, a kill, a pause, a cut and a move. `engine/pops_test.go` and `replica/takes_test.go` have the parts.
