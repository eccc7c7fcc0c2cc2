package controller

import (
	"maps"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/base/broken"
)

// No one cut link may keep a node from the leader, or two controllers from each other.
// So every controller passes messages on for those that cannot reach each other.
//
// A node that has lost touch with the leader sends to all controllers (attachment.go). They pass
// that on, and the leader answers the same way. A controller that another does not hear sends
// through a third as well. Either stops by itself once the direct link works again.

// relayedLinkSilence is how long the leader goes on using a relayed link on which nothing has come.
const relayedLinkSilence = time.Second

// Relay is what passes between the leader and some of another controller's links from nodes.
type Relay struct {
	// Via is the process that holds the links, since the next one will number its own alike.
	Via      RaftID
	Links    []LinkID
	FromNode *NodeMessage
	ToNodes  *Notice
}

// A relayed link's ID has the relaying seat above the ID that the link has there.
const relayShift = 56

func relayedID(via RaftID, id LinkID) LinkID { return LinkID(via.seat()+1)<<relayShift | id }

// passToLeader passes a node's message on, if another controller leads.
func (c *Core) passToLeader(id LinkID, m *NodeMessage) {
	if broken.Rule("cut no controller passes a node's messages on") {
		return
	}
	for seat := range Seat(len(c.seats)) {
		if seat != c.config.Seat && c.roleOf(seat) == Leader {
			c.send(seat, Message{Relay: &Relay{Via: c.id, Links: []LinkID{id}, FromNode: m}})
		}
	}
}

func (c *Core) hearRelay(r *Relay) {
	if r.ToNodes != nil && r.Via == c.id {
		c.config.Network.ToNodes(slices.DeleteFunc(slices.Clone(r.Links), c.hasClosed), r.ToNodes)
	}
	if r.FromNode == nil || c.leader == nil || c.roleOf(r.Via.seat()) == Absent {
		return
	}
	for _, id := range r.Links {
		link := c.openLink(relayedID(r.Via, id))
		if link.via != r.Via {
			*link = nodeLink{id: link.id, via: r.Via}
		}
		c.leader.fromNode(link, r.FromNode)
	}
}

func (c *Core) hasClosed(id LinkID) bool {
	_, open := c.findLink(id)
	return !open
}

// closeQuietRelays forgets the relayed links of nodes that are in touch again, or gone.
func (c *Core) closeQuietRelays() {
	c.links = slices.DeleteFunc(c.links, func(link *nodeLink) bool {
		return link.via != 0 && c.now.Sub(link.heardAt) > relayedLinkSilence
	})
}

// toNodes sends a notice on each link by its own route. Links with the same route share one copy.
func (c *Core) toNodes(links []*nodeLink, notice *Notice) {
	var heard, unheard []LinkID
	relayed := make(map[RaftID][]LinkID)
	for _, link := range links {
		switch {
		case link.via != 0:
			relayed[link.via] = append(relayed[link.via], link.id&(1<<relayShift-1))
		case c.now.Sub(link.heardAt) > outOfTouchAfter && !broken.Rule("cut a node that hears the leader takes itself for heard"):
			unheard = append(unheard, link.id)
		default:
			heard = append(heard, link.id)
		}
	}
	if len(heard) > 0 {
		c.config.Network.ToNodes(heard, notice)
	}
	if len(heard) == len(links) {
		return
	}
	oneWay := *notice
	oneWay.NoWayBack = true
	if len(unheard) > 0 {
		c.config.Network.ToNodes(unheard, &oneWay)
	}
	for _, via := range slices.Sorted(maps.Keys(relayed)) {
		c.send(via.seat(), Message{Relay: &Relay{Via: via, Links: relayed[via], ToNodes: &oneWay}})
	}
}

// seatSet has a bit for each seat.
type seatSet uint16

func (s seatSet) has(seat Seat) bool { return s&(1<<seat) != 0 }

// heardDirectly returns the seats whose own links to this controller work.
func (c *Core) heardDirectly() (seats seatSet) {
	for seat := range c.seats {
		if c.now.Sub(c.seats[seat].heardDirectly) <= absentAfter {
			seats |= 1 << seat
		}
	}
	return seats
}

// hears reports whether listener has said lately that its link from speaker works.
func (c *Core) hears(listener, speaker Seat) bool {
	return listener != c.config.Seat && c.roleOf(listener) != Absent && c.seats[listener].Hears.has(speaker)
}

// sendAround sends a second copy through a controller that is in touch with both, if the direct link is in doubt.
func (c *Core) sendAround(to Seat, m Message) {
	if broken.Rule("cut no controller passes another's messages on") {
		return
	}
	if c.hears(to, c.config.Seat) {
		return
	}
	for via := range Seat(len(c.seats)) {
		if via != to && c.hears(via, c.config.Seat) && c.hears(via, to) {
			m.Detour = &Detour{To: to}
			c.config.Network.ToMember(via, &m)
			return
		}
	}
}
