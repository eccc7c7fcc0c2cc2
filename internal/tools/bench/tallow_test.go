package bench

import (
	"io"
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
			plan.Schedule.Mix = workload.Event
			event := runAndVerify(t, session, plan)
			requireRight(t, event)
			if _, timed := event.Figures.Operations[workload.AroundRead.String()]; !timed {
				t.Error("the event read no page around a member")
			}
		})
	}
}
