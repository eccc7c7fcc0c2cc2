# Long writes filled every disk, and the nodes could not start again

Found by a tester of the log (a model).

**How it showed.** Three nodes each had 700 MiB free, and twenty clients stored values of 30 MB. The logs grew by 500 MiB in 3 s. All nodes exited for want of space, and most exited again at each start, so no key could be deleted.

**Cause.** A grant covers what a write stores beyond its own bytes. Those were left to the reserve of 128 MiB, although they go to the log and to the store, and only the connections' buffers bounded how many were in flight.

**Fix.**

- A primary admits a write of over 16 KiB only if six times its bytes, with those of about the last second, fit in the free space of every replica. That is twice for the log and the store, and three times for the other primaries. Otherwise it waits, and then gets `OOM`.
- A node takes what its log has yet to write off the space that it tells its peers.
- The log never takes the last 4 MiB of a disk. If it starts with less, it deletes its spare files.

**Cost.** A value of 30 MB needs 180 MB free, the reserve included, and each primary takes long writes at a sixth of the free space a second. Short writes pay one comparison. The factor of three is an average: if many primaries all write to partitions that share one nearly full backup, that one can still run out.

**Tests.** `TestLongWritesAreAdmittedOnlyAsTheyFit`, `TestLogLeavesTheLastOfADisk` and `TestStartOnAFullDiskGivesUpSpareFiles`. On real disks, floods of 100 KB, 2 MB and 30 MB values each left over 135 MiB free.

## A flood of pipelines

Found by a tester of this fix (a model).

**How it showed.** With disks of 600 MiB, 150 connections each pipelined 200 values of 16 KB. All three nodes exited for want of space, and again at each start. Values of 17 KB did the same, as did release 0.5. A flood of 400 KB values stopped a node whose disk alone was small.

**Cause.** The budget saw a write while the log had yet to sync it, and again once the store had cut its layer. In between it counted for nothing. An overloaded replica can have hundreds of megabytes that it has logged and not applied, and the open layers hold up to 64 MiB.

**Fix.** At each tick, a node takes both off its free space. Unapplied entries that have left memory are counted by their mean size. Those in memory count three times, for what other primaries have yet to send.

**Wrong guess.** Charging every write of over 1 KiB as a long one changed nothing.

**Cost.** Under such a flood, a nearly full disk refuses writes earlier, until the backlog has been applied. No write pays for it.

**What was left.** This made the failure rarer, and did not end it. On a very busy machine, the flood of 16 KB values stopped nodes in every run before, and still did in some. A backup can't know what its primaries have admitted and not sent, and a small disk's reserve is only 32 MiB. The floor may also count too little: the end of a flush is taken to cover the memtable that was still open when it began. No test shows this every time, since it takes a store that lags by seconds.

**Tests.** `TestWritesInOpenLayersAreCountedAgainstTheDisk` and `TestEntriesThatLeaveMemoryStillCountAsUnapplied`.

## The log took the space of flushes

Found by reading, after the above (a model).

**How it showed.** Twelve plain floods stopped no node, so the lag was made on purpose. One node with a disk of 450 MiB was paused while the others took values of 16 KB, which they kept in their logs. Then it caught up.

| data | before | after |
| --- | --- | --- |
| 260 MiB | It exited, and again at its next start | It stayed up, with 29 MiB free at the least |
| 340 MiB | The same | 25 MiB |
| 380 MiB | Not run | 6 MiB |
| 410 MiB | Not run | It exited, and again at its next start |

The three changes below were not measured apart.

**Cause.** Three things let a node take in more than it could flush.

- The end of a flush was taken to cover all that Pebble had been given as it began. In a flood the open memtable is nearly full by then, so the floor lacked up to 64 MiB, which is twice a small disk's reserve.
- The space was as of the last measurement, and that waits for Pebble's manifest, which is slow just when the store lags. What was logged meanwhile counted for nothing.
- A backup that catches up gets entries whatever it has told its primaries. Its log could take all but 4 MiB, and its next flush then found no space. So did the flush of each replay.

**Fix.** A flush takes only the size of its memtables off the floor. Each tick charges twice what has been logged since the last measurement. And the log begins no segment while the flushes to come, and two segments, don't fit (`Store.AwaitRoomForLog`). It first gives up what it keeps for laggards. So whatever has been logged can be stored, and storing it frees the log.

| other cure, judged by reasoning | why not |
| --- | --- |
| A primary subtracts what it has sent since a backup's last report | A backup that is silent must hold up no write, and that is the one which falls behind |
| A backup refuses entries below its reserve | The deletes that would make room are behind those entries, while its reports stop every write |
| The log waits for as long as it takes | A job that waits for space would wait for a delete that can't be logged. So the wait ends after 3 s in which the store writes nothing |

**Cost.** On a nearly full disk, a flood stalls the log until a flush has ended, and a stall of over a second fails the node's primaries over. A write pays two more loads of a counter.

**What is left.** A node whose data does not fit exits, as it does if another program fills its disk. A flood can do that to a node with much less space than the others, if it is silent meanwhile.

**Tests.** `TestFlushLeavesTheOpenMemtableInTheFloor`, `TestLoggedBytesAreChargedUntilTheyAreMeasured`, `TestLogWaitsOnlyWhileItWouldTakeTheSpaceOfFlushes` and `TestLogBeginsNoSegmentUntilThereIsRoom`.

## A restart hid what was yet to be stored

Found by a tester of this fix (a model).

**How it showed.** The same node, with 300 or 350 MiB to catch up on, was killed five times on the way. In three runs of three its log grew to over 300 MiB, and it exited for want of space, and again at its next starts. No write was lost.

**Cause.** Only entries that this run had logged counted as unstored. After a start, the log held 200 MiB that the store lacked, and took as much again as if it held none.

**Fix.** A start counts the entries that it finds in the log and not in the store, as it does those that leave memory.

**What is left.** In four such runs the node stayed up twice. In the other two it exited once for want of space, and stayed up after its next start, though one of them still had a full disk seconds later. There the log had grown by a segment at each of the last starts, while the store had not. The likely cause is the wait that ends after 3 s.

**Tests.** `TestEntriesThatAStartFindsInTheLogCountAsUnapplied` and `TestBytesOfRecoveredEntriesAreKnown`. `TestLogOfANodeWaitsForItsStoreAndThenGoesOn` shows that a node's log asks its store.
