package sim

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// teethSeeds bounds the search for each breakage. The hardest takes about 400 on average.
const teethSeeds = 20_000

// brokenVariable names the breakage that a patched test binary runs.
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

var (
	violationLine = regexp.MustCompile(`seed \d+ at .*`)
	stallLine     = regexp.MustCompile(`seed \d+ at \S+ \[(no progress|unmet expectation)\].*`)
)

// TestBrokenRulesAreCaught shows that the simulator has teeth.
func TestBrokenRulesAreCaught(t *testing.T) {
	binary := buildPatched(t)
	run := func(broken string, args ...string) string {
		command := exec.CommandContext(t.Context(), binary, args...)
		command.Env = append(os.Environ(), brokenVariable+"="+broken)
		output, _ := command.CombinedOutput() // it is meant to fail
		return string(output)
	}
	if output := run("", "-test.run=^TestScenarios$", "-sim.scenarios=1"); output != "PASS\n" {
		t.Fatalf("the patched binary fails with nothing broken:\n%s", output)
	}
	requireCaught := func(b breakage, search string, violation *regexp.Regexp, flags ...string) {
		t.Run(b.name, func(t *testing.T) {
			args := []string{"-test.run=^" + search + "$", "-sim.failures=1", fmt.Sprint("-sim.seeds=", teethSeeds)}
			if scenario, ok := scripted[b.name]; ok {
				args = []string{"-test.run=^TestScenarios$/" + scenario, "-sim.scenarios=100"}
			}
			output := run(b.name, append(args, flags...)...)
			if caught := violation.FindString(output); caught != "" {
				t.Log(caught)
			} else {
				t.Errorf("not caught:\n%s", output)
			}
		})
	}
	for _, b := range breakages {
		requireCaught(b, "TestSeeds", violationLine, "-sim.safety")
	}
	for _, b := range stalls {
		requireCaught(b, "TestSeeds", stallLine)
	}
	for _, b := range fiveCopiesBreakages {
		requireCaught(b, "TestSeedsWithFiveCopies", violationLine, "-sim.safety")
	}
	for _, b := range fiveCopiesStalls {
		requireCaught(b, "TestSeedsWithFiveCopies", stallLine)
	}
}

// buildPatched compiles this package's tests with every breakage in place, and switched off.
func buildPatched(t *testing.T) (binary string) {
	dir, overlay := t.TempDir(), map[string]string{}
	for file, source := range patchedSources(t) {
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
	binary = filepath.Join(dir, "broken.test")
	build := exec.CommandContext(t.Context(), "go", "test", "-c", "-vet=off", "-o", binary, "-overlay", writeFile(t, dir, "overlay.json", string(encoded)))
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("build with the breakages: %v\n%s", err, output)
	}
	return binary
}

// patchedSources returns new contents by path within internal.
func patchedSources(t *testing.T) map[string]string {
	sources := map[string]string{}
	for _, b := range slices.Concat(breakages, stalls, fiveCopiesBreakages, fiveCopiesStalls) {
		for _, p := range b.patches {
			if sources[p.file] == "" {
				source, err := os.ReadFile(filepath.Join("..", "..", p.file))
				if err != nil {
					t.Fatal(err)
				}
				folder := filepath.Dir(p.file)
				sources[p.file], sources[folder+"/broken.go"] = string(source), fmt.Sprintf(switchSource, filepath.Base(folder))
			}
			if count := strings.Count(sources[p.file], p.old); count != 1 {
				t.Fatalf("%s: %q occurs %d times in %s; bring breakages_test.go up to date", b.name, p.old, count, p.file)
			}
			patched := strings.ReplaceAll(p.new, "BROKEN", "(brokenRule == "+strconv.Quote(b.name)+")")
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
