# M3: a read-only script could publish

**Found by** the review of c65b260.

**How it showed.** The message of an `EVAL_RO` arrived twice after a kill, was lost in a block across slots, or was sent although its call was undone. Across slots the script got an error about a malformed step.

**Cause.** Every path treats a read as free of effects: it is resent without an ID, run twice, or left out of a commit. Only commands marked `Write` were refused in it, and `PUBLISH` is not one.

**Fix.** A read-only script, by `EVAL_RO` or the flag `no-writes`, is refused `PUBLISH` and `SPUBLISH`, as in Valkey. A call that writes below feature level 5 keeps the old rule, since its entry must replay as it ran. Plain reads are refused at any level.

**Cost.** A program that publishes from such a script must use `EVAL`.

**Test.** `TestAReadOnlyScriptPublishesOnlyInAnEntryOfLevel4`.
