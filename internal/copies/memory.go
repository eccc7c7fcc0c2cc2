package copies

import "lanternfall.example/tallow/internal/data/changes"

const (
	// memberBytes is what a set that has just been built takes for a member beside its name.
	memberBytes = 36
	// A backlog or a ring may take so much, however small its set. That is 0.2 s of a board that takes 200,000 updates a second.
	leastBytes = 1 << 20
)

func setBytes(s changes.State) int64 { return s.NameBytes + s.Members*memberBytes }

// RingBytes bounds a Follower's ring.
func RingBytes(s changes.State) int { return max(changes.LimitFor(setBytes(s)), leastBytes) }

// mostBacklog is about a quarter as many changes as the set has members. A fill reads a member in a tenth of the time that a change takes.
func mostBacklog(s changes.State) int64 { return max(setBytes(s)/8, 8*leastBytes) }

// FillBytes bounds the memory of a Board while it is filled.
func FillBytes(s changes.State) int64 { return setBytes(s) + mostBacklog(s) }
