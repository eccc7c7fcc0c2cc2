// Package mutate runs a package's tests with some of the system's rules broken, to show that the tests would notice.
// Package broken explains the hooks that it switches on.
package mutate

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/base/broken"
)

// Build compiles the calling package's tests with the hooks in place.
// The result runs them with the given rules broken, and returns their output.
func Build(t *testing.T) (run func(rules []string, args ...string) string) {
	binary := filepath.Join(t.TempDir(), "broken.test")
	build := exec.CommandContext(t.Context(), "go", "test", "-c", "-vet=off", "-tags=broken", "-o", binary)
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("build with the hooks: %v\n%s", err, output)
	}
	return func(rules []string, args ...string) string {
		command := exec.CommandContext(t.Context(), binary, args...)
		command.Env = append(os.Environ(), broken.Variable+"="+strings.Join(rules, "\n"))
		output, _ := command.CombinedOutput() // it is meant to fail
		return string(output)
	}
}
