# Five small faults of request IDs

**Found by** a tester of blocks, one that checked a record of clients' requests, and one that followed up their leads (all models).

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| The retry of a match under an ID that was dated ahead got an error, within the retention | Its open shares kept their replies under the attempt's name, which had the present date | An attempt is dated no earlier than its ID | `TestAnAttemptIsDatedNoEarlierThanItsRequestID` |
| Under a kept ID, `COPY` of 100 KB to another slot got `OOM` for its reply | The limit was applied to votes, and to the pivot's hidden replies | Only the reply that is stored counts, at a pivot from level 7 | `TestOnlyTheStoredReplyOfAKeptIDIsLimited` |
| A full disk refused a block of deletes whose hot board was not first | Its referral has no commands, and was taken for a stored read | The referral of a dated ID is admitted, and the block is judged next | `TestAFullDiskAdmitsTheReferralOfADatedID` |
| A purchase that came before its library could never run under its receipt | `ERR Function not found` was remembered | From level 7, a missing function or script refuses a whole call under a kept ID, and leaves the ID unused | `TestAMissingFunctionUsesUpNoKeptID` |
| Just after a step of the clocks, a block with no ID or a kept one got `IDEXPIRED` | Its attempt's own date was refused, where it could not be tried again | It gets `TRYAGAIN`. This was seen twice and not reproduced, so the cause is from reading | `TestOnlyACallersOwnDateGetsIDExpired` |

**Cost.** None that can be measured. Under a kept ID, a block with a missing script no longer runs its other commands.
