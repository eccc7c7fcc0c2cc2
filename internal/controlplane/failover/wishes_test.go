package failover

import (
	"slices"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/controlplane/placement"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// A workload is the operations a second of partition 0 and of each other one, and the idle cores of the machine of partition 0's primary.
type workload struct {
	hot, others float32
	idle        float64
}

const usageInterval = 2 * time.Second

func (f fleet) carry(load workload, duration time.Duration) {
	for end := f.now.Add(duration); f.now.Before(end); f.wait(usageInterval) {
		for _, node := range f.state.Map.Nodes {
			usage := &control.Usage{Disk: roomy().Disk, CPU: control.CPU{Used: 0.5, Idle: 3}}
			for _, p := range f.state.Map.Partitions {
				if p.Leader.Node == node.ID {
					usage.Partitions = append(usage.Partitions, control.PartitionUsage{Partition: p.ID, OpsPerSecond: load.others})
				}
			}
			if f.partition().Leader.Node == node.ID {
				usage.Partitions[0].OpsPerSecond, usage.CPU.Idle = load.hot, load.idle
			}
			if !f.quiet[node.ID] {
				f.report(node.ID, control.Report{Usage: usage})
			}
		}
	}
}

func TestEndedBulkLoadMovesNoPrimaries(t *testing.T) {
	f := newFleet(t, 5, 1024)
	f.carry(workload{hot: 200, others: 200, idle: 3}, 20*time.Second)
	f.carry(workload{hot: 30_000, idle: 3}, 2*unevenFor)
	f.expectMoving(placement.Balance, false)
}

func TestPrimariesMoveOnlyForLoadThatLasts(t *testing.T) {
	f := newFleet(t, 5, 1024)
	usual, surge := workload{hot: 200, others: 20, idle: 3}, workload{hot: 10_000, others: 20, idle: 3}
	f.carry(usual, surveyInterval)
	f.carry(surge, unevenFor/2)
	f.carry(usual, 2*unevenFor)
	f.expectMoving(placement.Balance, false)
	f.carry(surge, unevenFor+2*surveyInterval)
	f.expectMoving(placement.Balance, true)
}

func TestHotPartitionLeavesOnlyAMachineThatStaysCrowded(t *testing.T) {
	f := newFleet(t, 5, 64)
	for _, node := range f.state.Map.Nodes {
		node.Cores = 4
	}
	f.carry(workload{hot: 20_000, idle: 3}, 2*surveyInterval)
	for range 7 { // which tries every moment between two surveys
		f.carry(workload{hot: 20_000}, usageInterval)
		f.carry(workload{hot: 20_000, idle: 3}, surveyInterval)
	}
	f.expectMoving(placement.Balance, false)
	f.carry(workload{hot: 20_000}, surveyInterval+2*crowdedFor)
	if moving := f.moving(placement.Balance); !slices.Equal(moving, []clustermap.PartitionID{0}) {
		t.Errorf("partitions %v move", moving)
	}
}

func TestHotPartitionsNewPrimaryIsClearedAtOnce(t *testing.T) {
	f := newFleet(t, 5, 1024)
	load := workload{hot: 20_000, others: 20, idle: 3}
	f.carry(load, surveyInterval)
	f.expectMoving(placement.Balance, false)
	old, heir := f.partition().Leader.Node, f.partition().Backups()[0].Node
	f.resign(old, heir)
	f.answer(old, 10)
	f.answer(heir, 10)
	f.record(heir, old)
	f.carry(load, surveyInterval+usageInterval)
	f.expectMoving(placement.Balance, true)
}

// passHotPartitionTo completes a handover of partition 0.
func (f fleet) passHotPartitionTo(heir clustermap.NodeID) {
	set := []clustermap.NodeID{heir}
	for _, member := range f.partition().InSync {
		if member.Node != heir {
			set = append(set, member.Node)
		}
	}
	f.resign(f.partition().Leader.Node, heir)
	for _, node := range set {
		f.answer(node, 10)
	}
	f.record(set...)
}

func TestHotPartitionThatFindsNoRoomWaitsLongerToMoveAgain(t *testing.T) {
	f := newFleet(t, 3, 64)
	for _, node := range f.state.Map.Nodes {
		node.Cores = 4
	}
	crowded := workload{hot: 20_000}
	f.carry(workload{hot: 20_000, idle: 3}, 2*surveyInterval)
	for _, patience := range []time.Duration{crowdedFor, restlessFactor * crowdedFor, longestCrowded} {
		f.carry(crowded, patience)
		f.expectMoving(placement.Balance, false)
		f.carry(crowded, 2*surveyInterval)
		f.expectMoving(placement.Balance, true)
		f.passHotPartitionTo(f.state.Goals[0].Target.Preferred())
	}
	f.carry(workload{hot: 20_000, idle: 3}, restlessMemory)
	f.carry(crowded, 2*surveyInterval)
	f.expectMoving(placement.Balance, true)
}

func TestOnlyAHotPartitionsMachinesAreClearedAtOnce(t *testing.T) {
	f := newFleet(t, 12, 1024)
	load := workload{hot: 20_000, others: 20, idle: 3}
	f.carry(load, surveyInterval)
	f.passHotPartitionTo(f.partition().Backups()[0].Node)
	d, hot := f.director, f.state.Goals[0].Target
	for id, goal := range f.state.Goals[1:] {
		heir := f.state.Map.Node(goal.Target[1])
		d.queue = append(d.queue, placement.Move{
			Partition: clustermap.PartitionID(id + 1), Cause: placement.Balance, From: goal.Target, To: goal.Target.LedBy(f.state.Map, heir),
		})
	}
	d.holdBackUnconfirmed()
	elsewhere := slices.ContainsFunc(d.queue, func(move placement.Move) bool { return !slices.Contains(hot, move.From.Preferred()) })
	if len(d.queue) == 0 || elsewhere {
		t.Errorf("%d handovers start; some on other machines: %v", len(d.queue), elsewhere)
	}
}
