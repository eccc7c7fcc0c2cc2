# D61: on a short disk, a job dropped members of a sorted set

**Found by** a tester. On full disks, `ZREMRANGEBYRANK` of half of 600,000 members lost 2,368 of the others, on every replica. With one disk short, that replica alone lost members of a `COPY`.

**Cause.** Since [D37](D37.md), a job that lacks room starts its scan anew after each MiB, just past the last member. Scores are stored in buckets, so that place lay beyond the bucket's own key, and the rest of the bucket was skipped. No release has the fault.

**Fix.** A scan may now begin at any score. It reads from the start of that bucket, and passes over the earlier members.

**Cost.** Each new start reads up to 1/1024 of the set again.

**Test.** `TestJobsOnAShortDiskReadEveryMemberOfASortedSet`.
