# U20: a match on a hot board never commits beside a hash of expiring fields

**Found by** the tester of the fix for [L2](L2.md), which caused it.

**How it showed.** A block scored on a hot board, set a marker in its slot, and set one field of a hash elsewhere, in which some field expired every 2 ms. All of 20 got `TRYAGAIN`, as did blocks that only read. At c65b260 all committed.

**Cause.** A vote held only until the next expiry of any field of its hashes, which came before each decision. The pivot could not be locked, and with an absent key or a hash it could not claim the votes' time.

**Fix.** A command that names its fields makes the vote depend on those alone. Other commands and guards still heed every field, as does a hash that is frozen or has an expiry of its own. All of those blocks then committed.

**Cost.** Under a lock, a look-up for each argument, if the hash has expiring fields.

**What remains.** `TRYAGAIN` still comes when something that the block does depend on expires within every attempt, as with `HLEN` of that hash, or a life of 1 ms. The pivot would have to know when an absent key went, and replicas sweep at different times. Locking all of the pivot's keys but the board would do, and has not been tried.

**Tests.** `TestVoteHeedsOnlyTheFieldsThatItUses` and `TestOpenBugHotPivotFindsNoInstantBesideAHashThatKeepsExpiring` in `internal/exec/engine`.
