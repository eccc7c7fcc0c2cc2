# A gateway's write starts late, since its cancel is stuck behind other writes

*The time is now asked again as a write enters the log, under [a lease](../old-writes.md). That closes the last two races below, and cuts the first to 0.25 s.*

Release 0.4.0 does the same.

**How it showed.** All nodes are paused for 3 s, so there is no failover. Twenty clients each send an `INCR` to a gateway, and leave 0.2 s later. Meanwhile others send writes to the same partition.
With 200 KB of those, none of the twenty runs. With 2 MB, all run when the nodes resume, which breaks the 0.9 s of [rule 2](../../docs/guarantees.md#without-a-request-id). A client that has sent its write again then counts it twice.

**Cause.** The gateway cancels a write by a message on the connection that carried it. The node starts the write before it has read that far, and does not know its age.

**Fix.** A gateway's link carries a time, `TALLOW BY`, and the node refuses the writes that it reads after that (`driver/startby.go`, `server/startby.go`). The gateway sends again those that are still wanted.
The time is 0.8 to 0.9 s after the write reached the gateway. One serves all writes of about that age, so a busy link sends 20 a second, and a link with only request IDs sends none.
The gateway's estimate of a node's time can only be behind, and each `BY` is answered with a new reading. So a bad estimate costs one refusal. A node of 0.4.0 answers with an error, which is ignored.

| other cure, judged by reasoning | why not |
| --- | --- |
| Cancel on a second connection | It races with the write, since a node that resumes reads both at once |
| A node that has been kept from reading refuses writes until the gateway has answered a ping | It misses a delay in the network |
| Go by the date in the gateway's own request ID | A resend keeps its ID, and a node can't tell that ID from a client's |

**Three traps.** The first version let a younger write pass a refused one of its stream, since the partition never hears of such a refusal. The connection now notes it, as it does for overload.
A node's time off the core was that of its last tick, and so seconds old just after a pause. It is now read afresh.
And a large write may need over 0.9 s to cross a slow link, and would be refused every time. So one of 64 KiB or more need only begin to arrive in time.

**Test.** `TestWriteThatItsNodeReadsLateRunsOnlyIfItsClientHasStayed` stalls the link before the write, and spoils its cancel.

**`FLUSHALL` had been left out**, since it reaches each partition by `TALLOW PARTITION`. A tester saw one erase a key that was written 1.5 s after its client had left. It now carries the time too (`TestFlushThatItsNodeReadsLateRunsOnlyIfItsClientHasStayed`).

**A block across slots** had no such time, so its decision could be read late. Its Decide now carries one, and is cancelled like a plain write, so it is not sent again after a failover either. `TestDecisionThatItsNodeReadsLateRunsOnlyIfItsClientHasStayed` stalls the link before it.

**Two kinds of block were left out of that.** In a convoy, the Decide is sent by the block that began the line, and only that one's client could cancel it. For any other rider it was refused as late, sent again with a new time, and committed.
And a block that had been answered `UNKNOWN` was no longer there to be cancelled when its client left.
Now a Decide has the earliest time of its riders. Each of them cancels it when its client leaves or is answered in doubt, and the others then ask the pivot and go on alone. The same test has both scenes, `rider` and `doubt`.

## Blocking moves

With the link stalled, a `BLMOVE` or `XREADGROUP` ran seconds after its client had left. One time does not cure that, since a round that was parked in time can be fed while its cancel is stuck.

**Fix.** While a link has such rounds, the gateway renews its time every 150 ms, and the latest holds for those that are parked too. Each renewal follows the cancels before it. A round that is fed too late is refused, and returns if its client has stayed.
A verdict, as for pops, would close the last 0.9 s too. It would also add a second commit to the command that the manual offers as the fast safe pop.

**Cost.** Seven messages a second on such a link. If the gateway or link stalls for over 0.75 s, its waiter can be passed by another gateway's.

**Test.** `TestBlockingMoveOnAStalledLinkRunsOnlyIfItsClientHasStayed`.

## Still open

Three narrower races remain between a write and its cancel:

- The client is still there after 0.9 s, so its write is sent with another 0.9 s. It then leaves, and the node stalls for less than that. No time can close this race, since the client may leave while any message is on its way.
- The node has read the write in time, holds it, and then stalls.
- The node stalls in the middle of a large write.
