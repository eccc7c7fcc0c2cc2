# U22: a script could walk dead records again and again

Found while fixing [U5](U5.md). A call lists a hash's live fields only if they fit in 32 MiB, which is about 300,000 short ones. In a larger hash with many lapsed fields, each `HRANDFIELD` or `HSCAN` of a script passed those again, for a fixed price. A loop of them could hold its partition for hours.
A charge is ruled out, since replicas differ in how far they have swept.

**Fix** (`values/members_gaps.go`). Where the list does not fit, the call divides the records into segments of 32, and keeps a count of the live ones in each. A walk skips the empty segments, and a pick reads one.
A turn of the loop then costs one short read, as in a hash of that size with nothing lapsed. No outcome changes.

**Cost.** Half a byte for each record, until the call ends.

Members that earlier calls removed are passed inside Pebble. By reading, such scans already set off their own compaction (`records/litter.go`). That was not timed.

**Tests.** `TestScriptPassesLapsedFieldsOfAHugeHashOnlyAFewTimes`, and `TestWalksInOneCallSeeWhatSeparateCallsDo` for the replies.
The first replaces a test that wanted fewer waits for the disk than turns. Names that don't fit in memory must be read, so it now counts the lapsed fields that are passed: 370,904 without the fix, against a bound of 196,000.
