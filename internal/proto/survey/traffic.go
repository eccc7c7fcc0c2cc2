package survey

import (
	"maps"
	"time"
)

// Traffic is what a node or gateway has counted since it started.
type Traffic struct {
	// Commands has those that were sent, by name.
	Commands map[string]CommandStats `cbor:"1,keyasint"`
	// Reads and Writes count requests by their wait, in the buckets of stats.Histogram.
	Reads       []int64 `cbor:"2,keyasint"`
	Writes      []int64 `cbor:"3,keyasint"`
	Connections int64   `cbor:"4,keyasint"`
	// Since is the Unix nanosecond of that start.
	Since int64 `cbor:"5,keyasint"`
}

// CommandStats are one command's totals.
type CommandStats struct {
	// Calls include the Failed ones, but not those that were Rejected before they ran.
	Calls    int64 `cbor:"1,keyasint"`
	Rejected int64 `cbor:"2,keyasint"`
	Failed   int64 `cbor:"3,keyasint"`
	// Ran is the time for which they had their partitions, and Waited that from their arrival to their answer, unless they may block.
	Ran    time.Duration `cbor:"4,keyasint"`
	Waited time.Duration `cbor:"5,keyasint"`
}

// Plus adds other, or subtracts it if sign is -1.
func (s CommandStats) Plus(other CommandStats, sign int64) CommandStats {
	return CommandStats{
		s.Calls + sign*other.Calls, s.Rejected + sign*other.Rejected, s.Failed + sign*other.Failed,
		s.Ran + time.Duration(sign)*other.Ran, s.Waited + time.Duration(sign)*other.Waited,
	}
}

// Add adds other, or subtracts it if sign is -1.
func (t *Traffic) Add(other Traffic, sign int64) {
	for name, stats := range other.Commands {
		if t.Commands == nil {
			t.Commands = map[string]CommandStats{}
		}
		t.Commands[name] = t.Commands[name].Plus(stats, sign)
	}
	t.Reads, t.Writes = addCounts(t.Reads, other.Reads, sign), addCounts(t.Writes, other.Writes, sign)
	t.Connections += sign * other.Connections
}

// Minus returns what has been counted since an earlier look, with the present connections.
func (t Traffic) Minus(earlier Traffic) (change Traffic) {
	change.Add(t, 1)
	change.Add(earlier, -1)
	change.Connections = t.Connections
	maps.DeleteFunc(change.Commands, func(_ string, stats CommandStats) bool { return stats == CommandStats{} })
	return change
}

func addCounts(sums, counts []int64, sign int64) []int64 {
	for i, count := range counts {
		if i == len(sums) {
			sums = append(sums, 0)
		}
		sums[i] += sign * count
	}
	return sums
}
