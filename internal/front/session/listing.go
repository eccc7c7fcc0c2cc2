package session

import (
	"cmp"
	"fmt"
	"time"

	"lanternfall.example/tallow/internal/proto/resp"
)

// Activity is what only a session's connection knows.
type Activity struct {
	Idle                              time.Duration
	Commands                          uint64
	Channels, Patterns, ShardChannels int
	Blocked                           bool
	// These count the bytes held for requests that have not run, for output that waits, and for commands under way.
	InputBytes, OutputBytes, CallBytes int
	Received, Sent                     uint64
}

// A Listing is a session at one moment, as CLIENT LIST shows it.
type Listing struct {
	Activity
	ID uint64

	remoteAddr, localAddr               string
	name, user, library, libraryVersion string
	command                             string // the latest, with its subcommand
	age                                 time.Duration
	protocol                            resp.Protocol
	readOnly                            bool
	queued, queuedBytes                 int // queued is -1 outside a block
}

// Listing describes the session.
func (s *Session) Listing() Listing {
	l := Listing{
		ID: s.id, remoteAddr: s.remoteAddr, localAddr: s.localAddr, name: s.name, user: s.userName, library: s.library, libraryVersion: s.libraryVersion,
		command: s.latest.String(), age: time.Since(s.opened), protocol: s.protocol, readOnly: s.readOnly, queuedBytes: s.Transaction.Bytes(),
	}
	if t := &s.Transaction; !t.open {
		l.queued = -1
	} else if t.block != nil {
		l.queued = t.block.Len()
	}
	if s.Connection != nil {
		l.Activity = s.Connection.Activity()
	}
	return l
}

func (l *Listing) subscribes() bool { return l.Channels+l.Patterns+l.ShardChannels > 0 }

func (l *Listing) flags() (flags string) {
	for _, flag := range []struct {
		letter string
		holds  bool
	}{{"P", l.subscribes()}, {"x", l.queued >= 0}, {"b", l.Blocked}, {"r", l.readOnly}} {
		if flag.holds {
			flags += flag.letter
		}
	}
	return cmp.Or(flags, "N")
}

// Append appends a line, with fields in Valkey's order.
func (l Listing) Append(dst []byte) []byte {
	return fmt.Appendf(dst, "id=%d addr=%s laddr=%s name=%s age=%d idle=%d flags=%s db=0 sub=%d psub=%d ssub=%d multi=%d "+
		"qbuf=%d multi-mem=%d omem=%d tot-mem=%d cmd=%s user=%s redir=-1 resp=%d lib-name=%s lib-ver=%s tot-net-in=%d tot-net-out=%d tot-cmds=%d\n",
		l.ID, l.remoteAddr, l.localAddr, l.name, l.age/time.Second, l.Idle/time.Second, l.flags(), l.Channels, l.Patterns, l.ShardChannels, l.queued,
		l.InputBytes, l.queuedBytes, l.OutputBytes, l.InputBytes+l.queuedBytes+l.OutputBytes+l.CallBytes, cmp.Or(l.command, "NULL"),
		l.user, l.protocol, l.library, l.libraryVersion, l.Received, l.Sent, l.Commands)
}
