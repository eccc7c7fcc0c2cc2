package bench

import (
	"errors"
	"io"
	"testing"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/tools/bench/match"
	"lanternfall.example/tallow/internal/tools/bench/workload"
)

func TestMatches(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Gateway: true})
	for target, gateway := range map[Target]string{Tallow: "", TallowGateway: cluster.Gateway.Addr} {
		t.Run(string(target), func(t *testing.T) {
			session := must(Open(t.Context(), target, client.Options{Seeds: cluster.Seeds(), Timeout: time.Minute}, io.Discard))
			defer session.Close()
			if err := session.Load(t.Context(), workload.Dataset{Members: 1000, Players: 300, Matches: 3, MatchBytes: 16}); err != nil {
				t.Fatal(err)
			}
			plan := match.Plan{
				Rate: 1, Unpaced: true, Trades: 50, Reads: 100, Gets: 50, Scores: 20, Busiest: 20, Boards: 2,
				Servers: 4, Depth: 2, Duration: 500 * time.Millisecond, Gateway: gateway,
			}
			play := func() *match.Result {
				result := must(session.Play(t.Context(), plan))
				if err := result.Err(); err != nil {
					t.Fatalf("%v: %+v", err, result)
				}
				return result
			}

			testcluster.Eventually(t, func() error {
				if result := play(); min(result.Matches.Count(), result.Trades.Count(), result.Reads.Count(), result.Gets.Count(), result.OtherScores.Count()) == 0 {
					return errors.New("an operation of the mix has not run")
				}
				return nil
			})
			plan.Separate = true
			testcluster.Eventually(t, func() error {
				if play().Halves == 0 {
					return errors.New("no reader saw half of a match that is not atomic")
				}
				return nil
			})
			if _, err := session.Loaded(t.Context()); !errors.Is(err, ErrNotLoaded) {
				t.Errorf("the other workloads would use data that no ledger explains: %v", err)
			}
		})
	}
}
