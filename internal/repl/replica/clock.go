package replica

import (
	"time"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// clock is the time that a primary stamps on entries. It runs on the monotonic clock, from an offset
// that most machines have confirmed to the controllers. So it goes on without them, and ignores a wall clock that jumps.
//
// Offsets are Unix milliseconds at monotonic zero.
type clock struct {
	// epoch is that of offset, which counts only while the map has the same.
	epoch  clustermap.Version
	offset int64
	lead   int64
	toldAt int64 // when offset was last set, on the monotonic clock
	// memory counts until the first epoch. If it has a Now, offset keeps that running.
	memory control.TimeMemory

	// keeper last told the time, and its monotonic clock is at least keeperAhead ahead of this node's.
	keeper      control.KeeperID
	keeperAhead int64

	wall   int64         // the offset of the machine's own clock; zero before the first Tick
	asleep time.Duration // as last reported
	gained int64         // by slewing, as last reported
}

const (
	// The monotonic clock runs at most a tenth fast, while NTP slews the machine's clock. So a node
	// takes back at once a lead of up to one part in driftShare of the time since the controllers' last word.
	driftShare = 8
	// slew is the milliseconds by which a word that drift does not explain moves the clock back.
	slew = 1
)

// KnowsTime reports whether the controllers have told this node the time of the map's clock epoch.
func (h *Host) KnowsTime() bool {
	return h.clock.epoch != 0 && h.clock.epoch == h.clusterMap.Clock.Epoch
}

// Now returns the cluster's time in Unix milliseconds, or zero if this node does not know it.
func (h *Host) Now() int64 {
	if !h.KnowsTime() {
		return 0
	}
	return h.clock.offset + h.now.Milliseconds()
}

// ClockLead returns the milliseconds by which most machines' clocks are ahead of Now
// while the cluster waits to follow them. Their clients may date request IDs by either.
func (h *Host) ClockLead() int64 { return h.clock.lead }

// Recall takes what the node's folder remembers of the time. That is only passed on to the controllers,
// since one machine's word is not enough. Call it once, after the first NoteSleep.
func (h *Host) Recall(memory control.TimeMemory) {
	h.clock.memory, h.clock.offset = memory, h.offsetOf(memory.Now)
}

// NoteSleep takes the total time for which the machine has been suspended. That time has
// truly passed, though the monotonic clock misses it, so it is counted without a vote.
// Call it before each NoteTime too, whose word already includes the sleep.
func (h *Host) NoteSleep(total time.Duration) {
	c := &h.clock
	missed := (total - c.asleep).Milliseconds()
	if missed <= control.ClockTolerance {
		return
	}
	c.offset, c.asleep = c.offset+missed, total
}

// NoteSlew takes the total that slewing has added to the monotonic clock. That time has not passed.
// Call it before each NoteTime too, whose word is free of it.
func (h *Host) NoteSlew(total time.Duration) {
	c := &h.clock
	c.offset, c.gained = c.offset+c.gained-total.Milliseconds(), total.Milliseconds()
}

// NoteTime takes the controllers' word on the time, unless it comes too late to be right.
func (h *Host) NoteTime(told control.ClusterTime) {
	if told.Keeper == 0 {
		return
	}
	c, now := &h.clock, h.now.Milliseconds()
	h.reportNow = h.reportNow || c.keeper == 0 // the first report had no vote, for want of an echo
	c.keeper, c.keeperAhead = told.Keeper, told.Sent-now
	h.reportEchoed = max(h.reportEchoed, told.Echo)
	if told.Epoch != h.clusterMap.Clock.Epoch || !control.Timely(told.Echo, now) {
		return
	}
	if c.lead = told.Lead; told.Now == 0 {
		return
	}
	offset := h.offsetOf(told.Now)
	if broken.Rule("a node without the cluster's time takes its own clock") && c.wall != 0 && !h.KnowsTime() {
		offset = c.wall
	}
	running := h.KnowsTime()
	switch {
	case control.ClocksAgree(c.wall, offset) && (!running || c.wall >= c.offset-control.ClockTolerance):
		offset = c.wall // it has not been delayed, as their word has
	case running:
		kept := c.offset - slew
		if latest := offset + now - told.Echo; kept-latest <= (now-c.toldAt)/driftShare+control.ClockTolerance {
			kept = min(kept, latest)
		}
		offset = max(offset, kept)
	}
	c.epoch, c.offset, c.toldAt = told.Epoch, offset, now
	if !running {
		h.refreshSettings()
	}
}

// offsetOf returns the offset of a clock that shows this time now. It rounds so that the clock is never ahead.
func (h *Host) offsetOf(unixMilli int64) int64 { return unixMilli - h.now.Milliseconds() - 1 }

func (h *Host) tickClock(wall int64) {
	c := &h.clock
	h.reportNow = h.reportNow || c.wall == 0
	c.wall = h.offsetOf(wall)
	if broken.Rule("the monotonic clock is read before the wall clock") {
		c.wall += 20
	}
}

func (h *Host) readClocks() control.ClockReading {
	c, now := &h.clock, h.now.Milliseconds()
	reading := control.ClockReading{Kept: h.Now(), Epoch: c.epoch, Sent: now, Keeper: c.keeper, Echo: now + c.keeperAhead}
	if c.wall != 0 {
		reading.Wall = c.wall + now
	}
	if c.epoch == 0 {
		if reading.Memory = c.memory; c.memory.Now != 0 {
			reading.Memory.Now = c.offset + now
		}
	}
	return reading
}
