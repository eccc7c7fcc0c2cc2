package locktest

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// A rig is a cluster with a plain connection pool to each node.
type rig struct {
	*testcluster.Cluster
	t     *testing.T
	pools map[*testcluster.Process]*redis.Client
}

func startRig(t *testing.T, options testcluster.Options) *rig {
	r := &rig{testcluster.Start(t, options), t, map[*testcluster.Process]*redis.Client{}}
	for _, node := range r.Nodes {
		pool := redis.NewClient(&redis.Options{Addr: node.Addr, ReadTimeout: time.Minute, MaxRetries: -1, PoolSize: 256})
		t.Cleanup(func() { _ = pool.Close() })
		r.pools[node] = pool
	}
	return r
}

// do sends a command to each running node in turn, until one serves it.
func (r *rig) do(args ...any) (reply string) {
	r.t.Helper()
	testcluster.Eventually(r.t, func() (err error) {
		for node, pool := range r.pools {
			if !node.Running() {
				continue
			}
			var value any
			if value, err = pool.Do(r.t.Context(), args...).Result(); err == nil || err == redis.Nil { //nolint:errorlint // go-redis never wraps it
				reply = fmt.Sprint(value)
				return nil
			}
		}
		return err
	})
	return reply
}

func (r *rig) expect(want string, args ...any) {
	r.t.Helper()
	if got := r.do(args...); got != want {
		r.t.Fatalf("%q = %s, want %s", args, got, want)
	}
}

// figure returns the sum of one of the running nodes' figures.
func (r *rig) figure(name string) (sum int) {
	for node, pool := range r.pools {
		if node.Running() {
			for _, section := range pool.InfoMap(r.t.Context(), "everything").Val() {
				value, _ := strconv.Atoi(section[name]) // other sections lack it
				sum += value
			}
		}
	}
	return sum
}

func (r *rig) awaitNoRecords() {
	r.t.Helper()
	testcluster.Eventually(r.t, func() error {
		if locks, commits := r.figure("block_locks"), r.figure("block_commit_records"); locks+commits > 0 {
			return fmt.Errorf("%d locks and %d commit records are left", locks, commits)
		}
		return nil
	})
}

// An attempt is one at a block that adds 1 to each of some keys, all in different slots.
type attempt struct {
	*rig
	keys     []string
	commands []command.Command
	step     twophase.Step
}

var names = requestid.NewGenerator()

func (r *rig) newAttempt(keys ...string) *attempt {
	a := &attempt{rig: r, keys: keys}
	for _, key := range keys {
		cmd, _ := command.Parse(bytes.Fields([]byte("INCR " + key)))
		a.commands = append(a.commands, cmd)
	}
	id, _ := requestid.Parse([]byte(names.Next()))
	name := fmt.Appendf(nil, "%d-~0~%s", id.Time, rand.Text()) // as of a process that is never heard of again
	a.step = twophase.Step{Attempt: name, Identity: twophase.Identify(id, a.commands), Pivot: clustermap.SlotOf(keys[0])}
	return a
}

// command returns what sends a step to the slot of the key with some number.
func (a *attempt) command(kind twophase.Kind, i int) []any {
	step, share := a.step, new(command.Block)
	if step.Kind, step.Slot = kind, clustermap.SlotOf(a.keys[i]); kind.Settles() {
		step.Identity = twophase.Identity{}
	} else if err := share.Add(a.commands[i]); err != nil {
		a.t.Fatal(err)
	}
	return []any{twophase.Command, a.keys[i], step.AppendPayload(nil, share)}
}

func outcomeIn(reply string) twophase.Outcome {
	answer, _ := twophase.ParseAnswer([]byte(reply)) // then it is no outcome that a test wants
	return answer.Outcome
}

// prepare reports whether all slots but the first have agreed.
func (a *attempt) prepare() bool {
	for i := 1; i < len(a.keys); i++ {
		if outcomeIn(a.do(a.command(twophase.Prepare, i)...)) != twophase.Agreed {
			return false
		}
		a.step.Writers = append(a.step.Writers, clustermap.SlotOf(a.keys[i]))
	}
	return true
}

func (a *attempt) decide() twophase.Outcome {
	a.step.Around = [][]byte{resp.AppendOK(nil)}
	return outcomeIn(a.do(a.command(twophase.Decide, 0)...))
}

// abandon leaves an attempt that has been prepared, and perhaps committed. On a busy machine a sweep may end the first few.
func (r *rig) abandon(commits bool, keys ...string) *attempt {
	for {
		if a := r.newAttempt(keys...); a.prepare() && (!commits || a.decide() == twophase.Committed) {
			return a
		}
	}
}
