# T43: after a stall, a followed import reported keys that differ

**Found by** repeating `TestFollowCommandsThatPassOverAnExpiredField` on crowded cores. In one run of 80, during a stall of the whole machine, the cutover reported all four of its keys.

**Cause.** The importer asks whether a field has expired, to decide on a fetch ([T35](T35.md)) and to excuse it in a comparison. It went by the Go client's estimate of Tallow's time, with 2 s of slack.
That estimate lags by as long as its last reading was on its way. The measured lead of the source's clock leaves out a lag of up to 10 s, so nothing made up for one of 2 to 10 s.
The failed run did not record the lag. A build whose estimate lagged by 5 s gave the same four keys, and another test's import stopped at a `RENAME`.

**Fix.** `isDue` goes by the same time as the lead. Builds that lag by 3 s and by 8 s then pass both tests.

**What failed.** To go by the source's clock for the fetches alone left the comparison's false alarm.

**Cost.** If the importer's own clock is ahead of Tallow's by under 10 s, things count as due that much earlier.

**What remains.** If the lag jumps past 10 s, nothing makes up for it until the lead is next measured.

**Test.** `TestWhatHasExpiredIsDueHoweverTheEstimateLags`.
