package replica

import (
	"cmp"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// sealing is a replica's part in the Sealing phase (R5).
type sealing struct {
	started, synced bool
	answeredAt      time.Duration
}

// stepSeal answers once everything that the answer covers is on disk. The replica
// stopped leading and following when it adopted the epoch, so its log cannot grow.
func (r *Replica) stepSeal() {
	if r.seal.started {
		return
	}
	r.seal.started = true
	epoch := r.config.Epoch
	r.host.afterSync(func() {
		if r.config.Epoch == epoch && r.config.Phase == clustermap.Sealing && !r.busy {
			r.seal.synced = true
			r.answer()
		}
	})
}

func (r *Replica) answer() {
	var logFrom clustermap.Seq
	if r.damaged {
		logFrom = cmp.Or(r.host.log.Oldest(r.id), r.End().Seq+1)
	}
	report := &r.host.report
	report.Answers = append(report.Answers, control.Answer{
		Partition: r.id, Epoch: r.config.Epoch, End: r.End(),
		Unfit: r.Unfit(), LogFrom: logFrom, PanickedAt: r.panickedAt,
		Backlogged: r.backlogged(),
	})
	r.seal.answeredAt = r.host.now
}
