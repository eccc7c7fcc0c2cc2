# N4: a block without keys is repeated without an ID

**Found by** the review of c65b260. After a lost reply, a block with a keyless script counted twice, and one with `PUBLISH` was heard twice.

**Cause.** Only a command with a key counted as a write, so such a block was repeated like a read. Outside a block, the libraries resent these commands themselves.

**Fix.** Scripts, flushes and messages are writes. A block takes its ID from any key that it names or watches. A write without one is sent at most once, and a keyless script under the caller's ID is refused.

**Cost.** A `PUBLISH` whose reply is lost ends in `UnknownError`, where most of the libraries would resend it.

**Test.** `TestRules`: "a script without keys", "a message".
