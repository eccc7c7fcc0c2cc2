package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternfall.example/tallow/internal/sys/child"
)

// A system is a running cluster.
type system struct {
	setting   setting
	dir       string
	children  []*child.Process
	addresses map[string]string // by process name
	pids      map[string]int
}

func newSystem(s setting) (*system, error) {
	dir, err := os.MkdirTemp(s.Dir, "tallow-timing.")
	return &system{setting: s, dir: dir, addresses: map[string]string{}, pids: map[string]int{}}, err
}

func withBothSystems(ctx context.Context, s setting, use func(tallow, valkey *system) error) error {
	tallow, err := newSystem(s)
	if err != nil {
		return err
	}
	defer tallow.stop()
	valkey, err := newSystem(s)
	if err != nil {
		return err
	}
	defer valkey.stop()
	var starts errgroup.Group
	starts.Go(func() error { return tallow.startTallow(ctx) })
	starts.Go(func() error { return valkey.startValkey(ctx, s.Port+20) })
	if err := starts.Wait(); err != nil {
		return err
	}
	return use(tallow, valkey)
}

func (s *system) stop() {
	for _, process := range s.children {
		process.Stop(10 * time.Second)
	}
	_ = os.RemoveAll(s.dir)
}

func (s *system) launch(name string, arguments ...string) (*child.Process, error) {
	if cores := s.setting.ServerCores; cores != "" {
		arguments = append([]string{"taskset", "-c", cores}, arguments...)
	}
	process, err := child.Start(exec.Command(arguments[0], arguments[1:]...), filepath.Join(s.dir, name+".log"))
	if err == nil {
		s.children = append(s.children, process)
	}
	return process, err
}

// await polls until a process has logged some text, and returns its log.
func (s *system) await(ctx context.Context, name, text string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for ; ; time.Sleep(50 * time.Millisecond) {
		log, _ := os.ReadFile(filepath.Join(s.dir, name+".log"))
		if strings.Contains(string(log), text) {
			return string(log), nil
		}
		if ctx.Err() != nil || !s.children[len(s.children)-1].Running() {
			return "", fmt.Errorf("%s did not start:\n%s", name, log)
		}
	}
}

var processLine = regexp.MustCompile(`(?m)^(\w+) +(\S+) +pid (\d+)`)

// startTallow starts three nodes, their controllers and a gateway.
func (s *system) startTallow(ctx context.Context, flags ...string) error {
	dev := []string{s.setting.Tallow, "dev", "--dir", filepath.Join(s.dir, "data"), "--port", strconv.Itoa(s.setting.Port)}
	if _, err := s.launch("dev", append(dev, flags...)...); err != nil {
		return err
	}
	log, err := s.await(ctx, "dev", "\nready")
	for _, match := range processLine.FindAllStringSubmatch(log, -1) {
		s.addresses[match[1]] = match[2]
		s.pids[match[1]], _ = strconv.Atoi(match[3])
	}
	return err
}

func (s *system) nodes() []string {
	return []string{s.addresses["n1"], s.addresses["n2"], s.addresses["n3"]}
}

// startValkey starts three shards with two replicas each, on 20 ports. It waits for no replica, and without flags writes nothing to disk.
func (s *system) startValkey(ctx context.Context, firstPort int, flags ...string) error {
	const processes, primaries = 9, 3
	create := []string{"--cluster", "create"}
	for i := range processes {
		name, port := fmt.Sprint("n", i+1), firstPort+i
		process, err := s.launch(name, append([]string{
			"valkey-server", "--bind", "127.0.0.1", "--port", strconv.Itoa(port), "--dir", s.dir,
			"--cluster-enabled", "yes", "--cluster-port", strconv.Itoa(port + 10), "--cluster-config-file", name + ".conf", "--appenddirname", name, "--dbfilename", name + ".rdb",
			"--save", "", "--repl-diskless-sync-delay", "0", "--repl-diskless-load", "swapdb", "--client-output-buffer-limit", "replica 0 0 0",
		}, flags...)...)
		if err != nil {
			return err
		}
		if _, err := s.await(ctx, name, "Ready to accept"); err != nil {
			return err
		}
		s.addresses[name], s.pids[name] = fmt.Sprint("127.0.0.1:", port), process.PID()
		create = append(create, s.addresses[name])
	}
	if output, err := exec.CommandContext(ctx, "valkey-cli", append(create, "--cluster-replicas", "2", "--cluster-yes")...).CombinedOutput(); err != nil {
		return fmt.Errorf("create the Valkey cluster: %w\n%s", err, output)
	}
	for i := range processes {
		text := "Cluster state changed: ok"
		if i >= primaries {
			text = "sync: Finished with success"
		}
		if _, err := s.await(ctx, fmt.Sprint("n", i+1), text); err != nil {
			return err
		}
	}
	return nil
}

// cpu returns the CPU time that all the system's processes have used.
func (s *system) cpu() (total time.Duration) {
	for _, pid := range s.pids {
		threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", pid))
		for _, path := range threads {
			var ran time.Duration
			text, _ := os.ReadFile(path)
			_, _ = fmt.Sscan(string(text), &ran) // a thread that has just ended counts for nothing
			total += ran
		}
	}
	return total
}
