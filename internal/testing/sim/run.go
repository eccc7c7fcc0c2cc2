package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"lanternfall.example/tallow/internal/controlplane/controller"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// Check names what a run found to be untrue.
type Check string

const (
	lostWrite       Check = "lost write"
	undurableCommit Check = "undurable commit"
	staleRead       Check = "stale read"
	wrongOutcome    Check = "wrong outcome"
	wrongOrder      Check = "wrong order"
	wrongTime       Check = "wrong time"
	untrustedData   Check = "untrusted data"
	mapForked       Check = "map forked"
	mapFell         Check = "map fell"
	noProgress      Check = "no progress"
	brokenContract  Check = "broken contract"
	panicked        Check = "panic"
)

// Violation is the failure of a run.
type Violation struct {
	Seed   uint64
	At     time.Duration
	Check  Check
	Detail string
}

func (v *Violation) Error() string {
	return fmt.Sprintf("seed %d at %.3fs: [%s] %s", v.Seed, v.At.Seconds(), v.Check, v.Detail)
}

// world is one run.
type world struct {
	*scheduler
	network
	losses
	clocks
	panics
	standbyRun
	seed     uint64
	plan     plan
	trace    io.Writer
	coverage Coverage

	machines   []*machine
	instances  []*instance
	seats      []*seat
	processes  []*node                     // every node ever started, by link
	members    map[clustermap.Member]*node // those that were welcomed
	adminCalls []func(*controller.View)

	operations []*operation
	histories  []*history
	maps       *mapHistory

	striking, healed bool
	healedAt         time.Duration
	remedies         []func() // end the faults
}

// Run plays one seed, adds what it did to coverage, and returns its violation or
// nil. If trace is not nil, it gets the story of the run, which it does not alter.
func Run(seed uint64, coverage Coverage, trace io.Writer) *Violation {
	w := newWorld(seed, coverage, trace)
	if seed >= FirstPairSeed {
		return w.play(w.switchToAndFro)
	}
	if seed >= FirstStandbySeed {
		return w.play(w.followAndPromote)
	}
	return w.play(w.strikeAtRandom)
}

func (w *world) strikeAtRandom() {
	w.striking = true
	w.copyDisks()
	w.keepLoad()
	w.after(w.upTo(w.plan.faultGap), w.keepStriking)
	w.pass(w.plan.length)
}

func newWorld(seed uint64, coverage Coverage, trace io.Writer) *world {
	w := &world{scheduler: new(scheduler), seed: seed, trace: trace, coverage: coverage, members: map[clustermap.Member]*node{}}
	w.errors = map[string]errorRange{}
	w.random = rand.New(rand.NewPCG(seed, mix(seed, 1)))
	w.plan = drawPlan(w.random)
	w.maps = &mapHistory{world: w, digests: map[clustermap.Stamp]uint64{}, latest: &clustermap.Map{}}
	if seed >= FirstPairSeed {
		w.plan.allowPair()
		return w
	}
	if seed >= FirstStandbySeed {
		if w.plan.allowStandby(); seed%4 == 0 {
			w.plan.allowFiveCopies(w.random)
		}
		return w
	}
	if seed >= FirstHomeSeed {
		w.plan.allowHome()
	}
	if seed >= FirstEdgeSeed {
		w.plan.allowEdges()
		return w
	}
	if seed >= FirstRuinSeed {
		w.plan.allowRuin()
		return w
	}
	w.plan.smallGrants = seed >= FirstGrantSeed && seed < FirstFiveCopiesSeed
	if seed >= FirstFiveCopiesSeed && (seed < FirstBackupReadSeed || seed%2 == 0) {
		w.plan.allowFiveCopies(w.random)
	}
	if seed >= FirstBackupReadSeed {
		w.plan.allowBackupReads(w.random)
	}
	return w
}

// play starts a cluster, lets trouble loose on it, heals it, and requires it to recover.
func (w *world) play(trouble func()) (violation *Violation) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case *Violation:
			violation = cause
		default:
			violation = &Violation{Seed: w.seed, At: w.now, Check: panicked, Detail: fmt.Sprintf("%v\n%s", cause, debug.Stack())}
		}
	}()
	w.tracef("plan %+v", w.plan.withoutFaults())
	w.boot()
	trouble()
	w.heal()
	w.requireRecovery()
	return nil
}

// boot starts the nodes in order, so that their IDs are those in their names.
func (w *world) boot() {
	w.network = newNetwork(w.plan.nodes + spareMachines)
	for _, id := range w.partitionIDs() {
		w.histories = append(w.histories, &history{world: w, id: id})
	}
	for index := range controller.Seat(w.plan.controllers) {
		w.seats = append(w.seats, &seat{index: index})
		w.startController(w.seats[index])
	}
	w.await(func() string { return unless(w.maps.latest.Cluster != 0, "the controllers never meet") })
	w.buildMachines()
	for index := range w.plan.nodes {
		inst := &instance{index: index, machine: w.homeOf(index), folder: w.newDisk()}
		w.instances = append(w.instances, inst)
		w.startNode(inst)
		w.await(func() string { return unless(inst.node.host != nil, "a new node is never welcomed") })
	}
	w.initialise()
	w.await(func() string { return unless(len(w.maps.latest.Partitions) > 0, "the cluster is never created") })
}

func (w *world) partitionIDs() (ids []clustermap.PartitionID) {
	for id := range clustermap.PartitionID(w.plan.partitions) {
		ids = append(ids, id)
	}
	return ids
}

func unless(condition bool, complaint string) string {
	if condition {
		return ""
	}
	return complaint
}

var startOfTime = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// wallClock returns the true time.
func (w *world) wallClock() time.Time { return startOfTime.Add(w.now) }

// fail ends the run.
func (w *world) fail(check Check, format string, args ...any) {
	panic(&Violation{Seed: w.seed, At: w.now, Check: check, Detail: fmt.Sprintf(format, args...)})
}

func (w *world) tracef(format string, args ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%10.6f %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}
