package cgroup

import (
	"math"
	"os"
	"testing"
	"testing/fstest"

	"github.com/prometheus/procfs"
)

func TestLimitsOfAnEnclosingGroupCount(t *testing.T) {
	root, files := t.TempDir(), fstest.MapFS{}
	for name, text := range map[string]string{
		"slice/memory.high": "1000", "slice/unit/memory.high": "max", "slice/tight/memory.high": "500", "other/memory.high": "max",
		"slice/cpu.max": "250000 100000", "slice/unit/cpu.max": "max 100000", "slice/tight/cpu.max": "5000 10000", "other/cpu.max": "max 100000",
	} {
		files[name] = &fstest.MapFile{Data: []byte(text + "\n")}
	}
	if err := os.CopyFS(root, files); err != nil {
		t.Fatal(err)
	}
	type limits struct {
		memory uint64
		cores  float64
	}
	none := limits{math.MaxUint64, math.Inf(1)}
	for membership, want := range map[string]limits{
		"0::/slice/unit\n": {1000, 2.5}, "1:cpu:/other\n0::/slice/tight\n": {500, 0.5}, "0::/other\n": none, "1:memory:/slice\n": none,
	} {
		groups := find(membership, []*procfs.MountInfo{{Root: "/", MountPoint: root, FSType: "cgroup2"}})
		if got := (limits{groups.MemoryHigh(), groups.CPUQuota()}); got != want {
			t.Errorf("%q: got %v", membership, got)
		}
	}
}
