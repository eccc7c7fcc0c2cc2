package faults

import (
	"errors"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/testing/faults/inject"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/tools/admin"
)

const year = 365 * 24 * time.Hour

// The machine with the wrong clock holds a primary and the controllers' leader. Its clock jumps while
// it leads, stays wrong across a restart of the whole cluster, and is then put right.
func TestClockJumpsOnOneMachine(t *testing.T) {
	t.Parallel()
	for name, offset := range map[string]time.Duration{"forward": year, "back": -year} {
		t.Run(name, func(t *testing.T) {
			scenario(t, testcluster.Options{}, func(r *rig) {
				once := []any{"ONCE", client.NewRequestID(time.Now(), "before"), "INCR", "{k}count"}
				r.expect(":1", once...)
				r.expect("+OK", "SET", "{k}lasting", "x", "EX", 3600)
				r.expect("+OK", "SET", "{k}brief", "x", "PX", 50)
				r.awaitExpiry("{k}brief")
				checkTime := func() {
					t.Helper()
					r.expect(":0", "EXISTS", "{k}brief")
					r.expect(":1", once...)
					r.expect("+OK", "SET", "{k}brief", "x", "PX", 2500) // this outlasts a vote on the time
					r.awaitExpiry("{k}brief")
					reply, err := r.client.Do(t.Context(), "TTL", "{k}lasting")
					if seconds, _ := reply.Int(); seconds < 3000 || seconds > 3600 {
						t.Fatalf("a key that was given an hour has %v s left (error: %v)", reply, err)
					}
				}

				node := r.Primary("{k}")
				r.inject(r.leader(), inject.Faults{ClockOffset: offset})
				r.inject(node, inject.Faults{ClockOffset: offset})
				r.await("its clock has jumped", func() bool { return time.Until(r.wallClock(node)).Abs() > year/2 })
				checkTime()

				r.KillAll()
				r.StartAll()
				r.awaitWhole()
				r.lead("{k}", node)
				checkTime()
				r.mend()
				checkTime()
			})
		})
	}
}

// A bad time server takes every machine a day ahead for a while, game servers too.
func TestClocksStepOnEveryMachine(t *testing.T) {
	const step = 24 * time.Hour
	scenario(t, testcluster.Options{}, func(r *rig) {
		before := []any{"ONCE", client.NewRequestID(time.Now(), "before"), "INCR", "{k}count"}
		during := []any{"ONCE", client.NewRequestID(time.Now().Add(step), "during"), "INCR", "{k}count"}
		r.expect(":1", before...)
		r.expect("+OK", "SET", "{k}lasting", "x", "EX", 3600)
		checkNothingIsForgotten := func() {
			t.Helper()
			r.expect("+OK", "SET", "{k}brief", "x", "PX", 3500) // this outlasts a vote on the time
			r.awaitExpiry("{k}brief")
			r.expect(":1", before...)
			r.expect(":2", during...)
			r.expect(":1", "EXISTS", "{k}lasting")
		}

		for _, node := range r.Nodes {
			r.inject(node, inject.Faults{ClockOffset: step})
		}
		r.await("an ID from a stepped clock is taken", func() bool {
			reply, _ := r.client.Do(t.Context(), during...)
			return reply.String() == ":2"
		})
		checkNothingIsForgotten()

		node := r.Primary("{k}")
		node.Restart()
		r.awaitWhole()
		r.lead("{k}", node)
		checkNothingIsForgotten()
		r.mend()
		checkNothingIsForgotten()
	})
}

// The machine with the wrong clock and one other are up for a while before the third.
func TestWrongClockAtARestartExpiresNothing(t *testing.T) {
	scenario(t, testcluster.Options{}, func(r *rig) {
		const keys = 50
		for i := range keys {
			r.expect("+OK", "SET", "session"+strconv.Itoa(i), "x", "EX", 3600)
		}
		wrong := r.Nodes[0]
		for _, p := range append([]*process{wrong}, r.Controllers...) {
			r.inject(p, inject.Faults{ClockOffset: year})
		}
		r.rebootAll()
		for _, p := range append([]*process{wrong, r.Nodes[1]}, r.Controllers...) {
			p.Start()
		}
		r.awaitFinding(false, "agree on the time, and 2 are heard")
		time.Sleep(3 * time.Second) // for the two to settle on a time, if they would
		r.StartAll()
		r.awaitWhole()
		for i := range keys {
			r.expect(":1", "EXISTS", "session"+strconv.Itoa(i))
		}
		r.awaitFinding(true, "365 days ahead of the others, and is outvoted")
	})
}

// There is no recorded load, since its checker knows the true time.
func TestClocksThatRanAheadArePutRight(t *testing.T) {
	t.Parallel()
	const step = time.Hour
	options := testcluster.Options{Binary: faultyBinary(t), Partitions: 8, Env: []string{"TALLOW_MEMORY=512MiB", "TALLOW_ID_RETENTION=3s"}}
	r := startRig(t, options)
	r.client = r.newClient()
	setClocks := func(offset time.Duration) {
		for _, node := range r.Nodes {
			r.inject(node, inject.Faults{ClockOffset: offset})
		}
		r.await("the cluster follows its clocks", func() bool { return (r.timeError("{k}probe") - offset).Abs() < time.Minute })
	}
	r.expect("+OK", "SET", "{k}expired", "x", "EX", 1800)
	r.stopWithNotes(time.Time{})
	r.rebootAll() // or the step would age no key
	r.setClocks(step)
	r.StartAll()
	r.awaitWhole()
	r.client = r.newClient()
	r.expect("+OK", "SET", "{k}lasting", "x", "EX", 1800)
	forgotten := []any{"ONCE", client.NewRequestID(time.Now().Add(step+5*time.Second), "ahead"), "INCR", "{k}count"}
	r.expect(":1", forgotten...)
	r.await("the ID is forgotten", func() bool {
		_, err := r.client.Do(t.Context(), forgotten...)
		return errors.Is(err, client.ErrIDExpired)
	})
	backupAhead := filepath.Join(t.TempDir(), "ahead")
	r.MustRun("backup", backupAhead)
	setClocks(0)
	backupAfter := filepath.Join(t.TempDir(), "after")
	r.MustRun("backup", backupAfter)

	checkWorks := func(r *rig, when string) {
		t.Log(when)
		r.expect("+OK", "ONCE", client.NewRequestID(time.Now().Add(10*time.Second), when), "SET", "{k}brief", "x", "PX", 50)
		r.awaitExpiry("{k}brief")
		r.expect(":0", "EXISTS", "{k}expired")
		reply, err := r.client.Do(t.Context(), "TTL", "{k}lasting")
		if seconds, _ := reply.Int(); seconds < 1200 || seconds > 1800 {
			t.Fatalf("a key that was given 1,800 s has %v left (error: %v)", reply, err)
		}
		if reply, err := r.client.Do(t.Context(), forgotten...); err == nil {
			t.Fatalf("a forgotten ID got %v", reply)
		}
	}
	checkWorks(r, "corrected")
	spare := r.AddNode()
	r.awaitLog(spare, "serving")
	r.lead("{k}", spare)
	checkWorks(r, "moved")
	r.KillAll()
	r.StartAll()
	r.awaitWhole()
	checkWorks(r, "restarted")
	r.KillAll()
	for _, backup := range []string{backupAhead, backupAfter} {
		restored := startRig(t, options)
		restored.client = restored.newClient()
		restored.MustRun("restore", backup)
		checkWorks(restored, "restored-"+filepath.Base(backup))
		restored.KillAll()
	}
}

func TestGatewayWithAWrongClockWorks(t *testing.T) {
	scenario(t, testcluster.Options{}, func(r *rig) {
		gateway := r.AddGateway()
		gateway.Env = append(gateway.Env, inject.Variable+"="+faultsPath(gateway))
		for i, offset := range []time.Duration{time.Hour, -year} {
			r.inject(gateway, inject.Faults{ClockOffset: offset})
			gateway.Restart()
			if reply, err := ask(gateway, testcluster.Patience, "INCR", "count"); reply.Int != int64(i+1) {
				t.Fatalf("with a clock off by %v, INCR gave %v (error: %v)", offset, reply, err)
			}
		}
	})
}

// awaitFinding waits until the status says something, and is healthy or not.
func (r *rig) awaitFinding(healthy bool, text string) {
	r.t.Helper()
	r.awaitStatus("saying "+text, func(s *admin.Status) bool {
		return s.Healthy == healthy && strings.Contains(fmt.Sprint(s.Problems, s.Notices), text)
	})
}

// timeError returns how far the time of a key's partition is ahead, by the expiry that the key is given.
func (r *rig) timeError(key string) time.Duration {
	r.t.Helper()
	r.expect("+OK", "SET", key, "x", "EX", 86400)
	reply, _ := r.client.Do(r.t.Context(), "PEXPIRETIME", key)
	expiry, _ := reply.Int()
	return time.Until(time.UnixMilli(expiry)) - 24*time.Hour
}

func (r *rig) awaitExpiry(key string) {
	r.t.Helper()
	r.await(key+" expires", func() bool {
		reply, _ := r.client.Do(r.t.Context(), "EXISTS", key)
		return reply.String() == ":0"
	})
}

// wallClock returns the time on a node's machine.
func (r *rig) wallClock(node *process) time.Time {
	r.t.Helper()
	reply, err := ask(node, testcluster.Patience, "TIME")
	if len(reply.Elements) == 0 {
		r.t.Fatalf("TIME gave %v (error: %v)", reply, err)
	}
	seconds, _ := strconv.ParseInt(reply.Elements[0].Text(), 10, 64)
	return time.Unix(seconds, 0)
}
