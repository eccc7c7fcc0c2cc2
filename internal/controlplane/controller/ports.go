package controller

import (
	"cmp"
	"slices"

	"lanternfall.example/tallow/internal/sys/host"
)

// Seat is a controller's place in the sorted list of their addresses.
type Seat int

// RaftID names one stay of one process in one group: random bits, then the seat
// plus one in the low byte. Raft assumes that a member forgets nothing, so an ID
// is never used again after a restart.
type RaftID uint64

// maxSeats is more than any group needs, and fits in a RaftID.
const maxSeats = 9

func (id RaftID) seat() Seat { return Seat(id&0xff) - 1 }

// vacant is an ID that no process has. It holds the vote of a seat that was left out of a founding.
func vacant(seat Seat) RaftID { return RaftID(seat + 1) }

// LinkID names a connection from a node, or one request from an admin command.
type LinkID uint64

// Network carries a Core's messages. It must not block or call back. It may
// lose, delay, repeat or reorder them, and may keep them, since they never change.
type Network interface {
	ToMember(Seat, *Message)
	ToNodes([]LinkID, *Notice)
	ToAdmin(LinkID, *AdminReply)
}

// Disk keeps a Core's log.
type Disk interface {
	// Save makes the change that [Stored.Apply] describes, atomically and durably.
	Save(Write) error
}

// LogPosition names an entry of the controllers' log. Terms go on rising when
// the group is founded again, so positions from different groups compare.
type LogPosition struct{ Term, Index uint64 }

func (p LogPosition) compare(q LogPosition) int {
	return cmp.Or(cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index))
}

// Entry holds an encoded failover.Command, or nothing if it was Raft's own.
type Entry struct {
	LogPosition
	Command []byte
}

// Snapshot holds an encoded failover.State.
type Snapshot struct {
	LogPosition
	State []byte
}

// Seating is a controller's place among the others.
type Seating struct {
	// Controllers lists their addresses by Seat.
	Controllers []string
	Seat        Seat
	// Site is where its folder was. It is zero in a greeting, and below release 0.3.
	Site host.Site `cbor:",omitzero"`
}

// Stored is what a disk holds. It has no vote and no membership, because a
// restarted process never resumes its old part in Raft.
type Stored struct {
	Term     uint64
	Snapshot Snapshot
	Entries  []Entry // those after Snapshot
	// Seating is that of the last group joined. Release 0.1 kept none.
	Seating Seating
}

// Write is a change to a disk.
type Write struct {
	Term uint64
	// Snapshot, if set, replaces the old one and all entries.
	Snapshot *Snapshot
	// Entries replace any at or after the first of them.
	Entries []Entry
	// Seating, if set, replaces the old one.
	Seating *Seating
	// KeepCopy asks for a copy of the disk as it was to be left for the operator.
	KeepCopy bool
}

// Apply makes a change. Copies of s taken earlier stay as they were.
func (s *Stored) Apply(w Write) {
	s.Term = w.Term
	if w.Seating != nil {
		s.Seating = *w.Seating
	}
	if w.Snapshot != nil {
		s.Snapshot, s.Entries = *w.Snapshot, nil
	}
	if len(w.Entries) > 0 {
		s.Entries = slices.Concat(s.Entries[:w.Entries[0].Index-s.Snapshot.Index-1], w.Entries)
	}
}

func (s *Stored) last() LogPosition {
	if len(s.Entries) == 0 {
		return s.Snapshot.LogPosition
	}
	return s.Entries[len(s.Entries)-1].LogPosition
}
