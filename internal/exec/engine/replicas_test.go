package engine_test

import (
	"flag"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/twophase"
)

var replicaSeeds = flag.Uint64("replica-seeds", 6, "how many seeds TestNoOutcomeDependsOnWhatAReplicaHasBeenThrough runs")

// The read comes too late to make the removal a pop. A replica that starts the entry again after it must not remember it.
func TestEntryThatStartsAgainForgetsWhatItHadRead(t *testing.T) {
	for step := 1; step <= 40; step++ {
		n := newSteppingNode(t)
		n.take(nil, stockOfPops)
		n.triedSteps = func() int { return step }
		n.take(n.newPopName(), "LTRIM q 1 -1; LRANGE q 0 -1; INCR {q}count")
		if n.lockCount() != 0 {
			t.Fatalf("after a try of %d steps the block is taken for a pop", step)
		}
		script := command.PutOnTrial(n.scriptOnQ("r('zrem', '{q}z', 'a') local left = r('zrange', '{q}z', 0, -1) r('incr', '{q}count') return left"))
		if reply := n.submit(script, true); reply.Conduct != call.Updated {
			t.Fatalf("after a try of %d steps the script has conduct %d", step, reply.Conduct)
		}
	}
}

// One log, with every command in every form that a call can take, is applied by replicas that are preempted,
// restarted and refilled at random. They are compared after each entry, since a lock or a grant differs only briefly.
func TestNoOutcomeDependsOnWhatAReplicaHasBeenThrough(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*replicaSeeds; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			compareReplicas(t, seed)
		})
	}
}

func compareReplicas(t *testing.T, seed uint64) {
	calm := newBlankNode(t, engine.Options{})
	calm.slice.Time = time.Hour
	m := formMaker{node: calm, level: []clustermap.Level{clustermap.Level6, clustermap.NewestLevel}[min(seed%4, 1)]}
	m.generator = newGenerator(seed, []int{8, 40, 400}[seed%3], func(*command.Spec) bool { return true })
	others := []*node{
		newBlankNode(t, engine.Options{}),
		newBlankNode(t, engine.Options{Packing: values.Packing{Elements: 2}}),
		newBlankNode(t, engine.Options{Store: records.Options{Memory: 256 << 10}, Packing: values.Packing{Elements: 16}}),
	}
	for i, n := range others {
		n.preemptAtRandom(seed + uint64(i))
	}
	locks := 0
	for seq := 1; seq <= 2000; seq++ {
		if m.chance(30) {
			calm.now += int64(m.IntN(60) - 10)
		}
		entry, reply := calm.nextEntry(m.next()), new(call.Reply)
		calm.apply(entry, reply)
		wantReply, wantState := calm.describeOutcome(reply), calm.briefState()
		locks += calm.lockCount()
		for i, n := range others {
			if reply = nil; m.chance(50) {
				reply = new(call.Reply)
			}
			n.applyAfterPreview(entry, reply, m.chance(50))
			if got := n.briefState(); got != wantState {
				t.Fatalf("entry %d, replica %d: %.600q\n got %.2000q\nwant %.2000q", seq, i, entry.Payload, got, wantState)
			}
			if reply != nil {
				if got := n.describeOutcome(reply); got != wantReply {
					t.Fatalf("entry %d, replica %d: %.600q\n got %.600s\nwant %.600s", seq, i, entry.Payload, got, wantReply)
				}
			}
			if !m.chance(2) {
				continue
			}
			if n.digest() != calm.digest() {
				t.Fatalf("the digest of replica %d differs by entry %d", i, seq)
			}
			if m.chance(50) {
				n.reopen()
			} else {
				n.installFrom(calm)
			}
		}
	}
	if stats := calm.engine.Stats(); locks == 0 || stats.Retries == 0 || stats.Blocks.Committed == 0 || stats.GrantsExceeded == 0 {
		t.Errorf("too little was covered: %d locks, and %+v", locks, stats)
	}
}

func (n *node) applyAfterPreview(entry call.Entry, reply *call.Reply, previews bool) {
	c := n.prepare(entry.Payload)
	if c.Committed = true; previews {
		n.onCore(func() { n.engine.Preview([]call.Previewed{{Partition: testPartition, Call: c}}) })
	}
	n.applyTo(testPartition, entry, c, reply)
}

// briefState is all of a partition but its keys and request IDs.
func (n *node) briefState() string {
	state := n.replicatedState()
	n.onCore(func() {
		p := n.engine.Store().Partition(testPartition)
		state += fmt.Sprint(string(p.Blocks().Append(nil)), p.State().Feeds)
	})
	return state
}

func (n *node) describeOutcome(reply *call.Reply) string {
	return fmt.Sprint(reply.Conduct, reply.PutOff, reply.MetLimit, reply.Inquiry, n.describe(reply))
}

// A formMaker makes the entries of one slot: calls in all their forms, and what a primary logs to answer them.
type formMaker struct {
	*generator
	node    *node
	level   clustermap.Level
	retries [][]byte
	lastPop []byte
	// attempts are those of blocks across slots.
	attempts [][]byte
}

func (m *formMaker) next() []byte {
	var settings clustermap.Settings
	var locks []*twophase.Lock
	var outboxEnd uint64
	m.node.onCore(func() {
		p := m.node.engine.Store().Partition(testPartition)
		settings, locks, outboxEnd = p.Settings(), p.Blocks().Locks(), p.State().Feeds.Tail
	})
	switch grant := settings.DiskGrant; {
	case settings.Level == 0, m.IntN(150) == 0:
		return m.settings()
	case !grant.Given, grant.StoppedAt != 0 && m.chance(80), m.chance(2):
		room := oneOf[int64](m.Rand, 0, 4000, 4000, 1<<30)
		return call.GrantPayload(clustermap.DiskGrant{Growth: room, Spare: room, StoppedAt: grant.StoppedAt})
	case len(locks) > 0 && m.chance(40):
		lock := oneOf(m.Rand, locks[0], oneOf(m.Rand, locks...))
		verdict := twophase.FinishOfPop(lock.Attempt, lock.Slot, m.chance(70))
		if !lock.IsPop {
			verdict = twophase.Step{Kind: twophase.Finish, Slot: lock.Slot, Attempt: lock.Attempt, Commit: verdict.Commit, IsOpen: lock.IsOpen, Turn: twophase.Turn{Time: m.node.now}}
		}
		verdict.Swept = m.chance(10)
		return verdict.AppendPayload(nil, nil)
	case len(m.retries) > 0 && m.chance(5):
		retry := slices.Clone(m.retries[max(len(m.retries)-1-m.IntN(oneOf(m.Rand, 2, 50)), 0)])
		if m.chance(50) {
			command.MarkResent(retry)
		}
		return retry
	case m.IntN(200) == 0:
		return oneOf(m.Rand, nil, requestFor("FLUSHALL").Payload, call.DeliveryPayload(outboxEnd))
	case m.level >= clustermap.Level7 && m.IntN(500) == 0:
		return requestFor("FLUSHIDS").Payload
	case m.chance(20):
		return m.step()
	case m.chance(10):
		return m.node.block(m.refill()...).AppendPayload(nil)
	case m.level >= clustermap.Level7 && m.chance(1):
		return call.BarrierPayload(3, []string{m.key()})
	}
	return m.call()
}

func (m *formMaker) settings() []byte {
	settings := newestSettings
	if settings.Level = m.level; m.chance(40) {
		settings.StoredReplyBytes, settings.SortedSetBytes, settings.CallBytes, settings.CallVisits = 2000, 6000, 48<<10, 3000
	}
	if m.chance(50) {
		events := feedOf(oneOf(m.Rand, "*", "{t}[hs]*"))
		events.Revision, events.Notify = uint64(len(m.node.log)+1), oneOf(m.Rand, 0, clustermap.NotifyExpired|clustermap.NotifyKeyevent)
		events.Feeds[0].ID = events.Revision
		settings.Events = events.Pack()
	}
	switch n := m.node; m.IntN(8) {
	case 0:
		step := oneOf[int64](m.Rand, -3_600_000, 3_600_000)
		n.now, n.stepped = n.now+step, n.stepped+step
		settings.ClockEpoch, settings.ClockStepped = clustermap.Version(len(n.log)+1), n.stepped
	case 1:
		n.epoch = n.epoch.NextGeneration()
	case 2:
		n.wait(oneOf(m.Rand, time.Minute, 20*time.Minute)) // which request IDs don't outlast
	}
	return call.SettingsPayload(settings)
}

// step returns one of a block across slots.
func (m *formMaker) step() []byte {
	for len(m.attempts) < 3 || m.chance(20) { // the latest few, which have yet to end
		m.attempts = append(m.attempts[max(len(m.attempts)-2, 0):], m.node.newStep(0).Attempt)
	}
	f := forger{generator: m.generator, node: m.node, attempts: m.attempts, ids: [][]byte{m.attempts[0], append([]byte("keep-600-"), m.attempts[1]...)}}
	for {
		step, share := f.step([]byte(m.key()))
		payload := step.AppendPayload(nil, share)
		if _, err := new(twophase.Checker).Check(payload, step.Slot); err == nil {
			return payload
		}
	}
}

// related returns commands of one slot, most of which have the same first key.
func (m *formMaker) related(count int) (commands [][]string) {
	var key string
	for tries := 0; len(commands) < count; tries++ {
		args := m.command()
		cmd, err := parse(args)
		if err != nil || !strings.HasPrefix(string(cmd.Key), "{t}") || cmd.SpansSlots() {
			continue
		}
		if key == "" {
			key = string(cmd.Key)
		}
		if string(cmd.Key) == key || tries%100 == 99 {
			commands = append(commands, args)
		}
	}
	return commands
}

const scriptOfCommands = `local replies, at = {}, 1
	while ARGV[at] do replies[#replies+1] = redis.pcall(unpack(ARGV, at+1, at+ARGV[at])) at = at+1+ARGV[at] end
	return replies`

func (m *formMaker) call() []byte {
	commands := m.related(1 + m.IntN(2)*m.IntN(6))
	first, _ := parse(commands[0])
	if m.chance(10) {
		commands = append(commands, []string{"PEXPIRE", string(first.Key), "100"})
	}
	isScript := m.chance(25)
	if isScript {
		script := []string{"EVAL", scriptOfCommands, "1", string(first.Key)}
		for _, args := range commands {
			script = append(append(script, strconv.Itoa(len(args))), args...)
		}
		commands = [][]string{script}
	} else if last := len(commands) - 1; m.chance(10) {
		commands[last] = append(oneOf(m.Rand, words("STRICT"), words("IFVERSION", "0")), commands[last]...)
	}
	name, hasID := m.node.newPopName(), m.chance(50)
	if hasID {
		commands[0] = append([]string{"ONCE", oneOf(m.Rand, string(name), string(name), fmt.Sprint("keep-60-", len(m.node.log)))}, commands[0]...)
	}
	block := m.node.block(commands...)
	payload := block.AppendPayload(nil)
	if lone, _ := parse(commands[0]); len(commands) == 1 {
		payload = lone.AppendPayload(nil)
	}
	switch {
	case !block.Writes():
	case isScript && m.level >= clustermap.Level7 && m.chance(30):
		payload = command.PutOnTrial(payload)
	case m.chance(60):
		payload, m.lastPop = command.NamePop(payload, name, oneOf(m.Rand, nil, nil, nil, nil, m.lastPop)), name
	}
	if hasID {
		m.retries = append(m.retries, payload)
	}
	return payload
}
