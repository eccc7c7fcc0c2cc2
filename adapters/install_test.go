package adapters

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"lanternfall.example/tallow/internal/testing/testcluster"
)

// examples/recipes installs the Node package, and imports the Go one.
func TestPythonPackageInstalls(t *testing.T) {
	t.Parallel()
	python, source, site := pythonWithRedis(t), t.TempDir(), t.TempDir()
	if exec.CommandContext(t.Context(), python, "-c", "import setuptools, pip").Run() != nil {
		testcluster.Missing(t, "pip and setuptools")
	}
	if err := os.CopyFS(source, os.DirFS("python")); err != nil { // the build leaves files beside its source
		t.Fatal(err)
	}
	run := func(args ...string) string {
		command := exec.CommandContext(t.Context(), python, args...)
		command.Dir = site
		output, err := command.CombinedOutput()
		if err != nil {
			t.Fatalf("%v: %v\n%s", args, err, output)
		}
		return string(output)
	}
	run("-m", "pip", "install", "--no-index", "--no-build-isolation", "--no-deps", "--target", site, source)
	if where := run("-c", "import redis, tallow_redis as t; t.adapt(redis.Redis()); print(t.__file__)"); !strings.HasPrefix(where, site) {
		t.Errorf("the package came from %s", where)
	}
	if _, err := os.Stat(filepath.Join(site, "tallow_redis", "py.typed")); err != nil {
		t.Error(err)
	}
}

func TestRootPackageMirrorsTheNodePackage(t *testing.T) {
	read := func(path string) (manifest map[string]any) {
		text, err := os.ReadFile(path)
		if err == nil {
			err = json.Unmarshal(bytes.ReplaceAll(text, []byte("adapters/node/"), nil), &manifest)
		}
		if err != nil {
			t.Fatal(err)
		}
		for _, forDevelopers := range []string{"//", "scripts", "devDependencies"} {
			delete(manifest, forDevelopers)
		}
		return manifest
	}
	if diff := cmp.Diff(read("node/package.json"), read("../package.json")); diff != "" {
		t.Error(diff)
	}
}
