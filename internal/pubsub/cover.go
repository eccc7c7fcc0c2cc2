package pubsub

import (
	"errors"
	"math"
	"slices"
	"time"
)

// ErrMayHaveMissed ends an inbox that may lack a message which was published.
var ErrMayHaveMissed = errors.New("it may have missed messages")

// A group is a relay's topics that have the same hubs. The hubs themselves say which those are.
// It is covered for as long as no majority of a set can take a message unheard. After that its subscribers are ended.
type group struct {
	id        groupID
	audiences map[Topic]*audience
	seats     map[string]*seat
	// coveredAt is never while it has no subscriber that is confirmed.
	coveredAt instant
	// doubt runs while it hears only half of a set. That half may be cut off, and not know of the next set.
	doubt *time.Timer
	// isWatched says that Relay.watchSets is running.
	isWatched bool
	// former has the sets that have ended since some link was last proven.
	former []formerSet
}

type formerSet struct {
	members set
	endedAt instant
}

// A seat is a group's place at one hub, to which all of its topics have been sent.
type seat struct {
	link *uplink
	// The hub has them once it has answered so many requests, which it did at takenAt.
	requests int
	takenAt  instant
	// laggedAt is when the hub last brought a copy too late for it to be of use.
	laggedAt instant
	view
}

// heard counts the hubs of a set that have the group, and meet a condition.
func (g *group) heard(hubs set, holds func(*seat) bool) int {
	return hubs.count(func(address string) bool {
		s := g.seats[address]
		return s != nil && s.takenAt != never && holds(s)
	})
}

func anySeat(*seat) bool { return true }

// hasMajority reports whether most of each set are heard. A set that nobody has named would need all of its hubs to be unheard.
func (g *group) hasMajority(holds func(*seat) bool) bool {
	smallest, unheard := math.MaxInt, 0
	for _, s := range g.seats {
		if g.id == allPatterns {
			unheard = max(unheard, len(s.hubs)-g.heard(s.hubs, holds))
		}
		for _, members := range s.sets {
			if smallest = min(smallest, len(members)); g.heard(members, holds) < members.majority() {
				return false
			}
		}
	}
	return smallest != math.MaxInt && unheard < smallest
}

// mayHaveMissed reports whether most of one of some sets have been unheard at any time since an instant.
func (g *group) mayHaveMissed(sets []set, since instant) bool {
	isUnbroken := func(s *seat) bool { return max(s.takenAt, s.laggedAt) <= max(since, g.coveredAt) }
	return slices.ContainsFunc(sets, func(members set) bool { return len(members)-g.heard(members, isUnbroken) >= members.majority() })
}

// connect subscribes a group at every hub that any of its hubs names. So it leaves one only once that knows that it is none.
// The routes count only while the group is not covered.
func (r *Relay) connect(g *group) {
	wanted := map[string]bool{}
	want := func(hubs set) {
		for _, address := range hubs {
			wanted[address] = true
		}
	}
	if g.coveredAt == never {
		want(r.guess(g.id.guideSlot()))
	}
	for _, s := range g.seats {
		want(s.hubs)
		for _, members := range s.sets {
			want(members)
		}
	}
	for address, s := range g.seats {
		if !wanted[address] {
			r.detach(g, s.link)
		}
	}
	for address := range wanted {
		if g.seats[address] == nil {
			r.attach(g, r.uplinkTo(address))
		}
	}
}

func (r *Relay) attach(g *group, l *uplink) {
	s := &seat{link: l, takenAt: never}
	if g.seats[l.address], l.groups[g] = s, true; !l.isLive() {
		return
	}
	for _, a := range g.audiences {
		r.announce(l, a, len(a.terms))
	}
	l.probe(func(lost error) {
		if lost != nil || !l.isLive() {
			return
		}
		if s.takenAt = r.now(); g.coveredAt != never {
			for _, other := range g.seats { // this hub can stand in for those that are proven after now
				other.link.probeSoon()
			}
		}
	})
	s.requests = l.asked()
}

func (r *Relay) detach(g *group, l *uplink) {
	delete(g.seats, l.address)
	if delete(l.groups, g); l.isLive() {
		for _, a := range g.audiences {
			r.announce(l, a, 0)
		}
	}
}

// vacate follows the end of a seat's link, which may have been dead ever since it was last proven.
func (r *Relay) vacate(g *group, s *seat) {
	if s.takenAt == never && s.sets == nil {
		return
	}
	s.takenAt = never
	sets := g.setsWith(s.link.address)
	for _, f := range g.former {
		if f.endedAt > s.link.provenAt && slices.Contains(f.members, s.link.address) {
			sets = append(sets, f.members)
		}
	}
	s.view = view{}
	r.checkCover(g, sets, s.link.provenAt)
}

func (g *group) setsWith(address string) (sets []set) {
	for _, s := range g.seats {
		for _, members := range s.sets {
			if slices.Contains(members, address) {
				sets = append(sets, members)
			}
		}
	}
	return sets
}

// noteLag counts a hub as unheard since the time of a message whose copy had to be dropped. The others must then have brought it.
func (r *Relay) noteLag(g *group, from *uplink, since instant) {
	if s := g.seats[from.address]; s != nil {
		s.laggedAt = r.now()
		r.checkCover(g, g.setsWith(from.address), since)
	}
}

func (r *Relay) takeView(from *uplink, id groupID, v view) {
	if g := r.groups[id]; from.groups[g] && from.isLive() {
		g.replaceView(g.seats[from.address], v, r.now())
		r.connect(g)
		r.checkCover(g, v.sets, r.now())
	}
}

func (g *group) replaceView(s *seat, v view, now instant) {
	g.former = slices.DeleteFunc(g.former, func(f formerSet) bool {
		return g.heard(f.members, func(s *seat) bool { return s.link.provenAt < f.endedAt }) == 0
	})
	for _, members := range s.sets {
		if !slices.ContainsFunc(v.sets, func(other set) bool { return slices.Equal(other, members) }) {
			g.former = append(g.former, formerSet{members, now})
			g.prove(members)
		}
	}
	s.view = v
}

func (g *group) prove(hubs set) {
	for _, address := range hubs {
		if s := g.seats[address]; s != nil {
			s.link.probeSoon()
		}
	}
}

func (r *Relay) checkCover(g *group, sets []set, since instant) {
	switch {
	case g.coveredAt == never:
	case g.mayHaveMissed(sets, since):
		r.uncover(g)
	case g.doubt == nil && !g.hasMajority(anySeat):
		g.doubt = r.after(patience, func() {
			if g.doubt = nil; !g.hasMajority(anySeat) {
				r.uncover(g)
			}
		})
	}
	r.watchIfIncomplete(g)
}

func (r *Relay) uncover(g *group) {
	g.coveredAt = never
	for _, a := range g.audiences {
		r.expel(a, ErrMayHaveMissed, term.isConfirmed)
	}
}
