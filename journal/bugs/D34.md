# D34: a returning node's stale copy took the room of its new one

**Found by** a tester. On disks that were 59% full, a node came back after the log had moved on. It was sent its largest partition again and again, never caught up, and each try had its other partitions answer `OOM`. An emptied node healed in 10 s.

**Cause.** A snapshot is staged beside the old copy, and nothing ever gave that up.

**Fix.** When a snapshot does not fit, a replica that is outside the set, and whose log ends before what the sender has applied, deletes its copy. Two others then hold everything of use in it.
A snapshot that still does not fit is tried again only when there is more room, or after 30 s. Refusing by its size beforehand would turn away data that compresses.
`tallow recover` takes a copy that has no entry for an empty one, though the controllers knew it as a laggard.

**Cost.** Until the new copy has arrived, a forced recovery has no laggard to fall back on.

**Guessed wrong.** The first version read the sender's position from a buffer that the snapshot had since overwritten. The tester's script showed it.
The second left the leader streaming from what the replica had once acknowledged, which stalled 5 seeds of 100,000. The replica now asks for a snapshot, as a damaged one does.

**Tests.** `TestLaggardDeletesItsCopyWhenANewOneDoesNotFit`. The simulator lets one snapshot in ten find no room.
