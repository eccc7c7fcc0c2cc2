package clustermap

// Process says where an incarnation runs, so that a forced recovery can tell whether it has ended. No rule of the map goes by it.
type Process struct {
	Incarnation Incarnation `cbor:"1,keyasint,omitempty"`
	// Boot names the run of a kernel, PIDSpace the namespace of PID, and Started is in ticks since the boot.
	Boot     string `cbor:"2,keyasint,omitempty"`
	PIDSpace uint64 `cbor:"3,keyasint,omitempty"`
	PID      int    `cbor:"4,keyasint,omitempty"`
	Started  uint64 `cbor:"5,keyasint,omitempty"`
	// Ended says that a later process on its folder had proof of that.
	Ended bool `cbor:"6,keyasint,omitempty"`
}
