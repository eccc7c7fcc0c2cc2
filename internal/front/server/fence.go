package server

import "lanternfall.example/tallow/internal/proto/clustermap"

// A fencedMap is what clients are shown in place of a map whose controllers have yet to hear of a successor.
type fencedMap struct{ of, shown *clustermap.Map }

// Fence has clients answered as by a replaced cluster, until the map has a successor's term. It must be called by NoteMap's goroutine.
func (s *Server) Fence(term uint64) {
	if term > s.fence.Load() {
		s.fence.Store(term)
		s.noteRole()
	}
}

// ShownMap returns the map by which clients are answered. It is never nil.
func (s *Server) ShownMap() *clustermap.Map { return s.currentMap() }

// underFence keeps its result, since views are cached by their map's address.
func (s *Server) underFence(layout *clustermap.Map) *clustermap.Map {
	if last := s.fenced.Load(); last != nil && last.of == layout {
		return last.shown
	}
	shown := *layout
	shown.Standby.Role = clustermap.Replaced
	s.fenced.Store(&fencedMap{of: layout, shown: &shown})
	return &shown
}

// noteRole empties the caches of scripts, since only the cluster that serves hears of a flush. Gateways then ask for the role too.
func (s *Server) noteRole() {
	if s.scripts != nil {
		s.scripts.Outdate()
	}
}
