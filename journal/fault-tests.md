# Fault tests on real processes, and the length of a failover

## The problem

The simulator runs the replication and failover rules, but not the log, the store, the commands, the sockets or the clients. The promises are made to clients, so they
needed a check that sees only what clients see. Its model was written from the documents, and shares no code with the commands.

## How faults are made

| need | chosen | passed over, and why |
| --- | --- | --- |
| one-way cuts | Proxies that read the caller's name from the handshake | Network namespaces need root, so CI could not run them. |
| a backup that is really behind | Cut it, then throw away what the proxy held | Pausing it leaves the updates in socket buffers, to arrive late. |
| disk and clock faults | A build overlay that wraps `vfs.Default` and each `time.Now` | An overlay of the standard library would catch more, but rebuilds every dependency. A flag would ship. |
| power loss | ext4 on a loop device, shut down without a flush; and once on separate machines | SIGKILL keeps the page cache. |

The model folds all attempts with one request ID into one operation, so its state needs no table of IDs. Keys come in groups that retire after 300 attempts or four writes
in lasting doubt, since each such write doubles the search.

## What the tests found

No lost write, stale read, repeated write or false refusal: not in the scenarios, not in 240 rounds of random faults (four seeds, 316,000 attempts), and not on separate machines.

| finding | fix |
| --- | --- |
| A controller with a damaged file panicked inside bbolt, in a goroutine that no caller can recover. | It reads the file read-only, sets a bad one aside, and writes a good one afresh. |
| A backup that had just restarted could be promoted while it still loaded the board. That is the likely cause of kills that cost 2.2 to 5.6 s. | A sealed replica says if it is backlogged, and others are preferred. If its log is the longest it must lead, and then resigns to a backup that is ready. |
| Each real cut counted as a false alarm. Over 20 cuts in a row the gap grew from 0.3 to 1.8 s. | Only a silence that more patience could have covered counts. |

Two early failures were the model's: a `PEXPIREAT` in the past deletes its key at once, even inside `MULTI`. One was a scenario's: it assumed no false failover on a machine
with eight runnable threads for each core, and made backups patient. [The last check](final-check.md) undid that.

## Tests that were replaced

Each was checked afterwards, apart from the work that changed it.

| test | was the old one wrong? | is the new one as strict? |
| --- | --- | --- |
| A death in each phase of a move (7ffa1db) | Yes, by reading: a target with an old copy may catch up without the snapshot that it waited for. | Yes. It has the same victims, phases and checks, and every move now takes a snapshot. |
| A primary dies while the others copy (136ad40) | Yes: seed 352 fails it and passes the new one. | Stricter: the last acknowledged write exactly, in place of a lower bound. 1,000 seeds pass. |
| A backup behind the log (136ad40) | Yes: seed 176 fails it and passes the new one. | Yes: still exactly one snapshot, counted from the crash. 1,000 seeds pass. |
| Boards that take turns (33dcaeb, 6f1c40a) | Yes: 8 s for a whole queue of loads was a speed target. | It was not. Its bound on loads is new, but retries would hide a held read that is never woken. It now also reads each board without retrying, once the queue is empty. It also counted a backup's loads before the backup had applied the writes, which failed 3 runs of 8, and now waits for that. |

## Shortening a failover

A killed primary first cost 292 ms: 175 ms of silence, up to a 25 ms tick, and about 65 ms in the controllers' three rounds.

**A shorter silence flaps.** Three clusters ran side by side for two minutes at 3,000 operations a second, with no faults, on badly oversubscribed cores. The figures are batches of false failovers.

| rule | first run | second run |
| --- | --- | --- |
| 175 ms | 5 | 0 |
| 125 ms | 3 | 14 |
| 125 ms, or twice the peer's longest recent near miss (chosen) | 0 | 0 |

Two runs are little evidence. The rule has a price: a paused primary cost a median of 246 ms with it and 209 ms without (8 trials each, on two different machines).
Its first version (e193b6c) counted a node's own pause as a near miss of all its peers, which made the median 615 ms.

**A kill is slower than a pause**, which was not the guess. Detection takes 135 ms either way. But when the dead process's sockets close, 3,000 clients resend, fetch routes and dial at once,
and the three rounds, which carry 800 to 1,400 partitions, stretched to 120 to 230 ms. On 8-core virtual machines that also ran the clients:

| build | trials | median | worst |
| --- | --- | --- | --- |
| 185df14 | 4 and 8 | 433 and 401 ms | 436 and 475 ms |
| the hot partition takes its steps first (032f8f8) | 12 and 12 | 296 and 392 ms | 409 and 2,630 ms |
| and clients reconnect to a restarted node beforehand (41a742b) | 12 and 12 | 299 and 366 ms | 329 and 2,772 ms |

Each pair is two machines, which differ more than the builds do. The gaps of seconds were not traced. They led to the rule that a backlogged primary resigns.

On a quieter machine, with the two builds run in turn (three runs of seven trials each), the difference was clear. Other work on speed landed between them too.

| median and worst | 185df14 | df7ba06 |
| --- | --- | --- |
| primary killed | 281 and 390 ms | 180 and 408 ms |
| primary paused | 242 and 453 ms | 184 and 228 ms |
| full restart | did not finish in any of three runs | 8.4 and 8.8 s |

Two of df7ba06's 21 kills miss 250 ms. They were noticed on time, so the delay came later; the second round for a backlogged primary is a guess at it.

Not tried: a denser encoding of the controllers' messages. Encoding and decoding one of each kind for 820 partitions takes under 10 ms in all.

## Open

- A full restart is mostly the three replicas each rebuilding the board, and ends at about the time that nodes stop holding requests (8 s, or 200,000 of them).
  At 185df14 the benchmark could not clear its backlog within 90 s of one. Later changes to how clients and nodes treat a backlog probably cured that, but the cause was not traced,
  and a much longer outage at full rate has not been tried since.
- That a backlogged primary resigns has no test of its own.
- 3,000 waiting clients cost CPU of their own, in timers and probes. Sharing a small fraction of a core with the nodes, they starved a cluster for the 90 s that they waited. It recovered when they gave up.

## A race in the test of torn logs

`wal.TestRecordBeyondATearNeverReturns` once panicked on a missing file. It listed the log's folder and read every file, while the open log renamed a spare one. It now reads only the segment that it checks (8c5e0d1).
A second reader reproduced the old panic, and saw the new test fail 20 times of 20 once recovery stopped erasing the tail.

## A race in the test of dropped writes

`TestWriteIsDroppedWhenItsClientGivesUp` rested on a failover within 1.5 s. After 2.1 s on a busy machine, the write whose client stays was rightly refused, and the test ignored that reply. Its gateway now never times out, so only a hang-up can drop a write there, and the reply is checked. It passes with the outage made 5 s longer.

## One deadline for thousands of commands

With 12 copies on two cores, `TestCopies` failed 5 times of 12, since one connection's deadline of 90 s covered all of its comparisons. Each command now has that long.
