package replica

import (
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// tickFor runs the timers of the primary's first replica, and calls each after every tick.
func (c *testCluster) tickFor(span time.Duration, each func()) {
	for end := c.now + span; c.now < end; c.now += c.primary.host.tuning.Tick {
		c.primary.turn()
		c.primary.finishSync()
		c.primary.host.Replica(0).tick()
		each()
	}
}

func TestFollowerThatAnswersNothingIsAskedEverMoreSeldom(t *testing.T) {
	for name, setUp := range map[string]func(*follower){
		"probes":        (*follower).probe,
		"empty appends": func(f *follower) { f.applied = 0 },
	} {
		c := newTestCluster(t)
		f := c.primary.host.Replica(0).lead.follower(c.standby.host.self)
		setUp(f)
		asked, attempt := 0, f.attempt
		c.tickFor(10*time.Second, func() {
			if f.nudge || f.attempt != attempt {
				asked, attempt = asked+1, f.attempt
			}
		})
		if asked < 5 || asked > 10 {
			t.Errorf("it got %d %s in 10 s", asked, name)
		}
	}
}

type answerCounter int

func (c *answerCounter) Report(report *control.Report) { *c += answerCounter(len(report.Answers)) }

func TestReportIsRepeatedOnlyWhenTheLastHasPassed(t *testing.T) {
	c := newTestCluster(t)
	h, answers := c.primary.host, new(answerCounter)
	h.controllers = answers
	sealed := *h.clusterMap.Partitions[0]
	sealed.Changed, sealed.Epoch, sealed.Phase, sealed.Leader = 2, 2, clustermap.Sealing, clustermap.Member{}
	next := *h.clusterMap
	next.Version, next.Partitions = 2, append([]*clustermap.Partition{&sealed}, next.Partitions[1:]...)
	c.now += time.Second
	h.SetMap(&next)
	for want := answerCounter(1); want <= 2; want++ {
		if c.tickFor(10*time.Second, func() {}); *answers != want {
			t.Fatalf("it has answered %d times, want %d", *answers, want)
		}
		h.NoteTime(control.ClusterTime{Keeper: 1, Echo: h.now.Milliseconds()})
	}
}
