package layers

import (
	"bytes"
	"iter"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/repl/replica"
)

// goList returns a field of a package under internal, such as its Imports.
func goList(t *testing.T, name, field string) []string {
	t.Helper()
	listing, err := exec.Command("go", "list", "-f", `{{join .`+field+` " "}}`, module+"internal/"+name).Output()
	if err != nil {
		t.Fatalf("list %s: %v", name, err)
	}
	return strings.Fields(string(listing))
}

// sources yields the names and contents of a package's shipped files.
func sources(t *testing.T, name string) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for _, file := range goList(t, name, "GoFiles") {
			source, err := os.ReadFile(filepath.Join("..", "..", name, file))
			if err != nil {
				t.Fatal(err)
			}
			if !yield(name+"/"+file, source) {
				return
			}
		}
	}
}

// Unlike mayImport, this covers what comes in through other packages.
func TestReplicationAndTransportKnowNoCommands(t *testing.T) {
	for _, name := range []string{"repl/replica", "repl/wal", "repl/peer", "front/transport"} {
		for _, path := range goList(t, name, "Deps") {
			if imported, _ := shortName(path); slices.Contains([]string{"proto/call", "proto/command", "proto/resp", "proto/twophase"}, imported) {
				t.Errorf("%s depends on %s", name, imported)
			}
		}
	}
}

// usesTheWorld matches what would make two runs from one seed differ.
var usesTheWorld = regexp.MustCompile(`(?m)^\t"(os|net|syscall|context|crypto/rand)"$|\btime\.(Now|Since|Until|Sleep|After|AfterFunc|NewTimer|NewTicker|Tick)\(|^\s*go \w`)

func TestSimulatedPackagesHaveNoIOClockOrGoroutine(t *testing.T) {
	for _, name := range []string{"repl/replica", "serve", "front/pipeline"} {
		for file, source := range sources(t, name) {
			if found := usesTheWorld.Find(source); found != nil {
				t.Errorf("%s has %s", file, bytes.TrimSpace(found))
			}
		}
	}
}

// What needs another method there probably belongs in package serve.
func TestProtocolsPortsStayNarrow(t *testing.T) {
	const mostMethods = 8
	for _, port := range []reflect.Type{reflect.TypeFor[replica.Machine](), reflect.TypeFor[replica.Service](), reflect.TypeFor[replica.Application]()} {
		if port.NumMethod() > mostMethods {
			t.Errorf("%v has %d methods, and may have %d", port, port.NumMethod(), mostMethods)
		}
	}
}

func TestOnlyTestsReachIntoTheProtocolThroughItsFixture(t *testing.T) {
	for _, name := range []string{"serve", "node"} {
		for file, source := range sources(t, name) {
			if bytes.Contains(source, []byte("Fixture")) {
				t.Errorf("%s uses a fixture", file)
			}
		}
	}
}

// What needs more room there probably belongs in a package beneath, or in one of its own.
func TestConnectionsPackagesStaySmall(t *testing.T) {
	const mostLines = 3000
	for _, name := range []string{"front/conn", "front/calls", "front/pipeline", "front/transport"} {
		lines := 0
		for _, source := range sources(t, name) {
			lines += bytes.Count(source, []byte("\n"))
		}
		if lines >= mostLines {
			t.Errorf("%s has %d lines, and must have under %d", name, lines, mostLines)
		}
	}
}
