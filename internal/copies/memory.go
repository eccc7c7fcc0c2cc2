package copies

import "lanternfall.example/tallow/internal/data/changes"

const (
	// memberBytes is what a set that has just been built takes for a member beside its name.
	memberBytes = 36
	// A backlog or a ring may take so much, however small its set. That is 0.2 s of a board that takes 200,000 updates a second.
	leastBytes = 1 << 20
)

func setBytes(s changes.State) int64 { return s.NameBytes + s.Members*memberBytes }

// RingBytes bounds a Follower's ring. It is shorter than a replica's, since most copies feed no other.
func RingBytes(s changes.State) int {
	return min(max(changes.LimitFor(setBytes(s)), leastBytes), 32*leastBytes)
}

// mostBacklog is how far a board that is being filled waits for its pages. A source that is further behind is of no use to it.
func mostBacklog(s changes.State) int64 { return min(max(setBytes(s)/8, 8*leastBytes), 32*leastBytes) }

// FillBytes bounds the memory of a Board while it is filled.
func FillBytes(s changes.State) int64 { return setBytes(s) + mostBacklog(s) }
