// Package inject makes a process's disk, clock and commands misbehave when a test asks. The shipped
// program does not import it: the fault tests add it to their own build with an overlay.
package inject

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"
)

// Variable names the environment variable with the path of a process's [Faults].
const Variable = "TALLOW_TEST_FAULTS"

const pollInterval = 20 * time.Millisecond

// Delay is ample time for a process to notice new faults.
const Delay = 25 * pollInterval

// Faults is what is wrong with a process's machine.
type Faults struct {
	// ClockOffset is added to the wall clock. The monotonic clock goes on as it was.
	ClockOffset time.Duration
	// DiskLow reports a megabyte of free space. DiskFull leaves none, so that no file can grow.
	DiskLow, DiskFull bool
	// DiskCramped reports less free space than the reserve, but enough for some small tables.
	DiskCramped bool
	// LogQuota keeps the log's files from growing, while the disk reports its true free space.
	LogQuota bool
	// SyncStalls makes every fsync wait, and SyncFails makes it fail.
	SyncStalls, SyncFails bool
	// PanicOn, if set, makes a write that contains this text panic once it has made its changes.
	PanicOn string
	// PanicIn moves that panic to another place.
	PanicIn Site
	// LogSyncStalls spares the store's syncs.
	LogSyncStalls bool
	// StoreSyncStalls spares the log's syncs, and ReadStalls makes every read of the store wait.
	StoreSyncStalls, ReadStalls bool
	// LogFrozen makes the start of a write to the log block, as on a frozen file system.
	LogFrozen bool
	// SyncDelay is added to every fsync.
	SyncDelay time.Duration
	// JobSyncStalls holds only the tables of streamed results and of copies.
	JobSyncStalls bool
	// SmallFileStalls holds only the writes of whole files, such as the saved map.
	SmallFileStalls bool
	// DriftsAtOnce has a controller return primaries to their preferred nodes without waiting for a long calm.
	DriftsAtOnce bool
}

// Save makes the faults take effect, within a few milliseconds, in the process that watches path.
func (f Faults) Save(path string) error {
	data, err := json.Marshal(f)
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, data, 0o600)
}

var current atomic.Pointer[Faults]

func init() { current.Store(new(Faults)) }

// Install starts obeying the file that [Variable] names. Call it before any file is opened.
func Install() {
	vfs.Default = disk{vfs.Default}
	load()
	go func() {
		for range time.Tick(pollInterval) {
			load()
		}
	}()
}

func load() {
	var faults Faults
	if data, err := os.ReadFile(os.Getenv(Variable)); err == nil && json.Unmarshal(data, &faults) == nil {
		if before := current.Swap(&faults); faults.PanicOn != "" && faults.PanicOn != before.PanicOn {
			fmt.Fprintln(os.Stderr, "will panic on", faults.PanicOn)
		}
	}
}

// WhenWritable returns write, once small files may be written.
func WhenWritable[F any](write F) F {
	for current.Load().SmallFileStalls {
		time.Sleep(pollInterval)
	}
	return write
}

// Drift returns how long a calm must last before a primary returns unasked.
func Drift(usual time.Duration) time.Duration {
	if current.Load().DriftsAtOnce {
		return 0
	}
	return usual
}

// A Site is a place in the engine where a panic can be injected.
type Site int

const (
	// Execute is where a call has run.
	Execute Site = iota
	// Commit is where one of its records has been committed.
	Commit
	// Lookahead is where its key is looked up before it runs.
	Lookahead
	// Save is where one of its records is given to Pebble.
	Save
)

// MayPanic is called at a site with the payload or the key at hand.
func MayPanic(site Site, subject []byte) {
	faults := current.Load()
	if faults.PanicOn != "" && faults.PanicIn == site && bytes.Contains(subject, []byte(faults.PanicOn)) {
		panic("injected")
	}
}

// Skew moves a reading of time.Now as setting the machine's clock would. Time.Add would move
// the monotonic reading too, so this edits the seconds, which start at bit 30 of the first word.
func Skew(now time.Time) time.Time {
	*(*int64)(unsafe.Pointer(&now)) += int64(current.Load().ClockOffset/time.Second) << 30
	return now
}
