package release

import (
	"bufio"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/testing/history"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/testing/testcluster/sample"
)

// The next release exists only in this test. It has one more feature level, at which DECR takes ten,
// and two new commands exist: NEXTINCR and NEXTGET.
const (
	nextStep     = 10
	nextHandlers = `package handler

import (
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

func init() {
	bind(handlers{"nextincr": func(c *run) { incrementString(c, 1) }, "nextget": func(c *run) { c.count(0) }})
	opcode := command.Lookup([]byte("decr")).Opcode
	older := byOpcode[opcode]
	byOpcode[opcode] = func(c *run) {
		if c.Level() < clustermap.NewestLevel {
			older(c)
		} else {
			incrementString(c, -10)
		}
	}
}
`
	nextRows = `
	{68, "nextincr", level0 + %[1]d, 2, grow, oneKey, NoElements, LoadValue, NoMerge, "", "", ""},
	{69, "nextget", level0 + %[1]d, 2, Read, oneKey, NoElements, LoadValue, NoMerge, "", "", ""},`
)

func overlayNextRelease(root, dir string) (flags []string, err error) {
	sources := map[string]string{filepath.Join(root, "internal/exec/handler/next.go"): nextHandlers}
	for file, edit := range map[string]struct{ after, addition string }{
		"internal/proto/clustermap/level.go":      {`NewestLevel = \w+`, " + 1"},
		"internal/proto/command/table_strings.go": {`\[\]row\{`, fmt.Sprintf(nextRows, clustermap.NewestLevel+1)},
	} {
		source, err := os.ReadFile(filepath.Join(root, file))
		if err != nil {
			return nil, err
		}
		sources[filepath.Join(root, file)] = regexp.MustCompile(edit.after).ReplaceAllString(string(source), "${0}"+edit.addition)
	}
	replaced := map[string]string{}
	for path, source := range sources {
		replaced[path] = filepath.Join(dir, "next-"+filepath.Base(path)+".overlay")
		if err := os.WriteFile(replaced[path], []byte(source), 0o600); err != nil {
			return nil, err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replaced})
	if err != nil {
		return nil, err
	}
	path := filepath.Join(dir, "next-overlay.json")
	return []string{"-overlay", path}, os.WriteFile(path, overlay, 0o600)
}

// A countdown decrements a key again and again, and checks that its step changes once at most.
type countdown struct {
	key      string
	value    int64
	upgraded atomic.Bool
}

func (d *countdown) run(stop context.Context, c *client.Client) error {
	for stop.Err() == nil {
		reply, err := c.Do(context.WithoutCancel(stop), "DECR", d.key)
		if err != nil {
			return err
		}
		value, _ := reply.Int()
		switch step := d.value - value; {
		case step == nextStep:
			d.upgraded.Store(true)
		case step != 1 || d.upgraded.Load():
			return fmt.Errorf("%s went from %d to %d", d.key, d.value, value)
		}
		d.value = value
		time.Sleep(5 * time.Millisecond)
	}
	return nil
}

func countUpgraded(countdowns []*countdown) (count int) {
	for _, d := range countdowns {
		if d.upgraded.Load() {
			count++
		}
	}
	return count
}

// sendNewCommands sends them in each way that leads to the log, and counts the refusals for their level.
func sendNewCommands(t *testing.T, address string) (refusals int) {
	t.Helper()
	id := func() string { return client.NewRequestID(time.Now(), rand.Text()) }
	conn, err := net.Dial("tcp", address)
	check(t, err)
	defer conn.Close()
	check(t, conn.SetDeadline(time.Now().Add(testcluster.Patience)))
	lines := bufio.NewScanner(conn)
	for _, pipeline := range []string{
		"NEXTINCR new", "NEXTGET new", "INCR new; NEXTGET new", "ONCE " + id() + " NEXTINCR new", "ONCE " + id() + " NEXTGET new",
		"MULTI; INCR {new}:block; NEXTINCR new; EXEC", "MULTI; ONCE " + id() + " INCR {new}:block; NEXTGET new; EXEC",
	} {
		_, err := fmt.Fprint(conn, strings.ReplaceAll(pipeline+"; ECHO end\r\n", "; ", "\r\n"))
		check(t, err)
		for lines.Scan() && lines.Text() != "end" {
			if strings.Contains(lines.Text(), "needs feature level") {
				refusals++
			} else if strings.HasPrefix(lines.Text(), "-") {
				t.Errorf("%s: %s", pipeline, lines.Text())
			}
		}
		check(t, lines.Err())
	}
	return refusals
}

func TestUpgradeRollsUnderLoad(t *testing.T) {
	t.Parallel()
	next, err := testcluster.Build("tallow-next", overlayNextRelease)
	check(t, err)
	current := testcluster.Binary(t)
	cluster := testcluster.Start(t, testcluster.Options{Partitions: partitions, DefaultTimeouts: true})
	c := sample.ConnectWith(t, client.Options{Seeds: cluster.Seeds()})
	recorder, err := history.Start(history.Options{Seeds: cluster.Seeds(), Clients: 8, Pause: 10 * time.Millisecond, Seed: 1})
	check(t, err)
	defer recorder.Stop()

	var load sync.WaitGroup
	loading, stop := context.WithCancel(t.Context())
	defer load.Wait()
	defer stop()
	var countdowns []*countdown
	for i := range 2 * partitions {
		d := &countdown{key: fmt.Sprint("countdown:", i)}
		countdowns = append(countdowns, d)
		load.Go(func() {
			if err := d.run(loading, c); err != nil {
				t.Error(err)
			}
		})
	}

	// One controller goes last, so that it alone holds the level back. Until then a node can still go back.
	last := cluster.Controllers[0]
	restartAs(cluster, next, members(cluster)[1:]...)
	restartAs(cluster, current, cluster.Nodes[0])
	restartAs(cluster, next, last)
	if count := countUpgraded(countdowns); count > 0 {
		t.Fatalf("%d keys follow the new rule while a process runs the old build", count)
	}
	gateway := cluster.AddGateway()
	restartAs(cluster, next, gateway)
	cluster.MustRun("move", "--key", "new", "--to", cluster.Nodes[1].Name)
	for _, address := range []string{cluster.Nodes[1].Addr, gateway.Addr} {
		if refusals := sendNewCommands(t, address); refusals != 7 {
			t.Errorf("%d of 7 new commands were refused while a backup runs the old build", refusals)
		}
	}
	if count, _ := sample.Do(t, c, "EXISTS", "{new}:block").Int(); count != 0 {
		t.Error("a part of a refused block ran")
	}
	restartAs(cluster, next, cluster.Nodes[0])
	testcluster.Eventually(t, func() error {
		if count := countUpgraded(countdowns); count < len(countdowns) {
			return fmt.Errorf("only %d keys follow the new rule", count)
		}
		return nil
	})
	testcluster.Eventually(t, func() error {
		if refusals := sendNewCommands(t, gateway.Addr); refusals > 0 {
			return fmt.Errorf("%d new commands are still refused", refusals)
		}
		return nil
	})
	expectNothingSetAside(t, cluster)
	stop()
	load.Wait()
	attempts, err := recorder.Finish(t.Context())
	check(t, err, history.Check(attempts))

	// Each replica replays entries of both levels, and must come to the same values.
	cluster.KillAll()
	cluster.StartAll()
	for _, node := range cluster.Nodes {
		cluster.WaitHealthy()
		for _, d := range countdowns {
			cluster.MustRun("move", "--key", d.key, "--to", node.Name)
			if got, _ := sample.Do(t, c, "INCRBY", d.key, 0).Int(); got != d.value {
				t.Errorf("%s has %d for %s, want %d", node.Name, got, d.key, d.value)
			}
		}
	}

	for _, p := range []*testcluster.Process{cluster.Nodes[0], last} {
		p.Stop()
		patience, cancel := context.WithTimeout(t.Context(), testcluster.Patience)
		old := exec.CommandContext(patience, current, p.Args...)
		old.Env = append(testcluster.Environ(), p.Env...)
		output, err := old.CombinedOutput()
		if err == nil || patience.Err() != nil || !strings.Contains(string(output), "feature level") {
			t.Errorf("the old build of %s was not refused (%v):\n%s", p.Name, err, output)
		}
		cancel()
	}
}
