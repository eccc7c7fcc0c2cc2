# A block that WATCH stopped was remembered under its ID

Found by a tester: the usual retry loop never ended.

**Cause.** The nil of a stopped block was stored like any reply.

**Fix.** It is not stored. A block that has run still answers its retry from the stored reply, whatever the retry's watches say.

**Test.** `TestBlockThatAWatchStoppedIsNotRemembered`.
