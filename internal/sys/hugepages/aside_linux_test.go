package hugepages

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestOnOneCoreGivesTheThreadItsCoresBack(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	allowed := func() (set unix.CPUSet) {
		if err := unix.SchedGetaffinity(0, &set); err != nil {
			t.Fatal(err)
		}
		return set
	}
	before := allowed()
	var during unix.CPUSet
	onOneCore(func() { during = allowed() })
	if after := allowed(); during.Count() != 1 || !before.IsSet(coresOf(&during)[0]) || after != before {
		t.Errorf("the cores were %v, then %v, and then %v", coresOf(&before), coresOf(&during), coresOf(&after))
	}
}
