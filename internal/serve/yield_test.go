package serve

import (
	"testing"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// hasYielded asks as a cut does.
func (p *lockingPrimary) hasYielded() bool { return len(p.r.host.Ends().Positions()) == 1 }

func TestPrimaryYieldsOnceItsPopsHaveTheirVerdicts(t *testing.T) {
	p := newSuccessor()
	take := p.take()
	p.expectEnded(t, take)
	p.fixture.SetRole(clustermap.Yielding)
	late := p.pop("SET other 1", nil)
	if p.expectEnded(t, late); late.Logged || late.Outcome != call.Unavailable || p.hasYielded() {
		t.Fatal("it has taken a write, or has yielded with a pop in doubt")
	}
	verdict := p.deliver(take)
	if p.expectEnded(t, verdict); verdict.Outcome != call.Done || !p.hasYielded() {
		t.Fatal("it has refused the verdict, or has not yielded after that")
	}
	again := p.deliver(take)
	if p.expectEnded(t, again); again.Logged {
		t.Error("it has logged an entry after yielding")
	}
}

func TestSilentOwnersDoNotKeepAPrimaryFromYielding(t *testing.T) {
	p := newSuccessor()
	p.expectEnded(t, p.takeFrom("released"))
	p.popByGateway()
	p.expectEnded(t)
	if p.fixture.SetRole(clustermap.Yielding); p.hasYielded() {
		t.Fatal("it has yielded with a pop whose reply it holds, which its successor would run")
	}
	if p.expectLocksAfter(t, wantedPatience, 1, 0); !p.hasYielded() {
		t.Error("it has not yielded")
	}
}
