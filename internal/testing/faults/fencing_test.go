package faults

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// A deposed primary gets a read and a write after its successor has acknowledged a newer value.
func TestDeposedPrimaryServesNothing(t *testing.T) {
	t.Parallel()
	for name, strike := range map[string]func(r *rig, primary *process){
		"paused":                       func(_ *rig, p *process) { p.Pause() },
		"paused, and woken cut off":    func(r *rig, p *process) { p.Pause(); r.isolate(p) },
		"cut off":                      (*rig).isolate,
		"reaches only the controllers": func(r *rig, p *process) { r.network.cut(p.Name, r.peers(p)...) },
		"hears but is not heard":       func(r *rig, p *process) { r.network.cutOneWay([]string{p.Name}, append(r.peers(p), controllers)) },
		"is heard but hears nothing":   func(r *rig, p *process) { r.network.cutOneWay(append(r.peers(p), controllers), []string{p.Name}) },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, testcluster.Options{}, func(r *rig) {
				r.expect("+OK", "SET", "key", "10")
				old := r.Primary("key")
				strike(r, old)
				r.Primary("key", old)
				r.expect("+OK", "SET", "key", "20")

				read, readErr := send(old, "GET", "key")
				write, writeErr := send(old, "INCR", "key")
				if readErr != nil || writeErr != nil {
					t.Fatal(readErr, writeErr)
				}
				old.Resume()
				r.expectNoService(old, "GET", "key")
				r.network.heal()
				for _, q := range []question{read, write} {
					if reply, err := q.answer(testcluster.Patience); err != nil || reply.Kind != resp.Error {
						t.Fatalf("the deposed primary said %v (error: %v)", reply, err)
					}
				}
				r.expect(`"20"`, "GET", "key")
			})
		})
	}
}

func TestPrimaryThatReachesOnlyItsBackupsGoesOn(t *testing.T) {
	scenario(t, testcluster.Options{}, func(r *rig) {
		primary := r.Primary(board)
		r.network.cut(primary.Name, controllers)
		r.await("the controllers give it up", func() bool {
			return slices.ContainsFunc(r.Controllers, func(seat *process) bool { return strings.Contains(seat.Log(), "node is down") })
		})
		if reply, err := ask(primary, testcluster.Patience, "INCR", board); err != nil || reply.Int != 1 {
			t.Fatalf("INCR gave %v (error: %v)", reply, err)
		}
		r.awaitWrites()
	})
}

// stallFailover kills a key's primary and pauses its second backup, without whose answer the failover cannot end.
func (r *rig) stallFailover(key string) (first, second *process) {
	r.t.Helper()
	primary, first, second := r.replicas(key)
	second.Pause()
	primary.Kill()
	r.expectNoService(first, "GET", key)
	return first, second
}

// Stock clients give up within a second of refusals, so a failover must look like a pause.
func TestRequestsAreHeldDuringAFailover(t *testing.T) {
	scenario(t, testcluster.Options{}, func(r *rig) {
		first, second := r.stallFailover("key")

		direct, directErr := send(first, "GET", "{key}other")
		once, onceErr := send(r.Gateway, "ONCE", client.NewRequestID(time.Now(), "held"), "INCR", "key")
		plain, plainErr := send(r.Gateway, "INCR", "{key}plain")
		if err := errors.Join(directErr, onceErr, plainErr); err != nil {
			t.Fatal(err)
		}
		second.Resume()
		if reply, err := direct.answer(testcluster.Patience); err != nil || reply.Kind != resp.Null && !strings.HasPrefix(reply.Text(), "MOVED ") {
			t.Errorf("the backup said %v (error: %v)", reply, err)
		}
		if reply, err := once.answer(testcluster.Patience); err != nil || reply.Int != 1 {
			t.Errorf("the gateway said %v to a write with an ID (error: %v)", reply, err)
		}
		if reply, err := plain.answer(testcluster.Patience); err != nil || reply.Int != 1 {
			t.Errorf("the gateway said %v to a plain write (error: %v)", reply, err)
		}
	})
}

// With two nodes of three gone, a gateway must answer each write before Jedis resends that.
func TestPlainWriteIsRefusedInTimeDuringALongFailover(t *testing.T) {
	const hold, resendAfter, writers, rounds = 1500 * time.Millisecond, 2 * time.Second, 8, 8
	scenario(t, testcluster.Options{}, func(r *rig) {
		_, second := r.stallFailover("key")
		second.Kill() // a write that went to a paused node would be in doubt

		refusedKeys := make(chan string, writers)
		for round := 0; len(refusedKeys) == 0; round++ { // a write that the gateway takes back from a node is in doubt too
			if round == rounds {
				t.Fatal("no write was refused")
			}
			var writes sync.WaitGroup
			for writer := range writers {
				writes.Go(func() {
					key, sent, elapsed := fmt.Sprint("{key}", round, writer), time.Now(), startRunningClock()
					reply, err := ask(r.Gateway, testcluster.Patience, "INCR", key)
					held, heldRunning := time.Since(sent), elapsed()
					code, _, _ := strings.Cut(reply.Text(), " ")
					isRefused := code == "CLUSTERDOWN" || code == "TRYAGAIN"
					if !isRefused && code != "UNKNOWN" || held < hold || heldRunning >= resendAfter {
						t.Errorf("after %v the gateway said %v (error: %v)", held, reply, err)
					}
					if isRefused {
						refusedKeys <- key
					}
				})
			}
			writes.Wait()
		}
		close(refusedKeys)
		r.endFaults()
		r.await("the gateway writes again", func() bool {
			reply, err := ask(r.Gateway, testcluster.Patience, "SET", "key", "1")
			return err == nil && reply.Kind != resp.Error
		})
		for key := range refusedKeys {
			r.expect(":0", "EXISTS", key)
		}
	})
}

// startRunningClock measures only time in which the machine ran this process when it asked. Elapsed stops the clock.
func startRunningClock() (elapsed func() time.Duration) {
	const step = 5 * time.Millisecond
	total := make(chan time.Duration)
	go func() {
		for sum, ticks := time.Duration(0), time.Tick(step); ; sum += step { // a late receiver loses ticks
			select {
			case <-ticks:
			case total <- sum:
				return
			}
		}
	}()
	return func() time.Duration { return <-total }
}
