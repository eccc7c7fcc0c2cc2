package sim

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/repl/replica"
	"lanternfall.example/tallow/internal/repl/vitals"
	"lanternfall.example/tallow/internal/serve"
	"lanternfall.example/tallow/internal/sys/host"
)

// instance is what outlasts a node's processes.
type instance struct {
	index   int
	machine *machine // where its next process starts
	node    *node    // the latest process, perhaps dead
	// hardware and boots number what its next process runs on, whatever its machine is called.
	hardware, boots int
	// staysUp keeps its machine from rebooting by chance.
	staysUp bool
	// relocated says that it may have shared an in-sync set with a node that is now on its machine.
	relocated bool
	// folder is the disk that the next start finds, and oldFolder a copy taken earlier.
	folder, oldFolder *disk
	marks             *marks
	diskStalls        int
	slowness          slowness
	// loads, if set, holds up every load of cold data, and gathers those that wait.
	loads *[]func()
	// keptWarming has every replica say that it is still loading its large values.
	keptWarming bool
	// stalls, if set, keeps its commands waiting once they have begun, and gathers what wakes them.
	stalls *[]func()
	// overdue makes every read find a key that must expire first.
	overdue bool
}

// name is also how a trace shows the node's ID, until a removed node joins again under a new one.
func (inst *instance) name() string { return namePrefix + strconv.Itoa(inst.index+1) }

const namePrefix = "node"

func (inst *instance) endpoint() endpoint { return firstNodeEndpoint + endpoint(inst.index) }

// node is one process. It does around its Host what package node does.
type node struct {
	// surge, if set, is a crowd that it cannot keep up with.
	surge *surge
	*world
	process
	session
	instance *instance
	machine  *machine
	disk     *disk
	marks    *marks
	log      *sharedLog
	store    *store
	record   host.Process // what it saves with the map

	self       clustermap.Member // zero until it is welcomed
	host       *serve.Host
	clusterMap *clustermap.Map
	started    time.Duration
	retiring   bool
	flushOwed  bool

	connections []*connection
	traced      map[clustermap.PartitionID]serve.Status
}

// startNode does nothing if the instance's node is running.
func (w *world) startNode(inst *instance) {
	if inst.node != nil && !inst.node.dead {
		return
	}
	w.tracef("start %s on %s", inst.name(), inst.machine.name())
	n := &node{world: w, instance: inst, machine: inst.machine, disk: inst.folder}
	n.process = process{endpoint: inst.endpoint(), turn: n.takeTurn}
	n.log, n.store = newSharedLog(n), newStore(n)
	if !replica.Intact(n.log, n.store, w.partitionIDs()) {
		if !slices.Contains(w.weakened, inst) {
			w.fail(lostWrite, "a crash left %s with a log that starts after its data ends", inst.name())
		}
		w.saw(diskRejected)
		inst.folder = w.newDisk()
		w.startNode(inst)
		return
	}
	inst.node, n.record = n, w.newProcess(inst)
	ended, unmarked := n.judgePredecessor(), inst.marks == nil || n.disk.savedBy.Boot != n.record.Boot
	n.openMark()
	registration := control.Registration{
		Level: clustermap.NewestLevel, Cluster: n.disk.saved.Cluster, Ended: ended, Unmarked: unmarked, Recoveries: n.marks.recoveries[n.disk.path],
		Boot: w.random.Uint64(), Disk: n.disk.id, Durable: n.disk.log.mark, Seen: n.disk.log.noted,
		Name: inst.name(), Machine: n.machine.name(), Zone: n.machine.zone, PeerMarks: n.disk.peerMarks,
	}
	registration.Recall(n.disk.saved)
	n.openSession(registration)
}

func (n *node) serve(self clustermap.Member, first *clustermap.Map) {
	n.tracef("%v is welcomed", self)
	n.self, n.started, n.members[self] = self, n.now, n
	n.host = serve.New(serve.Config{Self: self, Seed: n.random.Uint64(), Tuning: n.plan.tuning, Ports: serve.Ports{
		Log: n.log, Machine: n.store, Network: n, Controllers: n, Clients: n, Copies: copier{n},
	}})
	n.recallTime()
	if n.adopt(first); n.dead {
		return
	}
	n.repeat(&n.process, n.plan.tuning.Tick, func() {
		n.host.Tick(n.clockOf(n.machine).UnixMilli(), n.log.stalled())
		n.noteTime()
		if n.source != nil {
			n.source.pull(n)
		} else if n.pair != nil {
			n.pair.pull(n)
		}
	})
	n.repeat(&n.process, 500*time.Millisecond, func() {
		n.reportUsage()
		n.savePeerMarks()
	})
	n.repeat(&n.process, vitals.Period, n.examine)
	n.hintPeers(n.host.LinkUp, (*serve.Host).LinkUp)
}

// savePeerMarks does so even while the controllers are heard, which gives a stale mark more chances to do harm.
func (n *node) savePeerMarks() {
	if marks := n.host.PeerMarks(); len(marks) > 0 && n.clusterMap.Level >= clustermap.Level6 {
		n.disk.peerMarks = marks
	}
}

// reportUsage gives the planner partitions of different sizes and loads.
func (n *node) reportUsage() {
	usage := &control.Usage{Disk: control.Disk{Room: 1 << 40}}
	for status := range n.host.Replicas() {
		if weight := mix(n.seed, uint64(status.Partition))%8 + 1; status.Leading || n.clusterMap.Standby.Role == clustermap.Follows {
			usage.Partitions = append(usage.Partitions,
				control.PartitionUsage{Partition: status.Partition, Bytes: int64(weight << 26), OpsPerSecond: float32(1000 * weight)})
		}
	}
	n.host.ReportUsage(usage)
}

// retire stops the process as SIGTERM does: once it has handed over, or has tried for long enough.
func (n *node) retire() {
	deadline := n.now + time.Second
	n.retiring = true
	n.post(&n.process, 0, n.host.Retire)
	n.repeat(&n.process, 10*time.Millisecond, func() {
		if retired := n.host.Retired(); retired || n.now > deadline {
			if retired {
				n.saw(nodeRetired)
			}
			n.disk.savedBy.Stopped = true
			n.exit()
		}
	})
}

// exit ends the process, and has it started again as a supervisor would.
func (n *node) exit() {
	n.crash()
	n.after(n.upTo(100*time.Millisecond), func() { n.startNode(n.instance) })
}

// adopt takes a map, or exits if the map shows that the process has been superseded.
func (n *node) adopt(next *clustermap.Map) {
	n.maps.observe(n.clusterMap, next)
	n.clusterMap = next
	if next.Current(n.self) {
		n.saveMap(next)
		n.marks.recoveries[n.disk.path] = n.marks.recoveries[n.disk.path].Update(next, next.Node(n.self.Node).Forgot)
		for _, p := range next.Partitions {
			if h := n.histories[p.ID]; p.Epoch.Generation() > h.since.Generation() {
				h.rewrite(p.Epoch)
			}
		}
		n.notePromotion(next)
		n.host.SetMap(next)
		return
	}
	n.saw(processSuperseded)
	n.exit()
}

// takeTurn sometimes puts the Flush off, so that events come in batches too.
func (n *node) takeTurn(event func()) {
	if n.host != nil {
		n.host.SetTime(n.now - n.started)
	}
	event()
	if n.host == nil || n.dead || n.flushOwed {
		return
	}
	if n.chance(n.plan.batching) || n.host.Flush() {
		n.flushOwed = true
		n.post(&n.process, n.upTo(n.plan.latency), func() { n.flushOwed = false })
	}
	n.traceReplicas()
}

// background runs a callback later, and now and then much later.
func (n *node) background(callback func()) {
	delay := n.upTo(n.plan.syncTime)
	if !n.healed && n.chance(0.05) {
		delay = n.between(time.Millisecond, 500*time.Millisecond)
	}
	n.post(&n.process, delay, callback)
}

func (n *node) crash() {
	if n.dead {
		return
	}
	n.tracef("crash %s (%v)", n.instance.name(), n.self)
	n.dead = true
	n.log.crash()
	n.store.crash()
	n.closeSession()
	if n.host != nil {
		n.hintPeers(func(clustermap.Member) {}, (*serve.Host).LinkDown)
	}
}

// hintPeers tells both ends of some of the node's links that they have opened or closed.
func (n *node) hintPeers(here func(clustermap.Member), there func(*serve.Host, clustermap.Member)) {
	for _, member := range n.host.Peers() {
		if peer := n.reach(member); peer.host != nil && n.chance(0.7) {
			here(member)
			n.send(&n.process, &peer.process, func() { there(peer.host, n.self) })
		}
	}
}

// reach returns the process at member's address, which may be another incarnation.
func (w *world) reach(member clustermap.Member) *node {
	latest := w.instanceOf(member.Node).node
	if latest != nil && latest.self == member { // a ghost may have had this incarnation in a history that every disk has forgotten
		return latest
	}
	for _, ghost := range w.ghosts {
		if ghost.self == member && ghost.clusterMap.Created() { // else its ID is from a cluster that has been given up
			return ghost
		}
	}
	return latest
}

func (w *world) instanceOf(id clustermap.NodeID) *instance {
	number, _ := strconv.Atoi(strings.TrimPrefix(w.maps.latest.Node(id).Name, namePrefix))
	return w.instances[number-1]
}

// Send implements replica.Network.
func (n *node) Send(to clustermap.Member, frame []byte) {
	peer, frame := n.reach(to), append([]byte(nil), frame...)
	if peer.host == nil {
		return
	}
	deliver := func() {
		if err := peer.host.Receive(n.self, frame); err != nil {
			n.fail(brokenContract, "%v cannot read a frame from %v: %v", peer.self, n.self, err)
		}
	}
	if delay := n.instance.slowness.frame; delay > 0 {
		n.after(delay, func() { n.send(&n.process, &peer.process, deliver) })
		return
	}
	n.send(&n.process, &peer.process, deliver)
}

// Report implements replica.Controllers.
func (n *node) Report(report *control.Report) {
	if len(report.Answers)+len(report.SetChanges)+len(report.Resignations) > 0 {
		n.tracef("%v reports answers %v, set changes %v, resignations %v", n.self, report.Answers, report.SetChanges, report.Resignations)
		n.provoke(n.instance)
	}
	n.reportEdges(report)
	n.lastReport = n.attachment.Report(report)
	n.tell(n.attachment.Leader, n.lastReport)
}

func (n *node) traceReplicas() {
	if n.trace == nil {
		return
	}
	if n.traced == nil {
		n.traced = map[clustermap.PartitionID]serve.Status{}
	}
	for status := range n.host.Replicas() {
		if status.Requests = 0; n.traced[status.Partition] != status {
			n.traced[status.Partition] = status
			n.tracef("    %v: %+v", n.self, status)
		}
	}
}
