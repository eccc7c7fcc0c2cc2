// Package presence tells when a client was last known to be there. It does no I/O.
//
// A hang-up reaches a socket only behind all of its client's input, so a full socket is no sign that a client is there. Four things are:
//
//   - a socket that has had room for a round trip,
//   - a reply that left a round trip ago, since a client that has closed answers that with a reset,
//   - output that waits for the client, for the same reason,
//   - and more input than its kernel can have held, which shows that it was there when that began to come.
package presence

import "time"

const (
	// LeastWindow is less than any socket takes before TCP holds the sender back.
	LeastWindow = 16 << 10
	// RoundTrip is taken for that of any client.
	RoundTrip = 100 * time.Millisecond
	// LookAgain is the pause between two looks.
	LookAgain = 25 * time.Millisecond
	// enoughDryLooks stand for a socket with room, if its client never stops sending. They are counted, and not
	// timed, so that a slow machine takes longer to find out, and never gives up on a client for that.
	enoughDryLooks = 20
	// sendBuffer is taken for the most that a client's kernel holds for a socket. On Linux that is 4 MiB by default, and a program
	// may ask for 8 MiB. One that holds more hides a hang-up for another signLife for each sendBuffer.
	sendBuffer = 8<<20 + 256<<10
	// signLife is how long a bulk load is left unread after a sign, and so how long after a hang-up its old writes can still start.
	signLife = 200 * time.Millisecond
)

// Signs has what a connection has noticed of its client. Each is a time, or zero.
type Signs struct {
	// fullAt is when the socket last may have been full.
	fullAt time.Duration
	// readAt is that of the latest turn with input, in which so many bytes came.
	readAt    time.Duration
	readBytes int
	// repliedAt is that of some output, and provenAt that of earlier output which has drawn no reset.
	repliedAt, provenAt time.Duration
	// lookedAt is that of the latest look, if that has found nothing out. dryLooks counts those since the last sign
	// that have found the socket empty, of which the latest was at dryAt.
	lookedAt, dryAt time.Duration
	dryLooks        int
	// thereAt is that of the latest sign while the connection has been read ahead.
	thereAt time.Duration
	// countedAt is when so many bytes had reached the socket, while it is being read for a sign.
	countedAt time.Duration
	counted   uint64
}

// A Socket is how one stands at some time.
type Socket struct {
	Now time.Duration
	// Received counts the bytes that have been read, and Unread those that wait.
	Received uint64
	Unread   int
	// IsCongested says that output waits for the client.
	IsCongested bool
}

func (s Socket) arrived() uint64 { return s.Received + uint64(s.Unread) }

// NoteRead is told of all input.
func (s *Signs) NoteRead(now time.Duration, bytes int) {
	if s.readAt != now {
		s.readAt, s.readBytes = now, 0
	}
	if s.readBytes += bytes; s.readBytes >= LeastWindow {
		s.fullAt = now
	}
}

// NoteOutput is told of all output.
func (s *Signs) NoteOutput(now time.Duration) {
	if now-s.repliedAt >= RoundTrip {
		s.provenAt, s.repliedAt = s.repliedAt, now
	}
}

// HasJustReplied reports whether some output is about to be a sign.
func (s *Signs) HasJustReplied(now time.Duration) bool { return now-s.repliedAt < RoundTrip }

// SeenAt returns the time of the latest sign, or zero.
func (s *Signs) SeenAt(socket Socket) time.Duration {
	now := socket.Now
	if socket.Unread >= LeastWindow {
		s.fullAt = now
	}
	if s.countedAt != 0 && socket.arrived() > s.counted+sendBuffer {
		s.thereAt, s.countedAt = max(s.thereAt, s.countedAt), 0
	}
	switch {
	case s.fullAt == 0, now-s.fullAt >= RoundTrip, socket.IsCongested:
		return now
	case s.HasJustReplied(now):
		return max(s.thereAt, s.provenAt)
	}
	return max(s.thereAt, s.repliedAt)
}

// Look is SeenAt for a connection that needs to know. It is looking until EndLook.
func (s *Signs) Look(socket Socket) time.Duration {
	seenAt, now := s.SeenAt(socket), socket.Now
	if s.lookedAt = now; socket.Unread == 0 && now-s.dryAt >= LookAgain {
		s.dryAt, s.dryLooks = now, s.dryLooks+1
	}
	if s.dryLooks >= enoughDryLooks {
		return now
	}
	return seenAt
}

// EndLook follows one that has found a recent sign.
func (s *Signs) EndLook() { s.lookedAt, s.dryLooks = 0, 0 }

// HasLookedSince reports whether a look after some time has found nothing out.
func (s *Signs) HasLookedSince(at time.Duration) bool { return s.lookedAt != 0 && s.lookedAt > at }

// WantsMore reports whether a connection that has read so many bytes ahead should be read on. Past a sendBuffer, its client
// has been seen to send all the time, and would only fill the memory. It is then read only as far as it takes to see it again.
func (s *Signs) WantsMore(socket Socket, held int) bool {
	if s.thereAt = s.SeenAt(socket); held >= sendBuffer && socket.Now-s.thereAt < signLife {
		s.countedAt = 0
		return false
	}
	if s.countedAt == 0 {
		s.countedAt, s.counted = socket.Now, socket.arrived()
	}
	return true
}
