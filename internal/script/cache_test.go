package script_test

import (
	"fmt"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/script"
)

const functionCount = 80

// libraryCode is about 75 KB long.
func libraryCode(version int) string {
	var code strings.Builder
	code.WriteString("#!lua name=game\n")
	for i := range functionCount {
		body := strings.Repeat("if args[1] == 'something' then return 1 end ", 20)
		fmt.Fprintf(&code, "redis.register_function('f%d', function(keys, args) %s return %d end)\n", i, body, version)
	}
	return code.String()
}

func compileCall(t *testing.T, cache *script.Cache, function int, code string) *script.Source {
	t.Helper()
	source := script.NewSource(command.FunctionScript(fmt.Sprint("f", function), code))
	cache.Add(source)
	if _, failure := cache.Compile(source, clustermap.NewestLevel); failure != "" {
		t.Fatal(failure)
	}
	return source
}

func TestFunctionsOfALibraryFitInTheCacheTogether(t *testing.T) {
	var cache script.Cache
	var sources []*script.Source
	for i := range functionCount {
		sources = append(sources, compileCall(t, &cache, i, libraryCode(1)))
	}
	for i, source := range sources {
		if cache.ByDigest(source.Digest) != source {
			t.Fatalf("function %d has been evicted", i)
		}
	}
	// Replicas differ in their caches, and must charge the same.
	got, want := sources[functionCount-1].Compiled(clustermap.NewestLevel).Steps, script.StepsToCompile(sources[functionCount-1].Text)
	if got != want {
		t.Errorf("a shared compilation costs %d steps, and one of its own %d", got, want)
	}
}

func TestFunctionLeavesTheCacheWithItsLibrary(t *testing.T) {
	var cache script.Cache
	source := compileCall(t, &cache, 0, libraryCode(1))
	library := script.NewSource(command.FunctionScript("", libraryCode(1)))
	cache.Add(library) // in the place of the compiled one
	if count, bytes := cache.Size(); cache.ByDigest(source.Digest) != nil || count != 1 || bytes > 2*len(library.Text) {
		t.Errorf("%d scripts in %d bytes are left", count, bytes)
	}
}
