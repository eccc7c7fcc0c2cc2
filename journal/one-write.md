# One write for each commit

**Decision:** a commit is one synced write to a ring at the end of the segment's file. A thread that waits for it makes the write. At first the core did so itself, by Linux AIO, and the figures below are of that design unless they say otherwise. [It delayed failovers](#threads-in-place-of-aio), and is gone.
Up to four are in flight, for as long as that proves quicker than waiting. The format is that of 0.4.0, so no feature level is needed.

## The problem

A score update took 1.2 ms at the median, on a disk that writes in 0.07 ms and flushes in 0.06. A commit woke a thread, waited for the commit before it, wrote a copy, wrote the row, flushed, and woke the core.
Where a write takes 1 ms, as on a cloud's disks, those came to nearly five writes' time.

## The design

The row's last block is the obstacle: each commit wrote it again, so two could not overlap, and [a copy had to guard it](bugs/F6-log.md#the-rewritten-block-l9).

| option | verdict |
| --- | --- |
| The row and its copy at once | Two operations of a limited disk, and no overlap |
| Each commit in fresh blocks of the row | The log grows by 4 KiB for each, and 0.4.0 can't read it |
| **Only the copy, in fresh blocks of a ring, and the row later** | One write, and a fortieth as many again for the row. Recovery already mended the row from copies anywhere behind it |

A copy starts at the first block that is not yet durable, so it stands for those in flight before it. That makes their order irrelevant, and it is also what 0.4.0 takes a copy to prove.
A write holds its copy twice. One rule frees the ring: a write may be covered once the row and the next write stand for it.

There is no second path. A commit that is too long for the ring has its bytes written to the row by a goroutine, and then commits as any other, with a copy of the last block.

| who makes the write | verdict |
| --- | --- |
| io_uring | Docker's default profile forbids it. Not built |
| A goroutine | 0.35 to 0.55 ms slower, below. A new one for each write must wait for Go's scheduler |
| **Four goroutines that sleep in the kernel** | 0.2 ms slower at the median. [Chosen later](#threads-in-place-of-aio) |
| AIO with `RWF_NOWAIT` | The kernel itself says when a write would have to wait, as for a file that grows, so nothing is predicted |

Of 500 writes in place, 0.5 ms apart, ext4 took all. XFS declined 178, presumably to update the file's time, and btrfs, overlayfs and tmpfs declined all.

## Each change's gain

The finale at 30,000 a second on a board of 2M, with 3,000 connections and every answer checked. Five nodes had 8 cores and one disk of a 32-core virtual machine. Switches changed between stretches of 4 to 6 s on one load.
Figures are an update's p50 / p99 in ms. In this first table the host withheld CPU in bursts, so only stretches that it spared are given, and **only the medians mean much**. A star marks one that it did not spare.

| | the machine's disk | a write takes 1 ms, log-normal |
| --- | --- | --- |
| Before | 1.66 / 7.3*, and 1.10 to 1.23 for 0.4.0 below | 4.89 / 10.0* |
| The ring, by goroutines, one in flight | 1.50 / 6.2 | |
| The ring, by goroutines, overlapping | 1.22 / 3.6, 1.57 / 5.2 | 2.27 / 5.5, 2.29 / 5.6 |
| By the core, one in flight | 0.87 / 3.5 | 2.30 / 4.1, 2.42 / 4.9 |
| **By the core, overlapping** | 0.85 / 2.7 | 1.74 / 3.6, 1.77 / 4.5 |

So on a local disk the gain is the hand-off, and overlap adds nothing, since flushes take turns. On a slow disk the single write gains most, and overlap takes off another quarter for 1.8 times the writes.

On a calm host, three runs each, in turn with 0.4.0. Unlike 0.4.0, all other builds on this page [commit on the fastest quorum](sent-to-all.md). The last row had a board of 500,000.

| | p50 | p99 | p99.9 |
| --- | --- | --- | --- |
| 0.4.0, just after the load | 1.19 to 1.23 | 3.7 to 4.6 | 6.1 to 6.4 |
| **Now, just after the load** | 0.80 to 0.83 | 2.7 to 3.7 | 3.9 to 6.6 |
| 0.4.0, later, in six stretches of two runs | 1.10 to 1.21 | 2.9 to 4.2 | 4.6 to 7.7 |
| Now, later, held to one in flight | 0.76 to 0.86 | 2.0 to 3.0 | 3.4 to 4.5 |
| Valkey 9.1, saving nothing, one run | 0.23 | 0.84 | 1.05 |
| **Now, with 1 ms disks 1 ms apart** | 2.46 to 2.54 | 4.5 to 6.6 | 6.6 to 8.3 |

The last row's floor is one write and one round trip, or 2.0 ms.

## Stages

From `tallow bench --stages`, in µs, as the range of those three runs just after the load. The second column is the mean of the slowest 1%.

| stage | typical | slowest 1% | typical, with 1 ms disks 1 ms apart |
| --- | --- | --- | --- |
| Connection, and on to the core's inbox | 32 to 34 | 64 to 210 | 30 to 38 |
| Inbox | 42 to 44 | 470 to 790 | 44 to 59 |
| Until the frames have left | 64 to 68 | 350 to 560 | 41 to 50 |
| **The primary's disk** | **328 to 338** | 700 to 1,020 | 1,110 to 1,140 |
| A backup's answer, after that | 143 to 149 | 250 to 660 | 1,080 to 1,160 |
| Apply | 60 to 64 | 220 to 430 | 75 to 92 |
| **Back to the socket's thread** | 45 to 56 | **870 to 1,830** | 56 to 67 |
| Reply | 31 to 33 | 85 to 240 | 38 to 47 |

## Overlap on a disk with a limit

Writes that queue behind a limit make each other wait. A commit that waits its turn ends after one and a half lone writes, on average, so the log overlaps only while overlapping writes have been quicker than that (`wal/pace.go`).
These are mean waits in ms from the model in its test, where a write takes 1 ms. **No real disk with a limit was tried.**

| writes a second | one in flight | four | as built |
| --- | --- | --- | --- |
| No limit | 1.63 | 1.14 | 1.15, and 1.32 just after a limit has ended |
| 3,000 | 1.63 | 1.44 | 1.42 |
| 1,000 | 1.73 | 4.44 | 1.82 |
| 100 | 14.9 | 44.8 | 16.1 |

It does not know of burst credits, which it spends faster than 0.4.0 did.

## What it costs

- **With AIO, a killed node's sockets closed 32 ms later** on a calm host, and 60 on a busy one. The kernel ends an AIO context, which waits for RCU, before it closes the process's files. We had not expected that, and found no way round it. A machine that dies is noticed as before.
- **With AIO, the core could block**, on a frozen file system or behind its journal. The heartbeat timer then tells peers and controllers that the disk hangs, but the node confirms no reads meanwhile. Under a real `fsfreeze` updates stopped for 1.6 s, and none was lost.
- **The two copies lie side by side**, where the row and its slot were far apart. One wide stretch of damage can pass for a tear until the row has the write, which takes 200 ms at most.
- **Commits of 4 to 64 KiB are written three times**, not twice: a third more bytes in all for `SET` of 8 KB, and a quarter more in the game.

The game at 15,000 a second, on three nodes with 4,096 partitions, took 7.3 to 7.5 s of CPU in place of 8.4 to 9.3, and under half the sleeps, in the two runs each that a busy machine did not disturb. Idle, and at 200 a second, nothing changed.

## Threads in place of AIO

The kernel ends a dead process's AIO context, which waits for RCU, before it closes the sockets. On a busy machine, an empty C program's socket closed 0.2 to 0.7 ms after `SIGKILL`, and 63 to 89 ms after it if the program had called `io_setup`.
A frozen file system also blocked the core, and the node then answered no client until the thaw.

Each write in flight now has a goroutine that sleeps on a futex, and makes one `pwritev2`. That removes the first two costs above, and the code that worked round the second. Commit 97b74ba6 has the AIO design.
These are three runs each, in turn, on a quiet 32-core machine, in ms. The finale had 500,000 members and ran for 4 s, or 5M and 5 s for a kill.

| | AIO | threads | threads, with six processors |
| --- | --- | --- | --- |
| Five nodes on 8 cores: p50 | 0.78 to 0.99 | 0.99 to 1.08 | |
| Its p99 | 3.2 to 5.6 | 3.5 to 4.9 | |
| Three nodes with 2 cores each: p50 | 0.87 to 1.03 | 1.48 to 1.88 | **1.12 to 1.13** |
| Its p99 | 6.1 to 9.1 | 10.6 to 12.4 | **5.0 to 9.0** |
| The longest wait after a kill | 177 to 262 | **58 to 79** | |

**So the median pays 0.2 ms**, and these runs can't tell the p99s apart. The disk's stage is 150 µs longer, which is more than one wake-up should cost, and has not been traced. The 1 ms disks were not measured again.
A goroutine that sleeps in the kernel keeps one of Go's processors, so with two of those the writers had to park. A node now has at least six.

`RWF_NOWAIT` stays. Some file systems accept `O_DIRECT` and use the page cache anyway, and then only one of several syncs hears of a failure. The flag declines those writes, and their syncs take turns.

| not built | why |
| --- | --- |
| A second process that shares the memory, and so inherits its teardown | It would keep AIO's median. But it needs a raw `clone` in assembly and a second lock, the OOM killer ends both at once, and the core could still block |
| io_uring | Docker forbids it, so threads would be needed as well. Its writes can outlive the process, and so the folder's lock |
| An early signal of death to the peers | Stock clients would still wait for their own sockets to close |

A thread's write has ended before its process's files close, so a restarted node finds none still landing.

## Wrong guesses

- A write that ends during a long turn is not seen to end. The first version would have called that a hung disk after a second, and a busy core a slow disk. With AIO, whoever asked about the disk had to reap first.
- A ring of 128 KiB on top of each file made a small log nearly half as large again, which a test of upgrades caught. It now comes out of the file's size.
- Behind a row that lags lies what the file held before, and that can come within a byte of a checksum by chance. So that test for damage is skipped once a copy has mended the row. Release 0.4.0 still makes it, so a rollback just after a crash has a slight chance of a needless refill.

## Tested by a second reader

Each node's disk was an image on a second file system, whose page cache thus stood for a disk's volatile cache. Shutting that down cut the power, and freezing it hung the disk. A build without `RWF_DSYNC` lost writes at its first cut.
Clients sent pipelines to one board, with retries, errors, pops, blocks and values of up to 2 MiB. Every count was checked, and the replicas were audited each second.

| faults, on ext4, XFS and btrfs | result |
| --- | --- |
| 50 power cuts of one node or all, 42 of them with commits on threads | Nothing was lost, or taken for damage. In two of the runs, nodes often came back as 0.4.0 |
| 15 disks that failed every write | The node stopped, and nothing was lost |
| 26 hung disks or frozen file systems | Nothing was lost. [A frozen primary kept its clients](bugs/frozen-primary-kept-its-clients.md), which is fixed |
| 8 times, another program filled the disks | Nothing was lost. Some nodes stopped, as with 0.4.0. Only on btrfs was the log the cause |

The log of 0.4.0 also opened whatever the power cuts of `ring_test.go` had left, with every synced entry.

## What is left

The disk is the largest stage. Three nodes share one that has no FUA, so each write is followed by a flush, which a kernel thread issues and which takes its turn.

| tried, for the wake-ups | p50 / p99 | cores | verdict |
| --- | --- | --- | --- |
| Every node polls while it has a write in flight | 0.68 to 0.71 / 2.05 to 2.25 | 4.0 to 4.1 | The backup's stage falls by 55 µs, and p99 is that of the best runs without. Not worth a core on a machine of two to four |
| Backups always poll | 0.73 to 0.85 / 2.8 to 4.0 | 3.6 to 3.7 | Worse: the way back to the socket's thread takes twice as long, probably since those threads then lose their share to poll |

Both were one line in `wait.Loop.Run`, which gave the poller 1 ms to spin. In the slowest 1% the largest stage is the way back to the socket's thread, and runs in which that stage is short have a p99 near 2 ms.
[slowest-updates.md](slowest-updates.md) follows that up. The apply is a thirteenth of the wait, and runs of 6 s can't show the collector, so neither was touched.
