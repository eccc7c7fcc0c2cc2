# An open share built without a limit, and stopped its partition

**The flags `Builds` and `Pads` are gone.** [Lists of what is allowed](../lone-shares.md) replaced them, and from level 7 a share with a read that scans holds its keys alone, which ends what was still open below.

**How it showed.** One match added to an absent set while another, on the same board, had `SRANDMEMBER` of it with a count of minus 4e18. All three replicas panicked at the second one's Finish, and the partition stayed down.
With `SETRANGE` in the first and `LCS` in the second, the Finish filled a table of 225 million cells, which is refused anywhere else. With `DEL` of twelve sets in the first and a far `SETRANGE` of each in the second, it padded 396 MB. Each took one or two tries on real processes. No release had it.

**Cause.** Nothing can refuse the Finish of an [open share](../open-shares.md), so only its trial meets the limits. The trial runs before the shares that are ahead of it, and found the keys absent, or of another type.

**Fix.** The flag `Builds` marks the commands that make something in memory which neither their arguments nor their reply bound: random picks, unions and their kind, `LCS`, `BITOP`, geo searches and `HEXPIRIES`. Their shares vote, and so run on the data that they were tried on.
Matches do set bits, so a share may still be open with up to four commands that have the flag `Pads`.
Keeping the limits for the reads of an open share would leave out the writes, and fail more commands in blocks that have committed.

**Test.** `TestShareThatBuildsFromStoredDataVotes`.

**Visits.** A share could also pass the limit on visits by its number of commands, each an `LPOS` or `BITCOUNT` of a value that an earlier share had put there. Once it is past that limit, its further reads now fail alone, as they do for the size of their reply (`TestOpenShareStopsReadingOnceItHasUsedUpItsVisits`). Writes that scan, such as `LREM`, vote.

**Still open.** The read that passes the limit runs to its end, which is one walk of a stored value. To stop it sooner would take a rollback of one command.
