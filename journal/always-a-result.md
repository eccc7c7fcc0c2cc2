# A committed entry always ends in a result

**This is a design. It is not built,** since in this release it could only be added beside what it replaces.

## The problem

Three things can't be known before a write is logged: that it will exceed its [disk grant](disk-grants.md), that its script will ask about subscribers, or that it will open a locked key which it has not declared.
Such a write is undone, and must run later. The writes that its connection sent behind it must not run first. But replicas know no connections, so the write **stops the log**: every replica skips all writes until a grant that names the stop, and the primary logs them again.

So a committed entry may do nothing because of another client's, and the primary must know exactly which were skipped. Each time that it was wrong, a write ran twice or not at all, with no fault: [L51](bugs/L51.md), [L56](bugs/L56.md) and [L57](bugs/L57.md).
Stops are also slow for bystanders, which [U34](bugs/U34.md) patched with fences. In `serve`'s test primary, with simulated time, 50 clients that each wait for their reply make 11,150 writes a second. Beside one whose every write exceeds its grant they make 4,150, and the log takes 1.9 entries for each write.

## The design

An entry's outcome depends only on its own bytes and the data. No entry leaves a mode behind.

1. **"Not run" is a result.** An entry that lacks space, an answer or a key changes nothing, and says what it lacks. Only its own request starts again.
2. **Only an entry that says so may end that way.** The primary sets a flag on scripts, and on commands that can store more than they carry. An entry without the flag that exceeds its grant gets `OOM` for good, like any other limit. So a wrong flag costs a refusal, and never order. A score update has no flag.
3. **Nothing is logged behind a flagged entry by the same connection or run,** until it has been applied. This is today's fence, made the only rule. Other clients' writes are logged as usual.
4. **A pipeline's flagged requests share an entry,** a bundle. Its result is the replies of the first few, and "not run" for the rest. So a pipeline still takes one commit, and not one for each request.

Order holds by 3 and 4, within one entry or by waiting, and a replica needs no state for it. A new primary needs nothing from the last: a deposed one sees its entry's result in the log, as it does today.

Entries of different connections depend on each other in two places, and both already bear a write that does nothing. A waiter that is logged behind a push and finds no element is parked again. A `Finish` has its space from its vote.

| goes | lines |
| --- | --- |
| `StoppedAt` in grants, settings and the ledger; skipping; `stopPartition`, `confirmStop` | about 50 |
| `takeSkipped`, `restartBehindRefusal`, `noteSkippedSteps`, `outrunsRestart`, half of `restartOverGrant` | about 70 |
| Learning which scripts to fence, and the list of reads that follow patterns, which become flagged entries too | about 70 |
| **comes** | |
| The flag, and "not run" without a stop | about 40 |
| A bundle that ends early, given bundles | about 40 |

These are estimates from reading the code.

## Options that lose

| option | why not |
| --- | --- |
| Rules 1 to 3 without bundles | A pipeline of scripts gets one call for each commit: 600 a second, as [D91](bugs/D91.md) measured |
| Refuse the write for good | A grant is a small share of the free space, so a roomy disk would refuse. A script could never learn its answers |
| Each entry names the one before it on its connection, and is not run if that was not | It needs no bundles, and spares bystanders. But replicas must keep the set of entries that were not run, in snapshots too, and every pipelined score update grows. It is a smaller stop, with the same kind of bug |
| The entry waits at the head of the log, and replicas look ahead for a later one with its grant or answers | Nothing is logged twice. But the whole partition waits for that commit, and for a lock it deadlocks, since the `Finish` is behind it. A new primary would have to decide before it has reached its marker, and an archive could end between the two |
| Forecast well enough never to be wrong | That is what grants replaced |

## Why not now

- A cluster rolls from 0.4.0, so until level 6 is reached a new primary must handle stops, and all of the left column stays. The engine's part must stay for good, to replay old logs and archives. Building it today would add about 80 lines and bundles, and remove none.
- Bundles don't exist yet. They are wanted for a hot key's updates, and should be shaped by that.

Build it with bundles, at their feature level. The serving half can be deleted one release later. `TestSeedsWithSmallGrants` already checks each connection's order under stops, and should then also require that no write is logged twice on another's account.
