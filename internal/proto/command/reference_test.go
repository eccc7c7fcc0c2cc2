package command

import (
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"
)

var update = flag.Bool("update", false, "rewrite docs/command-reference.md from the command table")

const referenceIntroduction = `# Command reference

<!-- Generated from the command table: go test ./internal/proto/command -run Reference -update -->

Commands behave as in Valkey 9, except as [Commands](commands.md#differences-from-valkey) says. Those marked † are Tallow's own.
That page and [Leaderboards](leaderboards.md) explain the ones that programs use.

N is the number of elements in the values named, and M the number returned or removed. A *write* is logged and replicated.
One that *grows* is refused with ` + "`OOM`" + ` when a [disk is full](limits.md#disk-space).
`

func reference() string {
	var page, leftOut strings.Builder
	page.WriteString(referenceIntroduction)
	for _, f := range families {
		if len(f.rows) > 0 {
			fmt.Fprintf(&page, "\n## %s\n\n| command | kind | cost | what it does |\n| --- | --- | --- | --- |\n", f.title)
		}
		for _, r := range f.rows {
			spec := byName[r.Name]
			usage := "`" + strings.TrimSpace(strings.ToUpper(spec.Name)+" "+strings.ReplaceAll(spec.Syntax, "|", `\|`)) + "`"
			if spec.Is(Extension) {
				usage += " †"
			}
			fmt.Fprintf(&page, "| %s | %s | %s | %s |\n", usage, kindOf(spec), spec.Complexity, spec.Summary)
		}
		if f.leftOut.Names != "" {
			fmt.Fprintf(&leftOut, "| %s | %s |\n", f.leftOut.Family, strings.ToUpper(strings.ReplaceAll(f.leftOut.Names, " ", ", ")))
		}
	}
	return page.String() + "\n## Left out\n\nEach of these gets an error that names its family.\n\n| family | commands |\n| --- | --- |\n" + leftOut.String()
}

func kindOf(spec *Spec) string {
	switch {
	case spec.Is(MayGrow):
		return "write, grows"
	case spec.Is(Write):
		return "write"
	case spec.Is(Read):
		return "read"
	default:
		return ""
	}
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
