package driver

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

const (
	// fetchSpread is the longest random wait before a fetch, so that clients that
	// hear the same news at the same moment don't all ask at once.
	fetchSpread = 40 * time.Millisecond
	// newsSpacing and suspicionSpacing are the least times between two fetches, when
	// the routes are known to have changed and when they only might have.
	newsSpacing      = 50 * time.Millisecond
	suspicionSpacing = 250 * time.Millisecond
	// fetchPatience is how long one node gets to answer before the next is asked.
	// It doubles with each failure in a row, up to maxFetchDoublings times.
	fetchPatience     = 250 * time.Millisecond
	maxFetchDoublings = 4
	// A client that is in use and connected to more than manyNodes fetches routes
	// once they are refreshAfter old. It meets each node so seldom that it would
	// otherwise still be running into a silent one long after the failover.
	manyNodes    = 32
	refreshAfter = 2 * time.Second
)

var errFetchTimeout = errors.New("a node did not answer with its routes")

// A router knows where each partition is served. It is guarded by Client.mu.
type router struct {
	client *Client
	routes topology     // nil until the first fetch
	hints  map[int]hint // by partition
	// edition counts the changes to those two.
	edition int
	turn    int // rotates among replicas
	outages outages

	fetching   bool   // a fetch is scheduled or in flight
	newsFrom   string // a node known to have newer routes than any fetch has asked for
	attempt    int    // numbers the fetches, so that an overdue one can be told apart
	failures   int    // in a row
	nextSource int
	seedsHeard int // answers and failures before the first routes
	fetchedAt  instant
	fetches    pacer
	lastError  error
}

// A hint overrides a partition's route, until the routes name another primary than they did then.
type hint struct{ address, insteadOf string }

// primary returns the best guess at a partition's primary.
func (r *router) primary(partition int) string {
	primary := r.routes.replicas(partition)[0]
	if hint, ok := r.hints[partition]; ok {
		if hint.insteadOf == primary {
			return hint.address
		}
		delete(r.hints, partition)
	}
	return primary
}

// another returns each of a partition's other replicas in turn, or address itself if there is none.
func (r *router) another(partition int, address string) string {
	replicas := r.routes.replicas(partition)
	others := slices.DeleteFunc(replicas[:], func(other string) bool { return other == "" || other == address })
	if len(others) == 0 {
		return address
	}
	r.turn++
	return others[r.turn%len(others)]
}

// after returns the replica that follows address, so that a run of failures comes to every one.
func (r *router) after(partition int, address string) string {
	all := r.routes.replicas(partition)
	replicas := slices.DeleteFunc(all[:], func(replica string) bool { return replica == "" })
	if len(replicas) == 0 {
		return address
	}
	return replicas[(slices.Index(replicas, address)+1)%len(replicas)]
}

// point sends a partition's requests to address, and reports whether the routes disagree.
func (r *router) point(partition int, address string) bool {
	primary := r.routes.replicas(partition)[0]
	r.edition++
	defer r.client.reviewWaitSite(partition)
	if address == primary {
		delete(r.hints, partition)
		return false
	}
	if r.hints == nil {
		r.hints = make(map[int]hint)
	}
	r.hints[partition] = hint{address: address, insteadOf: primary}
	return true
}

// learn takes in a node's word on who a partition's primary is.
func (r *router) learn(partition int, primary, informant string) {
	if r.point(partition, primary) {
		r.newsFrom = informant
		r.scheduleFetch()
	}
}

// avoid steers a partition away from a node that could not be reached.
func (r *router) avoid(partition int, address string) {
	if r.primary(partition) == address {
		r.point(partition, r.after(partition, address))
	}
	r.suspect()
}

// suspect fetches the routes in case they have changed, unless that was done lately.
func (r *router) suspect() {
	if now()-r.fetchedAt > suspicionSpacing {
		r.scheduleFetch()
	}
}

// refresh keeps a large cluster's routes young. CLUSTER SLOTS has no deltas, and is too dear for that.
func (r *router) refresh(now instant) {
	if c := r.client; len(c.conns) > manyNodes && now-r.fetchedAt > refreshAfter && !c.options.RedisCluster {
		r.scheduleFetch()
	}
}

func (r *router) fetchFirst() {
	if !r.fetching {
		r.fetching = true
		r.fetch()
	}
}

func (r *router) scheduleFetch() {
	if !r.fetching {
		r.fetching = true
		due := max(r.fetchedAt+newsSpacing, r.fetches.due())
		wait := max(due-now(), 0) + rand.N(fetchSpread)
		r.client.after(wait, r.fetch)
	}
}

// fetch asks one node for the routes. An answer that comes too late is still used.
func (r *router) fetch() {
	r.fetches.asked(now())
	r.attempt++
	attempt := r.attempt
	r.borrow()
	if r.routes == nil {
		r.askSeeds(attempt)
		return
	}
	c, source := r.client, r.source()
	c.stats.RouteFetches++
	overdue := c.after(r.patience(), func() { r.endFetch(attempt, errFetchTimeout) })
	c.connTo(source).askForRoutes(r.routes, func(reply Reply, err error) {
		overdue.Stop()
		if err == nil {
			err = r.install(reply, source)
		}
		r.endFetch(attempt, err)
	})
}

func (r *router) patience() time.Duration { return fetchPatience << min(r.failures, maxFetchDoublings) }

// source picks the node to ask: one with news, else one that is connected and responsive, else any that has a partition.
// After every other failure it is the next seed, since all the rest may have left while the client was idle.
func (r *router) source() string {
	if source := r.newsFrom; source != "" {
		r.newsFrom = ""
		return source
	}
	if seeds := r.client.options.Seeds; r.failures%2 == 1 {
		r.nextSource++
		return seeds[r.nextSource%len(seeds)]
	}
	for address, conn := range r.client.conns {
		if conn.socket != nil && (conn.owed.count == 0 || now()-conn.heard < r.client.options.QuietAfter) {
			return address
		}
	}
	partition := rand.N(r.routes.partitionCount())
	r.turn++
	return r.after(partition, r.routes.replicas(partition)[r.turn%clustermap.RouteLength])
}

func (r *router) install(reply Reply, source string) error {
	c := r.client
	routes, err := readRoutes(r.routes, c.options.RedisCluster, reply, source)
	if err != nil {
		return err
	}
	r.routes = routes
	r.edition++
	c.identity.share(routes)
	for partition := range c.waitSites {
		c.reviewWaitSite(partition)
	}
	c.followRoutes(now())
	return nil
}

func (r *router) endFetch(attempt int, err error) {
	if attempt != r.attempt {
		return
	}
	r.attempt++
	r.fetching, r.fetchedAt, r.lastError = false, now(), err
	if r.failures++; err == nil {
		r.failures = 0
	}
	waiting := r.client.queues[unrouted]
	switch {
	case waiting != nil && isDenial(err) && r.seedsDeny():
		waiting.failAll(err)
	case waiting != nil || r.newsFrom != "" || err != nil && len(r.client.queues) > 0:
		r.scheduleFetch()
	}
}

// topology returns the routes, fetching them if the client has none yet.
func (c *Client) topology(ctx context.Context) (topology, error) {
	current := func() topology {
		c.mu.Lock()
		defer c.unlock()
		return c.router.routes
	}
	if routes := current(); routes != nil {
		return routes, nil
	}
	// A request of no commands finishes as soon as it is routed.
	if _, err := c.await(ctx, newRequest()); err != nil {
		return nil, err
	}
	return current(), nil
}
