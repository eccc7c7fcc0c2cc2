# A49: copies of two cut-off nodes' folders gave a partition a second primary

**Found by** a tester. The machines of a primary and a backup were cut off together, and went on serving, as they may. Both nodes were then started elsewhere, at least one from a copy of its folder.
The copies took over under HEALTHY, while the old primary served stale reads and acknowledged writes that were lost.

**Cause.** R6's third group takes a start on an intact folder as proof that its last process has ended. Only the folder's lock proves that, and a copy has a lock of its own.

**First fix.** A folder that turns up at another peer host counts as an old one, unless the controllers saw its last process stop or close its link (`failover/twins.go`).
With one such folder nothing changes. With two, the partition refuses requests. The tester's case now ends that way, in both forms.

**A second tester** broke that twice. A start on an empty folder at the new host hid the move, and an election made the controllers forget a kill that they had seen, which stopped a sound cluster.
Each run of a node now records its host and whether it was seen to end, and a folder is judged by the run that last wrote to it.

**Cost.** If two of a partition's machines die in silence, and both disks come back on other hosts, it needs `tallow recover`, which then loses nothing.

**Guessed wrong.** A new `--machine` at the same address counted too. That stalled 3 seeds of 1,000, in which a node was relabelled after a power cut and another lost its disk.

## Proof that the last process has ended

That left copies at the same address, copies from before the last founding, and cuts that reset connections. All three come of the controllers guessing from the network. But the node can often know.

It saves a record of itself with its map (`sys/host/process.go`), and the next start judges that record. [The last process](../../internal/node/doc.go) has the rule, R16.
A folder whose last process may be running takes a new disk ID. That needs nothing of the controllers, so it works under release 0.2's, after any founding, and after a rebuild of the map.

| option | verdict |
| --- | --- |
| A lease | It would stop all service while the controllers are down, and rests on clocks |
| The controllers compare identities | They lose them with their folders, and their state could change only at level 4 |
| A file of its own for the record | One more sync at each start, and release 0.2 would leave it stale after a rollback. The map is saved before any service anyway, and 0.2 saves it without the record |
| Tell the controllers "count me as old" | A copy that crashed before its log noted a map would find its own record at the next start, and pass. A new disk ID lasts |
| Trust the map's `Stopping` mark | A process that is cut off while it stops serves for seconds more. The record is written after the last reply |
| Only the lock file, within one boot | A crash and then a copy to a larger disk would need an operator. So the PID and its start time count too, within one PID namespace |
| Any other device for the lock is a copy | A container's root, and NFS, get a new device number at each mount. The same inode on another device is left to the old rule |
| `/etc/machine-id` | Copies share it |

**Cost.** One sync at a clean stop, and none at a start. Two disks of a partition that move to other hardware after a crash need `tallow recover`, even if the controllers saw the kills.
A restart in place at a new address no longer does, since proof outranks the address.

## What remains

A copy with the original's hardware ID and a new boot ID reads, in every local file, what the original would read after a power cut. A power cut of two machines must need no operator, so such copies pass.
The same holds for a copy of a machine's memory, and for a block copy on a machine with no hardware ID, where only the first fix applies; `tallow status` names such machines.
One passing copy is harmless while the other two replicas are the originals, since the failover seals those. If a second node that is cut off is replaced too, even by an empty one, it counts as the one bad disk that R6 allows,
and nothing seals either. That is outside the [fault model](../../docs/guarantees.md#fault-model).

**A second reader** found this sound: every input of `Fate` is the same for such a copy as after a power cut. On real processes, power cuts with and without a hardware ID, and moves and copies after a kill on one machine, needed no operator.

**Tests.** `TestCopiesDoNotAnswerForAPairThatIsCutOff` and `TestOnlyACrashAndAnotherMachineTogetherNeedAnOperator` on real processes, `TestFateOfTheLastProcess`, and `TestFoldersOnOtherHostsAnswerOnlyForProcessesThatHaveEnded`.
The simulator has `cloneScenarios`, a random fault that clones a pair, and three broken forms of R16.
