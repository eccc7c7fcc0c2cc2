# N5: arguments change after the call

**Found by** the review of c65b260. ioredis stored what a reused Buffer held later. go-redis got `IDREUSED` for a block that had run.

**Cause.** Each attempt encoded the caller's objects anew, and `MarshalBinary` need not give the same bytes twice.

**Fix.** All adapters copy or encode such arguments once, at the call. A bad one fails the call before anything is sent.

**Cost.** One copy of each Buffer or memoryview.

**Test.** `TestRules`: "arguments are fixed at the call".
