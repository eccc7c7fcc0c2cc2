package replica

import (
	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// This file has a primary tell its backups which state their reads may show. backupreads.go has their part.

// mostQuestions bounds those that a primary has yet to confirm, and the answers that a backup has yet to reach.
const mostQuestions = 32

// A readIndex is the last entry that a primary had applied when a question came, and its time then.
type readIndex struct {
	ticket uint64
	seq    clustermap.Seq
	now    int64
}

// An indexQuestion waits for a round, as a read does (R4).
type indexQuestion struct {
	asker *peer
	round uint64
	index readIndex
}

// takeQuestion takes a request for a read index. It ignores one that comes while the primary could not read either, and
// the backup then asks again or gives up.
func (f *follower) takeQuestion(ticket uint64) {
	r, h := f.replica, f.replica.host
	if !r.Serving() && !broken.Rule("B2 a primary gives an index before it serves") || !h.KnowsTime() {
		return
	}
	f.readsUntil = h.now + h.tuning.Sweep
	questions := &r.lead.indexQuestions
	if questions.Len() == mostQuestions {
		questions.Pop()
	}
	questions.Push(indexQuestion{f.peer, h.rounds.last + 1, readIndex{ticket, r.applied, h.Now()}})
	if r.answerQuestions(); questions.Len() > 0 {
		r.askQuorum(h.rounds.last+1, f.peer)
	}
}

func (r *Replica) answerQuestions() {
	for l := r.lead; l.indexQuestions.Len() > 0 && l.hasConfirmed(l.indexQuestions.Front()); {
		q := l.indexQuestions.Pop()
		r.host.send(q.asker, &message{kind: kindReadIndex, partition: r.id, epoch: r.config.Epoch, index: q.index})
	}
}

// hasConfirmed reports whether a quorum has shown that an index was current. The question itself counts as its asker's
// echo, since the asker was not sealed when it asked, which was after its reads had arrived (B2). So three copies need
// no round at all, and five need one more backup's.
func (l *leader) hasConfirmed(q *indexQuestion) bool {
	echoes := 0
	for _, p := range l.voters {
		if p == q.asker || p.echoed >= q.round {
			echoes++
		}
	}
	return echoes >= broken.If("B2 the asker alone confirms an index of five copies", 1, l.quorum())
}

// limitToShown keeps a backup that answers reads from applying ahead of the primary, which would
// make them wait (B3). A long entry is the exception, since all replicas should run it at once.
func (f *follower) limitToShown(m *message) {
	r := f.replica
	if r.host.now < f.readsUntil && r.Serving() && !r.service.Pending().Entry {
		m.kind, m.commit = kindShownAppend, broken.If("B3 what is committed passes for applied", r.commit, r.applied)
	}
}
