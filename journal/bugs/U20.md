# U20: a match on a hot board never commits beside a hash of expiring fields

**Fixed for blocks with [open shares](../open-shares.md)**, which replace the holds and trials below.

**Found by** the tester of the fix for [L2](L2.md), which caused it.

**How it showed.** A block scored on a hot board, set a marker in its slot, and set one field of a hash elsewhere, in which some field expired every 2 ms. All of 20 got `TRYAGAIN`, as did blocks that only read. At c65b260 all committed.

**Cause.** A vote held only until the next expiry of any field of its hashes, which came before each decision. The pivot could not be locked, and with an absent key or a hash it could not claim the votes' time.

**Fix.** A command that names its fields makes the vote depend on those alone. Other commands and guards still heed every field, as does a hash that is frozen or has an expiry of its own. All of those blocks then committed.

**Cost.** Under a lock, a look-up for each argument, if the hash has expiring fields.

**The rest.** `TRYAGAIN` still came when something that the block does depend on expired within every attempt, as with `HLEN` of that hash, or a life of 1 ms.

| option | verdict |
| --- | --- |
| Sweep late, so that the pivot can see when a key went | Copies, backups and writes also drop what has expired, so replicas could decide differently |
| Watch the pivot's absent keys from before the votes | The list of departures has 32 entries, and a hash has none |
| **Hold all of the pivot's keys but the board** | Chosen |

After an attempt without an instant, a further share locks those keys and only reads. A Hot answer says which key to leave out. The Decide passes its own attempt's lock, and runs at the block's time, as a Finish would. Any other key must exist and be no hash, so that it is the same at both times on every replica.

Such a block takes three attempts, and took 6 to 21 ms on a crowded machine. Others wait for its held keys as for any lock. They never wait for the board.

**Wrong guesses.** A hold that only tried again after a pause starved 3 blocks of 160, so it queues like any lock. And it first came only after an attempt that lagged without one. The simulator showed, at seed 3532, that a key which exists may have expired and been written anew since the votes. So a pivot lags without a hold only if that has been of no use.

A Decide that needs an undeclared key now names it, and the next attempt holds that too ([L34](L34.md)).

**Without a hold.** A pivot has none if it has over 4,096 keys, names only the board, or has lacked more than eight keys. It now commits by a trial ([L34](L34.md)). Of 15 blocks with twelve absent undeclared keys, all got `TRYAGAIN` before, and none after.

**Tests.** `TestVoteHeedsOnlyTheFieldsThatItUses`, `TestPivotUsesItsHeldKeysAsOfTheBlocksTime`, `TestHoldRevivesNoKeyThatItLacks` and `TestPivotNamesAnUndeclaredKeyThatMayHaveChangedSinceItsHold` in `internal/exec/engine`, and `TestHotPivot` in `internal/testing/blocksim`.

**Open.** A block whose shares must vote, for a guard, `STRICT`, a script, a pop or a command across slots outside the pivot, gets `TRYAGAIN` beside a hot board if something that it depends on expires within each attempt. So does any such block until the cluster reaches level 6. Holds and trials committed most of these, but showed their scores late ([L34](L34.md)). It needs bad luck in each of eight attempts, so `TestHotPivot` only counts it. `TestOpenBugBlockThatVotesBesideAHotBoardFindsNoInstant` shows it every time.
