package engine

import (
	"lanternfall.example/tallow/internal/data/changes"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

const errMarkOutOfReach command.Error = "ERR a copy at this version might not be able to follow the key to this mark"

// markLeadMilliseconds is longer than an entry takes to commit.
const markLeadMilliseconds = 10_000

// isMarkInReach reports whether the changes from a mark's cursor to its place in the log will be known. See serve/marks.go.
func isMarkInReach(c *call.Call, p *values.Partition, now int64) bool {
	mark := &c.Commands[0]
	cursor, err := changes.ParseCursor(mark.Args[2], mark.Args[3])
	summary, _ := p.Summarize(mark.Key)
	lock := p.Blocks().LockOn(mark.Key)
	mayExpire := summary.ExpiresAt != 0 && summary.ExpiresAt < now+markLeadMilliseconds
	return err == nil && !c.MayMeetNewValue && !mayExpire && (lock == nil || lock.IsOpen) && p.HasChangesSince(mark.Key, cursor.Version)
}

// AdmitsMark reports whether a decoded mark would surely give Prepare nothing to load, and Admit nothing to refuse, given room.
func (e *Engine) AdmitsMark(id clustermap.PartitionID, c *call.Call, now int64) bool {
	defer survivePanic(id, func() {})
	return e.AdmitsID(id, c.RequestID, now) && isMarkInReach(c, e.store.Partition(id), now)
}

// roomyReplyBytes is more than the longest pull, and than the usual ones of a whole bundle.
const roomyReplyBytes = 6 << 20

// putsOffPull has a mark's first attempt get its changes at the commit, so that it can be part of a bundle. If it reports false, the mark
// is alone and must be read again. That is so while memory for replies is short, since only such a reply can wait on the disk.
func (x *execution) putsOffPull(c *call.Call, settled bool) bool {
	mark := &c.Commands[0]
	cursor, err := changes.ParseCursor(mark.Args[2], mark.Args[3])
	if settled && err == nil && !x.reply.Crowds(roomyReplyBytes) && x.tx.Key(mark.Key).HasRing() {
		x.tx.Key(mark.Key).PullAtCommit(cursor, (*markReply)(x.reply))
		return true
	}
	x.tx.MustBeAlone()
	return false
}

// A markReply has the stored reply until the commit.
type markReply call.Reply

// TakePull implements records.Puller. Without memory the stored reply stands, and the copy's next pull brings the changes.
func (m *markReply) TakePull(pull changes.Pull, pieces [][]byte, earlier int) (bytes int) {
	reply := (*call.Reply)(m)
	if reply.Crowds(earlier + resp.TailBytes(pieces)) {
		return 0
	}
	var room [64]byte
	reply.Body = resp.AppendBulk(reply.Body[:0], pull.AppendHead(room[:0]))
	reply.SetTail(pieces)
	return reply.Held
}
