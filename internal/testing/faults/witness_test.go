package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/internal/testing/faults/inject"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// A witness checks, again and again, a promise that the recorded history leaves out.
type witness struct {
	name string
	// check returns nil if the promise was seen to hold, and a [breach] if it was broken.
	// Any other error means that the cluster did not answer.
	check func(ctx context.Context) error
}

type breach string

func (b breach) Error() string { return string(b) }

func breached(format string, arguments ...any) error {
	return breach(fmt.Sprintf(format, arguments...))
}

var fillTheDisk = strike{"fill the disk", func(r *rig, node *process, _ *rand.Rand) {
	node.MayExit = true
	r.inject(node, inject.Faults{DiskFull: true})
}}

// This is TestRandomFaults with witnesses beside the recorded load, drains as well as moves, and wholly full disks.
func TestWitnessesUnderRandomFaults(t *testing.T) {
	seed, rounds := uint64(setting(t, "TALLOW_TEST_SEED", 1)), setting(t, "TALLOW_TEST_ROUNDS", 6)
	t.Parallel()
	r := startScenario(t, testcluster.Options{Nodes: 5, Env: []string{"TALLOW_DROP_AFTER=1s"}}, seed)
	dismiss := r.summon(slices.Concat(r.orderWitnesses(), r.watchWitnesses(), r.wholenessWitnesses(seed), r.idWitnesses(seed), r.receiptWitnesses(seed), r.gatewayWitnesses()))
	defer dismiss()
	r.strikeDuringMoves(rounds, append(slices.Clone(strikes), fillTheDisk), rand.New(rand.NewPCG(seed, 1)))
	if err := r.verdict(); err != nil {
		t.Error(err)
	}
}

// strikeDuringMoves plays rounds of random faults, each during a move or a drain.
func (r *rig) strikeDuringMoves(rounds int, strikes []strike, random *rand.Rand) {
	t := r.t
	for round := 0; round < rounds && !t.Failed(); round++ {
		node := r.anyNode(random).Name
		order := []string{"move", "--partition", strconv.Itoa(random.IntN(8)), "--to", node}
		if round%3 == 2 {
			order = []string{"drain", node}
		}
		ended := make(chan error, 1)
		go func() { _, err := r.Run(order...); ended <- err }()
		r.strikeAndMend(round, strikes, random)
		t.Log(order, <-ended) // it may be refused while its node or the controllers are down
		if order[0] == "drain" {
			_, err := r.Run("drain", node, "--cancel")
			t.Log("cancelled", err)
			r.awaitWhole()
		}
		for _, node := range r.Nodes {
			node.MayExit = false
		}
	}
}

// summon sets witnesses to work. dismiss requires each to make one more whole check, and ends them.
func (r *rig) summon(witnesses []witness) (dismiss func()) {
	ctx, cancel := context.WithCancel(r.t.Context())
	var working sync.WaitGroup
	var ending atomic.Bool
	for _, w := range witnesses {
		working.Go(func() {
			for held, unanswered := 0, 0; ; time.Sleep(40 * time.Millisecond) {
				last := ending.Load()
				err := w.check(ctx)
				if _, broken := errors.AsType[breach](err); broken || ctx.Err() != nil {
					r.t.Errorf("%s: %v", w.name, err)
					return
				}
				if err != nil {
					unanswered++
				} else if held++; last {
					r.t.Logf("witness of %s: held %d times, unanswered %d", w.name, held, unanswered)
					return
				}
			}
		})
	}
	return func() {
		ending.Store(true)
		defer time.AfterFunc(testcluster.Patience, cancel).Stop()
		working.Wait()
		cancel()
	}
}

// A way gives a stock client that reaches a key and never resends.
type way struct {
	name  string
	reach func(key string) *redis.Client
}

func (r *rig) gatewayWay() way {
	c := r.stockClient(r.Gateway, 2)
	return way{"the gateway", func(string) *redis.Client { return c }}
}

func (r *rig) directWay() way {
	clients := map[string]*redis.Client{"": r.stockClient(r.Nodes[0], 3)}
	for _, node := range r.Nodes {
		clients[node.Addr] = r.stockClient(node, 3)
	}
	return way{"a node", func(key string) *redis.Client {
		_, _ = r.client.Exists(r.t.Context(), key) // which finds the primary, if there is one
		primary := clients[r.client.Primary(key)]
		if r.hashTag != "" {
			if edge, isMoved := redis.IsMovedError(primary.Exists(r.t.Context(), key).Err()); isMoved {
				return clients[edge]
			}
		}
		return primary
	}}
}

// tagged gives a key the hash tag of the recorded keys, if they have one.
func (r *rig) tagged(key string) string {
	if r.hashTag == "" {
		return key
	}
	return "{" + r.hashTag + "}" + key
}

func (r *rig) ways() []way { return []way{r.gatewayWay(), r.directWay()} }

func (r *rig) stockClient(p *process, protocol int) *redis.Client {
	c := redis.NewClient(&redis.Options{Addr: p.Addr, Protocol: protocol, TLSConfig: r.tls, MaxRetries: -1, ReadTimeout: 15 * time.Second})
	r.t.Cleanup(func() { _ = c.Close() })
	return c
}

// hasCode reports whether an error is a reply that starts with one of the codes.
func hasCode(err error, codes ...string) bool {
	if err == nil {
		return false
	}
	code, _, _ := strings.Cut(err.Error(), " ")
	return slices.Contains(codes, code)
}

// refused reports whether an error promises that its attempt changed nothing.
func refused(err error) bool {
	return hasCode(err, "MOVED", "TRYAGAIN", "CLUSTERDOWN", "LOADING", "OOM")
}
