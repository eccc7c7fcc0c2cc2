package testcluster

import (
	"os"
	"sync"
	"testing"
)

// A machine keeps only its latest marks. Tests that run side by side would use those up within a minute, and a
// folder that was stopped for so long would lose its own. So each test stands for a machine, which its clusters share.
var marksOfTests sync.Map // the settings, by testing.TB

// ownMarks returns the settings that keep a test's marks apart from those of all others.
func ownMarks(t testing.TB) []string {
	t.Helper()
	if settings, ok := marksOfTests.Load(t); ok {
		return settings.([]string)
	}
	memory, err := os.MkdirTemp("/dev/shm", "tallow-test-")
	if err != nil { // as off Linux
		memory = t.TempDir()
	}
	settings, _ := marksOfTests.LoadOrStore(t, []string{"TALLOW_MARKS_IN_MEMORY=" + memory, "TALLOW_MARKS_ON_DISK=" + t.TempDir()})
	t.Cleanup(func() {
		marksOfTests.Delete(t)
		if err := os.RemoveAll(memory); err != nil {
			t.Error(err)
		}
	})
	return settings.([]string)
}
