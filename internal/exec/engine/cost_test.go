package engine_test

// This test runs every command of the table at its most costly, on cold data of two sizes. It counts the work
// in each turn of the core, the waits for other goroutines, and the heap, without asking the engine about any.
// Its durations are those of package workcount, and owe nothing to a clock.

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternfall.example/tallow/internal/base/invariant"
	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/testing/knownbug"
	"lanternfall.example/tallow/internal/testing/workcount"
)

const (
	smallSize, largeSize = 10_000, 100_000
	// A turn may take longestTurn, or else growthAllowed times what it takes at a tenth of the size.
	// Work that never pauses takes ten times as much, and at least 2 ms if it makes one call for each element.
	longestTurn   = 2 * time.Millisecond
	growthAllowed = 3
	// Each wait costs a turn on a busy node, so a call may not wait for each of its keys or members.
	mostWaits = largeSize / 100
	// With tightLimit for a call and its reply, the heap may grow by mostHeap. A result of largeSize elements takes more.
	tightLimit = 1 << 20
	mostHeap   = 4 << 20
	// jobHeap is for the buffers of a job that streams a result, which have fixed bounds. Its sample of 65,536 members is the largest.
	jobHeap = 6 << 20
)

func TestEveryCommandKeepsItsTurnsShortAndItsHeapWithinTheLimit(t *testing.T) {
	if invariant.Costly { // its checks would count towards the turns, so this build only puts the commands through them
		small := newSubject(t, smallSize)
		forEachForm(t, func(t *testing.T, line string) {
			small.try(t, small.payloadOf(t, line), newestSettings, func(r *trial) { expectSuccess(t, r.run()) })
		})
		return
	}
	if workcount.RerunInShards(t, min(8, (runtime.NumCPU()+3)/4)) {
		return
	}
	small, large := newSubject(t, smallSize), newSubject(t, largeSize)
	forEachForm(t, func(t *testing.T, line string) { checkCosts(t, line, small, large) })
}

func forEachForm(t *testing.T, check func(t *testing.T, line string)) {
	number := 0
	for _, spec := range command.All() {
		forms, listed := costliest[spec.Name]
		if !listed {
			if spec.RunsInBlocks() && spec != command.WatchID { // which looks at no data
				t.Errorf("%s has no entry in costliest", spec.Name)
			}
			continue
		}
		for form := range strings.SplitSeq(forms, "|") {
			if number++; workcount.InShard(number) {
				t.Run(spec.Name, func(t *testing.T) { check(t, spec.Name+" "+strings.TrimSpace(form)) })
			}
		}
	}
}

func checkCosts(t *testing.T, line string, small, large *subject) {
	payload := large.payloadOf(t, line)
	// The store's own goroutines may add to a turn, so the least of a few tries counts.
	turn, allowed, waits := time.Hour, longestTurn, 0
	for try := 0; try < 4 && turn > allowed; try++ {
		measured := large.measureTurns(t, payload)
		turn, waits = min(turn, measured.longest), measured.waits
		if turn > longestTurn {
			allowed = max(longestTurn, growthAllowed*small.measureTurns(t, small.payloadOf(t, line)).longest)
		}
	}
	heap := large.mostHeap(t, payload)
	if strings.Contains(line, "{t}huge") { // an element is read whole, and a piece of a reply holds it whole
		heap -= 2 * int64(large.hugeBytes())
	}
	if line == hugeCopy {
		heap -= int64(large.hugeBytes())
	}
	t.Logf("%s: %d us, %d waits, %d KiB", line, turn.Microseconds(), waits, heap>>10)
	if turn > allowed || waits > mostWaits || heap > mostHeap {
		t.Errorf("%s took %v in one turn, of %v allowed, %d waits and %d KiB of heap", line, turn, allowed, waits, heap>>10)
	}
}

// hugeCopy holds its element once more than other commands may, in the buffers of Pebble's table writer.
const hugeCopy = "copy {t}hugelist {t}new"

func TestOpenBugCopyHoldsALargeElementThreeTimes(t *testing.T) {
	if invariant.Costly {
		t.Skip("its checks take heap of their own")
	}
	large := newSubject(t, largeSize)
	var symptom error
	large.try(t, large.payloadOf(t, hugeCopy), newestSettings, func(r *trial) {
		var before, after runtime.MemStats
		runtime.GC() // twice, which empties Pebble's pools of buffers
		runtime.GC()
		runtime.ReadMemStats(&before)
		r.run()
		for copying := true; copying; runtime.Gosched() {
			r.onCore(func() { copying = r.engine.Store().Partition(testPartition).HasJobs() })
		}
		runtime.ReadMemStats(&after)
		if copies := (largeAllocations(&after) - largeAllocations(&before)) / uint64(large.hugeBytes()); copies > 2 {
			symptom = fmt.Errorf("copying an element of %d MiB made %d copies in the heap", large.hugeBytes()>>20, copies)
		}
	})
	knownbug.Expect(t, "D8", symptom)
}

// largeAllocations returns the bytes ever allocated, but for small objects.
func largeAllocations(stats *runtime.MemStats) (bytes uint64) {
	bytes = stats.TotalAlloc
	for _, class := range stats.BySize {
		bytes -= uint64(class.Size) * class.Mallocs
	}
	return bytes
}

// A trial is one call on a fresh copy of a subject.
type trial struct {
	*node
	call  *call.Call
	turn  func(work func())
	waits int
}

func (s *subject) try(t *testing.T, payload []byte, settings clustermap.Settings, run func(*trial)) {
	// On a disk in memory, a streamed result or a compaction that many reads set off would count as heap.
	disk := records.Options{FS: unsyncedFS{vfs.Default}, Dir: s.copy(t), Memory: 1 << 30}
	n := openNode(t, engine.Options{Store: disk})
	defer func() { n.check(n.engine.Close()) }()
	entry := call.Entry{Position: n.engine.Applied(testPartition), Time: n.now}
	n.applyTo(testPartition, entry, call.New(call.SettingsPayload(settings)), nil)
	run(&trial{node: n, call: call.New(payload), turn: n.onCore})
}

// copy links the subject's tables and blobs, which never change, and copies its other files.
func (s *subject) copy(t *testing.T) (dir string) {
	dir = t.TempDir()
	err := filepath.WalkDir(s.dir, func(from string, entry os.DirEntry, err error) error {
		to, extension := dir+strings.TrimPrefix(from, s.dir), filepath.Ext(from)
		switch {
		case err != nil:
			return err
		case entry.IsDir():
			return os.MkdirAll(to, 0o700)
		case extension == ".sst" || extension == ".blob":
			return os.Link(from, to)
		}
		return vfs.Copy(unsyncedFS{vfs.Default}, from, to)
	})
	if err != nil {
		t.Fatal(err)
	}
	return dir
}

// unsyncedFS spares hundreds of stores their syncs.
type unsyncedFS struct{ vfs.FS }

func (fs unsyncedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	return unsyncedFile{file}, err
}

func (fs unsyncedFS) OpenDir(name string) (vfs.File, error) {
	file, err := fs.FS.OpenDir(name)
	return unsyncedFile{file}, err
}

type unsyncedFile struct{ vfs.File }

func (unsyncedFile) Sync() error                { return nil }
func (unsyncedFile) SyncData() error            { return nil }
func (unsyncedFile) SyncTo(int64) (bool, error) { return true, nil }

// prepare takes the call through all that a primary does before it runs or logs one.
func (r *trial) prepare(reply *call.Reply) (admitted bool) {
	loaded := make(chan struct{}, 1)
	for ready := false; !ready; {
		r.turn(func() { ready = r.engine.Prepare(testPartition, r.call, func() { loaded <- struct{}{} }) })
		if !ready {
			<-loaded
		}
	}
	admitted = true
	r.turn(func() {
		r.engine.NeedsTime(testPartition, r.call)
		if r.call.Writes {
			r.engine.ReplyBytes(testPartition, r.call)
			admitted = !r.engine.Recall(testPartition, r.call, r.now+1000, reply) && r.engine.Admit(testPartition, r.call, r.now, reply)
		}
	})
	return admitted
}

// run takes the call to its end, and returns the start of its reply.
func (r *trial) run() []byte {
	reply, entry := &call.Reply{}, call.Entry{Position: clustermap.Position{Epoch: 2, Seq: 1 << 20}, Time: r.now}
	admitted := r.prepare(reply)
	for progress := call.Paused; admitted && progress.Unfinished(); {
		if progress == call.Waiting {
			r.waits++
			<-r.woken
		}
		r.turn(func() { progress = r.proceed(&entry, reply) })
	}
	r.expectStreamingDeclared(reply)
	for more := reply.More != nil; more; {
		r.await(func(done func()) bool { reply.More.Load(done); return false })
		r.turn(func() { _, more, _ = reply.More.Next(nil) })
	}
	return reply.Body
}

func (r *trial) expectStreamingDeclared(reply *call.Reply) {
	var results uint64
	r.onCore(func() { results = r.engine.Store().Stats().StreamedResults })
	switch first := &r.call.Commands[0]; {
	case reply.More != nil && !r.call.Writes && !r.call.IsBlock && !first.Spec.Is(command.ReturnsRange):
		r.t.Errorf("%s streamed its reply, and its row does not say so", first.Spec.Name)
	case results > 0 && !first.MayStream():
		r.t.Errorf("%s streamed its result, and its row does not say so", first.Spec.Name)
	}
}

func (r *trial) proceed(entry *call.Entry, reply *call.Reply) call.Progress {
	if !r.call.Writes {
		return r.engine.Read(testPartition, r.call, r.now, reply, &r.slice)
	}
	progress, err := r.engine.Apply(testPartition, entry, r.call, reply, &r.slice)
	r.check(err)
	return progress
}

type turns struct {
	longest time.Duration
	waits   int
}

// measureTurns runs a call under the usual limits.
// What the store's own goroutines post to the core meanwhile counts too.
func (s *subject) measureTurns(t *testing.T, payload []byte) (measured turns) {
	s.try(t, payload, newestSettings, func(r *trial) {
		timed := func(work func()) { measured.longest = max(measured.longest, workcount.Of(work)) }
		r.turn = func(work func()) { r.onCore(func() { timed(work) }) }
		r.onCore(func() { r.aroundPosted = timed })
		reply := r.run()
		r.onCore(func() { r.aroundPosted, measured.waits = nil, r.waits })
		expectSuccess(t, reply)
	})
	return measured
}

func expectSuccess(t *testing.T, reply []byte) {
	if resp.IsError(reply) && !strings.Contains(string(reply), "value is not") && !strings.Contains(string(reply), "CONFLICT") {
		t.Errorf("got %.100q", reply)
	}
}

// mostHeap runs a call under tight limits, and returns the most that the live heap grew, beside the cache and the decoded request.
func (s *subject) mostHeap(t *testing.T, payload []byte) (most int64) {
	settings := newestSettings
	settings.CallBytes, settings.StoredReplyBytes = tightLimit, tightLimit
	s.try(t, payload, settings, func(r *trial) {
		r.do("ZSCORE {t}board x") // or it would be loaded in the background meanwhile
		if errors.Is(r.call.DecodeShort(), command.ErrLongPayload) {
			r.await(func(done func()) bool { return r.engine.Prepare(testPartition, r.call, done) })
		}
		before, turns, next := r.uncachedHeap(), 0, 1
		r.turn = func(work func()) {
			r.onCore(work)
			turns++
			if turns == next {
				most, next = max(most, r.uncachedHeap()-before), 4*next
			}
		}
		reply := r.run()
		for copying := true; copying; { // a copy outlasts its call
			most = max(most, r.uncachedHeap()-before)
			r.onCore(func() { copying = r.engine.Store().Partition(testPartition).HasJobs() })
		}
		runtime.KeepAlive(reply)
		r.onCore(func() { most -= int64(r.engine.Store().Stats().StreamedResults) * jobHeap })
	})
	return most
}

func (r *trial) uncachedHeap() (bytes int64) {
	r.onCore(func() {
		runtime.GC()
		var heap runtime.MemStats
		runtime.ReadMemStats(&heap)
		cache := r.engine.Store().Stats()
		bytes = int64(heap.HeapAlloc) - cache.RecordBytes - cache.SortedSetBytes
	})
	return bytes
}
