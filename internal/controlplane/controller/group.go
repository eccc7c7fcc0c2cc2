package controller

import (
	"fmt"
	"io"
	"log"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"lanternfall.example/tallow/internal/controlplane/failover"
)

// group is this process's membership of one Raft group.
type group struct {
	core    *Core
	id      RaftID
	raft    *raft.RawNode
	log     *raft.MemoryStorage
	members *raftpb.ConfState
	applied LogPosition
	// established says that the group has committed something, and with it the state it was founded on.
	established   bool
	reconfiguring bool
	timers
}

// raftStorage makes a snapshot only when Raft needs to send one.
type raftStorage struct {
	*raft.MemoryStorage
	group *group
}

func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) { return s.group.snapshot(), nil }

// join enters a group, and only now replaces what the disk held.
func (c *Core) join(id RaftID, term uint64, snapshot *raftpb.Snapshot) bool {
	g := &group{core: c, id: id, log: raft.NewMemoryStorage()}
	old := c.state
	if !g.restore(snapshot) {
		return false
	}
	write := Write{Term: term, Snapshot: storedSnapshot(snapshot), Seating: &Seating{c.config.Addresses, c.config.Seat, c.config.Site}}
	write.KeepCopy = old.Map.Created() && !c.state.Map.History().Contains(old.Map.History().StampAt(old.Settled))
	if write.KeepCopy {
		c.config.Logger.Warn("this folder has history that the group does not share, so a copy of its file is kept", "map_version", old.Map.Version)
	}
	if !c.save(write) || !c.ok(g.log.SetHardState(&raftpb.HardState{Term: &term, Commit: new(g.applied.Index)})) {
		return false
	}
	var err error
	g.raft, err = raft.NewRawNode(&raft.Config{
		ID: uint64(c.id), Storage: raftStorage{g.log, g}, Applied: g.applied.Index,
		HeartbeatTick: 1, ElectionTick: quorumCheckBeats, CheckQuorum: true, PreVote: true,
		MaxSizePerMsg: 1 << 20, MaxInflightMsgs: 64, DisableProposalForwarding: true,
		Logger: quietRaft,
	})
	if !c.ok(err) {
		return false
	}
	c.group, c.obstacle, g.judgedAt, g.leaderTerm = g, nil, c.now, term
	g.postponeElection()
	return true
}

func (g *group) restore(snapshot *raftpb.Snapshot) bool {
	state, err := decode[failover.State](snapshot.GetData())
	if !g.core.ok(err) || !g.core.ok(g.log.ApplySnapshot(snapshot)) {
		return false
	}
	g.core.state, g.applied = state, storedSnapshot(snapshot).LogPosition
	g.members = snapshot.GetMetadata().GetConfState()
	return true
}

func (g *group) snapshot() *raftpb.Snapshot {
	return raftSnapshot(g.applied, g.members, encode(g.core.state))
}

func (g *group) step(encoded []byte) {
	m := &raftpb.Message{}
	// Raft refuses only what it has no use for, such as a reply from a member since removed.
	if proto.Unmarshal(encoded, m) != nil || RaftID(m.GetTo()) != g.core.id || g.raft.Step(m) != nil {
		return
	}
	if fromLeader(m) && g.raft.BasicStatus().Lead == m.GetFrom() {
		g.sawLeader()
	}
}

func fromLeader(m *raftpb.Message) bool {
	return m.GetType() == raftpb.MsgApp || m.GetType() == raftpb.MsgHeartbeat || m.GetType() == raftpb.MsgSnap
}

// work saves, sends and applies whatever Raft has ready.
func (g *group) work() {
	c := g.core
	if c.leader != nil && !g.leads(c.leader.term) {
		c.stopLeading()
	}
	if !g.raft.HasReady() {
		return
	}
	ready := g.raft.Ready()
	// A leader's entries may leave before its own disk has them, so that the disks
	// sync side by side. Its own copy counts only at Advance, below.
	early := func(m *raftpb.Message) bool { return fromLeader(m) && m.GetTerm() == c.stored.Term }
	g.send(ready.Messages, early)
	late := slices.DeleteFunc(slices.Clone(ready.Messages), early)
	if !g.save(ready) {
		return
	}
	g.send(late, func(*raftpb.Message) bool { return true })
	for _, entry := range ready.CommittedEntries {
		if !g.apply(entry) {
			return
		}
	}
	g.raft.Advance(ready)
	for _, m := range ready.Messages {
		if m.GetType() == raftpb.MsgSnap { // if it is lost, the next probe finds that out
			g.raft.ReportSnapshot(m.GetTo(), raft.SnapshotFinish)
		}
	}
	if c.leader == nil && g.leads(g.applied.Term) {
		c.startLeading(g.applied.Term)
	}
	g.compact()
}

func (g *group) leads(term uint64) bool {
	status := g.raft.BasicStatus()
	return status.RaftState == raft.StateLeader && status.GetTerm() == term
}

func (g *group) send(messages []*raftpb.Message, selected func(*raftpb.Message) bool) {
	for _, m := range messages {
		if !selected(m) {
			continue
		}
		if m.GetType() == raftpb.MsgVoteResp && !m.GetReject() {
			g.postponeElection()
		}
		g.core.send(RaftID(m.GetTo()).seat(), Message{Raft: marshal(m)})
	}
}

func (g *group) save(ready raft.Ready) bool {
	c := g.core
	write := Write{Term: max(c.stored.Term, ready.GetTerm())}
	if !raft.IsEmptySnap(ready.Snapshot) {
		if !g.restore(ready.Snapshot) {
			return false
		}
		write.Snapshot = storedSnapshot(ready.Snapshot)
	}
	for _, entry := range ready.Entries {
		write.Entries = append(write.Entries, storedEntry(entry))
	}
	if write.Term == c.stored.Term && write.Snapshot == nil && len(write.Entries) == 0 {
		return true
	}
	return c.save(write) && c.ok(g.log.Append(ready.Entries))
}

func (g *group) apply(entry *raftpb.Entry) bool {
	c := g.core
	if entry.GetType() == raftpb.EntryConfChangeV2 {
		change := &raftpb.ConfChangeV2{}
		if !c.ok(proto.Unmarshal(entry.GetData(), change)) {
			return false
		}
		g.members, g.reconfiguring = g.raft.ApplyConfChange(change), false
	} else if len(entry.GetData()) > 0 {
		command, err := decode[failover.Command](entry.GetData())
		if !c.ok(err) {
			return false
		}
		before := c.state.Map
		if outcome := c.state.Apply(command); c.leader != nil {
			c.leader.applied(before, outcome)
		}
	}
	g.applied, g.established = storedEntry(entry).LogPosition, true
	return true
}

// compact replaces the applied entries on disk with a snapshot. Memory keeps
// those since the snapshot before, for a follower that is a little behind.
func (g *group) compact() {
	c := g.core
	previous := c.stored.Snapshot.Index
	if g.applied.Index < previous+uint64(c.config.CompactAfter) {
		return
	}
	c.save(Write{
		Term:     c.stored.Term,
		Snapshot: &Snapshot{LogPosition: g.applied, State: encode(c.state)},
		Entries:  c.stored.Entries[g.applied.Index-previous:],
	})
	_ = g.log.Compact(previous) // fails only if there is nothing before it
}

func storedEntry(entry *raftpb.Entry) Entry {
	stored := Entry{LogPosition: LogPosition{Term: entry.GetTerm(), Index: entry.GetIndex()}}
	if entry.GetType() == raftpb.EntryNormal {
		stored.Command = entry.GetData()
	}
	return stored
}

func storedSnapshot(snapshot *raftpb.Snapshot) *Snapshot {
	at := snapshot.GetMetadata()
	return &Snapshot{LogPosition: LogPosition{Term: at.GetTerm(), Index: at.GetIndex()}, State: snapshot.GetData()}
}

func raftSnapshot(at LogPosition, members *raftpb.ConfState, state []byte) *raftpb.Snapshot {
	return &raftpb.Snapshot{
		Data:     state,
		Metadata: &raftpb.SnapshotMetadata{Term: &at.Term, Index: &at.Index, ConfState: proto.CloneOf(members)},
	}
}

func marshal(message proto.Message) []byte {
	data, err := proto.Marshal(message)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", message, err))
	}
	return data
}

// quietRaft drops Raft's running commentary. Its panics still carry their messages.
var quietRaft = &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}
