// Package clock decides what time it is. It runs on the controllers' leader, which alone hears
// every machine, and has no I/O, clock or goroutines. docs/guarantees.md states its rules.
//
// Each machine has one vote, however many nodes it runs. A controller has none: its
// wall clock is never read, and the times given to this package only measure how much has passed.
package clock

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

const (
	// patience is how long a vote stays good, and so the least that a step must last.
	// It is also how long a new leader waits to hear most machines.
	patience      = 2 * time.Second
	countInterval = 100 * time.Millisecond
	// maxStep is the most, in milliseconds, by which even a majority can move the time forward. More is likelier a
	// bad time server than a long sleep, and streams' IDs would stay that far ahead. An operator can accept it.
	maxStep = 30 * 24 * 3600 * 1000
)

// Keeper keeps the cluster's time. All that it holds may be lost with the leadership: the nodes keep the time too.
//
// Its times are offsets: Unix milliseconds at the instant started. A report's delay only lowers its offset,
// and by the tolerance at most, since a later report has no vote.
type Keeper struct {
	started   time.Time
	votes     []vote // node n's at index n-1
	nextCount time.Time

	epoch  clustermap.Version
	known  bool
	offset int64
	// confirmed says that most machines' clocks showed offset at the last count. Otherwise it only follows
	// the nodes, or this one machine's monotonic clock, and is good only for nodes that have no time.
	confirmed bool
	// proposed is the offset of the next epoch, once Count has asked for one.
	proposed *int64
	dispute  dispute
	accepted *Acceptance
}

// dispute is another offset that most machines' clocks show. The zero value is none.
type dispute struct {
	offset int64
	since  time.Time
}

// NewKeeper returns a keeper that does not know the time yet.
func NewKeeper(now time.Time, m *clustermap.Map) *Keeper {
	return &Keeper{started: now, epoch: m.Clock.Epoch}
}

func (k *Keeper) elapsed(now time.Time) int64 { return now.Sub(k.started).Milliseconds() }

func (k *Keeper) id() control.KeeperID { return control.KeeperID(k.started.UnixNano()) }

// Observe follows the map into a new epoch. Call it after each change of the map.
func (k *Keeper) Observe(m *clustermap.Map) {
	if m.Clock.Epoch == k.epoch {
		return
	}
	k.epoch, k.known, k.confirmed, k.dispute = m.Clock.Epoch, k.proposed != nil, k.proposed != nil, dispute{}
	if k.known {
		k.offset, k.proposed = *k.proposed, nil
	}
}

// Answer returns what to tell the node whose reading has just come.
func (k *Keeper) Answer(now time.Time, m *clustermap.Map, reading control.ClockReading) control.ClusterTime {
	told := control.ClusterTime{Keeper: k.id(), Sent: k.elapsed(now), Echo: reading.Sent}
	if !k.known {
		return told
	}
	told.Epoch = k.epoch
	if k.confirmed || reading.Kept == 0 || reading.Epoch != k.epoch {
		told.Now = k.offset + told.Sent
	}
	if step := k.step(); step > 0 && !isLeap(step, m) {
		told.Lead = step
	}
	return told
}

// An Anchor ties the cluster's time to one controller's monotonic clock. It only serves to show that the controller has missed some time.
type Anchor struct {
	Epoch clustermap.Version
	// Time is in Unix milliseconds, at the instant At. It is zero if there is none.
	Time int64
	At   time.Time
}

// TimeAt returns the cluster's time at an instant, or zero.
func (a Anchor) TimeAt(now time.Time) int64 {
	if a.Time == 0 {
		return 0
	}
	return a.Time + now.Sub(a.At).Milliseconds()
}

// Anchor returns the keeper's time.
func (k *Keeper) Anchor() Anchor { return Anchor{k.epoch, k.offset, k.started} }

// Behind returns how far the anchor's time is behind the one that a node keeps or remembers, if both have one.
func (a Anchor) Behind(now time.Time, reading control.ClockReading) (_ time.Duration, known bool) {
	epoch, kept := reading.Epoch, reading.Kept
	if kept == 0 {
		epoch, kept = reading.Memory.Epoch, max(reading.Memory.Last, reading.Memory.Now)
	}
	if a.Time == 0 || epoch != a.Epoch {
		return 0, false
	}
	return time.Duration(max(kept-a.TimeAt(now), 0)) * time.Millisecond, true
}

// step returns how far most machines' clocks have moved from the cluster's time.
func (k *Keeper) step() int64 {
	if k.dispute.since.IsZero() {
		return 0
	}
	return k.dispute.offset - k.offset
}

// isLeap reports whether a step is too large to follow. One that undoes a step back is not.
func isLeap(step int64, m *clustermap.Map) bool { return step > maxStep+m.Clock.SetBack }

// acceptedStep leaves out of a step forward the time that an operator says has truly passed, so that keys age by it.
func acceptedStep(step int64, m *clustermap.Map) int64 { return min(step, m.Clock.SetBack) }

// followAt returns when a step has lasted long enough for every request ID from before it to have had its time.
func (k *Keeper) followAt(m *clustermap.Map) time.Time {
	return k.dispute.since.Add(max(m.IDRetention, patience))
}

// Count weighs the votes. It returns a change for the controllers to commit if the time must be set anew.
func (k *Keeper) Count(now time.Time, m *clustermap.Map) *clustermap.ClockChange {
	// Before the cluster is created, the first machine to register would be a majority.
	if len(m.Partitions) == 0 || k.known && now.Before(k.nextCount) {
		return nil
	}
	k.nextCount = now.Add(countInterval)
	poll := k.poll(now, m)
	walls, agreed := majorityTime(poll.walls, broken.If("the machines that are heard decide the time", len(poll.walls), poll.machines))
	k.known = k.known && len(poll.walls) > 0 // this one machine's clock is not enough to go on from
	k.checkAcceptance(now, poll)
	if !k.known && len(poll.kept) == 0 {
		k.confirmed, k.dispute = false, dispute{}
		return k.start(m, poll)
	}
	k.learnFromNodes(now, poll)
	k.confirmed = agreed && k.confirms(walls, poll)
	switch {
	case !agreed:
		k.dispute = dispute{}
	case k.confirmed:
		k.known, k.offset, k.dispute = true, walls, dispute{}
		if k.accepted != nil && m.Clock.SetBack != 0 {
			return &clustermap.ClockChange{Settles: true}
		}
	case !k.known:
	case k.dispute.since.IsZero() || !control.ClocksAgree(walls, k.dispute.offset):
		k.dispute = dispute{walls, now}
	case k.accepted != nil:
		return k.propose(walls, acceptedStep(walls-k.offset, m))
	case !now.Before(k.followAt(m)) && !isLeap(k.step(), m):
		if broken.Rule("clocks that are put right are not followed back") && walls < k.offset {
			return nil
		}
		return k.propose(walls, walls-k.offset)
	}
	return nil
}

// learnFromNodes takes the time that running nodes keep, which most machines confirmed
// earlier. So a new leader does not bring in a step that is being waited out.
func (k *Keeper) learnFromNodes(now time.Time, poll poll) {
	kept, agreed := majorityTime(poll.kept, poll.machines)
	switch {
	case agreed && (!k.confirmed || kept > k.offset+control.ClockTolerance):
		k.known, k.offset = true, kept
	case !k.confirmed && len(poll.kept) > 0 && now.Sub(k.started) >= patience:
		k.known, k.offset = true, poll.kept[(len(poll.kept)-1)/2]
	}
}

// confirms reports whether most machines' clocks show the cluster's time. A node may know that time
// better than the keeper, as after a suspension, but only a new epoch can take the time back.
func (k *Keeper) confirms(walls int64, poll poll) bool {
	if k.known && walls <= k.offset+control.ClockTolerance {
		return control.ClocksAgree(walls, k.offset)
	}
	return slices.ContainsFunc(poll.kept, func(kept int64) bool { return control.ClocksAgree(walls, kept) })
}

func (k *Keeper) propose(offset, step int64) *clustermap.ClockChange {
	k.proposed = &offset
	return &clustermap.ClockChange{Step: step}
}
