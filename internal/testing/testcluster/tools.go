package testcluster

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

// Patience bounds every wait of the harness. It is no speed target: only a hang should reach it.
const Patience = 90 * time.Second

const pollInterval = 20 * time.Millisecond

// Eventually polls check until it returns nil, and fails the test with its last error if it never does.
func Eventually(t testing.TB, check func() error) {
	t.Helper()
	deadline := time.Now().Add(Patience)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatalf("still, after %v: %v", Patience, err)
		}
		time.Sleep(pollInterval)
	}
}

// Program returns the path of an outside program. Without it, the test is [Missing] something.
func Program(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil {
		Missing(t, name)
	}
	return path
}

// Missing skips a test for want of an outside program or library. Under
// TALLOW_TEST_REQUIRE_PROGRAMS=1, as in CI, it fails the test instead.
func Missing(t testing.TB, what string) {
	t.Helper()
	if os.Getenv("TALLOW_TEST_REQUIRE_PROGRAMS") == "1" {
		t.Fatalf("%s is not installed", what)
	}
	t.Skipf("%s is not installed", what)
}

// Binary returns the path of the tallow program, which it builds once.
// TALLOW_TEST_BINARY names one to use instead.
func Binary(t testing.TB) string {
	t.Helper()
	if path := os.Getenv("TALLOW_TEST_BINARY"); path != "" {
		return path
	}
	path, err := buildOnce()
	if err != nil {
		t.Fatalf("build tallow: %v", err)
	}
	return path
}

var buildOnce = sync.OnceValues(func() (string, error) { return Build("tallow", nil) })

// built has the paths that Build has returned.
var built sync.Map

// Build brings a program of that name in bin/test up to date, and returns its path. If given,
// prepare returns more flags for `go build`, and may write what they need in that folder.
func Build(name string, prepare func(root, dir string) (flags []string, err error)) (string, error) {
	goMod, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", err
	}
	root := filepath.Dir(strings.TrimSpace(string(goMod)))
	noteSources(root)
	// Packages under test share one binary, and take turns to bring it up to date.
	dir := filepath.Join(root, "bin", "test")
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return "", err
	}
	lock, err := os.Open(dir)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return "", err
	}
	var flags []string
	if prepare != nil {
		if flags, err = prepare(root, dir); err != nil {
			return "", err
		}
	}
	if RaceDetector() {
		name, flags = name+"-race", append(flags, "-race")
	}
	path := filepath.Join(dir, name)
	arguments := slices.Concat([]string{"build", "-C", root, "-buildvcs=false", "-o", path}, flags, []string{"./cmd/tallow"})
	if output, err := exec.Command("go", arguments...).CombinedOutput(); err != nil {
		return "", fmt.Errorf("%w\n%s", err, output)
	}
	built.Store(path, true)
	return path, nil
}

// noteSources lists the binary's source folders. `go test` watches which
// folders a test opens, and would otherwise reuse a result after they changed.
func noteSources(root string) {
	for _, dir := range []string{"cmd", "client", "internal"} {
		_ = filepath.WalkDir(filepath.Join(root, dir), func(string, fs.DirEntry, error) error { return nil })
	}
}

// Environ is this process's environment without Tallow's settings, so that the
// developer's shell cannot point a test at a real cluster.
func Environ() []string {
	env := []string{quickExit}
	for _, setting := range os.Environ() {
		if !strings.HasPrefix(setting, "TALLOW_") {
			env = append(env, setting)
		}
	}
	return env
}

// Address reserves a free loopback port, as [Ports] does.
func Address(t testing.TB) string {
	t.Helper()
	return loopback(Ports(t, 1))
}

func loopback(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }

// Ports reserves neighbouring loopback ports until the test ends, and returns the first.
//
// They stay free while a process is down: they lie below the range of outgoing
// connections, and holding the UDP ports of the same numbers warns other tests off.
func Ports(t testing.TB, count int) int {
	t.Helper()
	const lowest, choices = 10000, 9000
	var first int
	Eventually(t, func() error {
		first = lowest + rand.IntN(choices)
		for port := first; port < first+count; port++ {
			claim, err := net.ListenPacket("udp", loopback(port))
			if err != nil {
				return err
			}
			t.Cleanup(func() { _ = claim.Close() })
			if err := checkFree(port); err != nil {
				return err
			}
		}
		return nil
	})
	return first
}

// checkFree binds a TCP port but does not listen. A process that another test is just starting
// holds a copy of the socket until it execs, and a listening one would keep the port taken.
func checkFree(port int) error {
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err != nil {
		return err
	}
	defer func() { _ = syscall.Close(socket) }()
	syscall.CloseOnExec(socket)
	if err := syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1); err != nil {
		return err
	}
	return syscall.Bind(socket, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}, Port: port})
}
