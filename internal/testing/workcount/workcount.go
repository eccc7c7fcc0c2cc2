// Package workcount lets a test bound the work of some code without a clock, and without trusting that code's own accounts.
//
// The test runs again in a build whose sources count each call, pass of a loop and look-up in a map, and the bytes that are
// copied, compared, allocated or handed to code that does not count, such as a hash. The count is the same on any machine,
// and so are the seeds of hashes and random numbers.
package workcount

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

// measure is set in the counting build.
var measure func(work func(), inBubble bool) time.Duration

// Rerun runs the calling test in the counting build, and reports true. In that build it reports false at once.
// The packages named count too, beside those that run commands.
func Rerun(t *testing.T, packages ...string) (done bool) {
	t.Helper()
	if measure != nil {
		return false
	}
	overlay, err := writeOverlay(t.TempDir(), slices.Concat(countedPackages, packages))
	if err != nil {
		t.Fatal(err)
	}
	pattern := "^" + t.Name() + "$"
	if _, subtests, chosen := strings.Cut(flag.Lookup("test.run").Value.String(), "/"); chosen {
		pattern += "/" + subtests
	}
	output, err := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlay, "-vet=off", "-count=1", "-timeout=0",
		"-v", "-run", pattern, ".").CombinedOutput()
	if err != nil {
		t.Fatalf("in the counting build: %v\n%s", err, withoutPasses(output))
	}
	t.Logf("%s", output)
	return true
}

// RerunWithModule is Rerun for packages of which some are in a module that the project depends on.
// Overlays don't apply to the module cache, so the counting build has a go.mod that replaces the module with a copy.
func RerunWithModule(t *testing.T, module string, packages ...string) (done bool) {
	t.Helper()
	if measure != nil {
		return false
	}
	modfile, err := replaceWithCopy(module, t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	t.Setenv("GOFLAGS", os.Getenv("GOFLAGS")+" -modfile="+modfile)
	return Rerun(t, packages...)
}

func replaceWithCopy(module, dir string) (modfile string, err error) {
	dirs, err := list("{{.Dir}}", "-m", strings.TrimSuffix(internal, "/internal/"), module)
	if err != nil {
		return "", err
	}
	copied := filepath.Join(dir, "module")
	for name, addition := range map[string]string{"go.mod": "replace " + module + " => " + copied + "\n", "go.sum": ""} {
		content, err := os.ReadFile(filepath.Join(dirs[0], name))
		if err != nil {
			return "", err
		}
		if err := os.WriteFile(filepath.Join(dir, name), append(content, addition...), 0o600); err != nil {
			return "", err
		}
	}
	return filepath.Join(dir, "go.mod"), os.CopyFS(copied, os.DirFS(dirs[1]))
}

// Of returns the time that work would take at a fixed price for each thing counted. It follows the goroutine into
// coroutines, and leaves out all others. Only one measurement may run at a time. Meanwhile coroutines pause by this count.
func Of(work func()) time.Duration { return measure(work, false) }

// OfBubble is Of for all the goroutines of the caller's synctest bubble. GOMAXPROCS must be 1.
func OfBubble(work func()) time.Duration { return measure(work, true) }

var passes = regexp.MustCompile(`(?m)^\s*(=== |--- PASS).*\n`)

func withoutPasses(output []byte) []byte { return passes.ReplaceAll(output, nil) }
