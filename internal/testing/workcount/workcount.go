// Package workcount lets a test bound the work of some code without a clock, and without trusting that code's own accounts.
//
// The test runs again in a build whose sources count each call, pass of a loop and look-up in a map, and the bytes that are
// copied, compared, allocated or handed to code that does not count, such as a hash. The count is the same on any machine.
package workcount

import (
	"flag"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"
)

// measure is set in the counting build.
var measure func(work func()) time.Duration

// Rerun runs the calling test in the counting build, and reports true. In that build it reports false at once.
func Rerun(t *testing.T) (done bool) {
	t.Helper()
	if measure != nil {
		return false
	}
	overlay, err := writeOverlay(t.TempDir())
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

// Of returns the time that work would take at a fixed price for each thing counted. It leaves out other threads, so the
// goroutine must be locked to its own. Only one measurement may run at a time. Meanwhile coroutines pause by this count.
func Of(work func()) time.Duration { return measure(work) }

var passes = regexp.MustCompile(`(?m)^\s*(=== |--- PASS).*\n`)

func withoutPasses(output []byte) []byte { return passes.ReplaceAll(output, nil) }
