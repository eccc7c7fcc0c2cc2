package standby

import (
	"testing"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/tools/admin"
)

func TestASwitchWaitsForTheSourcesUpgrade(t *testing.T) {
	at := func(level clustermap.Level) *admin.Cluster { return &admin.Cluster{Map: &clustermap.Map{Level: level}} }
	for level, isRefused := range map[clustermap.Level]bool{clustermap.Level6: true, clustermap.Level7: false} {
		if err := checkSwitch(at(clustermap.Level7), at(level)); (err != nil) != isRefused {
			t.Errorf("a source at level %d: %v", level, err)
		}
	}
}
