# Referrals: a request ID whose work must be decided in another slot

**Problem.** A request ID is remembered in the slot of its first key. A block beside a hot board must be decided in the board's slot, and a pop of a long element in its source's. Both were refused under an ID, and adapters always give one: 20 of 20 blocks in [N30](bugs/N30.md), and 9 of 9 pops in [N33](bugs/N33.md).

**Decision.** The first key's slot stores a referral as the ID's one reply. It names a key of the other slot, and a new ID with the same date. Every final answer passes through the first slot anyway, so every retry finds the referral and follows it. Nodes store it like any block's failure, so it needs no feature level. Its text starts with `UNKNOWN`, which an older gateway passes on.

| option, judged by reasoning | why not |
| --- | --- |
| The refusal names the board, and the adapter puts a command on it first | It takes three implementations, and fails a caller's own ID, which a second delivery would use in another slot once the board has cooled |
| Change the pivot freely, and search for the reply after a vote of `IDREUSED` | Each refusal would have to ask every slot that has not voted, and a block that fails early never reaches the board's |
| Keep the same ID at the board | Two players' blocks under one match's ID would collide there |

**Wrong guesses.** The first version stored every referral under the block's fingerprint. But a block that `WATCH` has stopped may keep its ID for other commands, which would then have got `IDREUSED`. So a watched block's referral has a fixed fingerprint, and a coordinator that gets `IDREUSED` looks once more with that. The simulator then showed, at seed 121, that the second look is needed the other way round too: a retry may try to store such a referral where the block has already committed.

**What is left.** Every referral now has that fingerprint. Other commands after a failed watch or a refusal are referred back, and those of one slot are handed to a coordinator for that: [N39](bugs/N39.md). A kept referral is [prolonged](bugs/referral-expires-first.md) by each attempt, and a transaction [stores three at most](bugs/endless-referrals.md). [L50](bugs/L50.md) and [N40](bugs/N40.md) were mistakes in what a referral stores.
