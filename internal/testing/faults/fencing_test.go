package faults

import (
	"errors"
	"slices"
	"strings"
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

// Stock clients give up within a second of refusals, so a failover must look like a pause.
func TestRequestsAreHeldDuringAFailover(t *testing.T) {
	scenario(t, testcluster.Options{}, func(r *rig) {
		primary, first, second := r.replicas("key")
		primary.Kill()
		second.Pause() // without its answer, the failover cannot end
		r.expectNoService(first, "GET", "key")

		direct, directErr := send(first, "GET", "{key}other")
		proxied, proxiedErr := send(r.Gateway, "ONCE", client.NewRequestID(time.Now(), "held"), "INCR", "key")
		sent := time.Now()
		plain, plainErr := send(r.Gateway, "INCR", "{key}plain")
		if err := errors.Join(directErr, proxiedErr, plainErr); err != nil {
			t.Fatal(err)
		}
		var plainReply resp.Value
		held := make(chan time.Duration, 1)
		go func() {
			plainReply, plainErr = plain.answer(testcluster.Patience)
			held <- time.Since(sent)
		}()
		second.Resume()
		if reply, err := direct.answer(testcluster.Patience); err != nil || reply.Kind != resp.Null && !strings.HasPrefix(reply.Text(), "MOVED ") {
			t.Errorf("the backup said %v (error: %v)", reply, err)
		}
		if reply, err := proxied.answer(testcluster.Patience); err != nil || reply.Int != 1 {
			t.Errorf("the gateway said %v (error: %v)", reply, err)
		}
		// A write without an ID is held for 1.5 s, which a failover on a starved machine can outlast.
		wasSlow := time.Since(sent) >= 1200*time.Millisecond
		timedOut := <-held >= 1400*time.Millisecond && strings.Contains(plainReply.Text(), "before its client might resend it")
		if plainErr != nil || plainReply.Int != 1 && (!wasSlow || !timedOut) {
			t.Errorf("the gateway said %v to a plain write (error: %v)", plainReply, plainErr)
		}
	})
}
