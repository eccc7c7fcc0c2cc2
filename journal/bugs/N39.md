# N39: a referral uses up the ID of a block that did not run

**Fixed, but for commands of one slot at a node or in the middle of a pipeline.**

**Found by** the tester of [N30](N30.md)'s fix, which caused it.

**How it shows.** `WATCH` stops a block whose hot board is not first. The caller reads again, and sends other commands under the same ID. If none is in the board's slot, they don't run: within one slot they get `IDREUSED`, and across slots `UNKNOWN`, every time. With the board's command first, there is no referral.

**Cause.** The [referral](../referrals.md) is the ID's one reply in the first key's slot, and only the board's slot knows that the block has not run.

**Why N30's fix stays.** Without it every such block is refused, watched or not.

**Fix.** Commands with no key in the board's slot follow the referral there, and store a referral back as the reply of its ID. If the block has run, they get `IDREUSED` instead. So an ID's referrals form one chain, which every attempt follows to its end. Nodes need no new step.
Deciding the other commands in the board's slot would have been shorter, but the same commands in another order would not have met their record there.

A referral now names the key that scopes its ID. Each attempt used to choose that from its own commands, so other commands on another key of the board's slot could run although the block had. A retry that has lost the watch on the board now finds its reply too.

The referral of a block without a watch had that block's fingerprint, for the sake of gateways of release 0.3.0. Those no longer run beside this one, so every referral has the fixed one, and other commands may follow a refusal too.

**Cost.** Two more commits for those other commands.

**Commands within one slot** pass no coordinator, and got `IDREUSED` until release 0.6.0. So did the retry of a block that had run, if only its lost `WATCH` had been on the board, which a tester of blocks (a model) found.
From level 7 a node words that refusal apart, so a true reuse costs nothing more. The gateway or Go client then hands the request to a coordinator (`client/driver/reused.go`), for about five more commits.

**Open.** By then later writes of the same pipeline may have run. So such a request runs only if nothing has been sent behind it, and otherwise only fetches a stored reply. A script that is named by its digest likewise only fetches one. A stock client that talks to nodes can't follow a referral at all.

**Tests.** `TestOtherCommandsMayFollowAReferredBlockThatAWatchStopped`, `TestNoOtherCommandsFollowAReferredBlockThatRan`, `TestOtherCommandsMayFollowAReferredBlockThatWasRefused`, `TestRequestsOfOneSlotFollowAReferral` and `TestOpenBugAReferralRefusesOtherCommandsInOneSlot`.
