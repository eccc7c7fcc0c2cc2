package backup

import (
	"testing"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

func TestExpiringValueReplacesNoKeyBelowLevel5(t *testing.T) {
	for _, test := range []struct {
		level                    clustermap.Level
		expires, exists, refused bool
	}{
		{clustermap.Level4, true, true, true}, {clustermap.Level4, true, false, false}, {clustermap.Level4, false, true, false}, {clustermap.Level5, true, true, false},
	} {
		r := keyRestore{cluster: &cluster{known: &clustermap.Map{Level: test.level}}}
		if err := r.addToPlan(PlannedKey{expires: test.expires}, test.exists); (err != nil) != test.refused {
			t.Errorf("%+v: got %v", test, err)
		}
	}
}
