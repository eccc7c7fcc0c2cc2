package engine_test

import (
	"fmt"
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
}

var attemptNames = requestid.NewGenerator()

func newSteppingNode(t testing.TB) *node {
	n := newNode(t, engine.Options{})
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
	return &attempt{n, twophase.Step{
		Attempt: attemptNames.Append(nil, requestid.Dating{Time: n.now}), Identity: twophase.Identify(parsed, commands),
		Pivot: clustermap.SlotOf(commands[0].Key),
	}}
}

func (a *attempt) send(step twophase.Step, share *command.Block, want string) twophase.Answer {
	a.t.Helper()
	payload := step.AppendPayload(nil, share)
	_, err := new(twophase.Checker).Check(payload, step.Slot)
	a.check(err)
	reply := a.node.finish(a.submit(payload, true))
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
	backup := newNode(n.t, engine.Options{})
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
	n.installCopyOf(n)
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

// installCopyOf replaces the partition with one that has been through a snapshot's stream.
func (n *node) installCopyOf(source *node) {
	var stream strings.Builder
	snapshot := source.snapshotOf(testPartition)
	_, err := snapshot.WriteTo(&stream)
	n.check(err)
	n.check(snapshot.Close())
	staged, err := n.engine.Stage(testPartition, strings.NewReader(stream.String()))
	n.check(err)
	n.await(func(done func()) bool { staged.Install(done); return false })
}
