package dev_test

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/internal/sys/child"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/tools/dev"
)

var portCount = dev.PortCount(3, 3)

func address(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }

func controllers(port int) string {
	return strings.Join([]string{address(port + 1), address(port + 2), address(port + 3)}, ",")
}

// running is a `tallow dev` that is ready.
type running struct {
	*child.Process
	output string // the path
}

func startDev(t *testing.T, dir string, port int, flags ...string) running {
	t.Helper()
	command := exec.Command(testcluster.Binary(t), append([]string{"dev", "--dir", dir, "--port", strconv.Itoa(port)}, flags...)...)
	command.Env = testcluster.Environ()
	output := filepath.Join(t.TempDir(), "output")
	process, err := child.Start(command, output)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { process.Stop(testcluster.Patience) })
	testcluster.Eventually(t, func() error {
		text := child.Tail(output, 50)
		if !process.Running() {
			t.Fatalf("tallow dev ended:\n%s", text)
		}
		if !strings.Contains(text, "\nready") {
			return fmt.Errorf("not ready:\n%s", text)
		}
		return nil
	})
	return running{process, output}
}

func allPortsClosed(first int) error {
	for port := first; port < first+portCount; port++ {
		if conn, err := net.Dial("tcp", address(port)); err == nil {
			return errors.Join(fmt.Errorf("port %d is open", port), conn.Close())
		}
	}
	return nil
}

func countStart(t *testing.T, port int, want int64) {
	t.Helper()
	client := redis.NewClient(&redis.Options{Addr: address(port), MaxRetries: -1, ReadTimeout: testcluster.Patience})
	defer client.Close()
	if got, err := client.Incr(t.Context(), "starts").Result(); err != nil || got != want {
		t.Fatalf("got %d, %v; want %d", got, err, want)
	}
}

func TestFolderAndItsCopyTakeTurnsAtOnePort(t *testing.T) {
	original, copied, port := t.TempDir(), t.TempDir(), testcluster.Ports(t, portCount)
	run := func(dir string, starts int64) {
		process := startDev(t, dir, port, "--partitions", "4")
		countStart(t, port, starts)
		process.Stop(testcluster.Patience)
	}
	run(original, 1)
	if err := os.CopyFS(copied, os.DirFS(original)); err != nil {
		t.Fatal(err)
	}
	run(original, 2)
	run(copied, 2)
	run(copied, 3)
	run(original, 3)
}

func TestDataOutlivesAStopAndAKill(t *testing.T) {
	dir, port := t.TempDir(), testcluster.Ports(t, portCount)
	process := startDev(t, dir, port, "--partitions", "64")
	countStart(t, port, 1)
	process.Stop(testcluster.Patience)
	if err := allPortsClosed(port); err != nil || !process.State().Success() {
		t.Fatalf("after SIGTERM: %v, %v", process.State(), err)
	}

	process = startDev(t, dir, port)
	countStart(t, port, 2)
	if runtime.GOOS != "linux" {
		return
	}
	process.Kill()
	testcluster.Eventually(t, func() error { return allPortsClosed(port) })
	port = testcluster.Ports(t, portCount)
	startDev(t, dir, port)
	countStart(t, port, 3)
}

// backdateNote makes a stopped node's note of the time that of an earlier boot, so long ago.
func backdateNote(path string, by time.Duration) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var note struct{ Epoch, Time int64 }
	if err := json.Unmarshal(data[:len(data)-crc32.Size], &note); err != nil {
		return err
	}
	data = fmt.Appendf(nil, `{"Epoch":%d,"Time":%d}`, note.Epoch, note.Time-by.Milliseconds())
	return os.WriteFile(path, binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data)), 0o600)
}

func TestStartAfterAWeekendNeedsNoOperator(t *testing.T) {
	dir, port := t.TempDir(), testcluster.Ports(t, portCount)
	process := startDev(t, dir, port, "--partitions", "4")
	var notes []string
	testcluster.Eventually(t, func() error {
		if notes, _ = filepath.Glob(filepath.Join(dir, "n*", "time")); len(notes) < 3 {
			return fmt.Errorf("the notes of the time are %q", notes)
		}
		return nil
	})
	process.Stop(testcluster.Patience)
	for _, note := range notes {
		if err := backdateNote(note, 72*time.Hour); err != nil {
			t.Fatal(err)
		}
	}

	startDev(t, dir, port)
	client := redis.NewClient(&redis.Options{Addr: address(port), MaxRetries: -1, ReadTimeout: testcluster.Patience})
	defer client.Close()
	testcluster.Eventually(t, func() error { return client.Set(t.Context(), "session", "x", time.Hour).Err() })
}

func TestMistakesAreNamed(t *testing.T) {
	port, busyPort := testcluster.Ports(t, portCount), testcluster.Ports(t, portCount)
	listener, err := net.Listen("tcp", address(busyPort+2))
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	const made = `{"version":1,"nodes":3,"partitions":64}`
	for _, c := range []struct {
		config         dev.Config
		settings, want string
	}{
		{dev.Config{Port: busyPort}, "", fmt.Sprint("free port ", busyPort+2)},
		{dev.Config{Port: port, Host: "0.0.0.0"}, "", "beyond loopback, without TALLOW_PASSWORD"},
		{dev.Config{Port: 65530}, "", "--port"},
		{dev.Config{Port: port, Nodes: 2}, "", "--nodes"},
		{dev.Config{Port: port, Partitions: 20000}, "", "--partitions"},
		{dev.Config{Port: port, Nodes: 5}, made, "--nodes 3 --partitions 64"},
		{dev.Config{Port: port, Partitions: 128}, made, "--nodes 3 --partitions 64"},
		{dev.Config{Port: port}, `{"version":3}`, "another version"},
		{dev.Config{Port: port, Binary: testcluster.Binary(t), Env: []string{"TALLOW_LOG_LEVEL=loud"}}, "", "tallow: error"},
	} {
		c.config.Dir = t.TempDir()
		if c.settings != "" {
			if err := os.WriteFile(filepath.Join(c.config.Dir, "dev.json"), []byte(c.settings), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		if err := dev.Run(t.Context(), c.config); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("got %v, want an error with %q", err, c.want)
		}
	}
}

func TestGatewayListensOnTheGivenHost(t *testing.T) {
	port := testcluster.Ports(t, portCount)
	startDev(t, t.TempDir(), port, "--partitions", "8", "--listen", "0.0.0.0", "--password", "open-sesame")
	otherHost := func(port int) string { return net.JoinHostPort("127.0.0.2", strconv.Itoa(port)) }
	for password, isAdmitted := range map[string]bool{"open-sesame": true, "": false} {
		client := redis.NewClient(&redis.Options{Addr: otherHost(port), Password: password, MaxRetries: -1, ReadTimeout: testcluster.Patience})
		defer client.Close()
		if err := client.Get(t.Context(), "absent").Err(); errors.Is(err, redis.Nil) != isAdmitted {
			t.Errorf("with the password %q, got %v", password, err)
		}
	}
	for other := port + 1; other < port+portCount; other++ {
		if conn, err := net.Dial("tcp", otherHost(other)); err == nil {
			t.Errorf("port %d listens beyond 127.0.0.1 (%v)", other, conn.Close())
		}
	}
}

func TestPasswordAloneGuardsTheClusterPorts(t *testing.T) {
	port := testcluster.Ports(t, portCount)
	startDev(t, t.TempDir(), port, "--partitions", "8", "--password", "open-sesame")
	backup := func(env ...string) (string, error) {
		command := exec.CommandContext(t.Context(), testcluster.Binary(t), "backup", t.TempDir(), "--controllers", controllers(port))
		command.Env = append(testcluster.Environ(), env...)
		output, err := command.CombinedOutput()
		return string(output), err
	}
	if output, err := backup(); err == nil || !strings.Contains(output, "TALLOW_PASSWORD") {
		t.Errorf("a backup with no credential: %v: %s", err, output)
	}
	if output, err := backup("TALLOW_PASSWORD=open-sesame"); err != nil {
		t.Errorf("a backup with the password: %v: %s", err, output)
	}
}

func TestAdviceBringsANodeBackWithItsPassword(t *testing.T) {
	t.Parallel()
	const password = "open 'sesame' $HOME"
	port := testcluster.Ports(t, portCount)
	cluster := startDev(t, filepath.Join(t.TempDir(), "my data"), port, "--partitions", "8", "--password", password)
	n1 := regexp.MustCompile(`(?m)^n1 +(\S+) +pid (\d+)`).FindStringSubmatch(child.Tail(cluster.output, 50))
	pid, _ := strconv.Atoi(n1[2])
	if err := syscall.Kill(pid, syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	var advice string
	testcluster.Eventually(t, func() error {
		_, rest, found := strings.Cut(child.Tail(cluster.output, 50), "To bring it back:\n")
		if advice = rest; !found {
			return errors.New("no advice")
		}
		return nil
	})
	if strings.Contains(advice, "sesame") {
		t.Errorf("the advice shows the password: %s", advice)
	}
	command := exec.Command("sh", "-c", "exec "+advice)
	command.Env = append(testcluster.Environ(), "TALLOW_CLUSTER_SECRET=of-another-cluster")
	node, err := child.Start(command, filepath.Join(t.TempDir(), "log"))
	if err != nil {
		t.Fatal(err)
	}
	defer node.Kill()

	member, stranger := redis.NewClient(&redis.Options{Addr: n1[1], Password: password}), redis.NewClient(&redis.Options{Addr: n1[1]})
	defer member.Close()
	defer stranger.Close()
	testcluster.Eventually(t, func() error { return member.ClusterShards(t.Context()).Err() })
	if err := stranger.Get(t.Context(), "k").Err(); !redis.HasErrorPrefix(err, "NOAUTH") {
		t.Errorf("without the password, GET gives %v", err)
	}
}

func TestStartsAgainWithoutARemovedNode(t *testing.T) {
	t.Parallel()
	dir, port := t.TempDir(), testcluster.Ports(t, dev.PortCount(3, 4))
	client := redis.NewClient(&redis.Options{Addr: address(port)})
	defer client.Close()
	cluster := startDev(t, dir, port, "--nodes", "4", "--partitions", "8")
	testcluster.Eventually(t, func() error { return client.Set(t.Context(), "greeting", "hello", 0).Err() })
	testcluster.Eventually(t, func() error { // it refuses while a node is not heard
		remove := exec.CommandContext(t.Context(), testcluster.Binary(t), "remove", "n4", "--controllers", controllers(port))
		remove.Env = testcluster.Environ()
		if output, err := remove.CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	})
	cluster.Stop(testcluster.Patience)

	startDev(t, dir, port)
	testcluster.Eventually(t, func() error {
		if got, err := client.Get(t.Context(), "greeting").Result(); err != nil || got != "hello" {
			return fmt.Errorf("got %q, %w", got, err)
		}
		return nil
	})
}
