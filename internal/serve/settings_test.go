package serve

import (
	"testing"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/resp"
)

func TestCommandWaitsForALevelThatIsYetToBeLogged(t *testing.T) {
	for level, refused := range map[clustermap.Level]bool{clustermap.Level3: true, clustermap.Level4: false} {
		p := newLockingPrimary()
		p.fixture.SetLevels(clustermap.Level2, level)
		request := p.do("XADD stream * f v", nil)
		p.fixture.SetLevels(level, level)
		p.r.admission.tick()
		if p.expectEnded(t, request); resp.IsError(request.Reply.Body) != refused {
			t.Errorf("with a map at level %d it got %q", level, request.Reply.Body)
		}
	}
}
