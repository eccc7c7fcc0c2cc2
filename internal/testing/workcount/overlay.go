package workcount

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

const internal = "lanternfall.example/tallow/internal/"

// countedPackages hold what a node's core runs for a command. A call of any other is priced by what it is handed.
var countedPackages = []string{
	internal + "exec/...", internal + "data/...", internal + "proto/...", internal + "base/...", internal + "testing/workcount/samples",
	"bytes", "strings", "slices", "maps", "sort", "strconv", "container/...", "encoding/binary", "math/big", "regexp",
}

// counter joins package runtime, which alone can tell its goroutine at little cost. The prices are in picoseconds.
const counter = `package runtime

import "unsafe"

const (
	stepPrice, storageCallPrice = 10_000, 1_000_000
	// A look-up in a map of over cachedEntries misses the processor's cache.
	lookupPrice, farLookupPrice, cachedEntries = 20_000, 100_000, 4096
	// Bytes are copied, compared, searched and given a fast hash at one price. Unknown code may be as slow as SHA-256.
	fastBytePrice, allocatedBytePrice, slowBytePrice, slowBlock = 125, 250, 2500, 64
)

var countedGoroutine guintptr
var countedBubble *synctestBubble
var counted int64

func countWork(price int64) {
	if countedGoroutine != 0 && getg().m.curg == countedGoroutine.ptr() || countedBubble != nil && getg().bubble == countedBubble {
		counted += price
	}
}

func lengthOf(stringOrSlice unsafe.Pointer) int64 { return int64((*[2]int)(stringOrSlice)[1]) }

func CountStep()                        { countWork(stepPrice) }
func CountStorageCall[F any](call F) F  { countWork(storageCallPrice); return call }
func CountBytes(size int) int           { countWork(int64(size) * fastBytePrice); return size }
func CountFastText[T any](text T) T     { countWork(lengthOf(unsafe.Pointer(&text)) * fastBytePrice); return text }
func CountSlowText[T any](text T) T     { countWork(max(lengthOf(unsafe.Pointer(&text)), slowBlock) * slowBytePrice); return text }
func CountedCopy[E any](to, from []E) int { return copy(CountElements(to[:min(len(to), len(from))]), from) }

func CountShorter[T ~string | ~[]byte](a, b T) (T, T) {
	CountBytes(min(len(a), len(b)))
	return a, b
}

func CountElements[S ~[]E, E any](list S) S {
	var element E
	CountBytes(len(list) * int(unsafe.Sizeof(element)))
	return list
}

func CountLookup[M ~map[K]V, K comparable, V any](table M) M {
	if len(table) > cachedEntries {
		countWork(farLookupPrice)
	} else {
		countWork(lookupPrice)
	}
	return table
}

// Each goroutine has random numbers of its own, which follow from those of the one that started it. This is SplitMix64.
func (gp *g) nextRandom() uint64 {
	gp.randomState += 0x9e3779b97f4a7c15
	x := (gp.randomState ^ gp.randomState>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

func CountedNanoseconds() int64 { return counted / 1000 }
func CountDuring(work func(), inBubble bool) (nanoseconds int64) {
	before := counted
	if countedGoroutine.set(getg()); inBubble {
		countedBubble = getg().bubble
	}
	work()
	countedGoroutine, countedBubble = 0, nil
	return (counted - before) / 1000
}
`

// runtimePatches follow coroutines, count allocations, and give hashes and choices the same seeds in every run.
var runtimePatches = []struct{ file, after, addition string }{
	{"coro.go", "func coroswitch_m(gp *g) {", " isCounted := gp == countedGoroutine.ptr();"},
	{"coro.go", "setGNoWB(&mp.curg, gnext)", "; if isCounted { countedGoroutine.set(gnext) }"},
	{"malloc.go", "func mallocgc(size uintptr, typ *_type, needzero bool) unsafe.Pointer {", " countWork(stepPrice + int64(size)*allocatedBytePrice);"},
	{"runtime2.go", "valgrindStackID uintptr", "; randomState uint64"},
	{"proc.go", "newg.gopc = callerpc", "; newg.randomState = callergp.nextRandom()"},
	{"rand.go", "func rand() uint64 {", " if gp := getg(); gp == gp.m.curg { return gp.nextRandom() };"},
	{"../crypto/rand/text.go", "Read(src)", "; clear(src)"},
	{"alg.go", "hashkey[i] = uintptr(bootstrapRand())", "; hashkey[i] = uintptr(i+1) * 0x9e3779b1"},
	{"alg.go", "key[i] = bootstrapRand()", "; key[i] = uint64(i+1) * 0x9e3779b97f4a7c15"},
}

const measurer = `package workcount

import (
	"runtime"
	"time"
)

func init() {
	measure = func(work func(), inBubble bool) time.Duration { return time.Duration(runtime.CountDuring(work, inBubble)) }
}
`

// An overlay has the files of the counting build that differ, by their paths.
type overlay map[string]string

// writeOverlay returns the file to give to the go command's -overlay.
func writeOverlay(dir string, packages []string) (string, error) {
	sources, err := countingSources(packages)
	if err != nil {
		return "", err
	}
	copies := map[string]string{}
	for path, source := range sources {
		copies[path] = filepath.Join(dir, fmt.Sprint(len(copies), ".go"))
		if err := os.WriteFile(copies[path], []byte(source), 0o600); err != nil {
			return "", err
		}
	}
	index, err := json.Marshal(map[string]any{"Replace": copies})
	if err != nil {
		return "", err
	}
	name := filepath.Join(dir, "overlay.json")
	return name, os.WriteFile(name, index, 0o600)
}

func countingSources(packages []string) (overlay, error) {
	sources, err := instrumentPackages(packages)
	if err != nil {
		return nil, err
	}
	dirs, err := list("{{.Dir}}", "runtime", internal+"base/coroutine", internal+"testing/workcount")
	if err != nil {
		return nil, err
	}
	sources[filepath.Join(dirs[0], "count.go")], sources[filepath.Join(dirs[2], "measure.go")] = counter, measurer
	for _, patch := range runtimePatches {
		path := filepath.Join(dirs[0], patch.file)
		if sources[path] == "" {
			source, err := os.ReadFile(path)
			if err != nil {
				return nil, err
			}
			sources[path] = string(source)
		}
		if err := sources.replace(path, patch.after, patch.after+patch.addition); err != nil {
			return nil, err
		}
	}
	return sources, sources.replace(filepath.Join(dirs[1], "coroutine.go"), "time.Since(origin)", "time.Duration(counter.CountedNanoseconds())")
}

func list(format string, arguments ...string) ([]string, error) {
	listing, err := exec.Command("go", append([]string{"list", "-f", format}, arguments...)...).Output()
	if err != nil {
		return nil, fmt.Errorf("list %v: %w", arguments, err)
	}
	return strings.FieldsFunc(string(listing), func(r rune) bool { return r == '\n' }), nil
}

func (o overlay) replace(path, old, with string) error {
	if strings.Count(o[path], old) != 1 {
		return fmt.Errorf("%s should have %q once", path, old)
	}
	o[path] = strings.Replace(o[path], old, with, 1)
	return nil
}
