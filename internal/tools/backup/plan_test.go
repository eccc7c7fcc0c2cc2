package backup

import (
	"testing"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

func TestExpiringValueReplacesNoKeyBelowLevel5(t *testing.T) {
	for _, test := range []struct {
		level                    clustermap.Level
		prefix                   string
		expires, exists, refused bool
	}{
		{clustermap.Level4, "", true, true, true},
		{clustermap.Level4, "", true, false, true},
		{clustermap.Level4, "old:", true, true, true},
		{clustermap.Level4, "old:", true, false, false},
		{clustermap.Level4, "", false, true, false},
		{clustermap.Level5, "", true, true, false},
	} {
		r := keyRestore{cluster: &cluster{known: &clustermap.Map{Level: test.level}}, prefix: []byte(test.prefix)}
		if err := r.addToPlan(PlannedKey{expires: test.expires}, test.exists); (err != nil) != test.refused {
			t.Errorf("%+v: got %v", test, err)
		}
	}
}
