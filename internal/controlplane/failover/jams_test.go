package failover

import (
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// replaceWith has the other two replicas accuse the primary, and sees the failover to the first of set through.
func (s *script) replaceWith(set ...clustermap.NodeID) {
	s.Helper()
	epoch := s.partition().Epoch + 1
	s.accuse(s.partition().Leader.Node, set[0], set[1])
	s.expect(epoch, clustermap.Sealing, 0)
	clear(s.suspects)
	s.pass(0)
	s.answer(set[0], clustermap.Seq(epoch))
	s.answer(set[1], 1)
	s.pass(longWait)
	s.record(set...)
	s.expect(epoch, clustermap.Active, set[0])
}

// newJam has been through one failover, to b, and no replica hears another.
func newJam(t *testing.T) *script {
	s := newScript(t)
	s.replaceWith(b, c, a)
	s.accuse(a, b, c)
	s.accuse(c, a, b)
	s.accuse(b, a, c)
	s.expect(2, clustermap.Active, b)
	return s
}

func TestProbationForOldPacketLossIsNoJam(t *testing.T) {
	s := newScript(t)
	for range 2 { // a relapse makes the probation long
		s.limpFor(time.Second, well, slow, well, well)
		s.limpFor(time.Second, well, well, slow, well)
		s.limpFor(jamMemory+2*releaseGrace, well, well, well, well)
	}
	s.expectBars(well, slow, slow, well)
	s.accuse(a, b, c)
	s.expect(2, clustermap.Sealing, 0)
}

func TestJamPutsOffOnlyTheFailoverOfAPrimaryThatRuns(t *testing.T) {
	for name, c := range map[string]struct {
		fault func(*script)
		takes time.Duration
	}{
		"running": {func(*script) {}, firstJamPatience},
		"killed":  {func(s *script) { s.kill(b) }, 0},
		"paused":  {func(s *script) { s.quiet[b] = true }, silentAfter},
	} {
		t.Run(name, func(t *testing.T) {
			s := newJam(t)
			c.fault(s)
			s.pass(c.takes + 2*idleReviewInterval)
			s.expect(3, clustermap.Sealing, 0)
		})
	}
}

func TestOneMachineAtATimeIsNoJam(t *testing.T) {
	s := newScript(t)
	for range 3 {
		s.replaceWith(b, c, a)
		s.replaceWith(c, a, b)
		s.replaceWith(a, b, c)
	}
}

func TestCongestedBackupsDoNotDeposeASoundPrimary(t *testing.T) {
	s := newScript(t)
	s.limpFor(time.Second, well, slow, slow, well)
	s.accuse(a, b, c)
	s.limpFor(jamMemory-time.Second, well, slow, slow, well)
	s.expect(1, clustermap.Active, a)
	s.kill(a)
	s.pass(2 * idleReviewInterval)
	s.expect(2, clustermap.Sealing, 0)
}

func TestJamKeepsNoCandidateThatIsHeardLessThanAnother(t *testing.T) {
	s := newJam(t)
	s.pass(firstJamPatience + 2*idleReviewInterval)
	clear(s.suspects)
	s.accuse(b, a, c)
	s.accuse(c, a, b)
	s.answer(b, 9)
	s.answer(c, 9)
	s.answer(a, 1)
	s.pass(0)
	s.expect(3, clustermap.Levelling, c)
	s.pass(levellingTimeout)
	s.expect(4, clustermap.Sealing, 0)
}
