package layers

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const module = "lanternfall.example/tallow/"

// mayImport lists, for each folder, what its shipped code may import besides itself.
// A package follows the longest entry that it lies in.
var mayImport = map[string][]string{
	"base":            {},
	"sys":             {"base"},
	"proto":           {"base"},
	"script":          {"base", "proto"},
	"pubsub":          {"base", "proto"},
	"data":            {"base", "proto"},
	"exec":            {"base", "proto", "script", "data"},
	"copies":          {"base", "proto", "data/changes", "data/zset"},
	"repl":            {"base", "sys", "proto/clustermap", "proto/control", "proto/replog"},
	"repl/replica":    {"repl/vitals", "base", "proto/clustermap", "proto/control", "proto/replog"},
	"serve":           {"repl/replica", "base", "proto"},
	"controlplane":    {"base", "sys", "proto", "repl/peer"},
	"front":           {"base", "sys", "proto", "pubsub", "script", "copies"},
	"front/keeper":    {"base", "proto", "copies", "data/changes", "exec/engine", "client/driver"},
	"front/transport": {"base", "sys"},
	"front/pipeline":  {"base", "proto"},
	"front/pacing":    {"base", "proto/clustermap", "front/transport"},
	"front/calls":     {"base", "proto", "front/transport", "front/pacing", "front/pipeline", "front/stats", "front/slowlog", "front/subscriber"},
	"front/gateway":   {"base", "sys", "proto", "pubsub", "script", "front", "client", "copies", "data/changes", "data/idtable"},
	"client":          {"base", "proto", "pubsub"},
	"tap":             {"base", "proto", "exec/transfer", "repl/peer"},
	"node":            {"base", "sys", "proto", "pubsub", "script", "data", "exec", "repl", "tap", "serve", "controlplane", "front"},
	"tools":           {"base", "sys", "proto", "data", "exec", "repl", "tap", "controlplane", "front", "client", "node"},
	"cmd":             {"base", "sys", "proto", "data", "exec", "repl", "serve", "controlplane", "front", "client", "node", "tools"},
}

func within(name, folder string) bool { return name == folder || strings.HasPrefix(name, folder+"/") }

func folderOf(name string) (longest string) {
	for folder := range mayImport {
		if within(name, folder) && len(folder) > len(longest) {
			longest = folder
		}
	}
	return longest
}

// shortName gives the name of one of the module's packages as mayImport has it.
func shortName(path string) (name string, own bool) {
	name, own = strings.CutPrefix(path, module)
	return strings.TrimPrefix(name, "internal/"), own
}

func TestShippedPackagesImportOnlyLowerLayers(t *testing.T) {
	listing, err := exec.Command("go", "list", "-deps", "-f", `{{.ImportPath}} {{join .Imports " "}}`, module+"cmd/tallow").Output()
	if err != nil {
		t.Fatal(err)
	}
	seen := map[string]bool{}
	for line := range strings.Lines(string(listing)) {
		paths := strings.Fields(line)
		name, own := shortName(paths[0])
		if !own {
			continue
		}
		folder := folderOf(name)
		if folder == "" {
			t.Errorf("%s is shipped, and is in no layer", name)
			continue
		}
		seen[folder] = true
		allowed := append([]string{folder}, mayImport[folder]...)
		for _, path := range paths[1:] {
			imported, own := shortName(path)
			if own && !slices.ContainsFunc(allowed, func(folder string) bool { return within(imported, folder) }) {
				t.Errorf("%s imports %s, and may import only %v", name, imported, allowed)
			}
		}
	}
	if len(seen) != len(mayImport) {
		t.Errorf("of %d layers, only these were found: %v", len(mayImport), seen)
	}
}
