# A mass expiry with events made other writes fail

**Found by** a tester of the limits (a model).

**How it showed.** 600,000 timers ended at once, on three nodes that shared two cores. Another client made 65 writes in 25 s, and a fifth got `UNKNOWN`.

**Cause.** Each partition reaped 512 keys at a time, all at once, ahead of the clients.

**Fix.** A node's partitions take turns within one window of 256 keys. It doubles for each 30 s of backlog, up to 4,096, so that the reaper keeps up with lasting load. A partition also waits while its outbox is half full and being emptied. No write then failed, but the client made only about 320, against 3,850 with no events: the reaper still uses all the CPU that it finds.

**Cost.** These are single runs on a busy machine, with 240,000 timers and 1,024 partitions.

| | 0.5.0 | now |
| --- | --- | --- |
| In all slots: seconds until the last has gone | 4.0 | 4.7 |
| One client's writes a second meanwhile | 91, and one error | 165 |
| In one slot: seconds until the last has gone | 14.7 | 22.0 |

**Test.** `TestPartitionsShareOneWindowOfExpiries`.
