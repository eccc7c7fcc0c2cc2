package faults

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/testing/faults/inject"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// A strike does one thing to a node, or near it. Any may overlap with any other.
type strike struct {
	name string
	hit  func(r *rig, node *process, random *rand.Rand)
}

var strikes = []strike{
	{"kill", func(_ *rig, node *process, _ *rand.Rand) { node.Kill() }},
	{"restart", func(_ *rig, node *process, _ *rand.Rand) { node.Restart() }},
	{"pause", func(_ *rig, node *process, _ *rand.Rand) {
		if node.Running() {
			node.Pause()
		}
	}},
	{"isolate", func(r *rig, node *process, _ *rand.Rand) { r.isolate(node) }},
	{"cut from peers", func(r *rig, node *process, _ *rand.Rand) { r.network.cut(node.Name, r.peers(node)...) }},
	{"cut random routes", func(r *rig, node *process, random *rand.Rand) {
		for _, other := range append(r.peers(node), controllers) {
			if ends := []string{node.Name, other}; random.IntN(3) > 0 {
				from := random.IntN(2)
				r.network.cutOneWay(ends[from:from+1], ends[1-from:2-from])
			}
		}
	}},
	{"stall syncs", func(r *rig, node *process, _ *rand.Rand) { r.inject(node, inject.Faults{SyncStalls: true}) }},
	{"nearly fill the disk", func(r *rig, node *process, _ *rand.Rand) { r.inject(node, inject.Faults{DiskLow: true}) }},
	{"kill a controller", func(r *rig, _ *process, random *rand.Rand) { r.Controllers[random.IntN(len(r.Controllers))].Kill() }},
	{"restart the gateway", func(r *rig, _ *process, _ *rand.Rand) { r.Gateway.Restart() }},
	{"kill everything", func(r *rig, _ *process, _ *rand.Rand) { r.KillAll() }},
}

// soleStrikes are promised to be harmless on one machine at a time, so a round has one at most.
var soleStrikes = []strike{
	{"wipe", func(_ *rig, node *process, _ *rand.Rand) { node.Wipe(); node.Start() }},
	{"roll back", func(r *rig, node *process, _ *rand.Rand) {
		rollBack := node.SaveDisk()
		if r.load != nil {
			r.awaitWrites()
		} else {
			time.Sleep(300 * time.Millisecond)
		}
		rollBack()
		node.Start()
	}},
	{"jump the clock", func(r *rig, node *process, random *rand.Rand) {
		r.inject(node, inject.Faults{ClockOffset: year * time.Duration(2*random.IntN(2)-1)})
	}},
}

// Each round starts a move, strikes up to three times at random moments, and mends.
// The seed fixes the faults and each client's choices, but not how they interleave.
func TestRandomFaults(t *testing.T) {
	seed, rounds := uint64(setting(t, "TALLOW_TEST_SEED", 1)), setting(t, "TALLOW_TEST_ROUNDS", 8)
	t.Parallel()
	r := startScenario(t, testcluster.Options{Nodes: 5, Env: []string{"TALLOW_DROP_AFTER=1s", "TALLOW_AUDIT_INTERVAL=2s"}}, seed)
	random, copied, fed := rand.New(rand.NewPCG(seed, 0)), r.watchCopies(), r.watchFeed()
	for round := range rounds {
		moved := make(chan error, 1)
		move := []string{"move", "--partition", strconv.Itoa(random.IntN(8)), "--to", r.anyNode(random).Name}
		go func() { _, err := r.Run(move...); moved <- err }()
		r.strikeAndMend(round, strikes, random)
		if err := <-moved; err != nil {
			t.Log(err) // a move may be refused while its node or the controllers are down
		}
	}
	copied.finish()
	fed.finish()
	if err := r.verdict(); err != nil {
		t.Fatal(err)
	}
	r.expectAuditsAgreed()
}

func (r *rig) expectAuditsAgreed() {
	for _, node := range r.Nodes {
		for line := range strings.Lines(node.Log()) {
			if strings.Contains(line, "replicas hold different data") {
				r.t.Errorf("an audit on %s found that replicas differ: %s", node.Name, line)
				break // later audits only repeat it
			}
		}
	}
}

func (r *rig) anyNode(random *rand.Rand) *process { return r.Nodes[random.IntN(len(r.Nodes))] }

func strikesWithout(name string) []strike {
	return slices.DeleteFunc(slices.Clone(strikes), func(s strike) bool { return s.name == name })
}

func (r *rig) strikeAndMend(round int, strikes []strike, random *rand.Rand) {
	r.strikeAtRandom(round, strikes, random)
	r.mend()
}

func (r *rig) strikeAtRandom(round int, strikes []strike, random *rand.Rand) {
	for blow := range 1 + random.IntN(3) {
		choices := strikes
		if blow == 0 {
			choices = slices.Concat(strikes, soleStrikes)
		}
		s, node := choices[random.IntN(len(choices))], r.anyNode(random)
		r.t.Logf("%s round %d: %s (%s)", time.Now().UTC().Format("15:04:05.000"), round, s.name, node.Name)
		s.hit(r, node, random)
		time.Sleep(time.Duration(random.ExpFloat64() * float64(500*time.Millisecond)))
	}
	if random.IntN(2) == 0 {
		r.network.reset()
	}
}

// Putting every machine back whole, with its marks, is beyond any store's promises, so the checker must object.
func TestCheckerNoticesRealLoss(t *testing.T) {
	t.Parallel()
	r := startScenario(t, testcluster.Options{}, 1)
	r.KillAll()
	var rollBacks []func()
	for _, p := range slices.Concat(r.Controllers, r.Nodes) {
		rollBacks = append(rollBacks, r.saveDiskInPlace(p))
	}
	r.mend()
	r.KillAll()
	for _, p := range slices.Concat(r.Controllers, r.Nodes) {
		p.Args = append(p.Args, "--marks-in-memory", t.TempDir(), "--marks-on-disk", t.TempDir())
	}
	for _, rollBack := range rollBacks {
		rollBack()
	}
	r.mend()
	if r.verdict() == nil {
		t.Fatal("the checker found nothing wrong")
	}
}
