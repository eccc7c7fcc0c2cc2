# Two kinds of block were referred for ever

**Found by** a tester of blocks, and one that checked a record of clients' requests (both models).

**How it showed.** With no fault, each attempt got `CLUSTERDOWN` at its timeout, and had by then stored thousands of [referrals](../referrals.md). Every retry had to follow them all, so the ID never ran again.

| the block | cause |
| --- | --- |
| A match on two hot boards, with a command on the smaller that no open share may have | Its vote moved the pivot to the smaller board. There it could open, and so moved to the larger |
| A script across slots that ends on a hot board which it does not declare | It was referred to the board, seemed to have no key there, and was referred back |

**Fix.** A hot pivot yields only to a board at which the block could open (`bestPivot`), and a block that can't open moves to such a board. So that match now runs, with or without an ID. A script across slots counts as having a key in any slot.
And a transaction stores three referrals at most: one back from the pivot of other commands, one to a hot board, and one to a hotter board. It then keeps its pivot, or gets `ERR`.

**Cost.** Such a match holds the larger board for its three commits.

**Left.** An ID that release 0.5 has ruined keeps its chain until it expires.

**Tests.** `TestABlockStaysAtTheOnlyHotBoardWhereItCanOpen`, `TestAScriptAcrossSlotsStaysAtABoardThatItDoesNotDeclare` and `TestRetriesAfterAllButTheRequestHasChanged`.
