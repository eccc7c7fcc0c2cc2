# N25: an AutoPipeliner gives one caller's error to the others

**Found by** reading go-redis for [N11](N11.md). A write that had run got `redis.Nil`, because a `GET` of an absent key shared its batch.

**Cause.** When a hook does not call the next one, go-redis copies the hook's error to every command of the batch that has none.

**Fix.** The hook returns no error for such a batch. Each command has its own.

**Test.** `TestHooks`: "an AutoPipeliner's callers keep their own errors".
