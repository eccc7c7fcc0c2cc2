package driver

import (
	"context"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

type awaitsNoPromotion struct{}

// WithoutAwaitingPromotion returns a context whose requests end at a standby's refusal. Others are retried, as in a failover.
func WithoutAwaitingPromotion(ctx context.Context) context.Context {
	return context.WithValue(ctx, awaitsNoPromotion{}, true)
}

// endAtStandby ends those requests if the queue's round has met that refusal, and reports whether there were any.
// They need not have been sent themselves, as in a long outage only the first is.
func (q *partitionQueue) endAtStandby() (hasEnded bool) {
	if reply, _ := q.lastError.(Error); !clustermap.IsForAnotherCluster(string(reply)) { //nolint:errorlint // Replies are never wrapped.
		return false
	}
	for r := range q.requests.all {
		if r.state == queued && r.abortCause == nil && r.ctx.Value(awaitsNoPromotion{}) != nil {
			q.giveUp(r, q.lastError, errOutOfTurn)
			hasEnded = true
		}
	}
	return hasEnded
}
