# A retry gets IDREUSED between gateways of two releases

**Fixed for an unrestricted user's retry through the new release, and open otherwise.**

**Found by** the tester of the [owners of request IDs](../owners-of-ids.md) (a model), which caused it.

**How it shows.** The level rises to 7 before gateways and Go clients are upgraded. A request across slots ran through one of release 0.5.0, and its retry through a new one got `IDREUSED` in place of its reply, and likewise the other way round. That took a block with a script that declares no key, or a restricted user's script whose keys span slots. Nothing runs twice, and requests that ran below level 7 are not affected.

**Cause.** The older coordinator sends neither the fingerprint of the commands as they were sent, nor the owner of a script. The table tried the older fingerprint only for records of earlier levels.

**Fix.** It tries that fingerprint for any record whose owner allows the retry.

**Open.** An older coordinator can't compute the newer fingerprint, and the pivot of a script across slots can't tell whose it is. To answer a restricted user's script from a record that names no user would undo the [fix](replies-of-other-users.md) that owners are for.

**Cost.** None.

**Tests.** `TestARetryFindsTheReplyThatAnOlderCoordinatorStored` and `TestOpenBugAnOlderGatewayNamesNoOwnerOfAScript`.
