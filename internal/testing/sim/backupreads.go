package sim

import (
	"math/rand/v2"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// FirstBackupReadSeed is the first seed whose clients send READONLY. Every other one may have five copies.
const FirstBackupReadSeed = 2 * FirstFiveCopiesSeed

// Only those seeds reach these events.
const (
	readAtBackup       Event = "read answered by a backup"
	readAtBackupOfFive Event = "read answered by a backup, with a quorum of two"
)

func (p *plan) allowBackupReads(random *rand.Rand) {
	p.backupReads = pick(random, 0.3, 1)
}

// sendsToBackup reports whether a burst goes to a process that does not take itself for the leader.
func (w *world) sendsToBackup() bool { return w.chance(max(w.plan.backupReads, 0.05)) }

// noteBackupRead follows a backup's read with one at the leader, which must show as much.
func (n *node) noteBackupRead(op *operation) {
	config := n.clusterMap.Partitions[op.Partition]
	if !op.AtBackup || op.Logged || config.Leader == n.self || config.Phase != clustermap.Active {
		return
	}
	if n.saw(readAtBackup); config.Quorum() > 1 {
		n.saw(readAtBackupOfFive)
	}
	if leader := n.members[config.Leader]; leader != nil && !leader.dead && n.chance(0.5) {
		leader.submit(op.Partition, false, connectionsPerNode)
	}
}
