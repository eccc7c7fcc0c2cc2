package server

import (
	"context"
	"sync"
	"time"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/keyspace"
	"lanternfall.example/tallow/internal/proto/topology"
)

// A stock client walks the cluster by sending SCAN, KEYS, DBSIZE or FLUSHALL to each node that it knows to have slots.
// It would miss keys in silence if it lacked a node, or if partitions changed hands meanwhile. This file and tenure.go prevent that.

const (
	// Stock clients fetch the slots again after CLUSTERDOWN. GLIDE then scans again what it has not covered.
	errStaleWalk  command.Error = "CLUSTERDOWN a node that this client may not know has slots now; fetch CLUSTER SLOTS, and send the command again"
	errBrokenScan command.Error = "CLUSTERDOWN partitions have changed hands since this scan began; start again from cursor 0, or scan through the gateway"
	// After TRYAGAIN, a client would repeat only this node's turn.
	errUnsettled       command.Error = "ERR partitions have changed hands in the last 15 s; send the command to every node again later, or to the gateway"
	errLostUnreachable command.Error = "TRYAGAIN a partition at another node did not answer; send the same cursor again"
	errWalkAtReplica   command.Error = "ERR a replica stands for slots of several primaries, so send this command to the primaries or to the gateway"

	// A node's cursor has a tag above the partition's number. It stays below 2^53, since some clients keep it in a float.
	tagShift = command.ScanCursorBits + 14
	mostTag  = 1<<(53-tagShift) - 1

	// retryTime is how long after errStaleWalk a walk passes for its retry.
	retryTime = 2 * time.Second
	// These bound the origins that a node keeps track of, the sets of owners for each, and the clients for each set.
	mostOrigins, mostSets, mostClients = 4096, 16, 8
)

// walks is what a server knows about its clients' walks.
type walks struct {
	mu sync.Mutex
	// Clients fetch the slots on one connection and walk on another, so they are known only by their host and user.
	byOrigin map[string]*shownOwners
}

// shownOwners counts the times that the clients of one origin have been shown each set of owners.
type shownOwners struct {
	times     map[topology.Owners]int
	retryEnds time.Duration
}

// shownTo returns the record of the connection's origin. The caller holds walks.mu.
func (h *handler) shownTo() *shownOwners {
	w, origin := &h.server.walks, h.conn.Session().HostAndUser()
	if w.byOrigin[origin] == nil {
		if w.byOrigin == nil || len(w.byOrigin) == mostOrigins {
			w.byOrigin = map[string]*shownOwners{}
		}
		w.byOrigin[origin] = new(shownOwners)
	}
	return w.byOrigin[origin]
}

// noteShown is told that the client has fetched the slots.
func (h *handler) noteShown(view *topology.View) {
	owners := view.Owners()
	h.server.walks.mu.Lock()
	defer h.server.walks.mu.Unlock()
	shown := h.shownTo()
	if shown.times == nil {
		shown.times = map[topology.Owners]int{}
	}
	if shown.times[owners] == 0 && len(shown.times) >= mostSets {
		owners = "" // which covers nothing
	}
	shown.times[owners] = min(shown.times[owners]+1, mostClients)
}

// mayLackOwner reports whether the client's slots may be without a node that has some now. It does so once for each time that such slots were fetched.
func (h *handler) mayLackOwner(view *topology.View) bool {
	owners, now := view.Owners(), h.conn.Now()
	h.server.walks.mu.Lock()
	defer h.server.walks.mu.Unlock()
	shown := h.shownTo()
	for seen := range shown.times {
		if now >= shown.retryEnds && !seen.Cover(owners) {
			if shown.times[seen]--; shown.times[seen] == 0 {
				delete(shown.times, seen)
			}
			shown.retryEnds = now + retryTime
			return true
		}
	}
	return false
}

// A share is a node's share of the keyspace, whose cursors carry a tag.
type share struct {
	keyspace.Partitions
	tag uint64
}

func (p share) Scan(ctx context.Context, cursor uint64, options ...string) (keys []string, next uint64, err error) {
	switch tag := cursor >> tagShift; {
	case tag == p.tag:
		cursor -= tag << tagShift
	case tag > 0 && tag <= mostTag:
		return nil, 0, errBrokenScan
	}
	if keys, next, err = p.Partitions.Scan(ctx, cursor, options...); next != 0 {
		next += p.tag << tagShift
	}
	return keys, next, err
}
