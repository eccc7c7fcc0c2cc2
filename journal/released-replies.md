# Releasing a pop's reply

**Superseded in part.** A stack's replies are now [released together](pops-released-together.md) if they have one owner, and pops stack without waiting. A hang-up withdraws a pop however soon it comes. The rest holds.

**Problem.** A [provisional take](provisional-pops.md) without a verdict always ran. So its owner's failure lost the job at any time from the logging on, and for 1.5 s before that if the owner froze ([Q2](bugs/Q2.md)).
And a key passed one take in each commit ([M24](bugs/M24.md)). Both have one cause: nobody knew which replies had left the primary.

## The design

The primary now holds the reply of a committed take. It releases it when three things are true (P3 and P4 in `proto/twophase/doc.go`).

| condition | what it buys |
| --- | --- |
| The gateway has answered an offer made after the commit | A gateway that failed earlier never gets the reply, and the take is withdrawn |
| A quorum of backups has then heard that this reply may leave. They keep that in memory | The next primary can prove that a dead one did not release it |
| The takes under it have been delivered | Many takes can share a commit, and only one of them is ever in doubt |

The gateway is asked again while the backups are told, and must answer that too. A request ID gets its stored reply at the verdict and not before, so a withdrawn take can run again under it. While the lock stands, a retry is answered by trying the take again.

**Why no job comes twice.** A release is known to the primary and a quorum. The successor withdraws a take only if all but a quorum of the replicas are sure that they have not heard of it, and those no longer answer the old epoch.
A replica is not sure after a start, a forced recovery, or a change of the replicas or the quorum, until a primary tells it a mark that covers all open takes. A backup leaves the set only once a quorum of the rest has the mark.
The primary logs its own verdicts directly, so none can be started again in a later epoch. A deposed primary releases nothing: it has its own clients' takes withdrawn, and then redirects them.

| option | verdict |
| --- | --- |
| Ask the gateway before logging | No. The whole commit stays in doubt, however long an outage makes it |
| Log the release | No. That entry's commit is then the window |
| Take the backups' commit position for the mark | No. It would cover a whole stack |
| Note deliveries in a file, unsynced, for use after a restart | No. A disk that drops unsynced writes would have the job delivered twice |
| Take a link's clean end, with no verdict on it, for proof that nothing was delivered | No. A proxy can drop the verdict and still close cleanly |
| Put a job back when its owner returns after the sweep | No. Readers have seen it gone ([M2](bugs/M2.md)) |
| Always stack | No. A crash of every replica loses a whole stack. So pops stack only after 100 ms in line |

## What is left

Each case has two runs that the survivors can't tell apart, with the job delivered in only one.

1. **The reply dies in the client's socket.** The client reads it and dies, or dies just before. The protocol has no receipt.
2. **The owner fails after its last message and before its write.** Some message must be the last before the write, and the owner must hear back before it writes, or a withdrawal could cross it. That is one round trip.
   An owner that is frozen looks dead. Its take is run only once it has kept another request waiting for a second, since one process must not stop a key. If the owner returns before that, or its client is still there, nothing is lost.
3. **The owner fails, and so many replicas restart that the mark may have been lost.** Only synced entries are left, and those precede the reply by a commit. This takes more than one failure.

Three more losses are choices, and are not proved necessary.

- A client that closes within 100 ms of a pop that does not block has it run. It may have closed only its sending side, as `echo | nc` does.
- Beyond 16 takes of a partition that have been open for a minute, the oldest run. That bounds the locks that dead gateways leave.
- A change of a partition's replicas makes them unsure until its next take is logged, and a successor adds all open takes to its mark. Both can only make a take count as delivered.

### A tester's verdict

- **Case 1 holds.**
- **Case 2 holds for an owner whose machine is lost, but more was lost than it covers.** The backups heard of a release while the gateway was still being asked. So the take of a gateway that froze long before ran, if the primary died in the 1 to 5 s for which it waits.
  They are now told after the answer, and of each take by name, for one more round trip ([Q2](bugs/Q2.md)). That leaves a gateway that fails between its two answers.
- **Case 3 is proved only for one job a key, and only if the machines restart.** Backups that synced the mark would save the rest of a stack, at a sync for each pop. So the 64 are a trade for [M24](bugs/M24.md). 0.3.0 lost every pop of the commit.
  And a killed process loses no unsynced write. A mark kept in the kernel's memory, under the boot ID and outside the data folder, would leave its replica sure. The table's objection to a file does not reach that.
- **The 100 ms are a choice, as stated.** To withdraw such a pop and answer with an error would lose nothing, but would break clients that close only their sending side.

The remedy for case 3 was not built. No job came twice in 68 mixed faults on three copies, or in 91 on five with changes of the number of copies.
[L58](bugs/L58.md) and [M34](bugs/M34.md) were found in stacks.

## Results

Runs of a black-box checker, with plain pops at nodes and gateways, on a crowded machine. No job came twice.

| run | lost before | lost now |
| --- | --- | --- |
| Three copies, about 100 kills of nodes and gateways in 150 s | 10 | 8 |
| Five copies, 80 mixed faults in 200 s | not run | 7 |
| Three copies, 106 mixed faults | not run | 3 |
| 100 workers that never hang up, some with scripts: three copies, 58 mixed faults | not run | 1 |
| The same on five copies, with 64 pauses, cuts and moves | not run | 0 |
| 100 workers that all drop one connection in a hundred within 2 ms of a pop, 89 faults | not run | 233, of which 230 by pops that do not block |

They were matched to faults by time. Of the 8, three went to clients that hung up on purpose without reading. One fell in a kill of two nodes, and four in a kill of their owner. All 7 fell in a kill of two or more nodes at once.
**The wrong guess** was that this count would drop a lot. Where a sync takes no longer than a round trip, the window has barely shrunk. The gain is where commits are slow or stalled, and with frozen gateways.

## Cost

One more round trip for each take, and one or two for each pop of a stack. These figures are from before a gateway was asked twice, which adds another. Pops in 4 s on one list, from one run of each build side by side. In brackets are the refusals.

| | 0.3.0 | before | now |
| --- | --- | --- | --- |
| Gateway, 1 client | | 596 | 616 |
| Gateway, 40 clients | | 873 | 1,092 |
| Gateway, 40 clients with a script | | 11,522 | 1,706 |
| Node, 150 clients | | 1,645 | 3,950 |
| Syncs of 200 ms: gateway, 40 clients | 174 (10) | 24 (28) | 200 |
| The same with `BLPOP` | 363 | 26 (26) | 328 |
| The same with 150 clients of `LPOP` | 808 (63) | 363 (53) | 513 |
| Syncs of 200 ms: node, 40 clients | 113 (26) | 35 (22) | 352 |

With quick syncs, 0.3.0 passed 10 to 20 times as many pops in other runs. That gap stays: replies that can be withdrawn must leave one at a time.
