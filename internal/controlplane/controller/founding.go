package controller

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A process cannot tell whether its disk is the one that it left, so every start
// is an outsider: it has a new ID and no vote. It leaves its disk untouched until
// it is invited into a group, which happens in one of two ways.
//
// If a group still has a leader, that adds the outsider as a learner, invites
// it, and then swaps it for the old voter of its seat (membership.go).
//
// Otherwise every seat becomes an outsider, and the one with the highest log
// founds a new group from all of that log. This keeps every committed entry:
//
//  1. The founder waits until all seats have sent it the same roster. Each was an
//     outsider when it sent that, and knew of all the others. So there was a moment
//     when they all were outsiders: no group had a running member, and the disks
//     were as reported. A late report from an earlier process cannot fake this.
//  2. A committed entry was on a majority of disks, so it is on at least one of
//     them still, unless a majority of disks are old or empty. As in Raft's own
//     elections, the log with the highest (term, index) then has it.
//  3. The new group starts from the highest term reported, so its entries outrank
//     all earlier ones. Founding alone raises no log above the highest, so a
//     founding that is abandoned outranks nothing.
//  4. An ID enters one group at most, and a group does nothing without a majority,
//     so of two foundings that overlap only one can elect a leader.
//
// Nodes hear only what a leader has committed, so the map's version never goes back.
//
// If a majority of disks are old or empty after all, ranking.go keeps a good one from being
// overwritten, and the leader rebuilds the map from the nodes if none is at hand. The disks need
// not show that this is so, so the founder holds each partition until its nodes have had their say (R15).
const (
	presenceInterval = 100 * time.Millisecond
	absentAfter      = 5 * presenceInterval
	inviteInterval   = 2 * presenceInterval
	// A member with no leader gives up its vote after strandedAfter if the group
	// is plainly dead or has moved on, and after stuckAfter if it may only be slow.
	strandedAfter = time.Second
	stuckAfter    = 10 * time.Second
	// refoundPermit is how long an operator's permission to leave seats out lasts.
	refoundPermit = 5 * time.Second
)

// seatWatch is the latest word from another seat.
type seatWatch struct {
	Presence
	id, group     RaftID
	heard         time.Time
	heardDirectly time.Time
	invited       time.Time
	foreign       bool
}

func (c *Core) becomeOutsider() {
	c.stopLeading()
	c.group = nil
	c.id = RaftID(c.config.Random.Uint64()|1<<8)&^0xff | vacant(c.config.Seat)
	c.nextPresence = time.Time{}
	var err error
	if c.state, err = replay(c.stored); err != nil {
		c.ok(fmt.Errorf("read the controller's log: %w", err))
	}
}

// replay returns the state at the end of a log, committed or not.
func replay(stored Stored) (*failover.State, error) {
	state := failover.NewState()
	if stored.Snapshot.Index > 0 {
		var err error
		if state, err = decode[failover.State](stored.Snapshot.State); err != nil {
			return nil, err
		}
	}
	for _, entry := range stored.Entries {
		if len(entry.Command) == 0 {
			continue
		}
		command, err := decode[failover.Command](entry.Command)
		if err != nil {
			return nil, err
		}
		state.Apply(command)
	}
	return state, nil
}

// cluster is zero until the map has partitions. Until then the state may give way to any other.
func (c *Core) cluster() clustermap.ClusterID {
	if !c.state.Map.Created() {
		return 0
	}
	return c.state.Map.Cluster
}

func (c *Core) roleOf(seat Seat) Role {
	switch w := &c.seats[seat]; {
	case seat == c.config.Seat:
		return c.Role()
	case w.foreign || c.now.Sub(w.heard) > absentAfter:
		return Absent
	default:
		return w.Role
	}
}

// announce tells the other seats of this one, at once if there is news.
func (c *Core) announce() {
	presence := Presence{Cluster: c.cluster(), Role: c.Role(), Level: clustermap.NewestLevel, Hears: c.heardDirectly(), Zone: c.config.Zone, CertificateExpires: c.config.CertificateExpires}
	presence.Patience = c.pauses.patience()
	if c.group == nil {
		presence.Term, presence.Roster = c.stored.Term, c.roster()
	}
	same := presence.Role == c.announced.Role && presence.Hears == c.announced.Hears && slices.Equal(presence.Roster, c.announced.Roster)
	if same && c.now.Before(c.nextPresence) {
		return
	}
	if c.group == nil {
		presence.Folder = new(c.folder())
	}
	c.tellTime(&presence)
	c.announced, c.nextPresence = presence, c.now.Add(presenceInterval)
	for seat := range Seat(len(c.seats)) {
		if seat != c.config.Seat {
			announcement := presence
			c.send(seat, Message{Presence: &announcement})
		}
	}
}

func (c *Core) hearPresence(m *Message) {
	seat := m.From.seat()
	w := &c.seats[seat]
	if w.id != m.From {
		*w, c.nextPresence = seatWatch{id: m.From}, time.Time{}
	}
	foreign := m.Presence.Cluster != 0 && c.cluster() != 0 && m.Presence.Cluster != c.cluster()
	if foreign && !w.foreign {
		c.config.Logger.Error("ignoring a controller whose data folder is from another cluster", "address", c.config.Addresses[seat])
	}
	w.Presence, w.group, w.heard, w.foreign = *m.Presence, m.Group, c.now, foreign
	if c.group != nil && m.Group == c.group.id {
		c.hearTime(m.Presence)
	}
	if m.Detour == nil {
		w.heardDirectly = c.now
	}
	if c.leader != nil || c.group != nil && c.group.id == c.id {
		c.invite(seat)
	}
}

// everyoneCounted reports whether a founding could begin, once those present are outsiders.
func (c *Core) everyoneCounted() bool {
	present := 0
	for seat := range Seat(len(c.seats)) {
		if c.roleOf(seat) != Absent {
			present++
		}
	}
	return present == len(c.seats) || present > len(c.seats)/2 && (c.now.Before(c.refoundUntil) || broken.Rule("controllers a majority founds the group unasked"))
}

// roster returns the voters of the group that this outsider is ready to found, or nil.
func (c *Core) roster() []RaftID {
	if !c.everyoneCounted() {
		return nil
	}
	roster := make([]RaftID, len(c.seats))
	for seat := range Seat(len(c.seats)) {
		switch c.roleOf(seat) {
		case Absent:
			roster[seat] = vacant(seat)
		case Outsider:
			roster[seat] = c.seats[seat].id
		default:
			return nil
		}
	}
	roster[c.config.Seat] = c.id
	return roster
}

func (c *Core) foundIfChosen() {
	roster, last, term := c.announced.Roster, c.stored.last(), c.stored.Term
	if c.group != nil || roster == nil {
		return
	}
	members, folders := &raftpb.ConfState{}, make([]*Folder, len(roster))
	folders[c.config.Seat] = c.announced.Folder
	for _, id := range roster {
		members.Voters = append(members.Voters, uint64(id))
		if id == c.id || id == vacant(id.seat()) {
			continue
		}
		other := &c.seats[id.seat()]
		if !slices.Equal(other.Roster, roster) {
			return
		}
		term, folders[id.seat()] = max(term, other.Term), other.Folder
	}
	if broken.If("controllers any log may found the group", c.config.Seat != 0, bestSeat(folders) != c.config.Seat) {
		return
	}
	if err := c.checkSeating(folders); err != nil {
		if c.obstacle == nil {
			c.config.Logger.Error(err.Error())
		}
		c.obstacle = err
		return
	}
	if last.Index == 0 { // Raft's log must start from a snapshot
		last = LogPosition{Term: 1, Index: 1}
	}
	suspect := c.state.Map.Created() && c.mayLackHistory(folders)
	if suspect {
		c.config.Logger.Warn("most controllers' folders are empty, copied or missing, so each partition is held until its nodes have confirmed the map")
	}
	c.state.Doubt(suspect)
	c.recallRecoveries(folders)
	c.config.Logger.Info("founding the controllers' group", "map_version", c.state.Map.Version)
	if c.join(c.id, max(term, last.Term), raftSnapshot(last, members, encode(c.state))) {
		for seat := range Seat(len(c.seats)) {
			c.invite(seat)
		}
		c.group.electionAt = c.now
	}
}

// invite sends the state to a seat's outsider, if the group lists it. That the
// listing has been committed shows the state to be newer than the outsider's
// start, and so to hold every committed entry of the disk that it replaces.
func (c *Core) invite(seat Seat) {
	w := &c.seats[seat]
	if c.roleOf(seat) != Outsider || !c.group.lists(w.id) || c.now.Sub(w.invited) < inviteInterval {
		return
	}
	w.invited = c.now
	c.send(seat, Message{Invitation: &Invitation{To: w.id, Term: c.stored.Term, Snapshot: marshal(c.group.snapshot())}})
}

func (c *Core) acceptInvitation(group RaftID, invitation *Invitation) {
	snapshot := &raftpb.Snapshot{}
	if c.group == nil && invitation.To == c.id && c.ok(proto.Unmarshal(invitation.Snapshot, snapshot)) {
		c.join(group, max(invitation.Term, c.stored.Term), snapshot)
	}
}

// leaveIfStranded makes a leaderless member an outsider when that can help: when
// another leads without it, or everyone is there for a founding. It is as safe as a restart.
func (c *Core) leaveIfStranded() {
	g, fellows, otherLeads, fellowLeads := c.group, 1, false, false
	for seat := range Seat(len(c.seats)) {
		role, fellow := c.roleOf(seat), c.seats[seat].group == g.id
		if role == Voter && fellow {
			fellows++
		}
		otherLeads, fellowLeads = otherLeads || role == Leader, fellowLeads || role == Leader && fellow
	}
	// A member that has stalled, as in a slow sync, has heard nothing meanwhile.
	g.stranded, g.judgedAt = g.stranded+min(c.now.Sub(g.judgedAt), presenceInterval), c.now
	if c.now.Sub(g.leaderSeen) < electionTimeout || !otherLeads && !c.everyoneCounted() {
		g.stranded = 0
		return
	}
	patience := strandedAfter
	if fellowLeads || !otherLeads && fellows > len(c.seats)/2 {
		patience = stuckAfter
	}
	if g.stranded >= patience {
		c.config.Logger.Warn("leaving a controllers' group that has no leader, to join or found another")
		c.becomeOutsider()
	}
}
