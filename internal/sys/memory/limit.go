// Package memory finds how much memory this process may use.
package memory

import (
	"math"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"lanternfall.example/tallow/internal/sys/cgroup"
)

// Limit returns the least of the machine's memory and the limits of the process's control group, in bytes.
// What can't be read is no limit, since many systems have no control groups.
func Limit() int64 {
	limit := uint64(math.MaxInt64)
	for _, read := range []memlimit.Provider{memlimit.FromSystem, memlimit.FromCgroup, fromMemoryHigh} {
		if bytes, err := read(); err == nil {
			limit = min(limit, bytes)
		}
	}
	return int64(limit)
}

// fromMemoryHigh reads the limit of cgroup v2 that memlimit does not. The kernel stalls
// a process above it, which for a node is as bad as being killed.
func fromMemoryHigh() (uint64, error) { return cgroup.Own().MemoryHigh(), nil }
