# U22: a script can still walk dead records again and again (open)

Found while fixing [U5](U5.md). A call lists a hash's live fields only if they fit in 32 MiB, which is about 300,000 short ones. In a larger hash with many lapsed fields, each `HRANDFIELD` or `HSCAN` of a script passes those again, for a fixed price. A loop of them may hold its partition for hours. Other partitions go on.
By reading, the same holds for members that earlier calls removed, until the store has compacted them.

A charge is ruled out, since replicas differ in both. The next thing to try is a list of the gaps, with the count of live fields between them.

**Test.** `TestOpenBugScriptPassesLapsedFieldsOfAHugeHashAtEachWalk`.
