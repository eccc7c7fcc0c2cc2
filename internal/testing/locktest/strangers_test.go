package locktest

import (
	"bytes"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/twophase"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// finishMatch runs a match whose open share reads a key, and returns the Finish that has ended that.
// On a busy machine a sweep may end the first few attempts.
func (r *rig) finishMatch(key string) []any {
	for slot := clustermap.SlotOf(key); ; {
		a := r.newAttempt("board", key)
		for i, line := range []string{"ZINCRBY board 1 ann", "GET " + key} {
			a.commands[i], _ = command.Parse(bytes.Fields([]byte(line)))
		}
		a.step.IsOpen = true
		vote, _ := twophase.ParseAnswer([]byte(r.do(a.command(twophase.Prepare, 1)...)))
		a.step.Span, a.step.Writers = vote.Span, []clustermap.Slot{slot}
		if vote.Outcome != twophase.Opened {
			continue
		}
		if word, _ := twophase.ParseAnswer([]byte(r.do(a.command(twophase.Decide, 0)...))); word.Outcome == twophase.Ordered {
			a.step = twophase.Step{Attempt: a.step.Attempt, Commit: true, IsOpen: true, Turn: word.Order.TurnIn(slot)}
			finish := a.command(twophase.Finish, 1)
			r.do(finish...)
			return finish
		}
	}
}

func TestAStrangerGetsNoRepliesOfAShare(t *testing.T) {
	t.Parallel()
	r := startRig(t, testcluster.Options{Env: []string{testcluster.SteadyPrimaries}})
	r.expect("OK", "ACL", "SETUSER", "stranger", "on", ">pw", "~guest:*")
	r.expect("OK", "SET", "vault", "secret")
	finish := r.finishMatch("vault")
	finish[1] = "guest:{vault}" // any key of the slot routes a step

	testcluster.Eventually(t, func() error {
		stranger := redis.NewClient(&redis.Options{Addr: r.Primary("vault").Addr, Username: "stranger", Password: "pw", ReadTimeout: -1})
		defer stranger.Close()
		reply, err := stranger.Do(t.Context(), finish...).Text()
		if strings.Contains(reply, "secret") {
			t.Errorf("a user who may not read the key got %q", reply)
		}
		if redis.HasErrorPrefix(err, "NOPERM") {
			return nil
		}
		return err
	})
	if reply := r.do(finish...); !strings.Contains(reply, "secret") {
		t.Errorf("the match's own user got %q", reply)
	}
}
