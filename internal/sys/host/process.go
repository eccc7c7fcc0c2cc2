package host

import (
	"errors"
	"os"
	"syscall"

	"github.com/prometheus/procfs"

	"lanternfall.example/tallow/internal/base/broken"
)

// Process is what the holder of a folder's lock leaves in the folder, so that the next can tell whether it has ended.
type Process struct {
	Site
	// PIDSpace names the namespace of PID, and Started is in the kernel's ticks since the boot. Both are zero without /proc.
	PIDSpace uint64
	PID      int
	Started  uint64
	// Stopped says that it had finished serving.
	Stopped bool `cbor:",omitempty"`
}

// Self describes this process, which must hold the lock.
func (id Identity) Self(lockPath string) (Process, error) {
	site, err := id.Locate(lockPath)
	self := Process{Site: site, PID: os.Getpid()}
	space, spaceErr := stat("/proc/self/ns/pid")
	if status, statusErr := statusOf(self.PID); spaceErr == nil && statusErr == nil {
		self.PIDSpace, self.Started = space.Inode, status.Starttime
	}
	return self, err
}

func statusOf(pid int) (procfs.ProcStat, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return process.Stat()
}

// Exists reports whether a process of the caller's own boot and PID namespace is still there. One that /proc hides is.
func (p Process) Exists() bool {
	status, err := statusOf(p.PID)
	if err != nil {
		return !errors.Is(syscall.Kill(p.PID, 0), syscall.ESRCH)
	}
	return status.Starttime == p.Started && status.State != "Z"
}

// Fate is what is known of a folder's last process.
type Fate uint8

const (
	// Unknown means that nothing shows the folder to be a copy, and nothing proves that the process has ended.
	Unknown Fate = iota
	// Ended means that it can never serve again.
	Ended
	// MayRun means that the folder was copied or moved, and the process may be running on the original.
	MayRun
)

// See returns the fate of a process of p's own boot and PID namespace, and Unknown for any other.
func (p Process) See(boot string, pidSpace uint64, pid int, started uint64) Fate {
	switch {
	case p.PIDSpace == 0 || p.PIDSpace != pidSpace || !p.SameBoot(Identity{Boot: boot}):
		return Unknown
	case Process{PID: pid, Started: started}.Exists():
		return MayRun
	}
	return Ended
}

// Fate judges p from next, which now holds the lock of a folder in which p left its record. exists is [Process.Exists].
func (p Process) Fate(next Process, exists func(Process) bool) Fate {
	sameBoot := p.SameBoot(next.Identity)
	rebooted := (same(p.Hardware, next.Hardware) || broken.Rule("R16 any new boot ends the last process")) && differ(p.Boot, next.Boot)
	lockWasFree := sameBoot && (p.Lock == next.Lock || broken.Rule("R16 any free lock ends the last process"))
	visible := sameBoot && same(p.PIDSpace, next.PIDSpace)
	switch {
	case p.Stopped && !broken.Rule("R16 a clean stop is no proof"), rebooted, lockWasFree, visible && !exists(p):
		return Ended
	case visible, p.Differs(next.Site), sameBoot && p.Lock.Inode != next.Lock.Inode:
		return MayRun
	}
	return Unknown
}
