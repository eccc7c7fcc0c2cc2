# A36: a superseded restore moved a live partition

**Found by** a tester, against the fix of [A30](A30.md). A paused restore woke after another had finished, and sent a board back over the operator's pin. Nothing was lost.

**Cause.** The command lifted its pins on every exit, by an ordinary order that named the whole old target. That would have undone a drain or a repair too.

**Fix.** The placement is a part of the restore's own fenced step. The controllers lift those pins when the restore ends, and change no target then.

**Test.** `TestRestorePlacesPartitionsOnlyWhileItIsUnderWay`.
