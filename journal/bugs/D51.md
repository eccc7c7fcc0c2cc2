# D51: a range removal got OOM where a larger one worked

Found by a tester. At `--memory 256MiB`, `ZREMRANGEBYRANK` of 230,000 of 600,000 members got `OOM`, and of 270,000 did not.

**Cause.** A removal was streamed only from 262,144 members, where that is quicker. Below that it was made in place, and charged 160 bytes a member, which passes a small node's limit on a call.

**Fix.** From level 3 it is also streamed if it would take over half of that limit. Entries of level 2 replay as they ran.

**Cost.** On nodes of under about 1 GiB, such a removal rewrites the set. The estimate goes by the average member, so one that removes only far longer members can still get `OOM`.

**Test.** `TestRemovalThatWouldPassTheLimitInPlaceIsStreamed`.
