package sim

import (
	"math/rand/v2"
	"time"

	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/serve"
)

// plan is the shape of a run. Each seed draws its own, and uses only some kinds of
// fault: in a run that has them all, the cluster is seldom well enough to go wrong.
type plan struct {
	nodes, controllers, partitions int
	copies                         int // at the start
	// Machines are fewer than nodes in about half the runs. There may be no zones.
	machines, zones int
	tuning          serve.Tuning
	policy          failover.Policy
	compactAfter    int

	latency, syncTime, flushTime time.Duration // the longest, when all is well
	// The chances that a Flush is put off, that data must be loaded, and that a release trims.
	batching, coldData, trimming float64

	length             time.Duration // of the part with faults
	burstGap, faultGap time.Duration // the means
	longestFault       time.Duration
	faultsAtOnce       int // at most
	faults             []fault
	// provocation is the chance that a step of the protocol draws a fault on itself.
	provocation float64
	// disaster allows any number of empty disks, and so needs an operator to force recoveries.
	disaster bool
	// amnesia lets all the controllers lose their disks at once. No node is then removed, so that IDs keep their names.
	amnesia bool
	// smallGrants has some writes exceed their partition's disk grant.
	smallGrants bool
	// backupReads is the chance that a burst goes to a backup too, after READONLY.
	backupReads float64
}

func drawPlan(random *rand.Rand) plan {
	const ms = time.Millisecond
	p := plan{
		copies: clustermap.LeastCopies, machines: pick(random, 3, 3, 3, 4, 4, 5), zones: pick(random, 0, 0, 2, 3),
		controllers: pick(random, 1, 1, 1, 1, 1, 3, 3, 3, 3, 3, 3, 5), partitions: pick(random, 1, 1, 1, 2, 2, 3, 5),
		tuning: drawTuning(random), compactAfter: pick(random, 3, 10, 1000),
		latency: pick(random, ms/5, ms, 5*ms), syncTime: pick(random, ms/5, 2*ms, 10*ms), flushTime: pick(random, 10*ms, 200*ms, 2000*ms),
		batching: pick(random, 0, 0.05, 0.3), coldData: pick(random, 0, 0.02, 0.2), trimming: pick(random, 0, 0.3, 1),
		length: pick(random, 1500*ms, 2500*ms, 4000*ms), burstGap: pick(random, 15*ms, 40*ms, 150*ms),
		faultGap: pick(random, 80*ms, 200*ms, 500*ms), longestFault: pick(random, 300*ms, 1000*ms, 3000*ms),
		faultsAtOnce: pick(random, 1, 2, 3), provocation: pick(random, 0, 0.05, 0.2), disaster: random.IntN(10) == 0,
	}
	p.nodes = p.machines + pick(random, 0, 0, 0, 1, 1, 2, 3)
	p.amnesia = !p.disaster && random.IntN(5) == 0
	p.policy = pick(random, failover.DefaultPolicy(), failover.Policy{DownAfter: 600 * ms, RepairAfter: 800 * ms, Settle: 100 * ms})
	p.policy.MovesPerNode = pick[int64](random, 1, 1, 2, 256)
	if random.IntN(50) == 0 { // long enough for the slowest timers
		p.length, p.burstGap, p.faultGap, p.longestFault = 10*p.length, 4*p.burstGap, 5*p.faultGap, 8*p.longestFault
	}
	for len(p.faults) < 2 {
		for _, f := range faults {
			if f.suits(&p) && random.IntN(5) < 2 {
				p.faults = append(p.faults, f)
			}
		}
	}
	return p
}

// drawTuning makes bounds so small that a few entries fill them.
func drawTuning(random *rand.Rand) serve.Tuning {
	const ms = time.Millisecond
	tick := pick(random, 25*ms, 50*ms, 50*ms)
	var t serve.Tuning
	t.Linger, t.HotRate = pick(random, 2*ms, 20*ms), pick(random, 1.0, 20, 60, 1000)
	t.Tick, t.Heartbeat, t.Silence, t.FirstContact = tick, 100*ms, pick(random, 175*ms, 300*ms), pick(random, 400*ms, 1000*ms)
	t.Resend, t.DropAfter, t.Hold = pick(random, 100*ms, 250*ms), pick(random, 150*ms, 400*ms, 4000*ms), pick(random, 200*ms, 1000*ms, 2000*ms)
	t.Drain, t.Sweep = pick(random, 75*ms, 200*ms), pick(random, tick, 200*ms)
	t.WindowBytes, t.ChunkBytes, t.TailBytes = pick(random, 200, 1000, 1<<20), pick(random, 1, 200, 1<<16), pick(random, 1, 500, 1<<20)
	t.ShedWait, t.FlushTime, t.Slice = pick(random, ms, 50*ms, 50*ms), pick(random, 2*callTime, 8*callTime, 2*ms), pick(random, 2*callTime, ms/4)
	return t
}

// withoutFaults is fit to print: functions would show as addresses.
func (p plan) withoutFaults() plan {
	p.faults = nil
	return p
}
