package node

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"lanternfall.example/tallow/internal/repl/vitals"
)

// No one rate suits both a gigabit link and a fast one. So unless Config.CopyRate fixes it, copies
// start at leastCopyRate, and go faster for as long as the node's vital signs stay as they were without them.
const (
	leastCopyRate, mostCopyRate = 64 << 20, 512 << 20
	// A node takes in twice what it may send, so that one spare can replace a node quickly.
	intakeRatio = 2
	// These change the rate in one vitals.Period.
	copySpeedUp, copySlowDown = 1.1, 0.85
	// A rate of which copies use less than usedShare is not what holds them up.
	usedShare = 0.6
	// usualFading is the weight of one period in the usual levels.
	usualFading = 0.05
)

// A sign is strained above twice its usual level plus its margin. Each is well below that at which a node limps.
var strainMargins = vitals.Levels{
	vitals.Frozen: 0.03, vitals.Queued: 0.2, vitals.SyncWait: 0.0015, vitals.Delay: 0.0005, vitals.Loss: 0.0005, vitals.Withheld: 0.05,
}

// A copyLimiter holds one direction of a node's copies to a rate.
type copyLimiter struct {
	*rate.Limiter
	passed atomic.Int64 // bytes, in this period
}

func (l *copyLimiter) wait(ctx context.Context, bytes int) error {
	l.passed.Add(int64(bytes))
	return l.WaitN(ctx, bytes)
}

// copyPace belongs to the core, but for its limiters.
type copyPace struct {
	output, intake    copyLimiter
	rate, least, most float64
	usual             vitals.Levels
}

// newCopyPace takes a fixed rate, or zero.
func newCopyPace(fixed int64) *copyPace {
	p := &copyPace{least: leastCopyRate, most: mostCopyRate}
	if fixed != 0 {
		p.least, p.most = float64(fixed), float64(fixed)
	}
	p.rate = p.least
	p.output.Limiter = rate.NewLimiter(rate.Limit(p.rate), copyBurst(p.rate))
	p.intake.Limiter = rate.NewLimiter(rate.Limit(intakeRatio*p.rate), copyBurst(p.rate))
	return p
}

// copyBurst covers a sleep that lasts a few milliseconds too long.
func copyBurst(bytesPerSecond float64) int {
	return int(4 * copyChunk * max(bytesPerSecond/leastCopyRate, 1))
}

// observe takes the levels at the end of a period of some length.
func (p *copyPace) observe(levels vitals.Levels, length time.Duration) {
	used := float64(max(p.output.passed.Swap(0), p.intake.passed.Swap(0)/intakeRatio))
	strained := false
	for sign, level := range levels {
		strained = strained || level > 2*p.usual[sign]+strainMargins[sign]
		if measured := level >= 0; measured && used == 0 {
			p.usual[sign] += usualFading * (level - p.usual[sign])
		}
	}
	if strained || used < usedShare*p.rate*length.Seconds() {
		p.rate = max(p.rate*copySlowDown, p.least)
	} else {
		p.rate = min(p.rate*copySpeedUp, p.most)
	}
	p.output.SetLimit(rate.Limit(p.rate))
	p.intake.SetLimit(rate.Limit(intakeRatio * p.rate))
	p.output.SetBurst(copyBurst(p.rate))
	p.intake.SetBurst(copyBurst(p.rate))
}
