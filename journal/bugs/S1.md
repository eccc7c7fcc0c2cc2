# S1: a deleted user came back

**Found by** the review of c65b260. After a node had paused for 3 s, a user whose deletion was confirmed logged in again.

**Cause.** The gateway resent `ACL SETUSER` as if it were a read. The paused node ran the first copy later, on whatever users it then found.

**Fix.** The gateway sends a change once, on a socket of its own, as `TALLOW IFUSERS era version ACL ...`. The controllers refuse it on any other edition. From level 5 a change that alters nothing also makes a new edition, or a deletion that found nobody would not bar a late creation.

**Cost.** A node that pauses in the middle of a change gives `UNKNOWN` after 15 s. Changes that race at a gateway for 4 s get `TRYAGAIN`.

**Test.** `TestChangeNamesAPausedNodeAndIsNotUndoneByIt`, `TestDelayedChangeFailsAfterADeletionThatFoundNobody`.
