package clock

import (
	"maps"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// Status is what an operator is told about the clocks.
type Status struct {
	// Unknown says that the cluster has no time.
	Unknown bool `cbor:",omitempty"`
	// Heard counts the machines that vote, of all Machines.
	Heard, Machines int
	// Untold counts the nodes that are heard, and don't have the time.
	Untold int `cbor:",omitempty"`
	// Shown is the time of most of the machines that are heard, in Unix milliseconds, or zero if they differ.
	Shown int64 `cbor:",omitempty"`
	// Followed says that the cluster has that time.
	Followed bool `cbor:",omitempty"`
	// Doubt is why that is not taken while the time is Unknown. It is Gap milliseconds ahead of what the nodes remember.
	Doubt Doubt `cbor:",omitempty"`
	Gap   int64 `cbor:",omitempty"`
	// Outvoted lists the machines whose clocks differ from most, or else from the cluster's time.
	Outvoted []Error `cbor:",omitempty"`
	// Step is how many milliseconds most clocks are ahead of the cluster's time. It is
	// followed in FollowsIn, unless it is a Leap, which waits for an operator.
	Step      int64         `cbor:",omitempty"`
	FollowsIn time.Duration `cbor:",omitempty"`
	Leap      bool          `cbor:",omitempty"`
}

// Error is how many milliseconds a machine's clock is ahead.
type Error struct {
	Machine string
	Ahead   int64
}

// Status describes the clocks as last counted.
func (k *Keeper) Status(now time.Time, m *clustermap.Map) Status {
	poll := k.poll(now, m)
	status := Status{Unknown: !k.known, Heard: len(poll.walls), Machines: poll.machines, Untold: poll.untold}
	shown, agreed := poll.shown()
	if agreed {
		status.Shown, status.Followed = shown+k.elapsed(now), k.known && control.ClocksAgree(shown, k.offset)
	}
	if !k.known {
		if agreed && len(poll.kept) == 0 {
			v := judge(shown, poll, m.Clock)
			status.Doubt, status.Gap = v.doubt, v.gap
		}
		return status
	}
	step := k.step()
	if step != 0 {
		status.Step, status.FollowsIn, status.Leap = step, max(k.followAt(m).Sub(now), 0), isLeap(step, m)
	}
	for _, machine := range slices.Sorted(maps.Keys(poll.wallOf)) {
		if wall := poll.wallOf[machine]; !control.ClocksAgree(wall, k.offset+step) {
			status.Outvoted = append(status.Outvoted, Error{machine, wall - k.offset - step})
		}
	}
	return status
}
