package changes

import (
	"fmt"
	"testing"
)

// BenchmarkPull has 24 copies pull in turn, with 10 changes between two pulls, and checks each cursor first as a primary does.
func BenchmarkPull(b *testing.B) {
	ring, change := Ring{Limit: 32 << 20}, List{}.WithScore(fmt.Appendf(nil, "player:%09d", 7), 1e6)
	ring.Restart(1)
	cursors, buffer := make([]Version, 24), List(nil)
	for turn := 0; b.Loop(); turn++ {
		for range 10 {
			ring.Add(change, ring.Head()+1)
		}
		cursor := &cursors[turn%len(cursors)]
		ring.Has(*cursor)
		pull := ring.Pull(buffer, Cursor{Version: *cursor}, State{Version: ring.Head()})
		*cursor, buffer = pull.Version, pull.List
	}
}
