# U42: a match's script followed a limping backup

Found by a check of [U7](U7.md)'s longer rests. They spared only the kinds of write that had once taken under 0.1 ms. A block or script that records a whole match never does.
So one slow machine could cut those score updates to a 128th of the time. In simulated time, writes of 1 ms fell from 5,004 to 214, and some were refused.
On real processes, beside a backup that ran a tenth of the time or less, a script of 30 updates fell to about 40% of its rate while plain updates sped up. None was refused there, and the machine was crowded.

**Fix** (`replica/rests.go`). A kind keeps its quarter if one of its entries has taken under 10 ms.

**Cost.** A backup that is over four times slower than its primary can still fall behind steady writes of 0.1 to 10 ms. Nothing tells those from score updates.

**Test.** `TestBriefWritesDoNotFollowAMuchSlowerBackup`.
