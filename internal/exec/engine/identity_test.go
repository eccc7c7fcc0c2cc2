package engine_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/acl"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
	"lanternfall.example/tallow/internal/testing/knownbug"
)

const day = 24 * time.Hour

func (n *node) raiseLevel() {
	n.changeSettings(func(s *clustermap.Settings) { s.Level = clustermap.NewestLevel })
}

// keptAttempt is an attempt under a kept ID.
func (n *node) keptAttempt(keep time.Duration, whole string) *attempt {
	a := n.attempt("unused", whole)
	a.step.ID, a.step.KeySet = requestid.Kept([]byte("receipt"), int64(keep.Seconds())), [16]byte{}
	return a
}

func TestUndeclaredKeysAreNoPartOfARequest(t *testing.T) {
	n := newSteppingNodeAt(t, clustermap.Level6)
	block := func(id, route string) string {
		return "ONCE keep-600-" + id + " INCR {t}a; EVAL return(1) " + route + "; INCR {t}b"
	}
	n.expect(block("old", "AT {t}1"), "*[:1 :1 :1]")
	n.expect(block("old", "AT {t}2"), "-IDREUSED")
	n.raiseLevel()
	n.expect(block("old", "AT {t}1"), "*[:1 :1 :1]")
	n.expect("ONCE keep-600-old INCR {t}b; EVAL return(1) AT {t}1; INCR {t}a", "-IDREUSED")
	for _, route := range []string{"AT {t}1", "AT {t}2", "AT:7 {t}3", "0", "AT:0 {t}a"} {
		n.expect(block("new", route), "*[:2 :1 :2]")
	}
	n.expect("ONCE keep-600-new INCR {t}b; EVAL return(1) AT {t}4; INCR {t}a", "-IDREUSED")
	n.expect(block("stranded", "AT:0 {t}a"), "-CROSSSLOT")
}

// Gateways and Go clients are upgraded after the nodes, so those of release 0.5 send steps at level 7.
// Theirs have neither the hashes of the commands as they were sent, nor an owner.
func (n *node) decideAsRelease05(id, whole string) {
	a := n.attempt(id, whole)
	a.step.AsSent, a.step.Owner = twophase.Hashes{}, requestid.Unowned
	a.decide("INCR wallet", "committed *[:1 :7]")
}

func TestARetryFindsTheReplyThatAnOlderCoordinatorStored(t *testing.T) {
	n := newSteppingNode(t)
	const whole = "INCR wallet; EVAL return(7) AT rate"
	n.decideAsRelease05("order", whole)
	n.attempt("order", whole).decide("INCR wallet", "aborted *[:1 :7]")
	guest := n.attempt("order", whole)
	guest.step.Owner = requestid.Anybody.Of("guest")
	guest.decide("INCR wallet", "aborted -IDREUSED...")
}

func TestOpenBugAnOlderGatewayNamesNoOwnerOfAScript(t *testing.T) {
	n := newSteppingNode(t)
	const whole = "INCR wallet; EVAL return(7) 1 rate"
	n.decideAsRelease05("order", whole)
	retry := n.attempt("order", whole)
	retry.step.Kind, retry.step.Slot, retry.step.Owner = twophase.GiveUp, retry.step.Pivot, requestid.Anybody.Of("game")
	var symptom error
	if refusal := resp.ErrorMessage(retry.send(retry.step, nil, "aborted ...").Reply); refusal != "" {
		symptom = errors.New("the retry got " + refusal)
	}
	knownbug.Expect(t, "retry-across-releases", symptom)
}

func TestAnUndeclaredKeyScopesOnlyIDsThatHaveRun(t *testing.T) {
	n := newSteppingNodeAt(t, clustermap.Level6)
	block := func(id string) string {
		return "ONCE keep-600-" + id + " PUBLISH news a; EVAL return(1) AT {t}1; INCR {t}a"
	}
	n.apply(n.nextEntry(n.block(splitBlock(block("old"))...).AppendPayload(nil)), nil) // as release 0.5 admitted it
	n.raiseLevel()
	n.expect(block("old"), "*[:0 :1 :1]")
	n.expect(block("new"), "-"+string(command.ErrUndeclaredScope))
	n.expect("GET {t}a", `"1"`)
}

// scriptAs counts in a key, as a restricted user or, without a name, as an unrestricted one.
func (n *node) scriptAs(user, id string) string {
	cmd, err := parse([]string{"ONCE", id, "EVAL", "return redis.call('INCR', KEYS[1])", "1", "count"})
	n.check(err)
	if user != "" {
		restricted, err := acl.NewUser(user, "~count", "+@all")
		n.check(err)
		cmd.Restrict(restricted.ForScripts())
	}
	reply, _, _ := strings.Cut(n.finish(n.submit(cmd.AppendPayload(nil), true)).String(), " ")
	return reply
}

func TestOnlyItsOwnUserGetsTheReplyOfAScript(t *testing.T) {
	n, users := newSteppingNodeAt(t, clustermap.Level6), []string{"", "game", "shop"}
	n.scriptAs("game", "keep-600-old")
	n.raiseLevel()
	for _, form := range []string{"keep-600-", fmt.Sprint(startTime, "-")} {
		for _, owner := range users {
			first := n.scriptAs(owner, form+"of-"+owner)
			n.reopen()
			for _, user := range users {
				if got := n.scriptAs(user, form+"of-"+owner); user == owner && got != first || user != owner && got != "-IDREUSED" {
					t.Errorf("%q got %s, and then %q got %s", owner, first, user, got)
				}
				if got := n.scriptAs(user, "keep-600-old"); got != ":1" {
					t.Errorf("%q got %s for an ID of level 6", user, got)
				}
			}
		}
	}
}

func TestARestrictedUsersStepNeitherReadsNorForgesAReply(t *testing.T) {
	n := newSteppingNode(t)
	const whole = "INCR wallet; GET {wallet}vault"
	shop, guest := requestid.Anybody.Of("shop"), requestid.Anybody.Of("guest")
	decide := func(id string, owner requestid.Owner, want string) {
		t.Helper()
		a := n.attempt(id, whole)
		a.step.Owner = owner
		a.decide("INCR wallet", want)
	}
	n.expect(once("in-one-slot", whole), "*[:1 _]")
	decide("in-one-slot", guest, "aborted -IDREUSED...")
	decide("in-one-slot", shop.Checked(), "aborted *[:1 _]")
	decide("by-gateway", shop.Checked(), "committed *[:2 :7]")
	decide("by-gateway", guest, "aborted -IDREUSED...")
	decide("by-gateway", shop.Of("guest"), "aborted -IDREUSED...")
	for _, owner := range []requestid.Owner{shop, guest.Checked(), requestid.Anybody} {
		decide("by-gateway", owner, "aborted *[:2 :7]")
	}
	decide("forged", guest, "committed *[:3 :7]")
	decide("forged", shop.Checked(), "aborted -IDREUSED...")
	n.expect(once("forged", whole), "-IDREUSED")
	n.expectSameOnBackup()
}

func TestKeptIDsAgeByNoStepOfTheClocks(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.stepClock(0)
	buy := func(player, want string) {
		t.Helper()
		n.expect("ONCEKEY "+player+" receipt KEEP 86400; INCR "+player, "*[+OK "+want+"]")
	}
	buy("ann", ":1")
	for _, step := range []time.Duration{2 * day, -2 * day, -2 * day} {
		n.stepClock(step)
		buy("ann", ":1")
	}
	buy("bo", ":1")
	n.stepClock(5 * day)
	n.reopen()
	n.wait(day - time.Second)
	buy("ann", ":1")
	buy("bo", ":1")
	n.wait(time.Second)
	buy("ann", ":2")
	n.wait(2 * day)
	n.tickIfDue(true)
	n.tickIfDue(false)
	n.expectSameOnBackup()
}

func TestAReferralOutlastsTheOutcomeOfEachAttemptThatPassesIt(t *testing.T) {
	n := newSteppingNode(t)
	refer := func(keep time.Duration, name, want string) {
		t.Helper()
		a := n.keptAttempt(keep, "INCR wins; ZINCRBY board 1 m")
		a.step.Kind, a.step.Slot = twophase.Decide, a.step.Pivot
		a.step.Identity, a.step.Refusal = a.step.OfAnyCommands(), resp.AppendError(nil, "UNKNOWN go to "+name)
		a.send(a.step, nil, "aborted -UNKNOWN go to "+want)
	}
	refer(day, "first", "first")
	n.wait(day + time.Minute) // its block may have run a timeout later
	refer(30*day, "second", "first")
	refer(time.Second, "third", "first")
	n.reopen()
	n.wait(30*day + time.Minute)
	refer(time.Second, "fourth", "first")
	n.wait(day)
	refer(day, "fifth", "fifth")
	n.expectSameOnBackup()
}

func TestOnlyTheStoredReplyOfAKeptIDIsLimited(t *testing.T) {
	n := newSteppingNode(t)
	long := strings.Repeat("x", 100_000)
	n.expect("SET save "+long, "+OK")
	n.expect("SET spare "+long, "+OK")
	a := n.keptAttempt(day, "GET spare; GET save")
	a.prepare("GET save", "agreed...")
	step := a.step
	step.Kind, step.Slot, step.Around = twophase.Decide, step.Pivot, [][]byte{resp.AppendOK(nil)}
	step.Endings = []twophase.Ending{{IsUnshown: true}}
	a.send(step, n.block([]string{"GET", "spare"}), "committed +OK")
	a.finish(true)

	a = n.keptAttempt(day, "GET save; INCR other")
	a.decide("GETDEL save", "aborted -OOM the reply under a kept request ID...")
	n.expect("STRLEN save", ":100000")
}

func TestFlushIDsForgetsOnlyKeptIDs(t *testing.T) {
	n := newNode(t, engine.Options{})
	const kept = "ONCE keep-31622400-a INCR gems"
	n.expect(kept, ":1")
	n.expect(once("a", "INCR gems"), ":2")
	token := n.do("WATCHTOKEN {gems}absent").Elements[0].Int
	n.expect("FLUSHIDS", "+OK")
	n.reopen()
	n.expect(once("a", "INCR gems"), ":2")
	for range 2 {
		n.expect(fmt.Sprint("IFUNCHANGED {gems}absent ", token, "; ", kept), "*[:3]")
	}
	n.expectSameOnBackup()
}

func TestAMissingFunctionUsesUpNoKeptID(t *testing.T) {
	n := newNode(t, engine.Options{})
	buy := func(library string) (replies [2]string) {
		fcall := []string{"EVAL", string(command.FunctionScript("buy", library)), "1", "gems"}
		replies[0] = n.call(append([]string{"ONCE", "keep-600-a"}, fcall...)...).String()
		replies[1] = n.finish(n.submitBlock([]string{"ONCE", "keep-600-b", "INCR", "{gems}sales"}, fcall)).String()
		return replies
	}
	if got := buy(""); got != [2]string{"-ERR Function not found", "-ERR Function not found"} {
		t.Errorf("without the library: %q", got)
	}
	if got := buy("#!lua name=shop\nredis.register_function('buy', function(keys) return redis.call('INCR', keys[1]) end)"); got != [2]string{":1", "*[:1 :2]"} {
		t.Errorf("with the library: %q", got)
	}
}

func TestAFullDiskAdmitsTheReferralOfADatedID(t *testing.T) {
	n := newSteppingNode(t)
	step := n.attempt("erase", "DEL wallet; ZREM board m").step
	step.Kind, step.Slot, step.Identity = twophase.Decide, step.Pivot, step.OfAnyCommands()
	for refusal, want := range map[string]bool{"UNKNOWN go to the board": true, "ERR only a reply": false} {
		step.Refusal = resp.AppendError(nil, refusal)
		c := n.prepare(step.AppendPayload(nil, nil))
		c.Backups = &call.Capacity{Growth: -1, Spare: 1 << 30}
		n.onCore(func() {
			if got := n.engine.Admit(testPartition, c, n.now, new(call.Reply)); got != want {
				t.Errorf("%s: admitted is %t", refusal, got)
			}
		})
	}
}

// The attempt that repeats one part of a request may be the first to run another.
func TestThePartsOfAKeptIDCountFromItsLatestAttempt(t *testing.T) {
	for name, part := range map[string]func(seconds int64) []byte{
		"split": func(seconds int64) []byte {
			return requestid.WithOrigin(requestid.Kept([]byte("part"), seconds), requestid.Kept([]byte("receipt"), seconds))
		},
		"referred": func(seconds int64) []byte { return requestid.Kept([]byte("1800000000000-~0~part"), seconds) },
	} {
		n := newNode(t, engine.Options{})
		for _, attempt := range []struct {
			after   time.Duration
			seconds int64
			want    int64
		}{{0, 3600, 1}, {59 * time.Minute, 86400, 1}, {23 * time.Hour, 1, 1}, {time.Hour, 1, 2}} {
			n.wait(attempt.after)
			if got := n.call("ONCE", string(part(attempt.seconds)), "INCR", "gems"); got.Int != attempt.want {
				t.Errorf("%s: after %v more it got %v", name, attempt.after, got)
			}
		}
		n.expectSameOnBackup()
	}
}
