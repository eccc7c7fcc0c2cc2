# Failover and fencing

## Problem

A paused or cut-off primary must serve nothing stale, and its replacement must serve within 250 to 500 ms. Leases give
the first only if clocks behave, and put the lease's length under the second.

## Prior work

PacificA fences with leases and a longer grace period (dsrg.pdos.csail.mit.edu/2013/06/06/pacifica). Kafka keeps the
replication quorum a superset of the election quorum while its in-sync set changes, and bars a replica that restarted
until it has caught up (Vanlightly/kafka-tlaplus, `6_replication_correctness.md`). Because we commit on any one backup
rather than all, our rule runs the other way: during a change only backups in *both* the old and the new set count.

## Decisions

**No leases.** Every commit and every read needs one in-sync backup, and a failover seals the primary or all of them.
So timeouts only decide when to start. internal/controlplane/failover/doc.go has the rules.

**The backups accuse, and all of them must.** Without the primary, a floor needs every in-sync backup's answer anyway, so
acting on one backup's word would only turn one bad link into an outage. The controllers' own view of the primary is not
used: a primary that reaches its backups but not the controllers is doing its job.

**The primary does not resign when it loses its backups.** Each frame says whether its sender hears the receiver and
whether its disk is stalled. Backups then accuse a primary that is deaf or stuck, and the one mechanism covers one-way cuts
and dead disks. A backup whose own disk is stalled does not accuse for that reason, since nodes often share a disk.

**Emptiness is judged per disk, not per copy.** The rule asks when each copy was created. The controllers instead note
the incarnation since which a node's disk has been intact, from a random disk ID and the log marks that it has reported.
That also catches most rolled-back disks, and needs nothing stored per partition.

**Patience grows after false alarms.** A peer that was suspected and turned out to be alive gets longer next time, and is
forgiven one alarm every 10 s. Time during which the observer itself was not running is not held against anyone.

**Busy is not dead.** Heartbeats first came only from the core. On the first running cluster one `ZADD` of 200,000
members, or a 32 MiB `SET`, held the core or the link past the silence limit, and primaries changed hands. A timer now
sends heartbeats while the core is held, for 5 s at most, and bytes of an unfinished frame count as a sign of life.

**A bad clock is outvoted, not deposed.** The starting design had a primary resign when its clock disagreed with its
peers. By then it may have stamped an entry a year ahead, and partition time never falls. Stamps instead come from
monotonic time plus an offset that only a lasting majority of machines can step.

**A majority's step waits as long as request IDs are kept.** At first it waited 2 s. A bad time server that took every machine a day ahead for a minute then
expired keys, made every retry `IDEXPIRED`, and could leave the horizon a day ahead. Three cures were weighed, and the last was built:

| option | verdict |
| --- | --- |
| A second stamp in each entry, for request IDs alone | Keeps IDs, but a short glitch still deletes keys, and every entry grows |
| Never step, and translate absolute times at the edge | Exact for relative expiry. But the offset would have to survive a full restart, and `EXPIREAT` would keep the old clock's error |
| Follow only after the ID retention | A glitch does nothing. A true correction comes ten minutes late, and by then no ID predates it |

Waiting needed three more things. The check that an ID is not too far ahead moved from applying to admission, so that it can allow for the step that is pending:
game servers often share the time server. A starting node takes its peers' time and not the wall clocks'. And a suspended laptop is told from a step by the
kernel's clock that counts sleep. That last path has a unit test, but was not tried on a machine that really slept.
