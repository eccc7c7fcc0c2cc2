package engine_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// An attempt sends steps to a node, whose one partition has all slots.
type attempt struct {
	*node
	step twophase.Step
	// logged has its steps go into the log without admission, which would renew the disk grant.
	logged bool
}

var attemptNames = requestid.NewGenerator()

func newSteppingNode(t testing.TB) *node { return newSteppingNodeAt(t, clustermap.NewestLevel) }

func newSteppingNodeAt(t testing.TB, level clustermap.Level) *node {
	n := newBlankNode(t, engine.Options{})
	settings := newestSettings
	settings.Level = level
	n.apply(call.Entry{Payload: call.SettingsPayload(settings)}, nil)
	n.log = nil
	n.apply(n.nextEntry(call.GrantPayload(clustermap.DiskGrant{Growth: 1 << 30, Spare: 1 << 30})), nil)
	return n
}

// attempt begins one at a whole block, under a request ID with some text.
func (n *node) attempt(id, whole string) *attempt {
	var commands []command.Command
	for _, args := range splitBlock(whole) {
		cmd, err := parse(args)
		n.check(err)
		commands = append(commands, cmd)
	}
	parsed, err := requestid.Parse(fmt.Appendf(nil, "%d-%s", startTime, id))
	n.check(err)
	return &attempt{node: n, step: twophase.Step{
		Attempt: attemptNames.Append(nil, requestid.Dating{Time: n.now}), Identity: twophase.Identify(parsed, commands),
		Pivot: clustermap.SlotOf(commands[0].Key),
	}}
}

func (a *attempt) send(step twophase.Step, share *command.Block, want string) twophase.Answer {
	a.t.Helper()
	payload := step.AppendPayload(nil, share)
	_, err := new(twophase.Checker).Check(payload, step.Slot)
	a.check(err)
	raw := &call.Reply{}
	if a.logged {
		a.apply(a.nextEntry(payload), raw)
	} else {
		raw = a.submit(payload, true)
	}
	reply := a.node.finish(raw)
	answer, _ := twophase.ParseAnswer(reply.Bytes)
	got := answer.Outcome.String()
	if inner, err := resp.Decode(answer.Reply, resp.RESP3); reply.Kind == resp.Error {
		got = reply.String()
	} else if err == nil {
		got += " " + inner.String()
	}
	if start, isStart := strings.CutSuffix(want, "..."); got != want && (!isStart || !strings.HasPrefix(got, start)) {
		a.t.Fatalf("step of kind %d\n got %s\nwant %s", step.Kind, got, want)
	}
	return answer
}

func (a *attempt) prepare(line, want string) twophase.Answer {
	a.t.Helper()
	step, share := a.step, a.block(splitBlock(line)...)
	key, _ := share.Key()
	step.Kind, step.Slot = twophase.Prepare, clustermap.SlotOf(key)
	a.step.Writers = []clustermap.Slot{step.Slot}
	answer := a.send(step, share, want)
	a.step.Restores = answer.Restores
	return answer
}

// decide runs one command, and adds the reply 7 of another slot's.
func (a *attempt) decide(line, want string) {
	a.t.Helper()
	step := a.step
	step.Kind, step.Slot, step.Around = twophase.Decide, step.Pivot, [][]byte{resp.AppendArray(nil, 2), resp.AppendInt(nil, 7)}
	a.send(step, a.block(splitBlock(line)...), want)
}

func (a *attempt) giveUp(want string) {
	a.t.Helper()
	a.send(twophase.Step{Kind: twophase.GiveUp, Slot: a.step.Pivot, Attempt: a.step.Attempt}, nil, want)
}

func (a *attempt) finish(commit bool) {
	a.t.Helper()
	a.send(twophase.Step{Kind: twophase.Finish, Slot: a.step.Writers[0], Attempt: a.step.Attempt, Commit: commit}, nil, "done")
}

func (a *attempt) forget() {
	a.t.Helper()
	a.send(twophase.Step{Kind: twophase.Forget, Slot: a.step.Pivot, Attempts: [][]byte{a.step.Attempt}}, nil, "done")
}

// progressOf runs a line past any gate, and returns how it ended.
func (n *node) progressOf(line string) (progress call.Progress) {
	cmd, err := parse(strings.Fields(line))
	n.check(err)
	entry, reply := n.nextEntry(cmd.AppendPayload(nil)), &call.Reply{}
	c := n.prepare(entry.Payload)
	n.onCore(func() {
		for ; ; n.leaveCore(progress) {
			if cmd.Writes() {
				progress, err = n.engine.Apply(testPartition, &entry, c, reply, &n.slice)
			} else {
				progress = n.engine.Read(testPartition, c, n.now, reply, &n.slice)
			}
			if !progress.Unfinished() {
				return
			}
		}
	})
	if n.check(err); cmd.Writes() {
		n.log = append(n.log, entry)
	}
	return progress
}

// expectSameOnBackup replays the log where nobody waits for a reply, so where no share is tried.
func (n *node) expectSameOnBackup() {
	n.t.Helper()
	backup, settings := newBlankNode(n.t, engine.Options{}), newestSettings
	n.onCore(func() { settings.Level = n.engine.Store().Partition(testPartition).Settings().Level })
	backup.apply(call.Entry{Payload: call.SettingsPayload(settings)}, nil)
	backup.log = nil
	for _, entry := range n.log {
		backup.apply(entry, nil)
	}
	if backup.digest() != n.digest() {
		n.t.Fatal("a backup differs from its primary")
	}
}

func TestBlockAcrossSlotsCountsOnceHoweverItsStepsRepeat(t *testing.T) {
	n := newSteppingNode(t)
	const whole = "INCR board; INCRBY wallet 7"
	a := n.attempt("match", whole)
	for range 2 {
		a.prepare("INCRBY wallet 7", "agreed *[:7]")
	}
	for range 2 {
		a.decide("INCR board", "committed *[:1 :7]")
	}
	a.giveUp("committed")
	n.expectSameOnBackup()
	n.reopen()
	a.finish(true)
	a.prepare("INCRBY wallet 7", "ended")
	a.finish(true)
	a.forget()
	a.decide("INCR board", "aborted *[:1 :7]")

	reordered := n.attempt("match", "INCRBY wallet 7; INCR board")
	reordered.prepare("INCR board", "refused -IDREUSED...")
	reordered.finish(false)
	n.expect("GET wallet", `"7"`)
	n.expect("GET board", `"1"`)
	n.expectSameOnBackup()
	if n.engine.Blocks(testPartition) != nil {
		t.Error("a record is left")
	}
}

func TestNoPathPassesALock(t *testing.T) {
	n := newSteppingNode(t)
	n.do("RPUSH {w}list allet")
	a := n.attempt("match", "INCR board; SET {w}allet 1")
	a.prepare("SET {w}allet 1", "agreed *[+OK]")
	for line, want := range map[string]call.Progress{
		"GET {w}allet": call.Locked, "SORT {w}list BY nosort GET {w}*": call.Locked, "LLEN {w}list": call.Finished,
		"DEL {w}list {w}allet": call.OverGrant, "FLUSHALL": call.OverGrant, "SORT {w}list BY {w}* STORE {w}list": call.OverGrant,
	} {
		if got := n.progressOf(line); got != want {
			t.Errorf("%s ended with %d, want %d", line, got, want)
		}
		n.expect("SET other 1", "+OK") // which answers a stop
	}
	n.expect("LLEN {w}list", ":1")
	n.attempt("second", "INCR board; GET {w}allet").prepare("GET {w}allet", "locked")
	opposite := n.attempt("third", "INCR {w}allet; INCR board")
	opposite.decide("INCR {w}allet", "locked")
	a.finish(false)
	opposite.decide("INCR {w}allet", "aborted")
	n.expect("EXISTS {w}allet", ":0")
	n.expectSameOnBackup()
}

func TestShareDoesWhatItVotedAfterItsKeysWouldHaveExpired(t *testing.T) {
	n := newSteppingNode(t)
	n.do("SADD {p}cards a b c d e f g h; PEXPIRE {p}cards 100")
	a := n.attempt("match", "INCR board; SPOP {p}cards")
	a.prepare("SCARD {p}cards", "agreed *[:8]")
	n.now += 5000
	n.do("SET other 1")
	n.reopen()
	a.step.Round++
	vote := a.prepare("SPOP {p}cards 3; PERSIST {p}cards; SMEMBERS {p}cards; VERSION {p}cards", "agreed...")
	voted, err := resp.Decode(vote.Reply, resp.RESP3)
	n.check(err)
	n.installFrom(n)
	a.finish(true)
	n.expect("SMEMBERS {p}cards", voted.Elements[2].String())
	n.expect("VERSION {p}cards", voted.Elements[3].String())
	n.expect("SCARD {p}cards", ":5")
	n.expectSameOnBackup()
}

func TestLateDecisionCommitsNothing(t *testing.T) {
	n := newSteppingNode(t)
	swept := n.attempt("one", "INCR board; INCR wallet")
	swept.giveUp("aborted")
	swept.decide("INCR board", "aborted")

	restored := n.attempt("two", "INCR board; INCR wallet")
	restored.prepare("INCR wallet", "agreed *[:1]")
	n.engine.SetRestore(clustermap.Restore{Step: 3})
	restored.decide("INCR board", "-TRYAGAIN...")
	n.expect("EXISTS board", ":0")
}

func TestFailedVoteIsRememberedAndCannotBeForced(t *testing.T) {
	n := newSteppingNode(t)
	n.do("SET {p}name bo")
	const share = "INCR {p}wallet; STRICT INCR {p}name"
	a := n.attempt("match", "INCR board; "+share)
	vote := a.prepare(share, "failed -ERR value is not an integer...")
	if vote.FailedAt != 1 {
		t.Errorf("failed at %d", vote.FailedAt)
	}
	a.step.Refusal, a.step.RefusalAfter = vote.Reply, 1
	a.decide("INCR board", "aborted -ERR value is not an integer...")
	a.finish(true)
	n.attempt("match", "INCR board; "+share).decide("INCR board", "aborted -ERR value is not an integer...")
	n.expect("EXISTS board", ":0")
	n.expect("EXISTS {p}wallet", ":0")
	n.expectSameOnBackup()
}

func TestStrictUndoesItsBlockWithinOneSlot(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.do("SET {p}name bo")
	once := fmt.Sprintf("ONCE %d-a ", n.now)
	n.expect(once+"INCR {p}gold; STRICT LLEN {p}name; INCR {p}gold", "-WRONGTYPE")
	n.do("DEL {p}name")
	n.expect(once+"INCR {p}gold; STRICT LLEN {p}name; INCR {p}gold", "-WRONGTYPE")
	n.expect(once+"INCR {p}gold; LLEN {p}name; INCR {p}gold", "-IDREUSED")
	n.expect("STRICT IFVERSION 0 INCR {p}gold; IFVERSION 0 STRICT LLEN {p}name", "*[:1 :0]")
	n.expect("GET {p}gold; STRICT LLEN {p}gold", "-WRONGTYPE")
	n.expectSameOnBackup()
}

func TestLimitInALaterCommandOfABlockIsNotRemembered(t *testing.T) {
	n := newNode(t, engine.Options{})
	block := fmt.Sprintf("ONCE %d-a INCR {p}gold; SETRANGE {p}text 100000 x", n.now)
	n.changeSettings(func(s *clustermap.Settings) { s.CallBytes = 10_000 })
	n.expect(block, "-OOM")
	n.changeSettings(func(*clustermap.Settings) {})
	n.expect(block, "*[:1 :100001]")
}

func TestShareWithinLimitsFinishesOnAFullDisk(t *testing.T) {
	n := newSteppingNode(t)
	n.do("SETRANGE {p}text 5000000 x; RPUSH {p}list text")
	refused := func(share, want string) {
		t.Helper()
		a := n.attempt(share[:3], "INCR board; "+share)
		a.prepare(share, want)
		a.finish(false)
	}
	refused("GETDEL {p}text", "refused -OOM the reply...")
	refused("SORT {p}list BY {p}* STORE {p}copy", "refused -ERR in a slot that a block locks...")
	n.apply(n.nextEntry(call.GrantPayload(clustermap.DiskGrant{Growth: 1000})), nil)
	small := n.attempt("small", "INCR board; COPY {p}text {p}copy")
	small.logged = true
	small.prepare("COPY {p}text {p}copy", "refused -OOM the result is too large...")
	small.finish(true)
	n.expect("EXISTS {p}text {p}copy", ":1")

	a := n.attempt("match", "INCR board; COPY {p}text {p}copy")
	a.prepare("COPY {p}text {p}copy", "agreed *[:1]")
	n.apply(n.nextEntry(call.GrantPayload(clustermap.DiskGrant{})), nil)
	n.changeSettings(func(s *clustermap.Settings) { s.CallBytes = 1000 })
	finish := n.prepare((&twophase.Step{Kind: twophase.Finish, Attempt: a.step.Attempt}).AppendPayload(nil, nil))
	finish.Backups = &call.Capacity{Growth: -1 << 30}
	n.onCore(func() { a.logged = n.engine.Admit(testPartition, finish, n.now, &call.Reply{}) })
	if !a.logged {
		t.Fatal("a full disk keeps a Finish out of the log")
	}
	a.finish(true)
	n.changeSettings(func(*clustermap.Settings) {})
	n.expect("STRLEN {p}copy", ":5000001")
	n.expectSameOnBackup()
}

func TestLocksOfAllPartitionsShareOneLimit(t *testing.T) {
	n := newSteppingNode(t)
	n.changeSettings(func(s *clustermap.Settings) { s.CallBytes = 34 << 20 })
	a, share := n.attempt("match", "INCR board; SET blob x"), "SET blob "+strings.Repeat("x", twophase.MaxShareBytes-1000)
	step := a.step
	step.Kind = twophase.Prepare
	entry := n.nextEntry(step.AppendPayload(nil, n.block(strings.Fields(share))))
	for id := range clustermap.PartitionID(17) {
		n.applyTo(100+id, entry, n.prepareFor(100+id, entry.Payload), nil)
	}
	a.prepare(share, "-TRYAGAIN blocks across slots fill...")
	n.await(func(done func()) bool { n.engine.Drop(100, done); return false })
	a.prepare(share, "agreed...")
}

func TestOnlyALargeSortedSetInAHotPartitionIsNeverLocked(t *testing.T) {
	n := newSteppingNode(t)
	n.fill("ZADD", "board", 100_000, func(i int) []string { return []string{"1", playerName(i)} })
	n.do("ZADD registry 1 job")
	for _, c := range []struct {
		key           string
		hot, admitted bool
	}{{"board", true, false}, {"board", false, true}, {"registry", true, true}} {
		step := n.attempt("match", "INCR wallet; ZCARD "+c.key).step
		step.Kind = twophase.Prepare
		prepare := n.prepare(step.AppendPayload(nil, n.block([]string{"ZCARD", c.key})))
		prepare.Hot = c.hot
		n.onCore(func() {
			if admitted := n.engine.Admit(testPartition, prepare, n.now, &call.Reply{}); admitted != c.admitted {
				t.Errorf("%+v: admitted is %t", c, admitted)
			}
		})
	}
}

// Both logs have the same times, versions and seeds, so even random picks must agree.
func TestAnyShareDoesWhatItWouldAsABlock(t *testing.T) {
	plain, stepped := newSteppingNode(t), newSteppingNode(t)
	g := newGenerator(*seedFlag, 120, func(spec *command.Spec) bool { return !spec.Is(command.FollowsPatterns) && spec.Name != "dropreply" })
	for round := range *stepsFlag / 4 {
		var share command.Block
		for share.Len() < 3 {
			if cmd, err := parse(g.command()); err == nil {
				cmd.Strict = g.chance(10)
				_ = share.Add(cmd) // it may have a key of another slot
			}
		}
		key, _ := share.Key()
		step := twophase.Step{Kind: twophase.Prepare, Slot: clustermap.SlotOf(key), Attempt: attemptNames.Append(nil, requestid.Dating{Time: plain.now})}
		var want, vote call.Reply
		plain.apply(plain.nextEntry(share.AppendPayload(nil)), &want)
		stepped.apply(stepped.nextEntry(step.AppendPayload(nil, &share)), &vote)
		answer, err := twophase.ParseAnswer(stepped.finish(&vote).Bytes)
		stepped.check(err)
		if want, got := plain.finish(&want).String(), stepped.finish(&call.Reply{Body: answer.Reply}).String(); got != want {
			t.Fatalf("seed %d, round %d\n vote: %.300s\nplain: %.300s", *seedFlag, round, got, want)
		}
		plain.now += int64(g.IntN(400))
		stepped.now, step.Kind, step.Commit = plain.now, twophase.Finish, true
		plain.apply(plain.nextEntry(nil), nil)
		stepped.apply(stepped.nextEntry(step.AppendPayload(nil, nil)), nil)
	}
	stepped.expectSameOnBackup()
}

// FuzzStep sends a node what passes its check, on top of a lock and a commit record. Replicas must apply it alike, and without an error.
func FuzzStep(f *testing.F) {
	seeds := newSteppingNode(f)
	a := seeds.attempt("match", "INCR {p}board; INCR {p}wallet")
	a.prepare("STRICT INCR {p}wallet; DROPREPLY {p}wallet 1800000000000-a", "agreed...")
	a.decide("INCR {p}board", "committed...")
	before := slices.Clone(seeds.log)
	a.giveUp("committed")
	a.finish(true)
	a.forget()
	for _, entry := range seeds.log {
		f.Add(entry.Payload)
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		if _, err := new(twophase.Checker).Check(payload, a.step.Pivot); err != nil {
			return
		}
		n := newNode(t, engine.Options{})
		for _, entry := range before {
			n.apply(entry, nil)
		}
		n.finish(n.submit(payload, true))
		n.expectSameOnBackup()
	})
}

// A later round opens its new keys before the vote and after it, outside the call whose limits they count against.
func TestLaterRoundMeetsItsLimitsOnlyInItsVote(t *testing.T) {
	n := newSteppingNode(t)
	var keys []string
	for i := range 20 {
		keys = append(keys, fmt.Sprint("{p}", i))
		n.call("SET", keys[i], strings.Repeat("x", 4000))
	}
	n.changeSettings(func(s *clustermap.Settings) { s.CallBytes = 100_000 })
	for count, vote := range map[int]string{8: "agreed *[:1 :8]", 20: "refused -OOM one command or block..."} {
		n.do("DEL {p}gold")
		a := n.attempt(fmt.Sprint("match", count), "INCR board; INCR {p}gold")
		a.prepare("EXISTS {p}other", "agreed *[:0]")
		a.step.Round++
		a.prepare("INCR {p}gold; EXISTS "+strings.Join(keys[:count], " "), vote)
		a.finish(false)
	}

	// Nothing is charged within this vote, but its Finish would be.
	a := n.attempt("last", "INCR board; PERSIST {p}0")
	a.prepare("EXISTS {p}other", "agreed *[:0]")
	a.step.Round++
	a.prepare("PERSIST {p}0; EXISTS "+strings.Join(keys, " "), "refused -OOM one command or block...")
	n.expectSameOnBackup()
}

// The limit on a call decides whether a large pop is left to a job, and that decides which members it picks.
func TestShareDoesWhatItVotedAfterTheLimitsHaveChanged(t *testing.T) {
	n := newSteppingNode(t)
	n.fill("SADD", "cards", 300_000, func(i int) []string { return []string{playerName(i)} })
	a := n.attempt("match", "INCR board; SPOP cards")
	voted, err := resp.Decode(a.prepare("SPOP cards 33000", "agreed...").Reply, resp.RESP3)
	n.check(err)
	n.changeSettings(func(s *clustermap.Settings) { s.CallBytes = 16 << 20 })
	a.finish(true)
	for _, member := range voted.Elements[0].Elements[:20] {
		n.expect("SISMEMBER cards "+string(member.Bytes), ":0")
	}
}

func TestFullDiskAdmitsTheStepsOfABlockThatAddsNothing(t *testing.T) {
	n := newSteppingNode(t)
	identity, writers := n.attempt("match", "GET board; DEL wallet").step.Identity, []clustermap.Slot{1}
	for _, c := range []struct {
		step     twophase.Step
		share    string
		admitted bool
	}{
		{twophase.Step{Kind: twophase.Prepare, Identity: identity}, "GET wallet", true},
		{twophase.Step{Kind: twophase.Prepare}, "SADD scratch 1", true},
		{twophase.Step{Kind: twophase.Prepare, Identity: identity}, "SADD guild 1", false},
		{twophase.Step{Kind: twophase.Decide, Identity: identity, Writers: writers}, "GET board", true},
		{twophase.Step{Kind: twophase.Decide, Identity: identity, Writers: writers}, "SET board 1", false},
		{twophase.Step{Kind: twophase.Decide, Identity: identity}, "GET board", false},
	} {
		c.step.Attempt = attemptNames.Append(nil, requestid.Dating{Time: n.now})
		prepared := n.prepare(c.step.AppendPayload(nil, n.block(strings.Fields(c.share))))
		prepared.Backups = &call.Capacity{Growth: -1, Spare: 1 << 20}
		n.onCore(func() {
			if admitted := n.engine.Admit(testPartition, prepared, n.now, &call.Reply{}); admitted != c.admitted {
				t.Errorf("step of kind %d with %s: admitted is %t", c.step.Kind, c.share, admitted)
			}
		})
	}
}

// The first is the share of a union across slots, in a block that also deletes.
func TestFullDiskAdmitsScratchKeysBesideADelete(t *testing.T) {
	n := newSteppingNode(t)
	for share, want := range map[string]bool{
		"SADD {p}scratch 1; SUNION {p}guild {p}scratch; DEL {p}scratch":               true,
		"SADD {p}scratch 1; SUNIONSTORE {p}guild {p}guild {p}scratch; DEL {p}scratch": false,
		"SADD {p}scratch 1; RENAME {p}scratch {p}guild; DEL {p}scratch":               false,
		"SADD {p}scratch 1; SADD {p}guild 1; DEL {p}scratch":                          false,
		"SET {p}scratch 1; DELIFEQ {p}scratch 2":                                      false,
		"DEL {p}scratch; SADD {p}scratch 1":                                           false,
	} {
		for _, kind := range []twophase.Kind{twophase.Prepare, twophase.Decide} {
			step := n.attempt("match", "SUNION {p}guild; DEL wallet").step
			step.Kind, step.Writers = kind, []clustermap.Slot{1}
			prepared := n.prepare(step.AppendPayload(nil, n.block(splitBlock(share)...)))
			prepared.Backups = &call.Capacity{Growth: -1, Spare: 1 << 20}
			n.onCore(func() {
				if admitted := n.engine.Admit(testPartition, prepared, n.now, new(call.Reply)); admitted != want {
					t.Errorf("step of kind %d with %s: admitted is %t", kind, share, admitted)
				}
			})
		}
	}
}

// A later round opens its new keys before its vote. Long strings of release 0.1 must cost as much there as at the Finish.
func TestLaterRoundChargesOldStringsAsItsFinishDoes(t *testing.T) {
	n := newSteppingNodeAt(t, clustermap.Level2-1)
	for i := range 4 {
		n.do(fmt.Sprintf("SET {p}%d %s", i, strings.Repeat("s", 4<<20)))
	}
	n.changeSettings(func(s *clustermap.Settings) { s.Level, s.CallBytes = clustermap.NewestLevel, 16<<20 })
	a := n.attempt("match", "INCR board; INCR {p}wallet")
	a.prepare("INCR {p}wallet", "agreed *[:1]")
	a.step.Round++
	a.prepare("INCR {p}wallet; EXISTS {p}0 {p}1 {p}2 {p}3", "refused -OOM one command or block...")
	a.step.Round++
	a.prepare("INCR {p}wallet; EXISTS {p}0 {p}1", "agreed *[:1 :2]")
	a.finish(true)
	n.expect("EXISTS {p}wallet", ":1")
}

func TestScriptThatEndsAtItsPivotKeepsToItsCourse(t *testing.T) {
	const script = "EVAL redis.call('zincrby',KEYS[2],redis.call('get',KEYS[1]),'m')return(ARGV[1])and(redis.call('get',KEYS[1])) 2 board board "
	n := newSteppingNode(t)
	for i, c := range []struct{ argument, votedFor, want string }{
		{"", "bonus", "committed *[_]"},
		{"again", "bonus", "aborted -ERR a block across slots never locks..."},
		{"", "other", "aborted -ERR a block across slots never locks..."},
	} {
		a := n.attempt(fmt.Sprint(i), "ZCARD board")
		step, hash := a.step, twophase.HashOfCall([][]byte{[]byte("get"), []byte(c.votedFor)})
		step.Kind, step.Slot, step.Around = twophase.Decide, step.Pivot, [][]byte{resp.AppendArray(nil, 1), nil}
		step.Endings = []twophase.Ending{{
			Keys: [][]byte{[]byte("bonus"), []byte("board")}, Voted: []twophase.VotedCall{{Hash: hash, Reply: resp.AppendBulk(nil, []byte("5"))}},
		}}
		a.send(step, n.block(splitBlock(script+c.argument)...), c.want)
		n.expect("ZSCORE board m", ",5")
	}
	n.expectSameOnBackup()
}
