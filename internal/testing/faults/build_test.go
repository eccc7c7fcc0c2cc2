package faults

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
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

func writeOverlay(root, dir string) (flags []string, err error) {
	const listSources = `{{if and .Module .Module.Main}}{{range .GoFiles}}{{$.Dir}}/{{.}}{{"\n"}}{{end}}{{end}}`
	sources, err := exec.Command("go", "list", "-C", root, "-deps", "-f", listSources, "./cmd/tallow").Output()
	if err != nil {
		return nil, err
	}
	replaced := map[string]string{}
	for path := range strings.FieldsFuncSeq(string(sources), func(r rune) bool { return r == '\n' }) {
		source, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		edited := bytes.ReplaceAll(source, []byte("time.Now()"), []byte("inject.Skew(time.Now())"))
		edited = bytes.ReplaceAll(edited, []byte("renameio.WriteFile("), []byte("inject.WhenWritable(renameio.WriteFile)("))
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
