# L32: a hash that release 0.3 damaged only at a backup was not mended

**Found by** a tester of [L1](L1.md).

**How it showed.** Release 0.3 ran twelve pairs of `COPY` and `HDEL`. After the upgrade and `tallow backup`, the primary answered 3 to each `HLEN`, and a backup answered -7 for one copy, under `HEALTHY`.
In a run with more kinds of write and short audits, the copies differed with no majority.

**Cause.** Each replica raced its own jobs, so each has its own damage. `tallow backup` walks only the primary's copy, and only a primary can log a recount. Nothing looks at the others until an audit.

**Fix** (`node/oldhashes.go`). A partition that leaves level 4 has its hashes in doubt, which is part of its logged settings and so outlasts restarts and failovers. Its primary audits it until every replica agrees, and then logs that.

| what an audit finds | what follows |
| --- | --- |
| Any replica has miscounted hashes | It sends their names to the primary, which logs recounts. The audit has no verdict, or two copies with the same damage could outvote a sound one |
| A copy is outvoted | It is replaced, as ever |
| A tie, and a second digest shows that only hashes differ | One backup takes the primary's copy. The next follows once that one is in sync again |
| A tie in which other keys differ too | Nothing is replaced, and status reports it. The cause may be another, and the only right copy may be a backup's |

An audit used to stop at the first hash that contradicted itself. These go on, or a hundred such hashes would take a hundred audits.

| option, judged by reasoning | why not |
| --- | --- |
| Copy every backup anew from its primary | It moves all data twice for a rare fault, and spreads the damage of a primary that two backups could outvote |
| A miscounted backup gives up its copy | Both may do so at once, which leaves one copy |
| Merge the copies field by field | A kept expiry looks like one that was meant, and later writes may have depended on it |

**What cannot be mended.** As in L1, a field that kept its old expiry at most replicas, or at the primary in a tie, keeps it. Until its audit ends, a damaged copy can still answer.

**Cost.** Each node reads its data once after the upgrade, and hashes most of it twice. A primary starts such an audit only while it works on fewer than two digests.

**Tests.** `TestUpgradeMendsHashesThatAreDamagedOnlyAtBackups` writes each kind of damage into the stores, so it does not depend on the race. `TestOnlyOneBackupYieldsAfterATieAndOnlyOverHashes` has the limits of the last rule.
