package pubsub

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// retryPause is the wait before a hub is dialled again, or a request is repeated.
const retryPause = 100 * time.Millisecond

// ErrNoHub ends a wait for most hubs of a set.
const ErrNoHub command.Error = "CLUSTERDOWN too few of the nodes that serve the channel could be reached; nothing was done"

// A Cluster is how a relay finds hubs, each of which it knows by its node's address for clients.
type Cluster interface {
	// Hubs returns the best guess at the nodes that have a slot. It must not block.
	Hubs(slot clustermap.Slot) []string
	// Locate may wait until Hubs has a better guess for the slot of a name.
	Locate(ctx context.Context, name string)
	// Dial connects to a hub. A command.Error says that the cluster refuses.
	Dial(ctx context.Context, address string) (net.Conn, error)
}

// A Relay stands for the subscribers and publishers of one process. It is safe for concurrent use.
type Relay struct {
	life    context.Context
	cluster Cluster
	clock
	// aside has links of its own for verifications, which therefore wait behind no messages.
	aside *Relay

	// mu is taken by the callbacks of links, which are never called within Send.
	mu         sync.Mutex
	uplinks    map[string]*uplink
	isLocating bool

	groups    map[groupID]*group
	delivered duplicateFilter
	heldBytes int

	outboxes map[clustermap.Slot]*outbox
	undated  map[clustermap.Slot][]loggedLetter
	backlogs map[clustermap.PartitionID]*backlog
	// lastSets has, by slot, the set that took the latest message. Routes may be far older.
	lastSets    map[clustermap.Slot]set
	unsentBytes int
	lastID      command.MessageID
}

// NewRelay returns a relay that connects when it is used, until life ends.
func NewRelay(life context.Context, cluster Cluster) *Relay {
	r := newRelay(life, cluster)
	r.aside = newRelay(life, cluster)
	return r
}

func newRelay(life context.Context, cluster Cluster) *Relay {
	return &Relay{
		life: life, cluster: cluster, clock: newClock(), uplinks: map[string]*uplink{},
		groups: map[groupID]*group{}, delivered: newDuplicateFilter(),
		outboxes: map[clustermap.Slot]*outbox{}, undated: map[clustermap.Slot][]loggedLetter{}, backlogs: map[clustermap.PartitionID]*backlog{},
		lastSets: map[clustermap.Slot]set{}, lastID: command.MessageID{Source: rand.Uint64()},
	}
}

// Life returns the context with which the relay ends.
func (r *Relay) Life() context.Context { return r.life }

func (r *Relay) locked(work func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	work()
}

// after runs work with the mutex, unless the relay has ended by then.
func (r *Relay) after(wait time.Duration, work func()) *time.Timer {
	return time.AfterFunc(wait, func() {
		if r.life.Err() == nil {
			r.locked(work)
		}
	})
}

func (r *Relay) guess(slot clustermap.Slot) set { return set{}.with(r.cluster.Hubs(slot)...) }

// locate has the guesses improved in the background. It needs the mutex.
func (r *Relay) locate(name string) {
	if r.isLocating {
		return
	}
	r.isLocating = true
	go func() {
		ctx, cancel := context.WithTimeout(r.life, patience/4)
		defer cancel()
		r.cluster.Locate(ctx, name)
		r.locked(func() { r.isLocating = false })
	}()
}
