# L27: DROPREPLY is refused in its block's first slot

**Found by** the tester of the fix for [L2](L2.md), which made it common.

**How it showed.** A block of `DROPREPLY` and `PTTL` in another slot got "must be in the first slot of its block", 20 times in 20.

**Cause.** The command refused to run under a lock, since a vote could not undo it. A block that tells the time locks its pivot too.

**Fix.** Since [L20](L20.md) a rollback does undo it, so from level 5 it runs in any slot.

**Cost.** None.

**Test.** `TestLockedShareDropsAReplyOnlyIfItCommits` in `internal/exec/engine`.
