package failover

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

const (
	// A node repeats its offer every OfferInterval, and an offer lapses after offerLife: its sender may have found its own controllers again.
	OfferInterval = time.Second
	offerLife     = 3 * OfferInterval
	// namesShown is how many of the awaited nodes a message lists.
	namesShown = 8
)

var errLostFolders = fmt.Errorf("%w: their folders are empty, and nodes hold data", ErrLostHistory)

// Rebuilder gathers the nodes' offers while the controllers lack the map that the nodes have. Like a
// [Director], it lives only on the leader.
type Rebuilder struct {
	state    *State
	founding Founding
	offers   map[string]heardOffer // by name
	// callers has the map of each node that has shown one that the controllers lack. No other map need name that node.
	callers map[string]clustermap.Stamp
	// best is the newest map on offer of the cluster that is to be rebuilt. It is nil until there is one.
	best      *clustermap.Map
	claimedAt time.Time
}

type heardOffer struct {
	*control.Offer
	at time.Time
}

// NewRebuilder returns a rebuilder for state, which the caller goes on applying commands to.
func NewRebuilder(state *State, founding Founding) *Rebuilder {
	return &Rebuilder{state: state, founding: founding, offers: make(map[string]heardOffer), callers: make(map[string]clustermap.Stamp)}
}

// Claim reports whether a node that has acted on the given map has data of a cluster that these controllers
// should take over, since they have none of their own. If so, they count as lost for as long as it repeats itself.
func (b *Rebuilder) Claim(now time.Time, stamp clustermap.Stamp) bool {
	if m := b.state.Map; m.Created() || stamp.Version == 0 || stamp.Cluster == m.Cluster {
		return false
	}
	b.claimedAt = now
	return true
}

// Expect has a rebuild wait for a node's offer, if it has acted on a map that the controllers lack.
func (b *Rebuilder) Expect(name string, stamp clustermap.Stamp) {
	if name != "" && !b.state.Map.History().Contains(stamp) {
		b.callers[name] = stamp
	}
}

// expected returns the callers that know more than base, and have made no offer.
func (b *Rebuilder) expected(base *clustermap.Map, offers []*control.Offer) (names []string) {
	for _, name := range slices.Sorted(maps.Keys(b.callers)) {
		stamp, offered := b.callers[name], slices.ContainsFunc(offers, func(offer *control.Offer) bool { return offer.Registration.Name == name })
		if !offered && stamp.Cluster == base.Cluster && base.NodeNamed(name) == nil && !base.History().Contains(stamp) {
			names = append(names, name)
		}
	}
	return names
}

// Lost reports whether the controllers need offers.
func (b *Rebuilder) Lost(now time.Time) bool {
	return b.state.Overtaken != 0 || now.Sub(b.claimedAt) < offerLife
}

// Best names the newest map that has been offered.
func (b *Rebuilder) Best() clustermap.Stamp {
	if b.best == nil {
		return clustermap.Stamp{}
	}
	return b.best.Stamp()
}

// Hear takes an offer, and keeps it.
func (b *Rebuilder) Hear(now time.Time, offer *control.Offer) {
	foreign := offer.Stamp.Version != 0 && offer.Stamp.Cluster != b.state.Map.Cluster
	if foreign && !b.Claim(now, offer.Stamp) || !b.Lost(now) {
		return
	}
	maps.DeleteFunc(b.offers, func(_ string, o heardOffer) bool { return now.Sub(o.at) >= offerLife })
	name, kept := offer.Registration.Name, *offer
	if rival, ok := b.offers[name]; ok && rival.Stamp.Version > offer.Stamp.Version {
		return
	}
	kept.Map = nil
	b.offers[name] = heardOffer{&kept, now}
	if offer.Map == nil {
		return
	}
	m, err := new(clustermap.Map).Apply(offer.Map)
	if err == nil && b.prefers(m) {
		b.best = m
	}
}

// prefers picks the newer map or, between clusters, that of more nodes.
func (b *Rebuilder) prefers(m *clustermap.Map) bool {
	if b.best == nil || b.best.Cluster == m.Cluster {
		return m.Version > b.Best().Version
	}
	lead := 0
	for _, offer := range b.offers {
		switch offer.Stamp.Cluster {
		case m.Cluster:
			lead++
		case b.best.Cluster:
			lead--
		}
	}
	return lead > 0
}

// Rebuild returns the state with which to go on, or why there is none yet. Unless it is forced it waits
// for every node, since any may hold data or still obey other controllers.
func (b *Rebuilder) Rebuild(now time.Time, forced bool) (*State, error) {
	base, offers, err := b.survey(now, forced)
	if err != nil {
		return nil, err
	}
	state, held := rebuild(base, offers, b.state.Map.Version, b.founding, now.Unix()), []*control.HeldUsers{control.UsersHeldIn(b.state.Map)}
	for _, offer := range offers {
		held = append(held, offer.Users)
	}
	mergeUsers(state.Map, base, held)
	each(b.state.Recalled, state.Recall)
	return state, nil
}

// Trouble says what is wrong and what the operator can do, while the controllers are lost.
func (b *Rebuilder) Trouble(now time.Time) error {
	_, _, err := b.survey(now, false)
	return fmt.Errorf("%w; %w", cmp.Or(b.state.Halted(), errLostFolders), cmp.Or(err, errors.New("they are rebuilding the map from the nodes")))
}

func (b *Rebuilder) survey(now time.Time, forced bool) (base *clustermap.Map, offers []*control.Offer, err error) {
	const cure = "start a controller on a folder that is up to date, or see `tallow recover`"
	if base = b.best; base == nil {
		return nil, nil, errors.New("no node has offered its copy of the map; start the nodes, or a controller on a folder that is up to date")
	}
	for _, name := range slices.Sorted(maps.Keys(b.offers)) {
		if offer := b.offers[name]; now.Sub(offer.at) < offerLife && (offer.Stamp.Version == 0 || offer.Stamp.Cluster == base.Cluster) {
			offers = append(offers, offer.Offer)
		}
	}
	// The nodes that took a later map from these controllers may be the ones that are missing.
	own := b.state.Map
	if own.Cluster == base.Cluster && own.Created() && b.state.Settled > base.Version && len(awaitedNodes(offers, own)) > 0 {
		base = own
	}
	awaited := awaitedNodes(offers, base, b.best, own)
	if len(awaited) == 0 {
		awaited = b.expected(base, offers)
	}
	switch {
	case forced:
	case broken.If("controllers a rebuild does not wait for every node", len(awaited) > 1, len(awaited) > 0):
		if len(awaited) > namesShown {
			awaited = append(awaited[:namesShown], fmt.Sprintf("and %d more", len(awaited)-namesShown))
		}
		err = fmt.Errorf("to rebuild the map they wait for %s; start those, or %s", strings.Join(awaited, ", "), cure)
	case !slices.Equal(base.Controllers, b.founding.Controllers):
		err = fmt.Errorf("the nodes' map comes from the controllers %s, which may still be running; correct --controllers, %s",
			strings.Join(base.Controllers, ","), cure)
	}
	return base, offers, err
}

// awaitedNodes does without no node that is down in base: the only other witness of its return may have lost its folder.
// The other maps may name nodes that base has never heard of.
func awaitedNodes(offers []*control.Offer, base *clustermap.Map, others ...*clustermap.Map) (names []string) {
	known := make(map[string]bool)
	for _, m := range append([]*clustermap.Map{base}, others...) {
		present := make(map[*clustermap.Node]bool)
		for _, offer := range offers {
			present[m.NodeNamed(offer.Registration.Name)] = true
		}
		for _, node := range m.Nodes {
			if m.Cluster == base.Cluster && !node.Removed && !present[node] && !known[node.Name] {
				names = append(names, node.Name)
			}
		}
		for _, node := range m.Nodes {
			known[node.Name] = true
		}
	}
	return names
}
