// Package mutate builds a package's tests over shipped code in which rules can be broken, one at a time.
// That shows whether the tests would notice. The patches exist only in the compiler's overlay.
package mutate

import (
	"encoding/json"
	"fmt"
	"iter"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
)

// A Patch replaces text that occurs once in a file under internal. In the new text, BROKEN says whether its rule is the broken one.
type Patch struct{ file, old, new string }

// Replace returns a patch.
func Replace(file, old, new string) Patch { return Patch{file, old, new} }

// Either puts another expression, when broken, in place of one that follows some context.
func Either(file, context, expression, broken string) Patch {
	return Patch{file, context + expression, context + "either(BROKEN, " + broken + ", " + expression + ")"}
}

// Before puts a statement, run only when broken, ahead of a line.
func Before(file, line, statement string) Patch {
	return Patch{file, line, "if BROKEN { " + statement + " }\n" + line}
}

// brokenVariable names the rule that a patched binary breaks.
const brokenVariable = "TALLOW_SIM_BROKEN"

// switchSource is added to each patched package.
const switchSource = `package %s

import "os"

var brokenRule = os.Getenv("` + brokenVariable + `")

func either[T any](broken bool, wrong, right T) T {
	if broken {
		return wrong
	}
	return right
}
`

// Build compiles the tests of a package in internal/testing, with each rule's patches in place and switched off.
// The result runs them with one rule broken, or none for "", and returns their output.
func Build(t *testing.T, rules iter.Seq2[string, []Patch]) (run func(broken string, args ...string) string) {
	dir, overlay := t.TempDir(), map[string]string{}
	for file, source := range patchedSources(t, rules) {
		original, err := filepath.Abs(filepath.Join("..", "..", file))
		if err != nil {
			t.Fatal(err)
		}
		overlay[original] = writeFile(t, dir, strings.ReplaceAll(file, "/", "_"), source)
	}
	encoded, err := json.Marshal(map[string]any{"Replace": overlay})
	if err != nil {
		t.Fatal(err)
	}
	binary := filepath.Join(dir, "broken.test")
	build := exec.CommandContext(t.Context(), "go", "test", "-c", "-vet=off", "-o", binary, "-overlay", writeFile(t, dir, "overlay.json", string(encoded)))
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("build with the breakages: %v\n%s", err, output)
	}
	return func(broken string, args ...string) string {
		command := exec.CommandContext(t.Context(), binary, args...)
		command.Env = append(os.Environ(), brokenVariable+"="+broken)
		output, _ := command.CombinedOutput() // it is meant to fail
		return string(output)
	}
}

// patchedSources returns new contents by path within internal.
func patchedSources(t *testing.T, rules iter.Seq2[string, []Patch]) map[string]string {
	sources := map[string]string{}
	for rule, patches := range rules {
		for _, p := range patches {
			if sources[p.file] == "" {
				source, err := os.ReadFile(filepath.Join("..", "..", p.file))
				if err != nil {
					t.Fatal(err)
				}
				folder := filepath.Dir(p.file)
				sources[p.file], sources[folder+"/broken.go"] = string(source), fmt.Sprintf(switchSource, filepath.Base(folder))
			}
			if count := strings.Count(sources[p.file], p.old); count != 1 {
				t.Fatalf("%s: %q occurs %d times in %s; bring breakages_test.go up to date", rule, p.old, count, p.file)
			}
			patched := strings.ReplaceAll(p.new, "BROKEN", "(brokenRule == "+strconv.Quote(rule)+")")
			sources[p.file] = strings.Replace(sources[p.file], p.old, patched, 1)
		}
	}
	return sources
}

func writeFile(t *testing.T, dir, name, contents string) (path string) {
	path = filepath.Join(dir, name)
	if err := os.WriteFile(path, []byte(contents), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}
