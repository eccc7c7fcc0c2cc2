package command

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
)

var update = flag.Bool("update", false, "rewrite docs/command-reference.md from the command table")

const referenceIntroduction = `# Command reference

<!-- Generated from the command table: go test ./internal/proto/command -run Reference -update -->

Commands take the same arguments as in [Valkey](https://valkey.io/commands/), and behave as there, except as [Commands](commands.md#differences-from-valkey) says.
` + "`COMMAND DOCS name`" + ` gives any command's summary and cost. Those marked † add data, so they get ` + "`OOM`" + ` on a [full disk](limits.md#disk-space).

## Valkey's commands

`

// plumbing names the extensions that only adapters, gateways, nodes and tools send.
var plumbing = strings.Fields(
	"blockstep catalog ifunchanged ifwatched shelve shelved swapcatalog watchid watchtoken xload zchanges zpage")

func reference() string {
	var valkeys, own, leftOut strings.Builder
	var internal []string
	for _, f := range families {
		var names []string
		for _, r := range f.rows {
			switch spec := byName[r.Name]; {
			case !spec.Is(Extension):
				names = append(names, mention(spec, ""))
			case slices.Contains(plumbing, spec.Name):
				internal = append(internal, mention(spec, ""))
			default:
				fmt.Fprintf(&own, "- %s: %s\n", mention(spec, spec.Syntax), spec.Summary)
			}
		}
		if len(names) > 0 {
			fmt.Fprintf(&valkeys, "- **%s:** %s\n", f.title, strings.Join(names, ", "))
		}
		if f.leftOut.Names != "" {
			fmt.Fprintf(&leftOut, "- %s: %s\n", f.leftOut.Family, strings.ToUpper(strings.ReplaceAll(f.leftOut.Names, " ", ", ")))
		}
	}
	return referenceIntroduction + valkeys.String() +
		"\n## Tallow's own\n\n" + own.String() +
		"\nThese are for adapters, gateways, nodes and tools: " + strings.Join(internal, ", ") + ".\n" +
		"\n## Left out\n\nEach of these gets an error that names its family.\n\n" + leftOut.String()
}

func mention(spec *Spec, syntax string) string {
	text := "`" + strings.TrimSpace(strings.ToUpper(spec.Name)+" "+syntax) + "`"
	if spec.Is(MayGrow) {
		text += "†"
	}
	return text
}

func TestReferenceIsCurrent(t *testing.T) {
	const path = "../../../docs/command-reference.md"
	if *update {
		if err := os.WriteFile(path, []byte(reference()), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if page, err := os.ReadFile(path); err != nil || string(page) != reference() {
		t.Errorf("%s is stale (%v); run: go test ./internal/proto/command -run Reference -update", path, err)
	}
}
