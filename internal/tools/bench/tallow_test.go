package bench

import (
	"errors"
	"io"
	"runtime"
	"slices"
	"testing"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/tools/bench/workload"
)

func TestBothTallowTargets(t *testing.T) {
	t.Parallel()
	options := client.Options{Seeds: testcluster.Start(t, testcluster.Options{}).Seeds(), Timeout: time.Minute}
	for _, target := range []Target{Tallow, TallowPlain} {
		t.Run(string(target), func(t *testing.T) {
			session := must(Open(t.Context(), target, options, io.Discard))
			defer session.Close()
			requireRight(t, runAndVerify(t, load(t, session), testPlan()))

			plan := testPlan()
			plan.Schedule.Mix, plan.Stages = workload.Event, true
			event := runAndVerify(t, session, plan)
			requireRight(t, event)
			if _, timed := event.Figures.Operations[workload.AroundRead.String()]; !timed {
				t.Error("the event read no page around a member")
			}
			showsCommit := func(b Breakdown) bool {
				return b.Slowest["disk"]+b.Slowest["backup"]+b.Slowest["commit"] > 0 && b.Slowest["apply"] > 0 && b.Slowest["reply"] > 0
			}
			if !slices.ContainsFunc(event.Breakdowns, showsCommit) {
				t.Errorf("no node shows the stages of an update: %+v", event.Breakdowns)
			}
		})
	}
	t.Run("Go clients on event loops", func(t *testing.T) {
		session := must(Open(t.Context(), Tallow, options, io.Discard))
		defer session.Close()
		plan := testPlan()
		plan.Schedule.Mix, plan.Schedule.Rate, plan.Patient = workload.Event, 2*loopsAbove, true
		plan.Duration, plan.ReconnectAfter = 20*time.Millisecond, 10*time.Millisecond
		requireRight(t, runAndVerify(t, load(t, session), plan))
		if session.setup.onLoops != (runtime.GOOS == "linux") {
			t.Error("a fast run has no event loops")
		}
		first := session.servers[0].sender.(goSender)
		plan = testPlan()
		requireRight(t, runAndVerify(t, session, plan))
		if _, err := first.Do(t.Context(), "PING"); session.setup.onLoops || !errors.Is(err, client.ErrClosed) {
			t.Errorf("a slow run has kept the event loops, or a client, which gives %v", err)
		}
	})
}
