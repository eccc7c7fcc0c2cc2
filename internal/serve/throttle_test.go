package serve

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/repl/replica"
)

// In a unitingPrimary's Machine a stored union takes some time, off the core. Its backup takes as long.
type unitingPrimary struct {
	*lockingPrimary
	cost time.Duration
	// done is the time that unions have taken so far.
	done time.Duration
	// refused counts for each command of sendSteadily.
	refused []int
}

func newUnitingPrimary(cost time.Duration) *unitingPrimary {
	p := &unitingPrimary{lockingPrimary: newLockingPrimary(), cost: cost}
	p.r.host.Machine = p
	p.fixture.SetReady(true)
	return p
}

func (p *unitingPrimary) Apply(_ clustermap.PartitionID, _ *call.Entry, c *call.Call, _ *call.Reply, slice *call.Slice) (call.Progress, error) {
	if isCommand(c) && c.Commands[0].Spec.Name == "zadd" {
		slice.Used = 10 * costlyEntry
	}
	if !isCommand(c) || !slices.ContainsFunc(c.Commands, isSlow) {
		return call.Finished, nil
	}
	if p.r.running == nil || p.r.host.now-p.r.running.keptAt < p.cost {
		return call.Paused, nil
	}
	p.done += p.cost
	return call.Finished, nil
}

func isSlow(cmd command.Command) bool {
	return cmd.Spec.Name == "sunionstore" || cmd.Spec.Is(command.RunsScript) && bytes.Equal(cmd.Args[len(cmd.Args)-1], []byte("slow"))
}

func scriptCall(script int, argument string) string {
	return fmt.Sprintf("EVALSHA %040d 1 {k} %s", script, argument)
}

const union = "SUNIONSTORE {k}all {k}a {k}b"

// sendSteadily has one client for each command repeat it whenever it is answered. It returns how many of each were served.
func (p *unitingPrimary) sendSteadily(length time.Duration, lines ...string) (served []int) {
	served, sent := make([]int, len(lines)), map[*call.Request]int{}
	p.refused = make([]int, len(lines))
	for i, line := range lines {
		sent[p.do(line, nil)] = i
	}
	p.run(length, func() {
		if p.r.running != nil {
			p.r.resumeRunning()
		}
		ended := p.ended
		p.ended = nil
		for _, request := range ended {
			if i, own := sent[request]; own {
				if sent[p.do(lines[i], nil)] = i; request.Outcome == call.Done {
					served[i]++
				} else {
					p.refused[i]++
				}
			}
		}
	})
	return served
}

func TestCostlyWritesLeaveAnUnreadyReplicaTimeToCatchUp(t *testing.T) {
	const length = 2 * time.Minute
	for _, cost := range []time.Duration{20 * time.Millisecond, 3 * time.Second} {
		for name, c := range map[string]struct {
			setUp     func(*unitingPrimary)
			throttles bool
		}{
			"all ready":       {func(*unitingPrimary) {}, false},
			"backup unready":  {func(p *unitingPrimary) { p.backupIsReady = false }, true},
			"primary unready": {func(p *unitingPrimary) { p.fixture.SetReady(false) }, true},
			"unready and silent": {func(p *unitingPrimary) {
				silent := p.fixture.AddBackup(false)
				silent.Ack(0, false)
				silent.SetSilent(true)
			}, false},
		} {
			p := newUnitingPrimary(cost)
			c.setUp(p)
			p.sendSteadily(length, union, union)
			if throttled := p.done < length/3; throttled != c.throttles || p.done < length/5 {
				t.Errorf("%s: unions of %v ran for %v of %v", name, cost, p.done, length)
			}
		}
	}
}

func TestMuchSlowerBackupCatchesUpWithCostlyWrites(t *testing.T) {
	const cost, head = 100 * time.Millisecond, 2 * time.Second
	for _, slowness := range []int{1, 6, 12} {
		p := newUnitingPrimary(cost)
		slow := p.fixture.AddBackup(false)
		p.do(union, nil)
		appliedAt, hasCaughtUp, mostDivisor := head, false, 0
		for !hasCaughtUp && p.r.host.now < 20*time.Minute {
			p.run(cost, func() {
				if p.r.running != nil {
					p.r.resumeRunning()
				}
				if len(p.ended) > 0 {
					p.ended = nil
					p.do(union, nil)
				}
				if now := p.r.host.now; now-appliedAt >= time.Duration(slowness)*cost && !hasCaughtUp {
					appliedAt = now
					slow.Ack(slow.Applied()+1, false)
					hasCaughtUp, mostDivisor = slow.Applied() == p.r.Applied(), max(mostDivisor, p.r.CatchUpDivisor())
				}
			})
		}
		if !hasCaughtUp || mostDivisor > replica.LeastDivisor*slowness {
			t.Errorf("%d times slower: it has applied %d of %d, and unions got down to 1/%d of the time", slowness, slow.Applied(), p.r.Applied(), mostDivisor)
		}
	}
}

// A match's block or script takes about a millisecond, and so is never cheap.
func TestBriefWritesDoNotFollowAMuchSlowerBackup(t *testing.T) {
	servedBeside := func(divisor int) (total int) {
		p := newUnitingPrimary(0)
		p.fixture.AddBackup(false).SetCatchUpDivisor(divisor)
		for _, served := range p.sendSteadily(20*time.Second, slices.Repeat([]string{"ZADD {k}board 1 alice"}, 200)...) {
			total += served
		}
		if slices.Max(p.refused) > 0 {
			t.Errorf("updates were refused for a backup that needs 1/%d", divisor)
		}
		return total
	}
	if usual, slowed := servedBeside(replica.LeastDivisor), servedBeside(replica.MostDivisor); slowed < usual {
		t.Errorf("%d updates were served, and not %d", slowed, usual)
	}
}

func TestCheapWritesOfTheSameConnectionGoOnWhileOthersAreThrottled(t *testing.T) {
	p := newUnitingPrimary(time.Second)
	p.backupIsReady = false
	if served := p.sendSteadily(time.Minute, union, "INCR {k}count"); served[0] < 10 || served[1] < 500*served[0] {
		t.Errorf("%d unions and %d increments were served", served[0], served[1])
	}
}

func TestCheapScriptsAndBlocksGoOnWhileCostlyOnesAreThrottled(t *testing.T) {
	for costly, cheap := range map[string]string{
		scriptCall(1, "slow"):    scriptCall(2, "quick"),
		"INCR {k}count;" + union: "INCR {k}count; ZINCRBY {k}board 1 alice",
	} {
		p := newUnitingPrimary(time.Second)
		p.backupIsReady = false
		if served := p.sendSteadily(time.Minute, costly, cheap); served[0] < 10 || served[0] > 20 || served[1] < 500*served[0] {
			t.Errorf("%s was served %d times, and %s %d times", costly, served[0], cheap, served[1])
		}
	}
}

func TestBriefCostlyWritesDoNotWaitForTheThrottlingOfLongOnes(t *testing.T) {
	p := newUnitingPrimary(2 * time.Second)
	p.backupIsReady = false
	if p.sendSteadily(2*time.Minute, union, "ZADD {k}board 1 alice"); p.refused[1] > 0 || p.done > 40*time.Second || p.done < 10*time.Second {
		t.Errorf("%d were refused, beside unions that ran for %v", p.refused[1], p.done)
	}
}

func TestCostlyScriptsAreThrottledAlthoughEachIsNew(t *testing.T) {
	p := newUnitingPrimary(time.Second)
	p.backupIsReady = false
	p.do(scriptCall(0, "slow"), nil)
	p.run(time.Minute, func() {
		if p.r.running != nil {
			p.r.resumeRunning()
		}
		if len(p.ended) > 0 {
			p.ended = nil
			p.do(scriptCall(int(p.number), "slow"), nil)
		}
	})
	if p.done < 10*time.Second || p.done > 20*time.Second {
		t.Errorf("they ran for %v of a minute", p.done)
	}
}

func TestOneLongWriteIsNotThrottled(t *testing.T) {
	p := newUnitingPrimary(3 * time.Second)
	p.backupIsReady = false
	if served := p.sendSteadily(7*time.Second, union); served[0] != 2 {
		t.Errorf("%d unions were served", served[0])
	}
}

// In a boardlessPrimary's Machine a rank waits for its board.
type boardlessPrimary struct {
	*lockingPrimary
	loaded bool
}

func (*boardlessPrimary) LoadAhead(call.Upcoming) bool { return true }

func (p *boardlessPrimary) Prepare(_ clustermap.PartitionID, c *call.Call, _ func()) bool {
	if c.Loads = nil; c.Decode() == nil && c.Commands[0].Spec.Name == "zrank" && !p.loaded {
		c.Loads = &call.Loads{Left: 1, Last: true}
	}
	return c.Loads == nil
}

func TestOnlyItsOwnRunWaitsForABoardToBeLoaded(t *testing.T) {
	p := &boardlessPrimary{lockingPrimary: newLockingPrimary()}
	p.r.host.Machine = p
	before, rank := p.do("ZINCRBY board 1 bob", nil), p.do("ZRANK board alice", nil)
	behind, other := p.do("ZINCRBY board 1 alice", rank), p.do("ZINCRBY board 1 bob", nil)
	p.expectEnded(t, before, other)
	p.loaded = true
	p.r.admission.retry()
	p.expectEnded(t, p.do("ZINCRBY board 1 bob", nil), rank, behind)
}

func TestTimeOffTheCoreCountsTowardsASlowReplay(t *testing.T) {
	for line, want := range map[string]bool{union: true, "INCR {k}count": false} {
		p := newUnitingPrimary(100 * time.Millisecond)
		if p.sendSteadily(5*time.Second, line); p.fixture.IsSlowToReplay() != want {
			t.Errorf("after %s, slow to replay is %t", line, !want)
		}
	}
}
