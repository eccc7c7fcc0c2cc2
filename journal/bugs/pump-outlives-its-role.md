# A former source went on sending an old batch

**Found by** a tester of the standby and the feeds, and a tester who followed the manual (a model).

**How it showed.** After a failback, nodes repeated a batch for a feed that had been lost, and delivered nothing else. After a planned switch, the standby's feed lag grew for good. Status stayed healthy whenever a feed could not deliver.

**Cause.** A delivery was retried until it succeeded or its feed was deleted, whatever became of the cluster.

**Fix.** A delivery ends after a minute, and at once if the role or term changes or a restore begins. Its round then counts for nothing, and the next reads the outboxes afresh. Status fails once a node has waited 10 s for one stream. A first version gave up after 5 s. On a starved machine, a round of 1,024 streams then never ended, since one of them always took that long.

**Cost.** While one stream is stuck, the others get the same round each minute, and drop it.

**Test.** `TestFormerSourceGivesUpWhatItCouldNotDeliver`.
