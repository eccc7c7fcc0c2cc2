package faults

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"testing"

	"lanternfall.example/tallow/internal/testing/testcluster"
)

const injectPackage = "lanternfall.example/tallow/internal/testing/faults/inject"

// faultyBinary builds tallow with package inject in it, and every time.Now of its own passed through that.
func faultyBinary(t *testing.T) string {
	t.Helper()
	path, err := buildOnce()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

var buildOnce = sync.OnceValues(func() (string, error) { return testcluster.Build("tallow-faulty", writeOverlay) })

var packageClause = regexp.MustCompile(`(?m)^package \w+`)

// panicSites has lines of code, and what is put behind them.
var panicSites = map[*regexp.Regexp]string{
	regexp.MustCompile(`func \(x \*execution\) execute\(c \*call.Call\).*\{`): "defer inject.MayPanic(inject.Execute, c.Payload);",
	regexp.MustCompile(`func \(p \*Partition\) commitPut\(key .*\{`):          "defer inject.MayPanic(inject.Commit, key);",
	regexp.MustCompile(`func \(p \*Partition\) WhollyResident\(key .*\{`):     "inject.MayPanic(inject.Lookahead, key);",
	regexp.MustCompile(`d.committing = l.key\(latest\)`):                      ";inject.MayPanic(inject.Save, d.committing);",
	regexp.MustCompile(`func describeMembers\(.*\{`):                          "inject.MayPanic(inject.Lookahead, access.Key);",
}

// replacements has code that package inject stands in for, and what takes its place.
var replacements = map[string]string{
	"time.Now()":          "inject.Skew(time.Now())",
	"renameio.WriteFile(": "inject.WhenWritable(renameio.WriteFile)(",
	">= driftAfter &&":    ">= inject.Drift(driftAfter) &&",
	">= driftAfterJam":    ">= inject.Drift(driftAfterJam)",
	// Commits bypass the file system that inject wraps.
	"raw.WriteAt(": "inject.AsCommit(raw.WriteAt)(",
}

func writeOverlay(root, dir string) (flags []string, err error) {
	const listSources = `{{if and .Module .Module.Main}}{{range .GoFiles}}{{$.Dir}}/{{.}}{{"\n"}}{{end}}{{end}}`
	sources, err := exec.Command("go", "list", "-C", root, "-deps", "-f", listSources, "./cmd/tallow").Output()
	if err != nil {
		return nil, err
	}
	replaced, unused := map[string]string{}, maps.Clone(replacements)
	for path := range strings.FieldsFuncSeq(string(sources), func(r rune) bool { return r == '\n' }) {
		source, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		edited := source
		for code, replacement := range replacements {
			if bytes.Contains(edited, []byte(code)) {
				edited = bytes.ReplaceAll(edited, []byte(code), []byte(replacement))
				delete(unused, code)
			}
		}
		for header, hook := range panicSites {
			edited = header.ReplaceAll(edited, []byte("$0 "+hook))
		}
		if path == filepath.Join(root, "cmd", "tallow", "main.go") {
			edited = append(edited, "\nfunc init() { inject.Install() }\n"...)
		}
		if bytes.Equal(edited, source) {
			continue
		}
		edited = packageClause.ReplaceAll(edited, []byte(`$0; import "`+injectPackage+`"`))
		replaced[path] = filepath.Join(dir, strings.ReplaceAll(strings.TrimPrefix(path, root), "/", "-")+".overlay")
		if err := os.WriteFile(replaced[path], append(edited, "\nvar _ = inject.Skew\n"...), 0o600); err != nil {
			return nil, err
		}
	}
	if len(unused) > 0 && runtime.GOOS == "linux" {
		return nil, fmt.Errorf("no source has the code for these faults: %v", unused)
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replaced})
	if err != nil {
		return nil, err
	}
	path := filepath.Join(dir, "overlay.json")
	return []string{"-overlay", path}, os.WriteFile(path, overlay, 0o600)
}

func TestShippedProgramHasNoFaultHooks(t *testing.T) {
	packages, err := exec.Command("go", "list", "-deps", "lanternfall.example/tallow/cmd/tallow").Output()
	if err != nil || bytes.Contains(packages, []byte(injectPackage)) {
		t.Fatalf("tallow imports %s, or could not be listed: %v", injectPackage, err)
	}
}
