package node

import (
	"testing"

	"lanternfall.example/tallow/internal/repl/vitals"
)

var calmLevels = vitals.Levels{vitals.SyncWait: 0.004, vitals.Delay: -1, vitals.Loss: -1}

// copyFor sends all that the pace allows, up to a rate, for ten seconds. It returns the mean rate of the later half.
func copyFor(p *copyPace, most float64, levelsAt func(rate float64) vitals.Levels) (mean float64) {
	for period := range 100 {
		sent := min(float64(p.output.Limit()), most)
		p.output.passed.Add(int64(sent * vitals.Period.Seconds()))
		p.observe(levelsAt(sent), vitals.Period)
		if period >= 50 {
			mean += sent / 50
		}
	}
	return mean
}

func TestCopiesGoAsFastAsTheNodeBears(t *testing.T) {
	calm := func(float64) vitals.Levels { return calmLevels }
	strainedAbove := func(limit float64, sign vitals.Sign, level float64) func(float64) vitals.Levels {
		return func(rate float64) vitals.Levels {
			levels := calmLevels
			if rate > limit {
				levels[sign] = level
			}
			return levels
		}
	}
	for name, c := range map[string]struct {
		fixed       int64
		levelsAt    func(float64) vitals.Levels
		least, most float64
	}{
		"a disk that was always slow": {0, calm, 511 << 20, 513 << 20},
		"a gigabit link":              {0, strainedAbove(115<<20, vitals.Delay, 0.002), 95 << 20, 115 << 20},
		"a disk that fills its queue": {0, strainedAbove(200<<20, vitals.SyncWait, 0.02), 170 << 20, 200 << 20},
		"strain at any rate":          {0, strainedAbove(0, vitals.Queued, 1), 63 << 20, 65 << 20},
		"a fixed rate":                {8 << 20, calm, 7 << 20, 9 << 20},
	} {
		p := newCopyPace(c.fixed)
		copyFor(p, 0, calm)
		if got := copyFor(p, 1<<30, c.levelsAt); got < c.least || got > c.most {
			t.Errorf("with %s, copies go at %.0f MiB/s", name, got/(1<<20))
		}
	}
}

func TestTheCopyRateRisesOnlyWhileItIsUsed(t *testing.T) {
	p := newCopyPace(0)
	copyFor(p, 20<<20, func(float64) vitals.Levels { return vitals.Levels{} })
	if got := p.output.Limit(); got != leastCopyRate {
		t.Errorf("the next copy would start at %.0f MiB/s", got/(1<<20))
	}
}
