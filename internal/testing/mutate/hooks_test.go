package mutate

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
)

var (
	hookInCode     = regexp.MustCompile(`broken\.(?:Rule|If)\(("[^"]+")`)
	tableInTest    = regexp.MustCompile(`(?s)(?:[bB]reakages|[sS]talls) += \[\].*?\n\t?\}\n|\n// These hooks .*?\n\)`)
	stringConstant = regexp.MustCompile(`"[^"]+"`)
)

// The searches would take minutes to show that a hook was lost in a rewrite, and would never show one that no test switches on.
func TestHooksAndBreakagesNameEachOther(t *testing.T) {
	internal, hooks, listed := os.DirFS("../.."), map[string]bool{}, map[string]bool{}
	err := fs.WalkDir(internal, ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || path.Ext(name) != ".go" {
			return err
		}
		source, err := fs.ReadFile(internal, name)
		if strings.HasSuffix(name, "_test.go") {
			for _, table := range tableInTest.FindAll(source, -1) {
				for _, rule := range stringConstant.FindAll(table, -1) {
					listed[string(rule)] = true
				}
			}
		} else {
			for _, hook := range hookInCode.FindAllSubmatch(source, -1) {
				hooks[string(hook[1])] = true
			}
		}
		return err
	})
	if err != nil || len(hooks) == 0 {
		t.Fatalf("found %d hooks: %v", len(hooks), err)
	}
	for rule := range hooks {
		if !listed[rule] {
			t.Errorf("no test breaks %s", rule)
		}
	}
	for rule := range listed {
		if !hooks[rule] {
			t.Errorf("no code has the hook %s", rule)
		}
	}
}
