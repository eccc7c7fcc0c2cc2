package driver

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"lanternfall.example/tallow/internal/client/coordinator"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// This file decides which cluster a client belongs to. Addresses are reused, so
// neither a seed nor a node that the client has known need still be of that cluster.

// seedsPerRound is how many seeds are asked at once, so that two can outvote a stale one.
const seedsPerRound = 3

var errSeedsDisagree = errors.New("the seeds belong to different clusters")

// An identity is the cluster of a client and its siblings, which is set once, and the newest routes that any of them has.
type identity struct {
	waitersOffset atomic.Int64 // see sharedOffset
	waitLines     waitLines
	slotLines     slotLines
	crossings     coordinator.Crossings
	boards        coordinator.Boards

	lot     atomic.Int64 // picks their edges
	cluster atomic.Uint64
	routes  atomic.Pointer[clustermap.Routes]
}

// share offers a client's routes to its siblings.
func (i *identity) share(routes topology) {
	offered, ok := routes.(tallowRoutes)
	for have := i.routes.Load(); ok && (have == nil || have.Version < offered.Version); have = i.routes.Load() {
		i.routes.CompareAndSwap(have, offered.Routes)
	}
}

// TakeRoutes is for an edge, whose node has every map at once. Update encodes what has changed after some version.
func (c *Client) TakeRoutes(update func(have clustermap.Version) []byte) error {
	have := cmp.Or(c.identity.routes.Load(), new(clustermap.Routes))
	routes, err := have.Apply(update(have.Version))
	if err == nil {
		c.identity.share(tallowRoutes{routes})
	}
	return err
}

// borrow takes a sibling's routes if they are newer. The seeds, and the nodes that this client last knew, may be long gone.
func (r *router) borrow() {
	switch shared := r.client.identity.routes.Load(); {
	case shared == nil:
	case r.routes == nil:
		_ = r.adopt(tallowRoutes{shared}) // they are of its cluster
	case shared.Version > baseRoutes(r.routes).Version:
		r.routes = tallowRoutes{shared}
		r.edition++
	}
}

func (i *identity) known() bool { return i.cluster.Load() != 0 }

// adopt makes cluster the client's own unless it has one, and then checks it.
func (i *identity) adopt(cluster clustermap.ClusterID) error {
	i.cluster.CompareAndSwap(0, uint64(cluster))
	return i.check(cluster)
}

// check returns an error if the client belongs to another cluster than the given one.
func (i *identity) check(cluster clustermap.ClusterID) error {
	own := clustermap.ClusterID(i.cluster.Load())
	if own == 0 || own == cluster {
		return nil
	}
	return fmt.Errorf("it belongs to cluster %x, and this client to cluster %x; restart the client or gateway if that was replaced", cluster, own)
}

// A seedRound asks some seeds for a client's first routes.
type seedRound struct {
	router  *router
	attempt int
	waiting int
	answers []topology
	err     error // the latest
}

// askSeeds is fetch for a client that has no routes yet.
func (r *router) askSeeds(attempt int) {
	c, seeds := r.client, r.client.options.Seeds
	round := &seedRound{router: r, attempt: attempt, waiting: min(len(seeds), seedsPerRound), err: errFetchTimeout}
	if c.options.RedisCluster {
		round.waiting = 1 // CLUSTER SLOTS names no cluster
	}
	c.after(r.patience(), round.end)
	for range round.waiting {
		r.nextSource++
		seed := seeds[r.nextSource%len(seeds)]
		c.stats.RouteFetches++
		c.connTo(seed).askForRoutes(nil, func(reply Reply, err error) { round.take(seed, reply, err) })
	}
}

// take counts a seed's answer. One that comes after the round's end is still used.
func (s *seedRound) take(seed string, reply Reply, err error) {
	r := s.router
	s.waiting--
	r.seedsHeard++
	var routes topology
	if err == nil {
		routes, err = readRoutes(nil, r.client.options.RedisCluster, reply, seed)
	}
	if err == nil {
		s.answers = append(s.answers, routes)
	} else if !isDenial(s.err) {
		s.err = err
	}
	if s.waiting == 0 || err == nil && (r.client.identity.known() || s.votes(routes) > 1) {
		s.end()
	}
}

func (s *seedRound) votes(routes topology) (count int) {
	for _, other := range s.answers {
		if other.cluster() == routes.cluster() {
			count++
		}
	}
	return count
}

// end takes the routes of the cluster that most of the seeds that have answered belong to.
func (s *seedRound) end() {
	r := s.router
	if r.routes != nil {
		r.endFetch(s.attempt, nil)
		return
	}
	err := s.err
	winner := slices.IndexFunc(s.answers, func(routes topology) bool { return 2*s.votes(routes) > len(s.answers) })
	switch {
	case winner >= 0:
		err = r.adopt(s.answers[winner])
	case len(s.answers) > 0:
		err = errSeedsDisagree
	}
	r.endFetch(s.attempt, err)
}

// adopt takes a client's first routes, and closes its connections to seeds of other clusters.
func (r *router) adopt(routes topology) error {
	c := r.client
	if err := c.identity.adopt(routes.cluster()); err != nil {
		return err
	}
	r.routes = routes
	c.identity.share(routes)
	for _, conn := range c.conns {
		if err := c.identity.check(conn.cluster); err != nil && conn.socket != nil {
			conn.fail(err)
		}
	}
	if waiting := c.queues[unrouted]; waiting != nil {
		now := now()
		for request := range waiting.requests.all {
			waiting.remove(request)
			c.enqueue(request, now)
		}
		waiting.retire()
	}
	return nil
}

// seedsDeny reports whether the password or the trust in certificates is at fault, and not just one
// seed: every seed has had its turn without success, and most have denied the client.
func (r *router) seedsDeny() bool {
	seeds := r.client.options.Seeds
	return r.seedsHeard >= len(seeds) && r.client.denied.most(seeds)
}
