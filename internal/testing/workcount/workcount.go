// Package workcount lets a test bound the work of some code without a clock, and without trusting that code's own accounts.
//
// The test runs again in a build whose sources count each call, pass of a loop and look-up in a map, and the bytes that are
// copied, compared, allocated or handed to code that does not count, such as a hash. The count is the same on any machine,
// and so are the seeds of hashes and random numbers.
package workcount

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

// measure is set in the counting build.
var measure func(work func(), inBubble bool) time.Duration

// Rerun runs the calling test in the counting build, and reports true. In that build it reports false at once.
// The packages named count too, beside those that run commands.
func Rerun(t *testing.T, packages ...string) (done bool) {
	t.Helper()
	return RerunInShards(t, 1, packages...)
}

// RerunInShards is Rerun in several processes at once, since each can run only one measurement. The test divides its cases by InShard.
func RerunInShards(t *testing.T, shards int, packages ...string) (done bool) {
	t.Helper()
	if measure != nil {
		return false
	}
	dir := t.TempDir()
	overlay, err := writeOverlay(dir, slices.Concat(countedPackages, packages))
	if err != nil {
		t.Fatal(err)
	}
	binary := filepath.Join(dir, "counting.test")
	if output, err := exec.CommandContext(t.Context(), "go", "test", "-c", "-o", binary, "-overlay", overlay, "-vet=off", ".").CombinedOutput(); err != nil {
		t.Fatalf("making the counting build: %v\n%s", err, output)
	}
	pattern := "^" + t.Name() + "$"
	if _, subtests, chosen := strings.Cut(flag.Lookup("test.run").Value.String(), "/"); chosen {
		pattern += "/" + subtests
	}
	var running sync.WaitGroup
	for shard := range shards {
		running.Go(func() {
			test := exec.CommandContext(t.Context(), binary, "-test.v", "-test.run", pattern)
			test.Env = append(os.Environ(), fmt.Sprintf("%s=%d/%d", shardVariable, shard, shards))
			if output, err := test.CombinedOutput(); err != nil {
				t.Errorf("in the counting build: %v\n%s", err, withoutPasses(output))
			} else {
				t.Logf("%s", output)
			}
		})
	}
	running.Wait()
	return true
}

const shardVariable = "TALLOW_TEST_SHARD"

// InShard reports whether this process is to run the case with that number. Outside the counting build it runs them all.
func InShard(number int) bool {
	var shard, shards int
	_, err := fmt.Sscanf(os.Getenv(shardVariable), "%d/%d", &shard, &shards)
	return err != nil || number%shards == shard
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
