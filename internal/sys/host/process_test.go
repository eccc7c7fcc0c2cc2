package host

import (
	"os/exec"
	"runtime"
	"testing"
)

func TestFateOfTheLastProcess(t *testing.T) {
	type change func(last, next *Process)
	var (
		reboot       change = func(_, next *Process) { next.Boot, next.Lock.Device = "boot2", 9 }
		otherMachine change = func(_, next *Process) { next.Hardware = "m2" }
		noHardwareID change = func(last, next *Process) { last.Hardware, next.Hardware = "", "" }
		container    change = func(_, next *Process) { next.PIDSpace++ }
		remount      change = func(_, next *Process) { next.Lock.Device++ }
		copyFiles    change = func(_, next *Process) { next.Lock.Inode, next.Lock.Born = 20, 30 }
		noBirthTimes change = func(last, next *Process) { last.Lock.Born, next.Lock.Born = 0, 0 }
		stop         change = func(last, _ *Process) { last.Stopped = true }
		kill         change = func(last, _ *Process) { last.PID = 0 }
	)
	for name, test := range map[string]struct {
		changes []change
		want    Fate
	}{
		"restart in place":                      {nil, Ended},
		"restart of its container":              {[]change{container}, Ended},
		"power cut":                             {[]change{reboot}, Ended},
		"power cut, then files restored":        {[]change{reboot, copyFiles}, Ended},
		"kill, then files copied":               {[]change{kill, copyFiles}, Ended},
		"stop, then another machine":            {[]change{stop, reboot, otherMachine, copyFiles}, Ended},
		"files copied beside it":                {[]change{copyFiles}, MayRun},
		"snapshot mounted beside it":            {[]change{remount}, MayRun},
		"files copied to another container":     {[]change{container, copyFiles, noBirthTimes}, MayRun},
		"disk on another machine":               {[]change{reboot, otherMachine}, MayRun},
		"memory cloned, and the clone killed":   {[]change{kill, otherMachine}, MayRun},
		"files copied, with no hardware ID":     {[]change{reboot, noHardwareID, copyFiles}, MayRun},
		"power cut, with no hardware ID":        {[]change{reboot, noHardwareID}, Unknown},
		"container whose root is mounted again": {[]change{container, remount}, Unknown},
	} {
		last := Process{Site: Site{Identity: Identity{"boot1", "m1"}, Lock: File{1, 2, 3}}, PIDSpace: 4, PID: 5}
		next := last
		for _, change := range test.changes {
			change(&last, &next)
		}
		if got := last.Fate(next, func(p Process) bool { return p.PID != 0 }); got != test.want {
			t.Errorf("%s: the fate is %d, want %d", name, got, test.want)
		}
	}
}

func TestProcessExistsUntilItEnds(t *testing.T) {
	self, err := Identity{}.Self(fileWith(t, ""))
	if err != nil || !self.Exists() {
		t.Fatalf("%+v does not exist (%v)", self, err)
	}
	child := exec.Command("true")
	if err := child.Run(); err != nil {
		t.Fatal(err)
	}
	if (Process{PID: child.Process.Pid}).Exists() {
		t.Error("a process that has ended exists")
	}
	if self.Started++; runtime.GOOS == "linux" && self.Exists() {
		t.Error("another process with the same PID passes for it")
	}
}
