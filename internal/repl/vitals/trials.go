package vitals

import (
	"slices"
	"time"
)

// A host that withholds a quarter of a busy node's CPU shows in no other sign: the process keeps running, and its own work explains
// its delays. Yet that leaves a backlog if its core had little to spare. So while a core is saturated, its node and all its peers
// make the same trial: each keeps one thread busy for a moment, and sees for what share of it that ran. It needs no word from the host.

const (
	// A core is saturated if it has lately worked for saturatedShare of the time. That fades by busyFading in each period.
	saturatedShare, busyFading = 0.85, 0.7
	// Trials go on for trialsLast after that, so that a load which comes in peaks needs no new ones.
	// While the node limps by them they go on for up to limpTrialsLast, or it would seem well for want of load and get that back.
	trialsLast, limpTrialsLast = 3 * time.Second, 10 * time.Minute
	// Their times fade by trialFading in each period, and count once they add up to leastTried.
	trialFading, leastTried = 0.92, 60 * time.Millisecond
)

type trials struct {
	busy            float64
	tried, withheld float64 // recent seconds
	saturatedAt     time.Duration
	// asks says that the node asks its peers for trials, and isWanted that it or one of them does.
	asks, isWanted bool
}

// observe returns the level of the sign Withheld.
func (t *trials) observe(now time.Duration, sample Sample, links []*Link, limps bool) float64 {
	t.busy = busyFading*t.busy + (1-busyFading)*min(sample.Busy.Seconds()/sample.Length.Seconds(), 1)
	if t.isSaturated() {
		t.saturatedAt = now
	}
	since := now - t.saturatedAt
	t.asks = t.saturatedAt != 0 && (since < trialsLast || limps && since < limpTrialsLast)
	t.isWanted = t.asks || slices.ContainsFunc(links, func(link *Link) bool { return link.heard.AsksForTrials })
	t.tried, t.withheld = trialFading*t.tried+sample.Tried.Seconds(), trialFading*t.withheld+sample.Withheld.Seconds()
	if sample.Tried == 0 || t.tried < leastTried.Seconds() {
		return unmeasured
	}
	return t.withheld / t.tried
}

func (t *trials) isSaturated() bool { return t.busy >= saturatedShare }

// WantsTrials reports whether the next period should have one, if the machine has a processor to spare for it.
func (m *Monitor) WantsTrials() bool { return m.trials.isWanted && m.HasLevel7 }
