# A49: copies of two cut-off nodes' folders gave a partition a second primary

**Found by** a tester. The machines of a primary and a backup were cut off together, and went on serving, as they may. Both nodes were then started elsewhere, at least one from a copy of its folder.
The copies took over under HEALTHY, while the old primary served stale reads and acknowledged writes that were lost.

**Cause.** R6's third group takes a start on an intact folder as proof that its last process has ended. Only the folder's lock proves that, and a copy has a lock of its own.

**Fix.** A folder that turns up at another peer host counts as an old one, unless the controllers saw its last process stop or close its link (`failover/twins.go`).
With one such folder nothing changes. With two, the partition refuses requests. The tester's case now ends that way, in both forms.

**A second tester** broke that twice. A start on an empty folder at the new host hid the move, and an election made the controllers forget a kill that they had seen, which stopped a sound cluster.
Each run of a node now records its host and whether it was seen to end, and a folder is judged by the run that last wrote to it.

**Cost.** If two of a partition's machines die in silence, and both disks come back on other hosts, it needs `tallow recover`, which then loses nothing.

**Guessed wrong.** A new `--machine` at the same address counted too. That stalled 3 seeds of 1,000, in which a node was relabelled after a power cut and another lost its disk.

**What is left.** Copies that keep the address look exactly like a return from a power cut. So do copies made before the controllers last founded their group:
refusing those would stop every cluster that crashes whole and restarts at new addresses. And a cut that resets connections looks like a kill. A lease would close this, but would stop all service while the controllers are down, and rests on clocks.

**Tests.** `TestFoldersOnOtherHostsAnswerOnlyForProcessesThatHaveEnded`, `TestOpenBugCopiesAtTheOldAddressesAnswerForNodesThatAreCutOff`.
