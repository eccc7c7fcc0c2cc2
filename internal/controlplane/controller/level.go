package controller

import (
	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// commonLevel returns the highest feature level that every controller is known to support.
// A cluster that is yet to be created has no older build to go back to, so there each counts as it was last heard, if ever.
func (c *Core) commonLevel() clustermap.Level {
	level := clustermap.NewestLevel
	for seat := range c.seats {
		if Seat(seat) == c.config.Seat {
			continue
		}
		if c.roleOf(Seat(seat)) == Absent && c.state.Map.Created() {
			return 0 // it may return with an older build
		}
		if watch := &c.seats[seat]; !watch.heard.IsZero() {
			level = min(level, watch.Level)
		}
	}
	return level
}

// refuseOlderTool returns nil if the asker may be served. A refusal comes with a view even from a follower, or the tool would wait for a leader.
func (c *Core) refuseOlderTool(request *AdminRequest) *AdminReply {
	err := c.state.Map.Level.CheckTool(request.Level)
	if err == nil {
		return nil
	}
	view := &View{Map: c.state.Map.Since(0)}
	return &AdminReply{Seats: c.seatStatuses(), View: view, Refused: err.Error()}
}

// level returns the highest that a write names. What cannot be decoded names none, and stops the Core.
func (w Write) level() (level clustermap.Level) {
	if w.Snapshot != nil {
		if state, err := decode[failover.State](w.Snapshot.State); err == nil && state.Map != nil {
			level = state.Map.Level
		}
	}
	for _, entry := range w.Entries {
		if command, err := decode[failover.Command](entry.Command); err == nil {
			level = max(level, command.Level)
		}
	}
	return level
}
