// Package dev runs a whole cluster on one machine, each member in its own
// process, with the same commands that an operator would use.
package dev

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternfall.example/tallow/internal/sys/child"
)

const (
	// stopGrace is how long a member gets to stop. Killing it loses nothing that was acknowledged.
	stopGrace = 5 * time.Second
	// gatewayStopGrace outlasts the gateway's own limit.
	gatewayStopGrace = 7 * time.Minute
	pollInterval     = 20 * time.Millisecond
	relayInterval    = 5 * time.Second
	tailLines        = 15
)

// RemovedStatus is the exit status of a node that is started after `tallow remove` has removed it.
const RemovedStatus = 3

// Config describes the cluster to run.
type Config struct {
	// Binary is the path of the tallow program.
	Binary string
	Dir    string
	// Host, by default 127.0.0.1, and Port are the gateway's. The other members are on loopback, at the ports above.
	Host string
	Port int
	// HasPassword says that Env has one, which a Host beyond loopback needs.
	HasPassword bool
	// Nodes, Partitions and Copies may be zero, for what the folder was made with or else the defaults.
	Nodes, Partitions, Copies int
	// Memory is what all members may use together, in bytes, unless Env sets their budgets.
	Memory int64
	// Env is the members' environment, through which they get every other flag.
	Env []string
	// Output gets the addresses, and then a line that starts with "ready".
	Output io.Writer
}

// Run starts the cluster and keeps it until ctx ends. A member that dies once
// the cluster is ready is reported and left dead, so that failover can be watched.
func Run(ctx context.Context, config Config) error {
	settings, isNew, err := loadSettings(config)
	if err != nil {
		return err
	}
	if err := settings.validate(config.Port); err != nil {
		return err
	}
	if err := checkPorts(config, settings.portCount()); err != nil {
		return err
	}
	if err := os.MkdirAll(config.Dir, 0o700); err != nil {
		return err
	}
	lock, err := vfs.Default.Lock(filepath.Join(config.Dir, "LOCK"))
	if err != nil {
		return fmt.Errorf("lock %q, which another tallow dev may be using: %w", config.Dir, err)
	}
	defer lock.Close()
	if isNew {
		if err := settings.save(config.Dir); err != nil {
			return err
		}
	}

	c := &cluster{config: config, settings: settings, layout: newLayout(config, settings.Copies, settings.Nodes)}
	c.deaths = make(chan *member, len(c.members()))
	defer c.stop()
	if err := c.start(ctx); err != nil && ctx.Err() == nil {
		return err
	}
	if ctx.Err() != nil {
		return nil
	}
	if settings.Version < settingsVersion { // its members are all of this release, so the level rises
		settings.Version = settingsVersion
		if err := settings.save(config.Dir); err != nil {
			return err
		}
	}
	return c.watch(ctx)
}

type cluster struct {
	*layout
	config   Config
	settings settings
	deaths   chan *member
}

func (c *cluster) members() []*member {
	return slices.Concat([]*member{c.gateway}, c.nodes, c.controllers)
}

func (c *cluster) start(ctx context.Context) error {
	for _, m := range slices.Concat(c.controllers, c.nodes) {
		if err := c.launch(m); err != nil {
			return err
		}
	}
	if err := c.initialize(ctx); err != nil {
		return err
	}
	if err := c.launch(c.gateway); err != nil {
		return err
	}
	for !listening(c.gateway.address) {
		if err := await(ctx, c, time.After(pollInterval)); err != nil {
			return err
		}
	}
	return c.announce()
}

func (c *cluster) launch(m *member) (err error) {
	command := exec.Command(c.config.Binary, m.arguments...)
	// Members reach each other on loopback, whatever the user's shell says of other clusters.
	m.env = slices.Concat(memoryDefaults(c.config.Memory, c.settings.Nodes), c.config.Env, []string{"TALLOW_ADVERTISE=", "TALLOW_HTTP_LISTEN=" + m.httpAddress})
	command.Env = m.env
	m.process, err = child.Start(command, m.logPath)
	if err != nil {
		return fmt.Errorf("start %s: %w", m.name, err)
	}
	if m.address != "" {
		go func() {
			<-m.process.Exited()
			c.deaths <- m
		}()
	}
	return nil
}

// initialize runs `tallow init`, which on an old folder only waits until every partition serves.
func (c *cluster) initialize(ctx context.Context) error {
	m := &member{name: "init", logPath: filepath.Join(c.config.Dir, "init.log"), arguments: []string{
		"init", "--controllers", addresses(c.controllers), "--accept-outage",
		"--nodes", strconv.Itoa(c.settings.Nodes), "--partitions", strconv.Itoa(c.settings.Partitions), "--copies", strconv.Itoa(c.settings.Copies),
	}}
	if err := c.launch(m); err != nil {
		return err
	}
	defer m.process.Kill()
	defer c.relayAdvice(m)()
	if err := await(ctx, c, m.process.Exited()); err != nil {
		return err
	}
	if !m.process.State().Success() {
		return m.failure()
	}
	return nil
}

// relayAdvice shows each line of m's log that names a command for the operator, until it is stopped.
func (c *cluster) relayAdvice(m *member) (stop func()) {
	stopped, shown := make(chan struct{}), map[string]bool{}
	look := func() {
		for line := range strings.SplitSeq(child.Tail(m.logPath, 2), "\n") {
			if strings.Contains(line, "`tallow ") && !shown[line] {
				shown[line] = true
				fmt.Fprintf(c.config.Output, "%s\nAdmin commands take --controllers %s\n", line, addresses(c.controllers))
			}
		}
	}
	var relaying sync.WaitGroup
	relaying.Go(func() {
		for {
			select {
			case <-stopped:
				look()
				return
			case <-time.After(relayInterval):
				look()
			}
		}
	})
	return func() { close(stopped); relaying.Wait() }
}

// await waits for an event during the start, when the death of any member but a removed node is an error.
func await[T any](ctx context.Context, c *cluster, event <-chan T) error {
	for {
		select {
		case <-event:
			return nil
		case m := <-c.deaths:
			if !m.removed() {
				return m.failure()
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (m *member) removed() bool {
	return !m.process.Running() && m.process.State().ExitCode() == RemovedStatus
}

func (m *member) failure() error {
	return fmt.Errorf("%s ended (%v); the end of %s says:\n%s", m.name, m.process.State(), m.logPath, child.Tail(m.logPath, tailLines))
}

func listening(address string) bool {
	conn, err := net.DialTimeout("tcp", address, time.Second)
	if err == nil {
		_ = conn.Close()
	}
	return err == nil
}

func (c *cluster) announce() error {
	table := tabwriter.NewWriter(c.config.Output, 0, 0, 2, ' ', 0)
	for _, m := range c.members() {
		if !m.removed() {
			fmt.Fprintf(table, "%s\t%s\tpid %d\t%s\n", m.name, m.address, m.process.PID(), m.note)
		}
	}
	fmt.Fprintf(table, "Data and logs are in %s. Admin commands take --controllers %s\n", c.config.Dir, addresses(c.controllers))
	options := fmt.Sprint("-p ", c.config.Port)
	if host := c.config.Host; host != "" && host != loopbackHost && !net.ParseIP(host).IsUnspecified() {
		options = "-h " + host + " " + options
	}
	if c.config.HasPassword {
		options += " --askpass"
	}
	fmt.Fprintf(table, "ready: try `valkey-cli %s`; Ctrl-C stops the cluster\n", options)
	return table.Flush()
}

func (c *cluster) watch(ctx context.Context) error {
	for len(c.deaths) > 0 || slices.ContainsFunc(c.members(), func(m *member) bool { return m.process.Running() }) {
		select {
		case m := <-c.deaths:
			c.reportDeath(m)
		case <-ctx.Done():
			return nil
		}
	}
	return fmt.Errorf("every member has ended; the logs are in %s", c.config.Dir)
}

func (c *cluster) stop() {
	if c.gateway.process != nil {
		c.gateway.process.Stop(gatewayStopGrace) // it needs the nodes to finish its clients' writes
	}
	var stopping sync.WaitGroup
	for _, m := range c.members() {
		_ = os.Remove(c.scriptPath(m)) // only a member that died has one
		if m.process != nil {
			stopping.Go(func() { m.process.Stop(stopGrace) })
		}
	}
	stopping.Wait()
}
