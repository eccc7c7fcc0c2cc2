# A timer that fired at once lost its job

**Found by** a tester of the standby and the feeds (a model).

**How it showed.** `PEXPIRE timer 0` gave an `expired` record whose reply was `null`. A new key that was set with a time in the past gave no record at all, so a timer that a failover had delayed never fired.

**Cause.** The handler deleted the value before the engine made the record. And a key that was absent before and after counted as unchanged.

**Fix.** From level 7 `Key.ExpireAtOnce` keeps the value for the record. A new key that expires at once is fed too. It still gets no notification, as in Valkey.

**Cost.** A copy of up to 8 KiB for each such key, in a cluster with events.

**Test.** `TestTimerThatFiresAtOnceIsFedWithItsValue`. `TestEveryWriteThatChangesAVersionLeavesOneRecord` now allows that one record without a change of version.
