package engine_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
	"lanternfall.example/tallow/internal/testing/knownbug"
)

// Any user can send a step, so these tests send those that no coordinator would.

func (n *node) newStep(kind twophase.Kind) twophase.Step {
	return twophase.Step{Kind: kind, Slot: clustermap.SlotOf("p"), Attempt: attemptNames.Append(nil, requestid.Dating{Time: n.now})}
}

func endingWith(n *node, voted []byte) (twophase.Step, *command.Block) {
	step := n.newStep(twophase.Decide)
	step.Around = [][]byte{nil, nil}
	hash := twophase.HashOfCall([][]byte{[]byte("GET"), []byte("p")})
	step.Endings = []twophase.Ending{{Keys: [][]byte{[]byte("p")}, Voted: []twophase.VotedCall{{Hash: hash, Reply: voted}}}}
	return step, n.block([]string{"EVAL_RO", "return redis.call('GET', KEYS[1])", "1", "p"})
}

func nestedPairs(depth int) []byte {
	return append(bytes.Repeat(resp.AppendPair(nil), depth), bytes.Repeat(resp.AppendNull(nil), depth+1)...)
}

func TestAStepCarriesOnlyRepliesThatAClientCanRead(t *testing.T) {
	n := newSteppingNode(t)
	ok, pair := resp.AppendOK(nil), nestedPairs(1)
	deepArray := append(bytes.Repeat(resp.AppendArray(nil, 1), 100), ok...)
	for name, c := range map[string]struct {
		change  func(*twophase.Step)
		isSound bool
	}{
		"a plain vote":              {func(*twophase.Step) {}, true},
		"a vote of pairs":           {func(s *twophase.Step) { s.Endings[0].Voted[0].Reply = append(resp.AppendPairs(nil, 1), pair...) }, true},
		"the error of a limit":      {func(s *twophase.Step) { s.Refusal = resp.AppendError(nil, "OOM too much") }, true},
		"a deep vote":               {func(s *twophase.Step) { s.Endings[0].Voted[0].Reply = deepArray }, false},
		"a pair by itself":          {func(s *twophase.Step) { s.Endings[0].Voted[0].Reply = pair }, false},
		"pairs without a pair":      {func(s *twophase.Step) { s.Around[0] = resp.AppendPairs(nil, 1) }, false},
		"a deep reply":              {func(s *twophase.Step) { s.Refusal = deepArray }, false},
		"a reply within a string":   {func(s *twophase.Step) { s.Around[0] = resp.StartBulk(nil, len(ok)) }, false},
		"a redirect":                {func(s *twophase.Step) { s.Refusal = resp.AppendError(nil, "MOVED 1 127.0.0.1:1") }, false},
		"an invitation to go again": {func(s *twophase.Step) { s.Around = [][]byte{resp.AppendError(nil, "TRYAGAIN")} }, false},
		"a trial with a vote":       {func(s *twophase.Step) { s.IsTrial, s.Time = true, n.now }, false},
	} {
		step, share := endingWith(n, ok)
		c.change(&step)
		if _, err := new(twophase.Checker).Check(step.AppendPayload(nil, share), step.Slot); (err == nil) != c.isSound {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

// Release 0.5 logged such a step, and overflowed its stack each time that it applied it.
func TestALoggedVoteOfAnyDepthIsRefused(t *testing.T) {
	n := newSteppingNodeAt(t, clustermap.Level6)
	step, share := endingWith(n, nestedPairs(8_000_000))
	var reply call.Reply
	n.apply(n.nextEntry(step.AppendPayload(nil, share)), &reply)
	if !bytes.Contains(reply.Body, []byte(command.ErrBadStep)) {
		t.Errorf("got %.80q", reply.Body)
	}
	n.expectSameOnBackup()
}

func TestAFinishNeverAsksAboutSubscribers(t *testing.T) {
	n := newSteppingNodeAt(t, clustermap.Level6)
	step := n.newStep(twophase.Prepare)
	n.apply(n.nextEntry(step.AppendPayload(nil, n.block([]string{"EVAL", "return redis.call('PUBLISH', 'room', 'x')", "1", "p"}))), nil)
	step.Kind, step.Commit = twophase.Finish, true
	finish := step.AppendPayload(nil, nil)
	var reply call.Reply
	if n.apply(n.nextEntry(finish), &reply); reply.Inquiry != nil {
		t.Error("the primary would log it again, with the answers")
	}
	n.apply(n.nextEntry(new(command.ScriptInputs).AppendTo(finish)), nil) // as release 0.5 did
	n.expect("SET p free", "+OK")
	n.expectSameOnBackup()
}

var forgedScripts = []string{
	"return redis.call('PUBLISH', 'room', 'x')",
	"return redis.call('INCR', '{p}undeclared')",
	"redis.call('RPUSH', KEYS[1], 'a', 'b') return redis.call('LPOP', KEYS[1])",
	"return redis.call('GET', KEYS[1])",
	"return redis.error_reply('MOVED 1 a:1')",
}

// A forger draws every field of a step by itself, with few attempts and request IDs, so that steps meet in any order.
type forger struct {
	*generator
	node          *node
	attempts, ids [][]byte
}

func pick[T any](f *forger, choices ...T) T { return choices[f.IntN(len(choices))] }

func (f *forger) share() (share *command.Block) {
	share = new(command.Block)
	for range f.IntN(4) {
		args := f.command()
		if f.chance(25) {
			args = []string{pick(f, "EVAL", "EVAL_RO"), f.oneOf(forgedScripts), "1", f.key()}
		}
		if cmd, err := parse(args); err == nil {
			cmd.Strict = f.chance(10)
			_ = share.Add(cmd) // it may have a key of another slot
		}
	}
	return share
}

func (f *forger) reply() []byte {
	return pick(f, resp.AppendOK(nil), resp.AppendNullArray(nil), resp.AppendError(nil, "ERR no"), resp.AppendInt(nil, -1), resp.AppendBulk(nil, "\x00\x01"), nestedPairs(1))
}

func (f *forger) time() int64 {
	return pick(f, 0, 0, 0, 1, f.node.now, f.node.now, f.node.now-5000, f.node.now+5000, 1<<48-1)
}

func (f *forger) step(key []byte) (step twophase.Step, share *command.Block) {
	slot := clustermap.SlotOf(key)
	step = twophase.Step{
		Kind: pick(f, twophase.Prepare, twophase.Prepare, twophase.Decide, twophase.Decide, twophase.Finish, twophase.Finish, twophase.GiveUp, twophase.Forget),
		Slot: slot, Attempt: pick(f, f.attempts...), Pivot: pick(f, slot, slot^1), Round: pick(f, 0, 0, 0, 1, 2), Age: f.time(),
		Wait: f.chance(30), IsOpen: f.chance(30), MayHoldBoard: f.chance(30), IsInStream: f.chance(10), Commit: f.chance(70),
		Turn: twophase.Turn{Time: f.time(), After: pick(f, nil, nil, f.attempts[0])}, Keep: pick[int64](f, 0, 0, 1, 1<<40),
		Writers: pick(f, nil, []clustermap.Slot{slot ^ 1}, []clustermap.Slot{slot, slot}), Attempts: f.attempts[:f.IntN(3)],
	}
	if f.chance(50) {
		step.ID, step.Key, step.Fingerprint, step.HoldsData = pick(f, f.ids...), key, f.Uint64N(2), f.chance(50)
		step.KeySet[0] = pick[byte](f, 0, 1)
	}
	if f.chance(30) {
		step.Time, step.Span = f.time(), twophase.Span{From: f.time(), Until: f.time()}
		step.MayLag, step.IsTrial, step.Trace = f.chance(30), f.chance(20), f.Uint64N(2)
	}
	if step.Kind != twophase.Prepare && step.Kind != twophase.Decide {
		return step, nil
	}
	share = f.share()
	if step.Around = make([][]byte, share.Len()+1); f.chance(80) {
		step.Around[0] = resp.AppendArray(nil, share.Len())
	} else {
		step.Around = [][]byte{f.reply()}
	}
	if f.chance(15) {
		step.Refusal, step.RefusalAfter = f.reply(), f.IntN(share.Len()+1)
	}
	if share.Len() > 0 && f.chance(20) {
		hash := twophase.HashOfCall([][]byte{[]byte("GET"), key})
		step.Endings = []twophase.Ending{{Command: f.IntN(share.Len()), IsUnshown: f.chance(20), Keys: pick(f, nil, [][]byte{key}), Voted: []twophase.VotedCall{{Hash: hash, Reply: f.reply()}}}}
	}
	return step, share
}

// Whatever passes the check must apply alike on every replica, without an error, and leave a reply that a client can read.
func TestForgedStepsInAnyOrderStopNoReplica(t *testing.T) {
	const stepsPerScene = 60
	passed := map[twophase.Kind]int{}
	for scene := range uint64(*stepsFlag / stepsPerScene) {
		t.Run(fmt.Sprint(*seedFlag, "-", scene), func(t *testing.T) {
			n := newSteppingNode(t)
			f := &forger{node: n, generator: newGenerator(*seedFlag<<20+scene, 20, func(*command.Spec) bool { return true })}
			for i := range 4 {
				f.attempts = append(f.attempts, n.newStep(0).Attempt)
				f.ids = append(f.ids, pick(f, n.newStep(0).Attempt, fmt.Appendf(nil, "%d-%d", n.now, i), fmt.Appendf(nil, "keep-600-%d", i)))
			}
			for range stepsPerScene {
				n.now += pick[int64](f, 0, 1, 300)
				step, share := f.step([]byte(f.key()))
				payload := step.AppendPayload(nil, share)
				if _, err := new(twophase.Checker).Check(payload, step.Slot); err != nil {
					continue
				}
				passed[step.Kind]++
				reply := n.submit(payload, true)
				if reply.Inquiry != nil {
					if !slices.Contains([]twophase.Kind{twophase.Prepare, twophase.Decide}, step.Kind) {
						t.Fatalf("a step of kind %d asks about subscribers", step.Kind)
					}
					continue
				}
				answer, _ := twophase.ParseAnswer(n.finish(reply).Bytes)
				if strings.Contains(string(answer.Reply), "interpreter failed") {
					t.Fatalf("a step of kind %d got %q", step.Kind, answer.Reply)
				}
				if f.chance(30) {
					if cmd, err := parse(f.command()); err == nil {
						n.check(n.readPieces(n.submit(cmd.AppendPayload(nil), cmd.Writes()), -1))
					}
				}
			}
			n.expectSameOnBackup()
		})
	}
	if len(passed) < 5 {
		t.Errorf("only these kinds passed the check: %v", passed)
	}
}

func TestOnlyItsOwnUserChangesAShareOrGetsItsReplies(t *testing.T) {
	ann, eve := requestid.Anybody.Of("ann"), requestid.Anybody.Of("eve")
	for name, own := range map[string]struct{ sender, owner, finisher requestid.Owner }{
		"a restricted user":                 {ann, 0, ann},
		"one who retries through a gateway": {ann, 0, 0},
		"one who has begun at a gateway":    {0, ann.Checked(), ann},
		"a restricted gateway":              {ann, eve.Checked(), ann},
		"an unrestricted user":              {},
	} {
		t.Run(name, func(t *testing.T) {
			n := newSteppingNode(t)
			n.do("SET vault secret")
			a := n.attempt("a", "ZINCRBY board 1 m; GET vault")
			a.step.IsOpen, a.step.Sender, a.step.Owner = true, own.sender, own.owner
			a.step.Span = a.prepare("GET vault", "opened...").Span
			a.step.Sender = 0
			finish := a.order()
			for range 2 { // while it is locked, and once its replies are stored
				finish.Sender = eve
				if answer := a.send(finish, nil, "..."); len(answer.Reply) > 0 {
					t.Errorf("a stranger got %q", answer.Reply)
				}
				finish.Sender = own.finisher
				a.send(finish, nil, `done *["secret"]`)
			}

			voter := n.attempt("b", "INCR p; INCR wallet")
			voter.step.Sender, voter.step.Owner = own.sender, own.owner
			voter.prepare("INCR wallet", "agreed *[:1]")
			voter.step.Sender, voter.step.Round = eve, 1
			voter.prepare("INCR {wallet}guest", "ended")
			voter.send(twophase.Step{Kind: twophase.Finish, Slot: voter.step.Writers[0], Attempt: voter.step.Attempt, Sender: eve}, nil, "locked")
			voter.finish(true)
			n.expect("GET wallet", `"1"`)
			n.expectSameOnBackup()
		})
	}
}

func TestOpenBugUserWhoBecomesRestrictedLosesItsShare(t *testing.T) {
	n := newSteppingNode(t)
	a := n.attempt("a", "ZINCRBY board 1 m; INCR wallet")
	a.step.IsOpen = true
	a.step.Span = a.prepare("INCR wallet", "opened...").Span
	finish := a.order()
	finish.Sender = requestid.Anybody.Of("ann")
	var symptom error
	if answer := a.send(finish, nil, "..."); len(answer.Reply) == 0 {
		symptom = fmt.Errorf("its own Finish got %v, and no replies", answer.Outcome)
	}
	knownbug.Expect(t, "stranger-finishes-a-share", symptom)
}
