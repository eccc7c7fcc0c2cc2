package faults

import (
	"errors"
	"fmt"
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
		// By default a write without an ID is held for 1.5 s, which a failover on a starved machine can outlast.
		patient := r.AddGateway("--request-timeout", "4s")
		r.await("the second gateway serves", func() bool {
			reply, err := ask(patient, testcluster.Patience, "GET", "key")
			return err == nil && reply.Kind == resp.Null
		})
		first, second := r.stallFailover("key")

		direct, directErr := send(first, "GET", "{key}other")
		once, onceErr := send(r.Gateway, "ONCE", client.NewRequestID(time.Now(), "held"), "INCR", "key")
		plain, plainErr := send(patient, "INCR", "{key}plain")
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

// A write without an ID is held for 1.5 s, and must then be refused before Jedis resends it.
// A starved machine can delay a refusal or turn it into a doubt, but not hasten it. So one try of several must be on time.
func TestPlainWriteIsRefusedInTimeDuringALongFailover(t *testing.T) {
	const hold, resendAfter, tries = 1500 * time.Millisecond, 2 * time.Second, 8
	scenario(t, testcluster.Options{}, func(r *rig) {
		_, second := r.stallFailover("key")
		second.Kill() // a write that went to a paused node would be in doubt

		var refusedKeys []string
		for try, wasOnTime := 0, false; !wasOnTime; try++ {
			if try == tries {
				t.Fatalf("no write was refused within %v", resendAfter)
			}
			key, sent := fmt.Sprint("{key}", try), time.Now()
			reply, err := ask(r.Gateway, testcluster.Patience, "INCR", key)
			held := time.Since(sent)
			t.Logf("after %v the gateway said %v (error: %v)", held, reply, err)
			code, _, _ := strings.Cut(reply.Text(), " ")
			switch {
			case held < hold:
				t.Fatalf("the write was not held for %v", hold)
			case code == "CLUSTERDOWN" || code == "TRYAGAIN":
				refusedKeys, wasOnTime = append(refusedKeys, key), held < resendAfter
			case code != "UNKNOWN":
				t.Fatal("the write did not time out")
			}
		}
		r.endFaults()
		r.await("the gateway writes again", func() bool {
			reply, err := ask(r.Gateway, testcluster.Patience, "SET", "key", "1")
			return err == nil && reply.Kind != resp.Error
		})
		for _, key := range refusedKeys {
			r.expect(":0", "EXISTS", key)
		}
	})
}
