# A copy that fell behind its marks never caught up

**Found by** a developer (a model), in a run of `scripts/peak.sh` with too few cores. Updates took 100 ms there, and reads 450, or over a second at p99.

**Cause.** A follower lets 16 pulls be under way. It also counted the marks that had their replies, and still waited for their changes. A reply carries 48 KB at most, so a copy that was 16 replies behind sent only one pull in each round trip.
With a trip of 50 ms that is 1 MB a second, and the world event makes 2.3. The copy fell further behind until its source's ring had lost its place, and its reads waited all that time.

**Fix.** Only pulls without a reply count. And while replies stop short of the present, pulls leave as often as they may, and not four times in a trip. Another developer (a model) found that second limit by reading the code.

**Tests.** `TestACopyThatIsBehindItsMarksCatchesUp` and `TestAFollowerThatIsBehindPullsAsOftenAsItMay`.
