package conn

import (
	"encoding/binary"
	"time"

	"github.com/cespare/xxhash/v2"

	"lanternfall.example/tallow/internal/front/resends"
)

// A resend may have only a part of its pipeline. Where that can be, each plain write gets a notice of its own at the hang-up.
// Those match more than the pipeline's notice does, so each kind is asked for only by the connections that could bring such a part.
// All are void once the pipeline has come again whole.

// A partKind sets such notices apart from those of other kinds.
type partKind byte

const (
	// unansweredPart is any write of a client that resends singly. Its next connection asks during its first second.
	unansweredPart partKind = iota
	// firstPart is a write with which a client of an unknown library would begin, if it resent only what is unanswered.
	// A connection asks for its first plain write.
	firstPart
	// laterPart is any write behind those. A connection asks once it has had a write refused as resent.
	laterPart
	// dividedPart is any write at a node. A cluster client divides its pipeline anew, so connections ask if partitions have just moved.
	dividedPart
	// partsToCome is for no one write. It holds up those who would ask, until the others have been posted.
	partsToCome
)

const (
	// mostKeptWrites bounds the writes of one pipeline that are remembered for this.
	mostKeptWrites = 4096
	// longestStaleRoutes is how long after a move a cluster client may send by its old routes, and resend by new ones.
	longestStaleRoutes = time.Minute
)

// A Tenant is a Handler whose partitions come and go, as a node's do.
type Tenant interface {
	// SinceMove returns the time since one last did.
	SinceMove() time.Duration
}

// keptWrites has the plain writes of a pipeline whose client does not resend singly.
type keptWrites struct {
	writes []keptWrite
	// replied counts the first of them, whose replies have been added to the output.
	replied int
}

type keptWrite struct {
	number, wording uint64
	repliedAt       time.Duration
}

func (k *keptWrites) noteReplied(number uint64, now time.Duration) {
	for ; k.replied < len(k.writes) && k.writes[k.replied].number <= number; k.replied++ {
		k.writes[k.replied].repliedAt = now
	}
}

// emptied keeps the memory of a short pipeline.
func (k *keptWrites) emptied() keptWrites {
	if cap(k.writes) > 16 {
		return keptWrites{}
	}
	return keptWrites{writes: k.writes[:0]}
}

func (c *Conn) movedWithin(span time.Duration) bool {
	tenant, isOne := c.handler.(Tenant)
	return isOne && tenant.SinceMove() < span
}

func (c *Conn) fingerprintOf(kind partKind, wording uint64) resends.Fingerprint {
	hash := xxhash.Sum64(binary.LittleEndian.AppendUint64([]byte{byte(kind)}, wording))
	return resends.Fingerprint{Lead: resends.LeadOf(hash, c.session.Pool()), Rest: xxhash.Sum64(nil), OnlyHolds: kind == partsToCome}
}

// keepWrite is told of each plain write of a client that does not resend singly, and reports whether it is a part that may have run.
func (op *Call) keepWrite(wording uint64) (isResent bool) {
	c, k := op.conn, &op.conn.trace.kept
	if !c.keepsWordings() {
		return false
	}
	if _, isNode := c.handler.(Tenant); len(k.writes) < mostKeptWrites && (isNode || !c.session.ResendsWholePipelines()) {
		k.writes = append(k.writes, keptWrite{number: op.Number, wording: wording})
	}
	return c.trace.consumed >= c.twin.doubtfulBytes &&
		(c.trace.followsMove && c.claimPart(dividedPart, wording) || c.isRefusingResend() && c.claimPart(laterPart, wording))
}

// claimPart uses up the notice of a write, and reports whether there was one. It does not wait.
func (c *Conn) claimPart(kind partKind, wording uint64) bool {
	part := resends.Arrival{Lead: c.fingerprintOf(kind, wording).Lead, Source: c.source(), Rest: func() []byte { return nil }, CannotWait: true}
	verdict, _ := c.worker.server.config.Resends.Judge(part)
	return verdict == resends.Resent
}

// postPart posts one of the pipeline's further notices. Each has a place of its own.
func (c *Conn) postPart(place int, state resends.State, kind partKind, wording uint64) {
	id := c.trace.slow.id
	c.post(resends.Notice{ID: id + 1 + uint64(place)<<8 + uint64(kind), Whole: id, State: state, Fingerprint: c.fingerprintOf(kind, wording), Bytes: 1}, nil)
}

// postParts goes with each notice of a pipeline whose client does not resend singly.
func (c *Conn) postParts(state resends.State) {
	t := &c.trace
	if _, isNode := c.handler.(Tenant); isNode && c.leftAt != 0 {
		for i := 0; state == resends.Left && i < len(t.kept.writes); i++ {
			c.postPart(i, state, dividedPart, t.kept.writes[i].wording)
		}
		c.postPart(0, state, partsToCome, 0)
	}
	if t.stoodStill && !c.session.ResendsWholePipelines() {
		c.postUnreadParts(state)
	}
}

// postUnreadParts is for a client that has had some of its replies. While it waits, only the next write has a notice.
func (c *Conn) postUnreadParts(state resends.State) {
	t, k := &c.trace, &c.trace.kept
	if t.leftOldReplies || c.leftInTime() {
		state = resends.Harmless
	}
	unread := k.replied
	for unread > 0 && k.writes[unread-1].repliedAt > t.stoodSince {
		unread--
	}
	if last := t.slow.firstPart - 1; last >= 0 && last != unread {
		c.postPart(last, resends.Harmless, firstPart, k.writes[last].wording)
	}
	if t.slow.firstPart = 0; unread == len(k.writes) || t.firstRepliedAt == 0 || t.firstRepliedAt > t.stoodSince {
		return
	}
	for i := unread + 1; state == resends.Left && i < len(k.writes); i++ {
		if c.postPart(i, state, laterPart, k.writes[i].wording); k.writes[i-1].repliedAt != 0 && k.writes[i-1].repliedAt < c.leftAt {
			c.postPart(i, state, firstPart, k.writes[i].wording)
		}
	}
	c.postPart(unread, state, firstPart, k.writes[unread].wording)
	t.slow.firstPart = unread + 1
}
