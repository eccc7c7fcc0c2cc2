# L56: after a failover, a backup skipped all later writes

**Found by** the tester of [L51](L51.md)'s fix, which caused it. No release has it.

**How it showed.** Scripts under `ONCE` got `OOM` on a full board, and the primary paused. One backup then had 4,177 of 8,225 acknowledged increments, under `HEALTHY`.

**Cause.** A run of entries took back a script that had stopped the log, to apply it alone. But its refusal had been stored, which no rollback undoes. A resent script then found that, and stopped nothing. So the stop depended on where each replica cut its runs.

**Fix.** Within a run, such a script ends before anything is stored. An invariant forbids taking back an entry that has stored a reply.

**Cost.** None.

**Test.** `TestNoOutcomeDependsOnWhereRunsAreCut` now has resent calls, and scripts that meet a limit.
