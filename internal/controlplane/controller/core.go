package controller

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/sys/host"
)

// TickInterval is the longest that a Core should go without a call of Advance.
const TickInterval = 10 * time.Millisecond

const defaultCompactAfter = 1024

// CoreConfig is all that a Core touches.
type CoreConfig struct {
	// Addresses lists the controllers by Seat.
	Addresses []string
	Seat      Seat
	// Stored is what Disk holds at the start.
	Stored Stored
	// Reached is the [Stored.Mark] that Disk is known to have had, or zero.
	Reached uint64
	// Recoveries are those that the marks show, and NoteRecoveries replaces them.
	Recoveries     clustermap.Recoveries
	NoteRecoveries func(clustermap.Recoveries)
	// Site is where Disk is.
	Site    host.Site
	Disk    Disk
	Network Network
	// Random must be seeded afresh at each start.
	Random *rand.Rand
	Logger *slog.Logger
	// CompactAfter is the number of entries between snapshots; zero picks a default.
	CompactAfter int
	// Policy applies while this controller leads; the zero value picks the default.
	Policy failover.Policy
	// Background is given to the director; see [failover.Director].
	Background func(work func())
	// CertificateExpires is when this controller's certificate does, in Unix seconds, or 0 without TLS.
	CertificateExpires int64
	// Zone is only reported.
	Zone string
}

// Core is one controller. Give it any number of events, then call Advance. It is
// not safe for concurrent use.
type Core struct {
	config CoreConfig
	now    time.Time
	err    error

	id     RaftID
	stored Stored
	// state is the group's, as applied. An outsider's is its whole log's, and is shown to no one.
	state  *failover.State
	group  *group  // nil for an outsider
	leader *leader // nil unless it leads and has applied all that its predecessors committed

	seats  []seatWatch
	pauses pauses
	sleep  sleep
	// notedFor is the map for which config.Recoveries was last brought up to date.
	notedFor     *clustermap.Map
	announced    Presence
	nextPresence time.Time
	refoundUntil time.Time
	obstacle     error // why it last declined to found a group

	links []*nodeLink // by ID
}

// NewCore starts a controller, as an outsider whatever its disk holds.
func NewCore(config CoreConfig, now time.Time) (*Core, error) {
	config.CompactAfter = cmp.Or(config.CompactAfter, defaultCompactAfter)
	config.Policy = cmp.Or(config.Policy, failover.DefaultPolicy())
	c := &Core{config: config, now: now, stored: config.Stored, seats: make([]seatWatch, len(config.Addresses))}
	c.becomeOutsider()
	return c, c.err
}

// Advance acts on the events so far and on the time. After an error, which means
// that the disk has failed or holds what this version cannot read, the Core is dead.
func (c *Core) Advance(now time.Time) error {
	c.now = now
	c.pauses.noteRun(now)
	c.noteSleep()
	if c.err == nil {
		c.err = c.state.Map.Level.CheckSupported()
	}
	if c.group != nil && c.err == nil {
		c.announce() // now, since the work may bring another pause
		c.group.tick()
		c.runGroup()
		c.leaveIfStranded()
		c.yieldIfOutranked()
	}
	if c.err == nil {
		c.announce()
		c.foundIfChosen()
	}
	return c.err
}

// runGroup goes round until Raft has nothing to do and the leader nothing to propose.
func (c *Core) runGroup() {
	for c.err == nil {
		c.group.work()
		c.noteRecoveries()
		if c.leader != nil {
			c.leader.publisher.publish()
			c.group.replaceRestarted()
			c.leader.propose()
		}
		if !c.group.raft.HasReady() {
			return
		}
	}
}

// FromMember takes a message from another controller.
func (c *Core) FromMember(now time.Time, m *Message) {
	c.now = now
	switch seat := m.From.seat(); {
	case c.err != nil || seat < 0 || int(seat) >= len(c.seats) || seat == c.config.Seat:
	case m.Detour != nil && m.Detour.To != c.config.Seat:
		if to := m.Detour.To; to >= 0 && int(to) < len(c.seats) {
			c.config.Network.ToMember(to, m)
		}
	case m.Relay != nil:
		c.hearRelay(m.Relay)
	case m.Presence != nil:
		c.hearPresence(m)
	case m.Invitation != nil:
		c.acceptInvitation(m.Group, m.Invitation)
	case c.group != nil && m.Group == c.group.id:
		c.group.step(m.Raft)
	}
}

// MemberHungUp says that the link from a controller has closed. It is only a hint, which speeds up an election.
func (c *Core) MemberHungUp(now time.Time, seat Seat) {
	c.now = now
	c.seats[seat].heard, c.seats[seat].heardDirectly = time.Time{}, time.Time{}
	if c.group != nil {
		c.group.hurryIfLeader(seat)
	}
}

// NodeConnected opens a link from a node.
func (c *Core) NodeConnected(now time.Time, id LinkID) {
	c.now = now
	c.openLink(id)
}

// openLink returns the link with this ID, which it makes if there is none.
func (c *Core) openLink(id LinkID) *nodeLink {
	i, found := c.findLink(id)
	if found {
		return c.links[i]
	}
	c.links = slices.Insert(c.links, i, &nodeLink{id: id, heardAt: c.now})
	if c.leader != nil {
		c.leader.publisher.wake()
	}
	return c.links[i]
}

// NodeHungUp closes a link from a node.
func (c *Core) NodeHungUp(id LinkID) {
	if i, found := c.findLink(id); found {
		if c.leader != nil {
			c.leader.director.HungUp(c.links[i].member)
		}
		c.links = slices.Delete(c.links, i, i+1)
	}
}

// FromNode takes a message on an open link, and keeps it.
func (c *Core) FromNode(now time.Time, id LinkID, m *NodeMessage) {
	c.now = now
	switch i, found := c.findLink(id); {
	case !found:
	case c.leader != nil:
		c.leader.fromNode(c.links[i], m)
	default:
		c.passToLeader(id, m)
	}
}

func (c *Core) findLink(id LinkID) (int, bool) {
	return slices.BinarySearchFunc(c.links, id, func(l *nodeLink, id LinkID) int { return cmp.Compare(l.id, id) })
}

// FromAdmin takes a request, which gets exactly one reply.
func (c *Core) FromAdmin(now time.Time, id LinkID, request *AdminRequest) {
	c.now = now
	if request.Refound {
		c.refoundUntil = now.Add(refoundPermit)
	}
	if c.leader != nil && request.Rebuild {
		c.leader.forcedUntil = now.Add(refoundPermit)
	}
	if c.leader != nil && request.AcceptClocks != nil {
		c.leader.keeper.Accept(request.AcceptClocks)
	}
	if c.leader != nil && request.Order != nil {
		c.leader.orders = append(c.leader.orders, pendingOrder{id, request})
		return
	}
	c.answerAdmin(id, request, nil)
}

func (c *Core) answerAdmin(id LinkID, request *AdminRequest, refusal error) {
	reply := &AdminReply{Seats: c.seatStatuses()}
	if c.leader != nil {
		reply.View = c.leader.view(request)
	}
	if c.obstacle != nil {
		reply.Obstacle = c.obstacle.Error()
	}
	if refusal != nil {
		reply.Refused = refusal.Error()
	}
	c.config.Network.ToAdmin(id, reply)
}

func (c *Core) statusOf(seat Seat) SeatStatus {
	status := SeatStatus{Address: c.config.Addresses[seat], Role: c.roleOf(seat), Zone: c.seats[seat].Zone, CertificateExpires: c.seats[seat].CertificateExpires}
	if seat == c.config.Seat {
		status.Zone, status.CertificateExpires = c.config.Zone, c.config.CertificateExpires
	}
	// While a vote is being swapped, a majority of the old voters is needed too, and the newcomer is none of them.
	if status.Role == Voter && c.leader != nil {
		if old := c.group.members.VotersOutgoing; len(old) > 0 && !slices.Contains(old, uint64(c.seats[seat].id)) {
			status.Role = Learner
		}
	}
	return status
}

// Role returns this controller's part in the group.
func (c *Core) Role() Role {
	switch {
	case c.group == nil:
		return Outsider
	case c.leader != nil:
		return Leader
	case slices.Contains(c.group.members.Learners, uint64(c.id)):
		return Learner
	}
	return Voter
}

// Map returns the newest map that this controller knows to be committed, or nil if it is not in a working group.
func (c *Core) Map() *clustermap.Map {
	if c.group == nil || !c.group.established {
		return nil
	}
	return c.state.Map
}

// save returns only once the write is durable.
func (c *Core) save(w Write) bool {
	if err := c.config.Disk.Save(w); err != nil {
		return c.ok(fmt.Errorf("write the controller's log: %w", err))
	}
	c.stored.Apply(w)
	c.config.Reached = 0 // the first write is a group's whole state
	return true
}

// ok reports whether err is nil. If not, the Core is dead, and Advance says why.
func (c *Core) ok(err error) bool {
	c.err = cmp.Or(c.err, err)
	return err == nil
}

func (c *Core) send(seat Seat, m Message) {
	m.From = c.id
	if c.group != nil {
		m.Group = c.group.id
	}
	c.config.Network.ToMember(seat, &m)
	c.sendAround(seat, m)
}
