# A feed showed a value that `MSET` had overwritten

**Found by** a tester of the standby and the feeds (a model).

**How it showed.** `MSET a 10 b 5 a 20` left 20 in the key, and one record with 10 at the key's last version. `MSETNX` and `MSETEX` did the same.

**Cause.** A key's effects went to its first mention, and a record shows only that mention's arguments.

**Fix.** From level 7 they go to the last mention, in every command whose keys have values.

**Cost.** A slice of one byte a key.

**Test.** `TestRecordHasTheValueThatStays`. `TestLevel6TellsAsItDid` holds the old replay.
