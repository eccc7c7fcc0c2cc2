# D94: until feature level 4, a chain of copies can fill the disks

**The mechanism is gone.** [No cluster serves below level 5](../one-release-back.md), so every write has a grant. The chains and their tests were deleted.

**Found by** a tester of the disk grants, in a cluster with one node of release 0.2. A block of a `RENAME` and 60 chained `COPY`s of 30 MB left 4 MiB of 600 free, and a minute later its partition still refused `DEL`. Release 0.2 answers `OOM`.

**Cause.** Grants travel in the log, so they begin at level 4. Below it, an upgraded primary judges a copy by the present size of its source, and a source that the block itself makes has none.

**Rejected.** Keeping the [forecasts](../disk-grants.md) for the length of an upgrade, which is most of the code that grants replaced.

Refusing a result whose source its block has written would refuse ordinary blocks for the length of an upgrade.

**Fix.** Below level 4, a copy, rename or stored result passes the size of its sources on to its destination, within a block and across entries that are not applied yet (`exec/engine/chains.go`).
It is still a forecast: what `SORT` fetches by pattern is not in it.

**Cost.** None from level 4.

**Test.** `TestChainOfCopiesKeepsToTheDiskBelowLevel4`.
`TestOpenBugCopiesOfWhatSortFetchedPassTheDiskBelowLevel4` shows what remains: a block stores 3.1 MB with 1 MB free.
