package clustermap

// Clock records when the cluster's time was last set. Because it is in the map, a
// partition's next primary cannot go back to a time that an earlier one has left.
type Clock struct {
	// Epoch is the version of the map that set the time: when the machines started together, or when a
	// step of most clocks was followed. Within an epoch the time runs evenly. Zero means never.
	Epoch Version `cbor:",omitempty"`
	// SetBack is the milliseconds of steps back that no step forward has undone, and no operator has accepted.
	SetBack int64 `cbor:",omitempty"`
	// Stepped is the sum of all steps, in milliseconds.
	Stepped int64 `cbor:",omitempty"`
}

// OpenSetBack is how far the clocks may yet return, in milliseconds. A step back that undid a step forward is left out.
func (c Clock) OpenSetBack() int64 { return max(min(c.SetBack, -c.Stepped), 0) }

// ClockChange starts a new epoch of the Clock, unless it Settles.
type ClockChange struct {
	// Step is how many milliseconds the time moves forward, or zero if no node had a time to compare with.
	// From Level5 it leaves out what has truly passed, since keys do not age by it.
	Step int64 `cbor:",omitempty"`
	// Settles only takes the steps back so far for right. It needs Level4.
	Settles bool `cbor:",omitempty"`
}

// After returns the clock that a change in the given version of the map leads to.
func (c Clock) After(change ClockChange, version Version) Clock {
	if change.Settles {
		return Clock{Epoch: c.Epoch, Stepped: c.Stepped}
	}
	return Clock{Epoch: version, SetBack: max(c.SetBack-change.Step, 0), Stepped: c.Stepped + change.Step}
}
