# T12: one long stream ended any export

**Found by** the review of c65b260.

**How it showed.** A stream of 200 MB on nodes of 512 MiB gave `OOM`.

**Cause.** It was read with one `XRANGE`, which a node does not stream.

**Fix.** If that is refused, the key's block takes the stream's length and last ID, and the entries up to there follow in pages. Entries never change, so the right number of them is the stream of that instant, however many are added meanwhile.

**Cost.** A stream that is written to meanwhile is read twice, since it may have been replaced by one with the same last entry and length. Deletions or a new expiry start the key again, and fail the export the fifth time.

**Tests.** `TestExportMixesNoTwoStreamsThatEndAlike`, and `TestExportOfAStreamThatNoReplyHolds`. It forces the refusal, as does its twin for hashes. Both first passed with a real 40 MB, which was too slow on a crowded machine.
