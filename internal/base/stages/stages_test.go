package stages

import (
	"testing"
	"time"
)

const ms = time.Millisecond

func TestTypicalAndSlowestAreToldApart(t *testing.T) {
	var table Table
	now := time.Now()
	table.add(&Trace{Command: "get", since: now.Add(-2 * period), weight: 1000, Spent: Times{Loading: 9 * ms}})
	table.add(&Trace{Command: "get", since: now, weight: 990, Spent: Times{Disk: ms, Reply: 2 * ms}})
	table.add(&Trace{Command: "get", since: now.Add(period), weight: 10, Spent: Times{Disk: ms, Lock: SlowWait}})
	table.add(&Trace{Command: "get", since: now.Add(period), weight: 5000, Spent: Times{Failover: time.Second}, Refused: true})
	got := table.Summaries()[0]
	if got.Samples != 2 || got.Typical != (Times{Disk: ms, Reply: 2 * ms}) || got.Slowest != (Times{Disk: ms, Lock: SlowWait}) {
		t.Errorf("got %+v", got)
	}
	waits := table.SlowWaits()
	if len(waits) != 2 || waits[0].Spent.Longest() != Failover || waits[1].Spent.Longest() != Lock || table.Totals().SlowWaits[Lock] != 10 {
		t.Errorf("the slow waits are %+v", waits)
	}
	for range 2 * slowWaitsKept {
		table.add(&Trace{Spent: Times{Disk: SlowWait}, Refused: true})
	}
	if kept := len(table.SlowWaits()); kept != slowWaitsKept {
		t.Errorf("%d slow waits are kept", kept)
	}
}

func TestSamplesAreFewAndStandForAll(t *testing.T) {
	const seconds, most = 10, 2 * samplesInPeriod * int64(time.Second/samplePeriod)
	var sampler Sampler
	var now time.Duration
	for _, rate := range []int64{100, 500_000, 20_000} {
		var samples, weights int64
		for range seconds * rate {
			if now += time.Second / time.Duration(rate); sampler.Pick() {
				samples++
				weights += sampler.Start("get", now).weight
			}
		}
		// The margin is 20 standard deviations.
		if all := seconds * rate; samples > seconds*most || rate < most/4 && samples != all || weights < all*9/10 || weights > all*11/10 {
			t.Errorf("at %d a second, %d samples stand for %d of %d", rate, samples, weights, all)
		}
	}
}
