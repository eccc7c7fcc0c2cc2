package testcluster

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"lanternfall.example/tallow/internal/sys/child"
)

// patientSettings has, for each subcommand, what gives a plain write the time of any other request. A test's own settings override it.
var patientSettings = map[string][]string{
	"node":    {"TALLOW_PLAIN_WRITE_TIMEOUT=4s"},
	"gateway": {"TALLOW_REQUEST_TIMEOUT=4s"}, // once that is set, it is the default of the other
}

// Process is one member of a cluster, across its restarts. Use it from one goroutine at a time.
type Process struct {
	Name string
	// Dir is its data folder.
	Dir string
	// Addr is its --listen address. Only a node has the other two.
	Addr, PeerAddr, HTTPAddr string
	// Args and Env are used at each start, so a test may change them in between. A flag replaces an earlier one of its name.
	Args, Env []string
	// Binary is the program that its next start runs.
	Binary string
	// MayExit lets the process end by itself, or panic, without failing the test.
	MayExit bool

	t       testing.TB
	logPath string
	running *child.Process // nil while the test has it down
	// patientBinary is the program that gets patientSettings, if any. An older one would refuse them.
	patientBinary string
}

// Start starts the process and waits until it listens.
func (p *Process) Start() {
	p.t.Helper()
	p.Launch()
	p.awaitListening()
}

// Launch starts the process without waiting for it.
func (p *Process) Launch() {
	p.t.Helper()
	if p.Running() {
		p.t.Fatalf("%s is already running", p.Name)
	}
	command := exec.Command(p.Binary, lastOfEachFlag(p.Args)...)
	var patience []string
	if p.Binary == p.patientBinary {
		patience = patientSettings[p.Args[0]]
	}
	command.Env = slices.Concat(Environ(), patience, p.Env)
	var err error
	if p.running, err = child.Start(command, p.logPath); err != nil {
		p.t.Fatalf("start %s: %v", p.Name, err)
	}
}

func (p *Process) awaitListening() {
	p.t.Helper()
	Eventually(p.t, func() error {
		if !p.Running() {
			p.t.Fatalf("%s ended before it listened: %v\n%s", p.Name, p.running.State(), child.Tail(p.logPath, 2))
		}
		conn, err := net.Dial("tcp", p.Addr)
		if err != nil {
			return fmt.Errorf("%s does not listen: %w", p.Name, err)
		}
		return conn.Close()
	})
}

// Running reports whether the process is alive, paused or not.
func (p *Process) Running() bool { return p.running != nil && p.running.Running() }

// PID returns the ID of the running process.
func (p *Process) PID() int { return p.running.PID() }

// Kill sends SIGKILL and waits until the process is gone. It does nothing to one that is down.
func (p *Process) Kill() { p.end((*child.Process).Kill) }

// Stop sends SIGTERM and waits. The test fails unless the process then exits cleanly.
func (p *Process) Stop() {
	p.end(func(running *child.Process) {
		running.Stop(Patience)
		if state := running.State(); !state.Success() && !p.MayExit {
			p.t.Errorf("%s did not stop cleanly: %v", p.Name, state)
		}
	})
}

func (p *Process) end(how func(*child.Process)) {
	switch {
	case p.Running():
		how(p.running)
	case p.running != nil && !p.MayExit:
		p.t.Errorf("%s ended by itself: %v\n%s", p.Name, p.running.State(), child.Tail(p.logPath, 2))
	}
	p.running = nil
}

// Restart kills the process and starts it again on the same folder.
func (p *Process) Restart() {
	p.t.Helper()
	p.Kill()
	p.Start()
}

// Pause freezes the process with SIGSTOP.
func (p *Process) Pause() { p.running.Pause() }

// Resume lets a paused process go on.
func (p *Process) Resume() { p.running.Signal(syscall.SIGCONT) }

// Wipe kills the process and deletes its folder, so that it next starts with an empty disk.
func (p *Process) Wipe() {
	p.t.Helper()
	p.Kill()
	if err := os.RemoveAll(p.Dir); err != nil {
		p.t.Fatal(err)
	}
}

// SaveDisk copies the folder as it is now, with the process frozen meanwhile and
// resumed afterwards. The result kills the process and puts that old disk back.
func (p *Process) SaveDisk() (rollBack func()) {
	p.t.Helper()
	if p.Running() {
		p.Pause()
		defer p.Resume()
	}
	saved := filepath.Join(p.t.TempDir(), p.Name)
	// Off Linux, a system call that was under way can still rename or remove a file.
	Eventually(p.t, func() error { return replaceDir(saved, p.Dir) })
	return func() {
		p.t.Helper()
		p.Kill()
		if err := replaceDir(p.Dir, saved); err != nil {
			p.t.Fatal(err)
		}
	}
}

func replaceDir(to, from string) error {
	if err := os.RemoveAll(to); err != nil {
		return err
	}
	return os.CopyFS(to, os.DirFS(from))
}

// PlaceOn has the process's next starts take themselves to be on the named machine, in the named boot of it.
// An empty name stands for an ID that cannot be read.
func (p *Process) PlaceOn(hardware, boot string) {
	p.t.Helper()
	for flag, id := range map[string]string{"--hardware-id-file": hardware, "--boot-id-file": boot} {
		path := filepath.Join(p.t.TempDir(), "id")
		if err := os.WriteFile(path, []byte(id), 0o600); err != nil {
			p.t.Fatal(err)
		}
		p.Args = append(p.Args, flag, path)
	}
}

// Log returns all that the process has written, over all its starts.
func (p *Process) Log() string {
	text, _ := os.ReadFile(p.logPath) // empty before the first start
	return string(text)
}

var crashReport = regexp.MustCompile(`(?m)^(panic: |fatal error: )(.*\n){0,40}`)

// finish kills the process, and fails the test if it ever crashed.
func (p *Process) finish() {
	p.Kill()
	expectNoRace(p.t, p.Name, p.Log())
	if report := crashReport.FindString(p.Log()); report != "" && !p.MayExit {
		p.t.Errorf("%s crashed:\n%s", p.Name, report)
	}
}

// lastOfEachFlag drops each "--flag value" that a later one overrides, since tallow refuses a repeated flag.
func lastOfEachFlag(args []string) (kept []string) {
	for i := 0; i < len(args); i++ {
		if strings.HasPrefix(args[i], "--") && slices.Contains(args[i+1:], args[i]) {
			i++ // and its value
			continue
		}
		kept = append(kept, args[i])
	}
	return kept
}
