# A former source went on sending an old batch

**Found by** a tester of the standby and the feeds, and a tester who followed the manual (a model).

**How it showed.** After a failback, nodes repeated a batch for a feed that had been lost, and delivered nothing else. After a planned switch, the standby's feed lag grew for good. Status stayed healthy whenever a feed could not deliver.

**Cause.** A delivery was retried until it succeeded or its feed was deleted, whatever became of the cluster.

**Fix.** A delivery ends after 5 s, and at once if the role or term changes or a restore begins. Its round then counts for nothing, and the next reads the outboxes afresh. Status fails once a node has delivered nothing for 10 s.

**Cost.** While one stream is stuck, the others get the same round every 5 s, and drop it.

**Test.** `TestFormerSourceGivesUpWhatItCouldNotDeliver`.
