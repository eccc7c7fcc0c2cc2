package driver

import (
	"math/rand/v2"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/proto/resp"
)

// A backup's read takes two more hops than the primary's, so it pays only when the primary is short of threads or
// network. The client goes by what it sees: once the reads of its hottest partition are slow, it
// tries a few at one backup, and sends more there for as long as those are quicker. They stay linearizable.

const (
	// slowRead is the primary's median from which a backup is tried.
	slowRead = 2 * time.Millisecond
	// A partition is hot once it has had 32 reads beyond a hotDivisor-th of all. A game server reads much besides its board.
	// The lead counts in hotDivisor-ths of a read, and twice hotLead is remembered.
	hotDivisor = 8
	hotLead    = 32 * hotDivisor
	// The backup's share is counted in so many parts. The primary keeps some, so that its median stays known.
	shareParts, firstShare, mostShare = 32, 2, 28
	// These are the pauses after a backup was no quicker, and after it failed.
	trialPause, failurePause = time.Second, 3 * time.Second
	// Reads within sentTogether go to one node, since a second packet costs more than a read.
	sentTogether = 50 * time.Microsecond
)

// backupStream names the queues of the reads of no stream that go to a backup.
const backupStream = stepStream - 1

// A readSplit divides a client's reads of one partition. It is guarded by Client.mu.
type readSplit struct {
	partition, lead int
	atPrimary       time.Duration // the median time of a read
	share           int
	choice          int // picks the backup
	pausedUntil     instant
	lot             int // the part that the latest reads have drawn
	drawnAt         instant
}

func (r *request) suitsBackup() bool {
	return r.access == readsKey && r.commands == 1 && !r.bulk && !r.feedsCopy
}

// draw reports whether a request is to go to the backup.
func (s *readSplit) draw(r *request, partition int) bool {
	if s.share == 0 || partition != s.partition || !r.suitsBackup() {
		return false
	}
	if (r.submitted - s.drawnAt).Abs() >= sentTogether {
		s.lot, s.drawnAt = rand.N(shareParts), r.submitted
	}
	return s.lot < s.share
}

// note takes the time of a read. It finds the hot partition by Boyer and Moore's vote, weighted for the candidate.
func (s *readSplit) note(partition int, atBackup bool, took time.Duration, now instant) {
	switch {
	case partition == s.partition:
		s.lead = min(s.lead+hotDivisor-1, 2*hotLead)
	case s.lead == 0:
		*s = readSplit{partition: partition, lead: rand.N(hotDivisor)} // by chance, so that no rhythm of reads keeps the hot one out
	default:
		s.lead--
		return
	}
	isStrained := s.lead >= hotLead && s.atPrimary > slowRead
	switch {
	case !atBackup:
		step := s.atPrimary/8 + slowRead/64
		s.atPrimary = min(max(took, s.atPrimary-step), s.atPrimary+step)
		if isStrained && s.share == 0 && now >= s.pausedUntil {
			s.share, s.choice = firstShare, rand.Int()
		}
	case s.share == 0:
	case isStrained && took < s.atPrimary:
		s.share = min(s.share+1, mostShare)
	default:
		s.share, s.pausedUntil = s.share-1, now+trialPause
	}
}

func (s *readSplit) giveUp(now instant) { s.share, s.pausedUntil = 0, now+failurePause }

func (q *partitionQueue) noteRead(r *request, now instant) {
	if c := q.client; r.suitsBackup() && q.failures == 0 && !q.conn.edge && !c.options.RedisCluster {
		c.reads.note(q.partition, q.atBackup, now-r.attempt.sentAt, now)
	}
}

// chooseConn returns the connection for a run that begins with r.
func (q *partitionQueue) chooseConn(r *request) *conn {
	c := q.client
	q.atBackup, q.edgesIn = false, c.edges.edition
	if edge := c.edges.edgeFor(r); edge != "" {
		return c.connToEdge(edge, r)
	}
	wanted := q.key == keyOfQueue(backupStream, q.partition) && c.reads.share > 0 || q.key.isOfStream() && c.reads.draw(r, q.partition)
	address := c.router.primary(q.partition)
	if wanted && q.failures == 0 {
		replicas := c.router.routes.replicas(q.partition)
		backups := slices.DeleteFunc(replicas[1:], func(other string) bool { return other == "" || other == address })
		if q.atBackup = len(backups) > 0; q.atBackup {
			address = backups[c.reads.choice%len(backups)]
		}
	}
	chosen := c.connFor(address, connKind{bulk: r.bulk})
	if q.atBackup && !chosen.readOnly {
		chosen.readOnly = true
		chosen.ask(resp.AppendCommand(nil, "READONLY"), ignoreReply)
	}
	return chosen
}
