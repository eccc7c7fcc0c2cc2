# N9: a repeat under the error's ID runs again

**Found by** the review of c65b260. The Go client's `BLPOP` across slots lost a job, and redis-py's split `delete` removed a newer value.

**Cause.** The error had the ID of one part of the call. The same held for a pipeline with a single error, and for node-redis's split commands.

**Fix.** An adapter's IDs for one call [share a stem](../adapter-calls.md), and the call's error names all of them. The Go client adds the number of the pop's source to the error's ID, and a repeat settles that part first. Running every such pop as a block across slots would have been simpler, but takes more commits and refuses large elements.

**Test.** `TestRules`: "a command in several slots", "a whole pipeline", "a blocking pop".
