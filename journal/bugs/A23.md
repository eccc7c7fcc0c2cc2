# A23: a restore's orders were not fenced

**Found by** a tester. Two restores at once opened the cluster with a part of the backup. A run that had been abandoned said "restored".
Orders that the network had held up closed a live cluster, and the advised cure then deleted its data.

**Cause.** An order compared only the attempt. That missed the change to `Filling`, and "no restore" was the same value before and after one.

**Fix.** The map's record counts its steps over all restores, and names the attempt that the last step ended. An order must be the very next
step, or exactly the last one. Orders of release 0.1 have no step, and replay as they did.

Two neighbours:

- A first order that arrives after its command has died fits the record. Controllers now end an admin link after 5 s of silence, so no
  order of any command takes effect much later than it was sent.
- A forced recovery during a restore may drop batches that were acknowledged. The controllers refuse to open such a cluster.

**Cost.** Two numbers in the map. An admin command that has been idle dials again.

**Guessed wrong.** Reading the map just before the last order, as 1f9671a did, only narrowed the window.

**Tests.** `TestRestoreOrderFitsOnlyTheStepThatItWasMadeFor`, `TestRestoreThatWasForcedDoesNotOpenTheCluster`, `TestOrderOnALongSilentLinkIsDropped`.
