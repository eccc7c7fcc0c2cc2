package serve

import (
	"hash/maphash"
	"time"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/repl/replica"
)

// A backup applies a cheap entry much faster than its primary serves it, so it catches up under any load of those. A
// costly entry takes both equally long. So while a replica is unready, its primary's node gives costly entries only a
// part of the time.
//
// Only the kinds of write that have been costly are held, so score updates go on beside a stream of large unions.

const (
	// costlyEntry is about ten times what serving a request adds to applying it.
	costlyEntry = 100 * time.Microsecond
	// briefEntry is well above what the block or script that records a match takes.
	briefEntry = 10 * time.Millisecond
	// A kind of write waits once it has taken leastCostlyWork, and one part in minorDivisor of what the costliest has.
	leastCostlyWork, minorDivisor = 50 * time.Millisecond, 8
	// mostKinds bounds the kinds that are told apart. Further variants count only as their families.
	mostKinds = 4096
	// variantCommands is how many of a block's commands tell it from others.
	variantCommands = 256
)

// throttle accounts for the costly entries of all a node's primaries together, since a backup's node has one core for
// all that it must catch up with.
type throttle struct {
	// until is when the throttle opens: by then the costly entries so far will have had only their part of the time.
	until time.Duration
	// chargedTo is when the last entry that paused ended. The time in which several ran counts once.
	chargedTo time.Duration
	// byKind has the work since until last passed, and most the highest repeated work there.
	byKind map[writeKind]costlyWork
	most   time.Duration
	// sharers counts the kinds that have had to wait.
	sharers int
}

// A writeKind is a command in a partition, or without a spec a block.
type writeKind struct {
	partition clustermap.PartitionID
	spec      *command.Spec
	// variant tells scripts apart, and blocks by their commands.
	variant uint64
}

// family returns the kind that stands for all variants which have not been seen before. A client may never send the same
// one twice, as when it builds each script anew.
func (k writeKind) family() writeKind { return writeKind{partition: k.partition, spec: k.spec} }

type costlyWork struct {
	total, longest time.Duration
	// hasBrief says that some entry of this kind was brief. Such a kind is throttled only by the least divisor, however slow
	// a backup is, so that one limping machine cannot slow a hot board down to its own speed.
	hasBrief bool
	// until is when this kind will have had only an equal share of the costly entries' time. It is not held beyond that on
	// account of other kinds.
	until time.Duration
}

// repeated leaves out the longest entry, since a single one keeps no replica behind.
func (w costlyWork) repeated() time.Duration { return w.total - w.longest }

func (r *partition) kindOf(c *call.Call) writeKind {
	kind := writeKind{partition: r.id}
	if c.Step == nil && len(c.Commands) == 1 {
		kind.spec = c.Commands[0].Spec
	}
	if kind.spec == nil || kind.spec.Is(command.RunsScript) {
		kind.variant = variantOf(c.Commands)
	}
	return kind
}

var variantSeed = maphash.MakeSeed()

func variantOf(commands []command.Command) uint64 {
	var hash maphash.Hash
	hash.SetSeed(variantSeed)
	for i := range min(len(commands), variantCommands) {
		if cmd := &commands[i]; cmd.Spec.Is(command.RunsScript) {
			maphash.WriteComparable(&hash, cmd.ScriptDigest())
		} else if i == 0 || cmd.Spec != commands[i-1].Spec {
			maphash.WriteComparable(&hash, cmd.Spec.Index)
		}
	}
	return hash.Sum64()
}

// noteEntryTime charges an entry that has been applied to the throttle, if some replica is catching up.
func (r *partition) noteEntryTime(c *runningCall) {
	h, s := r.host, &r.host.throttle
	took := c.took()
	cheap := took <= costlyEntry
	if cheap && h.now >= s.until || r.lead == nil || !isCommand(c.call) || !r.HasUnreadyReplica() {
		return
	}
	kind := r.kindOf(c.call)
	if cheap {
		if work, known := s.byKind[kind]; kind.variant != 0 || known && !work.hasBrief {
			s.addWork(kind, 0, h.now, replica.LeastDivisor) // so that it is neither new nor always long
		}
		return
	}
	began, charged := h.now-took, took
	if began >= s.until {
		s.byKind, s.most, s.sharers = nil, 0, 0
	}
	if c.pausedFor > 0 {
		charged, s.chargedTo = min(took, h.now-s.chargedTo), h.now
	}
	divisor := replica.LeastDivisor
	if work := s.workOf(kind); s.isMajor(work) && !work.hasBrief {
		divisor = r.CatchUpDivisor()
	}
	s.until = max(s.until, began) + time.Duration(divisor)*charged
	if kind.variant != 0 && s.byKind[kind].total == 0 {
		s.addWork(kind.family(), took, h.now, divisor)
	}
	s.addWork(kind, took, h.now, divisor)
}

func (s *throttle) addWork(kind writeKind, took, now time.Duration, divisor int) {
	if s.byKind == nil {
		s.byKind = map[writeKind]costlyWork{}
	}
	work, known := s.byKind[kind]
	if !known && kind.variant != 0 && len(s.byKind) >= mostKinds {
		return
	}
	work.total, work.longest, work.hasBrief = work.total+took, max(work.longest, took), work.hasBrief || took < briefEntry
	if s.most = max(s.most, work.repeated()); s.isMajor(work) {
		if work.until == 0 {
			s.sharers++
		}
		work.until = max(work.until, now-took) + time.Duration(divisor*s.sharers)*took
	}
	s.byKind[kind] = work
}

func (s *throttle) isMajor(work costlyWork) bool {
	return work.repeated() >= max(leastCostlyWork, s.most/minorDivisor)
}

func (s *throttle) workOf(kind writeKind) costlyWork {
	if work, known := s.byKind[kind]; known {
		return work
	}
	return s.byKind[kind.family()]
}

// isThrottled reports whether a prepared write must wait so that a replica can catch up.
func (r *partition) isThrottled(p *pending) bool {
	s, now := &r.host.throttle, r.host.now
	if now >= s.until || s.most < leastCostlyWork || !isCommand(p.Call) || settles(p.Request) {
		return false
	}
	work := s.workOf(r.kindOf(p.Call))
	return now < work.until && s.isMajor(work) && r.HasUnreadyReplica()
}
