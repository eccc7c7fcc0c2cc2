package sim

import (
	"fmt"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/controlplane/controller"
	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

const (
	// patience is how long the cluster gets for anything that it must do.
	patience     = time.Minute
	pollInterval = 20 * time.Millisecond
)

// await passes time until missing, which says what is still wrong, returns nothing.
func (w *world) await(missing func() string) { w.awaitFor(patience, missing) }

func (w *world) awaitFor(longest time.Duration, missing func() string) {
	deadline := w.now + longest
	for what := missing(); what != ""; what = missing() {
		if w.now > deadline {
			w.fail(noProgress, "%s", what)
		}
		w.pass(pollInterval)
	}
}

// heal ends every fault but a wrong clock, and starts whatever is down.
func (w *world) heal() {
	w.tracef("heal")
	w.striking, w.healed, w.healedAt = false, true, w.now
	for _, remedy := range w.remedies {
		remedy()
	}
	w.remedies = nil
	for _, s := range w.seats {
		w.startController(s)
	}
	for _, inst := range w.instances {
		w.startNode(inst)
	}
}

// requireRecovery demands that the cluster becomes whole unaided, serves, and converges.
func (w *world) requireRecovery() {
	w.await(w.unsettled)
	if w.historyLost { // the controllers may look whole, and be about to rebuild the map
		w.pass(5 * time.Second)
		w.await(w.unsettled)
	}
	w.await(w.wrongAboutTime)
	w.requireHomecoming()
	w.requireService()
	w.awaitFor(patience+longestRest, w.edgeStillRests)
	w.await(func() string { return firstOf(w.unsettled, w.diverged, w.unanswered, w.untrimmable, w.lacksEdges) })
	switch {
	case w.plan.repairsSoon() && w.chance(0.6):
		w.age()
	case w.chance(0.3):
		w.failOverAcrossCut()
	case w.chance(0.3):
		w.saw(lostForGood)
		w.loseQuorumForGood()
		w.requireService()
	}
	w.checkOrder()
}

func (w *world) requireService() {
	for _, p := range w.partitionIDs() {
		w.succeed(p, true)
		w.succeed(p, false)
	}
}

// loseQuorumForGood takes as many machines away as the copies are for, and as many controllers
// if there are enough. A cluster that has really recovered does without them.
func (w *world) loseQuorumForGood() {
	quorum := w.maps.latest.Quorum()
	for range quorum {
		w.loseForGood(w.someVictim())
	}
	for range min(quorum, w.plan.controllers/2) {
		w.someSeat().member.crash()
	}
	if quorum > 1 {
		w.saw(twoLostForGood)
	}
}

func (w *world) loseForGood(inst *instance) {
	w.tracef("lose %s for good", inst.machine.name())
	switch w.random.IntN(4) {
	case 0:
		w.crashMachine(inst)
	case 1:
		w.pauseMachine(inst)
	case 2:
		w.stallMachineDisks(inst)
	case 3:
		inside, outside := w.border(w.onMachine(inst))
		w.cut(w.eitherWay(inside, pick(w.random, w.nodeEndpoints(), outside)))
	}
}

func firstOf(checks ...func() string) string {
	for _, check := range checks {
		if missing := check(); missing != "" {
			return missing
		}
	}
	return ""
}

// succeed retries an operation at the partition's primary until it is carried out.
func (w *world) succeed(p clustermap.PartitionID, write bool) (op *operation) {
	w.await(func() string {
		if op != nil && op.succeeded {
			return ""
		}
		if n := w.reach(w.partition(p).Primary()); n.host != nil && (op == nil || op.Outcome != 0 || op.node != n) {
			op = n.submit(p, write, connectionsPerNode)
		}
		return "a partition serves nothing"
	})
	return op
}

// unsettled requires that every controller votes, and every partition is where it should be with a full in-sync set.
func (w *world) unsettled() string {
	m := w.maps.latest
	if w.plan.disaster && w.chance(0.05) {
		w.forceStuckPartitions()
	}
	if w.healed && w.now-w.healedAt > patience/2 && w.mayLackWitnesses() && w.chance(0.05) {
		w.forceDoubtedPartitions()
	}
	w.callOffHopelessDrains()
	for _, s := range w.seats {
		if c := s.member; !c.votes() || c.clusterMap.Version != m.Version {
			return "a controller has no vote, or an old map"
		}
	}
	if !slices.ContainsFunc(w.seats, func(s *seat) bool { return s.member.role == controller.Leader }) {
		return "the controllers have no leader"
	}
	for _, instance := range w.instances {
		if n := instance.node; n.dead || n.host == nil || n.retiring || n.clusterMap.Version != m.Version {
			return "a node is not running, or has an old map"
		}
		if len(instance.node.host.Unready()) > 0 {
			return "a replica is not ready"
		}
		if _, absent := m.RollCall.Find(instance.node.self.Node); absent {
			return "a node that reports may be hidden from clients"
		}
	}
	for _, p := range m.Partitions {
		if p.Phase.FailsOver() {
			return "a partition has no primary"
		}
		outOfSync := func(r clustermap.Replica) bool { return !failover.InSync(m, p, r.Node) }
		if slices.ContainsFunc(p.Replicas, outOfSync) {
			return "a replica is not in sync"
		}
		if len(p.Replicas) != m.Copies() || p.Moving() || p.Quorum() != m.Quorum() {
			return "a move has not finished"
		}
		if slices.ContainsFunc(p.Replicas, func(r clustermap.Replica) bool { return m.Node(r.Node).Draining }) {
			return "a drain has not finished"
		}
	}
	return ""
}

// diverged requires that each replica has applied the whole history, and that other nodes hold nothing.
func (w *world) diverged() string {
	for _, p := range w.maps.latest.Partitions {
		commits := w.histories[p.ID].commits
		if w.plan.amnesia && w.plan.disaster && !w.histories[p.ID].covers(clustermap.Position{Epoch: p.Epoch}) {
			// Every disk that knew of the last recovery is lost, so the replicas can only agree with each other.
			data := w.reach(p.Primary()).store.partitions[p.ID]
			commits = []commit{{data.applied, data.digest}}
		}
		for _, inst := range w.instances {
			var want commit
			if _, assigned := p.Replica(inst.node.self.Node); assigned && len(commits) > 0 {
				want = commits[len(commits)-1]
			}
			if data := inst.node.store.partitions[p.ID]; data.damaged || want != (commit{data.applied, data.digest}) {
				return fmt.Sprintf("%s has partition %d at %v, not a sound copy at %v", inst.name(), p.ID, data.applied, want.at)
			}
		}
	}
	return ""
}

// unanswered requires that every request has ended, and left nothing behind.
func (w *world) unanswered() string {
	for _, inst := range w.instances {
		if slices.ContainsFunc(inst.node.connections, func(c *connection) bool { return c.unanswered > 0 }) {
			return "a request is never finished"
		}
		if stats := inst.node.host.Stats(); stats.HeldRequests != 0 || stats.TailBytes != 0 {
			return "an idle node accounts for held requests or entries"
		}
	}
	return ""
}

// untrimmable requires that once the data is flushed, nothing pins the log.
func (w *world) untrimmable() (missing string) {
	for _, inst := range w.instances {
		for _, p := range w.partitionIDs() {
			n := inst.node
			n.store.flush(p)
			if release := n.log.releases[p]; n.log.Oldest(p) != 0 && (release.flushed != n.store.Flushed(p) || release.keep != 0 && release.keep <= release.flushed) {
				missing = fmt.Sprintf("%s has flushed partition %d to %d, and released only %+v", inst.name(), p, n.store.Flushed(p), release)
			}
		}
	}
	return missing
}
