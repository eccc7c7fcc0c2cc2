package engine_test

import (
	"fmt"
	"slices"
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

// applyInBundles applies entries as a replica does that learns of their commit together. replies may be nil.
func (n *node) applyInBundles(entries []call.Entry, replies []call.Reply) {
	n.bundlesTo(testPartition, entries, replies)
	n.log = append(n.log, entries...)
}

func (n *node) bundlesTo(id clustermap.PartitionID, entries []call.Entry, replies []call.Reply) {
	for done := 0; done < len(entries); {
		var run []call.Committed
		for i := done; i < len(entries); i++ {
			run = append(run, call.Committed{Entry: &entries[i], Call: call.New(entries[i].Payload)})
			if replies != nil {
				run[i-done].Reply = &replies[i]
			}
		}
		run[0].Call = n.prepareFor(id, entries[done].Payload)
		n.onCore(func() {
			applied, err := n.engine.ApplyBundle(id, run, &n.slice)
			n.check(err)
			if applied == 0 {
				n.check(n.applyWhole(id, run[0].Entry, run[0].Call, run[0].Reply))
			}
			done += max(applied, 1)
		})
	}
}

// replicatedState describes what replicas must agree on, beside their digests.
func (n *node) replicatedState() (state string) {
	n.onCore(func() {
		p := n.engine.Store().Partition(testPartition)
		state = fmt.Sprint(p.Applied(), p.Version(), p.Time(), p.Settings(), string(p.State().Metadata))
	})
	return state
}

// A streakMaker makes calls, mostly writes, that keep to one key for a while, in every form that a call can take.
type streakMaker struct {
	*generator
	node    *node
	streak  string
	retries [][]byte
	// verdict ends the latest provisional pop, which may have locked a key.
	verdict []byte
}

func (m *streakMaker) onStreak() []string {
	for {
		args := m.command()
		if m.IntN(3000) == 0 { // a script may use keys that it does not declare
			return append([]string{"EVAL", "return redis.call(unpack(ARGV))", "1", m.streak}, args...)
		}
		cmd, err := parse(args)
		if err == nil && string(cmd.Key) == m.streak && (cmd.Writes() && cmd.KeyCount() == 1 && !cmd.MayStream() || m.chance(20)) {
			return args
		}
	}
}

func (m *streakMaker) next() []byte {
	var isGone, isLocked bool
	m.node.onCore(func() {
		p := m.node.engine.Store().Partition(testPartition)
		key, _ := p.Summarize([]byte(m.streak))
		isGone, isLocked = key.Type == values.TypeNone, p.Blocks().HasLocks()
	})
	switch {
	case m.streak == "" || m.chance(3) || isGone && m.chance(50):
		refill := m.refill()
		m.streak, m.retries = refill[0][1], nil
		return m.node.block(refill...).AppendPayload(nil)
	case isLocked && m.chance(40):
		return m.verdict
	case !isLocked && m.chance(1):
		name, key := m.node.newPopName(), m.oneOf([]string{m.streak, m.key()})
		finish := twophase.FinishOfPop(name, clustermap.SlotOf(key), m.chance(50))
		m.verdict = finish.AppendPayload(nil, nil)
		return m.node.payloadOfPop(name, "TYPE "+key+"; DEL "+key)
	case m.chance(2) && len(m.retries) > 0:
		latest := call.New(m.retries[len(m.retries)-1])
		m.node.check(latest.Decode())
		return requestFor("DROPREPLY", m.streak, string(latest.RequestID)).Payload
	case m.chance(5) && len(m.retries) > 0:
		retry := slices.Clone(m.retries[m.IntN(len(m.retries))])
		if m.chance(50) {
			command.MarkResent(retry)
		}
		return retry
	case m.chance(2): // its reply is too long, and its first copy has been lost
		script, _ := parse([]string{"ONCE", fmt.Sprint(m.node.now, "-", len(m.node.log)), "EVAL", "return ('x'):rep(700)", "1", m.streak})
		payload := script.AppendPayload(nil)
		command.MarkResent(payload)
		return payload
	}
	commands := [][]string{m.onStreak()}
	for m.chance(30) {
		commands = append(commands, m.onStreak())
	}
	switch version := fmt.Sprint(len(m.node.log) - m.IntN(2)); m.IntN(20) {
	case 0, 1:
		commands[0] = append([]string{"IFVERSION", version}, commands[0]...)
	case 2:
		commands = append(commands, []string{"IFUNCHANGED", m.oneOf([]string{m.streak, m.key()}), version})
	case 3:
		commands = append(commands, []string{"PEXPIRE", m.streak, "100"})
	case 8:
		commands = append(commands, []string{"DEL", m.streak}, []string{"WATCHTOKEN", m.streak}, []string{"SET", m.streak, "1"})
	case 4, 5, 6, 7:
		commands = append(commands, []string{"VERSION", m.streak})
	}
	first, _ := parse(commands[0])
	once := first.Writes() && m.chance(50) // a primary runs a refused read under an ID twice, which its meter shows
	if once {
		commands[0] = append([]string{"ONCE", fmt.Sprint(m.node.now, "-", len(m.node.log))}, commands[0]...)
	}
	payload := m.node.block(commands...).AppendPayload(nil)
	if lone, _ := parse(commands[0]); len(commands) == 1 {
		payload = lone.AppendPayload(nil)
	}
	if once {
		m.retries = append(m.retries, payload)
	}
	return payload
}

// nextOrGrant answers a stop with a small grant, but only after some writes have been skipped.
func (m *streakMaker) nextOrGrant() []byte {
	var grant clustermap.DiskGrant
	m.node.onCore(func() { grant = m.node.engine.Store().Partition(testPartition).Settings().DiskGrant })
	if !grant.Given || grant.StoppedAt != 0 && m.chance(50) {
		return call.GrantPayload(clustermap.DiskGrant{Growth: 4000, Spare: 4000, StoppedAt: grant.StoppedAt})
	}
	return m.next()
}

func TestNoOutcomeDependsOnWhereBundlesAreCut(t *testing.T) { compareCuts(t, "") }

func compareCuts(t *testing.T, events clustermap.PackedEvents) {
	alone := newNode(t, engine.Options{})
	cutters := []*node{
		newNode(t, engine.Options{}),
		newNode(t, engine.Options{Packing: values.Packing{Elements: 2}}),
		newNode(t, engine.Options{Store: records.Options{Memory: 256 << 10}, Packing: values.Packing{Elements: 16}}),
	}
	for _, n := range append(cutters, alone) {
		n.changeSettings(func(s *clustermap.Settings) {
			s.StoredReplyBytes, s.SortedSetBytes, s.CallBytes, s.Events = 600, 3000, 24<<10, events
		})
	}
	m := streakMaker{generator: newGenerator(*seedFlag, 120, func(spec *command.Spec) bool { return spec.Is(command.Write | command.Read) }), node: alone}
	var bundled uint64
	for round := 1; len(alone.log) < *stepsFlag; round++ {
		first := len(alone.log)
		var want []string
		charged := map[bool]uint64{} // by whether the replica is a backup, which skips reads
		for range 100 {
			if m.chance(3) {
				alone.now += int64(m.IntN(1000) - 250)
			}
			var reply call.Reply
			c, before := call.New(m.nextOrGrant()), alone.engine.Stats().Charged
			alone.apply(alone.nextEntry(c.Payload), &reply)
			charged[false] += alone.engine.Stats().Charged - before
			if c.Kind == call.Command && c.Decode() == nil && c.Writes {
				charged[true] += alone.engine.Stats().Charged - before
			}
			want = append(want, alone.describe(&reply))
		}
		for i, n := range cutters {
			before, replies := n.engine.Stats(), make([]call.Reply, len(want))
			n.slice.Time = []time.Duration{time.Hour, time.Hour, 20 * time.Microsecond}[m.IntN(3)] // which ends bundles in the middle of an entry
			isBackup := m.chance(30)
			for to := 0; to < len(want); {
				from := to
				to = min(from+1+m.IntN(40), len(want))
				if isBackup {
					n.applyInBundles(alone.log[first+from:first+to], nil)
				} else {
					n.applyInBundles(alone.log[first+from:first+to], replies[from:to])
				}
			}
			for k := range replies {
				if got := n.describe(&replies[k]); !isBackup && got != want[k] {
					t.Fatalf("seed %d, replica %d: %.300q\n got %.300s\nwant %.300s", *seedFlag, i, alone.log[first+k].Payload, got, want[k])
				}
			}
			bundled += n.engine.Stats().Bundled - before.Bundled
			if got, want := n.engine.Stats().Charged-before.Charged, charged[isBackup]; got != want {
				t.Fatalf("seed %d, replica %d, round %d: the meter read %d, want %d", *seedFlag, i, round, got, want)
			}
			if m.chance(20) {
				n.reopen()
			}
			if n.digest() != alone.digest() || n.replicatedState() != alone.replicatedState() {
				t.Fatalf("seed %d: replica %d differs after round %d", *seedFlag, i, round)
			}
		}
	}
	if stats := alone.engine.Stats(); bundled < uint64(len(alone.log))/2 || stats.Retries == 0 || stats.Refusals == 0 || stats.GrantsExceeded == 0 {
		t.Errorf("too little was covered: %d entries in bundles, and %+v", bundled, stats)
	}
}

// The entries before one that must pause are applied for good: they are written back though no later commit follows.
func TestBundleThatStopsShortKeepsItsEntries(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.slice.Time = time.Hour
	n.fill("ZADD", "board", 20_000, func(i int) []string { return []string{fmt.Sprint(i), playerName(i)} })
	n.await(func(done func()) bool { n.engine.Store().Flush(done); return false })
	var run []call.Committed
	for _, line := range []string{"ZADD board 1e9 ann", "ZADD board 2e9 bob", "ZSCAN board 0 COUNT 20000", "ZADD board 3e9 cy"} {
		cmd, err := parse(strings.Fields(line))
		n.check(err)
		entry := n.nextEntry(cmd.AppendPayload(nil))
		n.log, run = append(n.log, entry), append(run, call.Committed{Entry: &entry, Call: call.New(entry.Payload), Reply: new(call.Reply)})
	}
	n.onCore(func() {
		applied, err := n.engine.ApplyBundle(testPartition, run, &n.slice)
		if applied != 2 || err != nil || n.engine.Applied(testPartition) != run[1].Entry.Position || len(run[2].Reply.Body) > 0 {
			t.Errorf("applied %d entries, up to %v, with error %v", applied, n.engine.Applied(testPartition), err)
		}
	})
	n.await(func(done func()) bool { n.engine.Store().Flush(done); return false })
	n.onCore(func() {
		if flushed := n.engine.Flushed(testPartition); flushed != run[1].Entry.Seq {
			t.Errorf("a flush covers entry %d, want %d", flushed, run[1].Entry.Seq)
		}
	})
	n.log = slices.Delete(n.log, len(n.log)-2, len(n.log))
	n.reopen()
	n.expect("ZCARD board; ZREVRANGE board 0 1; VERSION board", fmt.Sprintf(`*[:20002 *["bob" "ann"] :%d]`, run[1].Entry.Seq))
}

func TestALoggedReadOfASharedSetBeginsABundleWhereItIsAnswered(t *testing.T) {
	for isPrimary, want := range map[bool]int{true: 2, false: 4} {
		n := newNode(t, engine.Options{})
		n.slice.Time = time.Hour
		n.fillSharedBoard(5000)
		var run []call.Committed
		for _, line := range []string{"ZADD board 1e9 ann", "ZADD board 2e9 bob", "ZREVRANK board ann", "ZADD board 3e9 cy"} {
			entry := n.nextEntry(requestFor(strings.Fields(line)...).Payload)
			n.log, run = append(n.log, entry), append(run, call.Committed{Entry: &entry, Call: call.New(entry.Payload)})
			if isPrimary {
				run[len(run)-1].Reply = new(call.Reply)
			}
		}
		n.onCore(func() {
			if applied, err := n.engine.ApplyBundle(testPartition, run, &n.slice); applied != want || err != nil {
				t.Errorf("applied %d entries, not %d, with error %v", applied, want, err)
			}
		})
	}
}

func TestABundleIsNotTakenBackBecauseItsThreadHasWaited(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.fillSharedBoard(5000)
	var run []call.Committed
	for i := range 64 {
		entry := n.nextEntry(requestFor("ZINCRBY", "board", "1", playerName(i)).Payload)
		n.log, run = append(n.log, entry), append(run, call.Committed{Entry: &entry, Call: call.New(entry.Payload)})
	}
	n.slice.Time = 20 * time.Millisecond
	n.onCore(func() {
		changes := 0
		n.engine.ReportChanges(testPartition, func([]byte) {
			if changes++; changes == len(run)/2 {
				time.Sleep(2 * n.slice.Time)
			}
		})
		if applied, err := n.engine.ApplyBundle(testPartition, run, &n.slice); applied != len(run) || changes != len(run) || err != nil {
			t.Errorf("applied %d entries by %d changes, with error %v", applied, changes, err)
		}
	})
}

// describe returns a reply as text. An entry that was skipped has none.
func (n *node) describe(reply *call.Reply) string {
	if len(reply.Body) == 0 && reply.More == nil {
		return ""
	}
	return n.finish(reply).String()
}
