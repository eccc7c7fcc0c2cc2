package adapters

import (
	"os/exec"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/testing/testcluster"
)

// A mistyped field of an event must not have each of its deliveries take a fresh ID.
func TestAMissingRequestIDIsRefused(t *testing.T) {
	t.Parallel()
	for folder, program := range map[string]func(*testing.T) []string{
		"python": func(t *testing.T) []string {
			return []string{pythonWithRedis(t), "-Bc", "import tallow_redis\nwith tallow_redis.request_id(None): pass"}
		},
		"node": func(t *testing.T) []string {
			return []string{testcluster.Program(t, "node"), "--input-type=module", "-e", `(await import("./src/ids.js")).withRequestId(undefined, () => {})`}
		},
	} {
		t.Run(folder, func(t *testing.T) {
			args := program(t)
			command := exec.CommandContext(t.Context(), args[0], args[1:]...)
			command.Dir = folder
			if output, _ := command.CombinedOutput(); !strings.Contains(string(output), "TypeError: a request ID must be a string") {
				t.Errorf("it said %q", output)
			}
		})
	}
}
