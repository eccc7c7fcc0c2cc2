package faults

import (
	"errors"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"lanternfall.example/tallow/internal/testing/testcluster"
)

// Each process gets an ext4 file system of its own, which is shut down without a flush. Unlike
// SIGKILL, that loses whatever was not synced. Mounting needs root, so this runs only on request.
func TestPowerLoss(t *testing.T) {
	rounds := setting(t, "TALLOW_TEST_POWER_ROUNDS", 0)
	if rounds == 0 {
		t.Skip("needs root; set TALLOW_TEST_POWER_ROUNDS=10")
	}
	scenario(t, testcluster.Options{}, func(r *rig) {
		r.KillAll()
		for _, p := range slices.Concat(r.Controllers, r.Nodes) {
			r.giveOwnDisk(p)
		}
		r.mend()
		random := rand.New(rand.NewPCG(uint64(setting(t, "TALLOW_TEST_SEED", 1)), 0))
		for round := range rounds {
			victims := slices.Concat(r.Controllers, r.Nodes)
			if machine := random.IntN(len(r.Nodes)); round%2 == 1 {
				victims = []*process{r.Controllers[machine], r.Nodes[machine]}
			}
			pending, moment := r.sendUpdates(20_000), random.Int64N(20_000)
			r.await("some updates are acknowledged", func() bool { return pending.acknowledged.Load() >= moment })
			r.cutPower(victims)
			r.mend()
			r.awaitUpdates(pending)
			r.expectBoard((round + 1) * 20_000)
		}
		if i := slices.IndexFunc(r.Nodes, wasRebuilt); i >= 0 {
			t.Errorf("%s took a power cut for damage", r.Nodes[i].Name)
		}
		r.expectBoardOnEveryReplica(rounds * 20_000)
	})
}

func (r *rig) giveOwnDisk(p *process) {
	r.t.Helper()
	r.system("mkfs.ext4", "-q", "-d", p.Dir, diskImage(p), "1G")
	r.system("mount", "-o", "loop", diskImage(p), p.Dir)
	r.t.Cleanup(func() {
		p.Kill()
		r.detachDisk(p)
	})
}

// detachDisk waits for any process that another test is just starting, which holds this one's open files until it execs.
func (r *rig) detachDisk(p *process) {
	r.t.Helper()
	testcluster.Eventually(r.t, func() error { return unix.Unmount(p.Dir, 0) })
}

func diskImage(p *process) string { return p.Dir + ".image" }

func (r *rig) cutPower(victims []*process) {
	r.t.Helper()
	const shutdown, withoutFlush = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH
	for _, p := range victims {
		p.Pause()
	}
	for _, p := range victims {
		witness := p.Dir + "/.unsynced"
		dir, err := os.Open(p.Dir)
		if err == nil {
			err = errors.Join(os.WriteFile(witness, []byte("x"), 0o600), unix.IoctlSetPointerInt(int(dir.Fd()), shutdown, withoutFlush), dir.Close())
		}
		if err != nil {
			r.t.Fatal(err)
		}
		p.Kill()
		r.detachDisk(p)
		// Another program's mount namespace can keep the dead file system alive, and mounting its image would give that again.
		r.system("cp", "--sparse=always", diskImage(p), diskImage(p)+".next")
		r.system("mv", diskImage(p)+".next", diskImage(p))
		r.system("mount", "-o", "loop", diskImage(p), p.Dir)
		if kept, _ := os.ReadFile(witness); len(kept) > 0 {
			r.t.Fatal("an unsynced write survived, so this proves nothing")
		}
		_ = os.Remove(witness) // its name may have survived
	}
}

func (r *rig) system(program string, arguments ...string) {
	r.t.Helper()
	if output, err := exec.Command(testcluster.Program(r.t, program), arguments...).CombinedOutput(); err != nil {
		r.t.Fatalf("%s %q: %v\n%s", program, arguments, err, output)
	}
}

func TestSeasonEndsThroughPowerCuts(t *testing.T) {
	if setting(t, "TALLOW_TEST_POWER_ROUNDS", 0) == 0 {
		t.Skip("needs root; set TALLOW_TEST_POWER_ROUNDS=10")
	}
	scenario(t, testcluster.Options{}, func(r *rig) {
		r.KillAll()
		for _, p := range r.Nodes {
			r.giveOwnDisk(p)
		}
		r.mend()
		r.fillSeason()
		for _, step := range seasonSteps {
			var running sync.WaitGroup
			r.holdInMidCommand(step, &running)
			r.cutPower(r.Nodes)
			r.mend()
			running.Wait()
		}
		r.expectSeasonOnEveryReplica()
	})
}
