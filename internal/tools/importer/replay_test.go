package importer

import (
	"errors"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

func TestAWriteOutsideItsMastersSlotsIsNotApplied(t *testing.T) {
	for line, want := range map[string]error{"MSETEX 1 {own}k 1 KEEPTTL": nil, "MSETEX 1 other 1 KEEPTTL": errStrayKey, "DEL {own}k other": errStrayKey} {
		s := &shard{in: new(wireReader), importer: &importer{source: &source{isCluster: true}}, owns: new(slotSet), batch: new(batch)}
		s.holds, s.owns[clustermap.SlotOf("own")] = newHolds(s.batch, time.Now), true
		if err := s.replay(t.Context(), strings.Fields(line)); !errors.Is(err, want) || (len(s.batch.commands) > 0) != (want == nil) {
			t.Errorf("%s became %q, with the error %v", line, s.batch.commands, err)
		}
	}
}
