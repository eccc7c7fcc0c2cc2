package pubsub

import "time"

// Relays leave a hub whose node is down or whose link is silent, and a node that was paused or cut off does not know that.
// So a hub that has been absent refuses messages, until it has had time for a new map, and the relays time to return.
const (
	// leastAbsence is less than the controllers' patience with a node, and than that of a link.
	leastAbsence = 2 * time.Second
	returnTime   = time.Second
	// ContactInterval is how often a node should see whether to call NoteContact.
	ContactInterval = leastAbsence / 8
)

// NoteContact says that the node has just heard from its cluster. The first call counts as the end of an absence.
func (h *Hub) NoteContact() {
	h.mu.Lock()
	defer h.mu.Unlock()
	now := time.Now()
	if now.Sub(h.contactAt) >= leastAbsence {
		h.returnedAt = now
	}
	h.contactAt = now
}

func (h *Hub) mayBeDeserted() bool {
	return !h.contactAt.IsZero() && (time.Since(h.contactAt) >= leastAbsence || time.Since(h.returnedAt) < returnTime)
}
