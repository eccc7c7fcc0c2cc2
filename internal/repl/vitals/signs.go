// Package vitals tells whether a node limps: whether it has been much slower than its
// peers for a while, for a reason other than its own load.
//
// Each node measures itself, tells its peers the result, and compares itself with them. The
// package does no I/O. Its verdicts only decide who leads and who is asked first, never what is right.
package vitals

import (
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// Period is how often a node examines itself.
const Period = 100 * time.Millisecond

// A Sign is one way of being slow.
type Sign int

// Each Sign has a level, which is higher when the node is slower.
const (
	// Frozen is the share of time in which the process could not run.
	Frozen Sign = iota
	// Queued is how long the core's thread waited for a processor, for each second that it had one.
	Queued
	// SyncWait is the seconds that a sync of the log took, for the typical write.
	SyncWait
	// Delay is the round trip to most other machines, in seconds.
	Delay
	// Loss is the share of packets lost on the way to or from most other machines.
	Loss
	// Withheld is the share of a trial in which its thread could not run. It needs level 7.
	Withheld
	signs
)

// Levels holds a level for each Sign.
type Levels [signs]float64

// unmeasured is the level of a sign about which a period showed nothing, as with a disk that was idle.
const unmeasured = -1

// A limit says when a level stands out: above ratio times the peers', plus margin. The margin keeps
// out differences that no client would notice, such as a sync of 0.4 ms beside one of 0.1 ms.
type limit struct {
	ratio, margin float64
	bar           clustermap.Bar
}

var limits = [signs]limit{
	Frozen:   {ratio: 4, margin: 0.06, bar: clustermap.StarvedOfCPU},
	Queued:   {ratio: 4, margin: 0.4, bar: clustermap.StarvedOfCPU},
	SyncWait: {ratio: 3, margin: 0.0025, bar: clustermap.SlowDisk},
	Delay:    {ratio: 2, margin: 0.003, bar: clustermap.PoorNetwork},
	Loss:     {ratio: 4, margin: 0.001, bar: clustermap.PoorNetwork},
	Withheld: {ratio: 1.5, margin: 0.08, bar: clustermap.StarvedOfCPU},
}

// over returns the level from which a sign stands out beside another node's.
func (l limit) over(other float64) float64 { return l.ratio*other + l.margin }

// A Sample is what a node has measured of its own machine in one period.
type Sample struct {
	Length time.Duration
	// Frozen is time in which the process could not run. Ran and Queued are its core's time on a processor, and waiting for one.
	Frozen, Ran, Queued time.Duration
	// Used is the process's time on all processors, and Unused what it left of the processors that it may use.
	Used, Unused time.Duration
	// Busy is the core's time at work. Tried is the length of the period's trial, if it had one, and Withheld the part that was lost.
	Busy, Tried, Withheld time.Duration
	// SyncWait is how long the log's syncs took, weighted by their length. It is zero if there was none.
	SyncWait time.Duration
	// Logged is the bytes that the log had to write, those left from earlier periods included.
	Logged int64
	// Flooded says that the machine has lately had more packets than it can be trusted to carry.
	Flooded bool
	// Turn is how long the node itself holds a frame up, on average.
	Turn time.Duration
}

const (
	// A sound disk writes at least this many bytes a second. The time that takes is load, and no slowness.
	soundDiskRate = 400 << 20
	// A thread that has little to do may wait long for each turn, and still keep nobody waiting.
	// So its queueing counts only once it fills this share of the time.
	leastQueuedShare = 0.25
)

func (s Sample) levels(links []*Link, crowding float64) Levels {
	// Where all machines are crowded, a little work of the process's own holds its timers up for long.
	frozen := max(s.Frozen.Seconds()-crowding*s.Used.Seconds(), 0)
	levels := Levels{Frozen: frozen / s.Length.Seconds(), Queued: unmeasured, SyncWait: unmeasured}
	if s.Ran > 0 {
		levels[Queued] = s.Queued.Seconds() / s.Ran.Seconds()
	}
	if s.SyncWait > 0 { // a process that is frozen can't see its syncs end
		levels[SyncWait] = max((s.SyncWait-s.Frozen).Seconds()-float64(s.Logged)/soundDiskRate, 0)
	}
	levels[Delay], levels[Loss] = networkLevels(links)
	if levels[Delay] != unmeasured { // each round trip may have spent its share of the wait for a processor
		levels[Delay] = max(levels[Delay]-s.Queued.Seconds()*pulseSpacing.Seconds()/s.Length.Seconds(), 0)
	}
	return levels
}

// harms reports whether a high level of sign in this period would have kept clients waiting. An overloaded
// process fills its processors itself, so other programs can have made it wait only for the time that it left unused.
func (s Sample) harms(sign Sign) bool {
	return sign != Queued || min(s.Queued, s.Unused).Seconds() >= leastQueuedShare*s.Length.Seconds()
}
