package server

import (
	"math/rand/v2"
	"sync"
	"time"

	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A sound node redirects its clients at once. One that limps or hangs keeps each of them waiting, so they
// watch another node for the news. Planned moves are no news: thousands of clients would pay for each step.

const (
	// longestWatch lets both ends notice that the other has gone.
	longestWatch = 30 * time.Second
	// Watchers are answered after newsDelay, by when a failover's other steps have mostly come too, and
	// at random within newsSpread. All at once, they would take the CPU that the failover itself needs.
	newsDelay, newsSpread = 50 * time.Millisecond, 250 * time.Millisecond
)

// news tells watchers when partitions have left a node that is in trouble.
type news struct {
	// leaving has the partitions that are on their way to a new primary. It belongs to NoteMap's caller.
	leaving map[clustermap.PartitionID]bool

	mu sync.Mutex
	// latest is the version of the map that had the latest news, and next is closed at the next.
	latest clustermap.Version
	next   chan struct{}
}

// NoteMap must be told of each map, by one goroutine, once the backend's Map returns it.
func (s *Server) NoteMap(previous, next *clustermap.Map) {
	s.updateTenure()
	s.followHotSlots()
	if previous != nil && previous.Standby.Began != next.Standby.Began {
		s.noteRole()
	}
	if previous == nil || len(previous.Partitions) == 0 || !s.news.follow(previous, next) {
		return
	}
	s.news.mu.Lock()
	defer s.news.mu.Unlock()
	close(s.news.next)
	s.news.latest, s.news.next = next.Version, make(chan struct{})
}

// follow reports whether a partition that left a node in trouble has begun to serve again.
func (n *news) follow(previous, next *clustermap.Map) (arrived bool) {
	for id, p := range next.Partitions {
		was := previous.Partitions[id]
		if p.Changed == was.Changed {
			continue
		}
		planned := was.Successor != 0 && next.Node(was.Primary().Node).Bar == clustermap.NoBar
		if was.Phase == clustermap.Active && p.Epoch != was.Epoch && !planned {
			n.leaving[p.ID] = true
		}
		if p.Phase == clustermap.Active && n.leaving[p.ID] {
			delete(n.leaving, p.ID)
			arrived = true
		}
	}
	return arrived
}

// after returns a channel that is closed once there is news for a client with the given version.
func (n *news) after(have clustermap.Version) <-chan struct{} {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.latest <= have {
		return n.next
	}
	already := make(chan struct{})
	close(already)
	return already
}

// watch answers TALLOW WATCH as sendRoutes does, but only when there is news.
func (h *handler) watch(op *conn.Call, have clustermap.Version) {
	op.HoldBackLaterCommands()
	hasNews, gone := h.server.news.after(have), h.conn.UntilHangUp().Done()
	go func() {
		select {
		case <-hasNews:
			time.Sleep(newsDelay + rand.N(newsSpread))
		case <-gone:
		case <-time.After(longestWatch):
		}
		h.conn.Post(func() { h.sendRoutes(op, have) })
	}()
}
