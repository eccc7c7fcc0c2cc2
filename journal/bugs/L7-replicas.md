# L7, the replicas' part: a healthy third disk lacked an acknowledged write

**Found by** the review of c65b260. With the controllers down, a primary and its partner died under load, and came back rolled back with their marks. The last write was lost under `HEALTHY`, although the third replica had run all along.

**Cause.** A commit waited only for one backup, and the other got its entries up to 20 ms later.

**Fix.** An entry [leaves for every backup](../sent-to-all.md) before its reply. At first a commit [waited for them all](../whole-set.md).

Peers also [remember each other's marks](../whole-set.md#the-witness), which covers a third that is slow, or any other peer that runs on.

Two cases are limits. Both proofs rest on two promises:

- **P1.** A primary and one backup serve without the controllers and the third replica.
- **P2.** After crashes and power cuts that lose at most one disk, the cluster serves again by itself.

Neither depends on whether a commit waits for more than a quorum.

## Both holders are rolled back

A partition is on a, b and c. The controllers and every other node lose power, and a and b run on.

| | X | Y |
| --- | --- | --- |
| 1 | The whole machines of a and b are saved | The same |
| 2 | They acknowledge a write, by P1 | They lose power |
| 3 | Both are put back. Or one is, and the other loses its disk | Nothing. Or the same one loses its disk |
| 4 | Everything starts | The same |

Only a and b change in step 2, and step 3 undoes that. So step 4 has the same inputs in both runs. It serves in Y, by P2, and so in X, without the write.

If other processes run, they hear of the write a heartbeat later, and [then expose the rollback](../whole-set.md#the-witness). Let a and b be cut off just before step 2 instead, and the proof holds with all others running. So no witness that a commit does not wait for can close the gap, and by P1 a commit can't wait for one.

**Test.** `TestLimitBothHoldersAreRolledBackWithTheirMarks`.

## A pair and its copies

In X, a and b are cut off together and run on. Copies of their whole machines, with the same hardware IDs or none, boot on the other side.

| side | has the inputs of a run in which | so it |
| --- | --- | --- |
| a and b | Everything else has lost power | Acknowledges writes, by P1 |
| The rest | a and b have lost power, and have come back | Serves, by P2 |

No message passes between the sides, so each acts as in its own run, and the pair's writes are lost. If only one is copied, and the other is replaced by an empty machine, P2 still applies.
A wait does not help, since the pair must serve for as long as the outage lasts. [A lease](../whole-set.md#the-lease) was tried, and breaks P1.

**Test.** `TestLimitCopiesWithTheSameHardwareIDServeBesideAPairThatIsCutOff`.

## A peer that has restarted

The first proof does not cover a peer that had heard the holders' marks, and then restarted before any controller was back. It had kept them only in memory.

**Fix.** From level 6, a node that hears no controller saves its peers' marks each second, and sends them with its next registration.

**What is left.** The peer must register before the holders do, or within a new leader's first second ([a later one now counts too](unheard-peer.md)). A partition can't wait for it, since one machine may be lost for good (P2).
A mark that comes after the holders' registrations, but before their partition goes on, could still be used, and is not. That would only move the deadline, by the time of one failover.

**Tests.** The scenario `peer_that_knows_of_a_rollback_of_both_holders_restarts`, and `TestPeerThatHasRestartedExposesARollbackOfBothHolders` on real processes.

## Second reader

**Both proofs hold.** P2 is stated more widely than the guarantees, under which two crashes can stop a partition. But the proofs need it only for a power cut after which every machine starts.
The 750 ms and 2 s in the guarantees are choices: the proof shows that some such window exists, and not how long it is. The same goes for a mark that arrives just after the holders have registered.
