// Package testcluster runs real Tallow processes on loopback for tests, and
// kills, pauses and wipes them. It drives them only through the command line.
//
//	cluster := testcluster.Start(t, testcluster.Options{Gateway: true})
//	cluster.Primary("season:7").Kill()
//
// Everything is killed when the test ends. A process that crashes fails the
// test, and a failed test prints the end of the logs and keeps them in a folder.
package testcluster

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// Options shape a cluster. The zero value is a small one without a gateway.
type Options struct {
	// Controllers and Nodes default to 3, and Partitions to 64.
	Controllers, Nodes, Partitions int
	Gateway                        bool
	// Env is added to the environment of every process and admin command. Any
	// flag can be set through it: "TALLOW_MEMORY=256MiB", "TALLOW_PASSWORD=x".
	Env []string
	// Binary is the program to run. The default is [Binary].
	Binary string
	// DefaultTimeouts is for a test of what the shipped timeouts do. Without it, a write without a request ID
	// gets as long as any other request, since a busy host can withhold its CPU or disk for over 1.5 s.
	// A program other than [Binary] always has its default timeouts.
	DefaultTimeouts bool
}

// SteadyPrimaries, in [Options.Env], keeps a node that the host stalls for a moment from being replaced. It is for
// a test that talks to a primary directly, and pauses no node. One that is killed is replaced as quickly as ever.
const SteadyPrimaries = "TALLOW_SILENCE=4s"

// Cluster is a set of processes. Node i is called n<i+1> and is its own machine.
type Cluster struct {
	Controllers, Nodes []*Process
	// Gateway is nil unless Options asked for one.
	Gateway *Process

	t       testing.TB
	options Options
	dir     string
	all     []*Process
}

// Start starts and initializes a cluster, and returns once it is healthy.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	c := New(t, options)
	c.StartAll()
	c.Init()
	c.WaitHealthy()
	if options.Gateway {
		c.Gateway = c.AddGateway()
	}
	return c
}

// New lays out the controllers and nodes but starts none, so that a test can change their Args first.
func New(t testing.TB, options Options) *Cluster {
	t.Helper()
	options.Partitions = cmp.Or(options.Partitions, 64)
	if _, isBuilt := built.Load(options.Binary); isBuilt || options.Binary == "" { // an older release may refuse the settings
		options.Env = slices.Concat(ownMarks(t), options.Env)
	}
	if options.Binary == "" {
		options.Binary = Binary(t)
	} else {
		options.DefaultTimeouts = true
	}
	c := &Cluster{t: t, options: options, dir: t.TempDir()}
	t.Cleanup(c.finish)
	for i := range cmp.Or(options.Controllers, 3) {
		c.Controllers = append(c.Controllers, c.NewProcess(fmt.Sprint("c", i+1)))
	}
	for _, p := range c.Controllers {
		p.Args = []string{"controller", "--dir", p.Dir, "--listen", p.Addr, "--controllers", c.ControllerList()}
	}
	for i := range cmp.Or(options.Nodes, 3) {
		c.Nodes = append(c.Nodes, c.NewNode(fmt.Sprint("n", i+1)))
	}
	return c
}

// NewProcess returns a process with a folder and an address of its own, which is
// cleaned up with the cluster. The caller sets its Args and starts it.
func (c *Cluster) NewProcess(name string) *Process {
	c.t.Helper()
	dir := filepath.Join(c.dir, fmt.Sprintf("%s-%d", name, len(c.all)))
	p := &Process{
		Name: name, Dir: dir, Addr: Address(c.t), Env: slices.Clone(c.options.Env),
		t: c.t, Binary: c.options.Binary, logPath: dir + ".log",
	}
	if !c.options.DefaultTimeouts {
		p.patientBinary = p.Binary
	}
	c.all = append(c.all, p)
	return p
}

// NewNode returns a node that is neither started nor listed in Nodes. It may share its name with another.
func (c *Cluster) NewNode(name string) *Process {
	c.t.Helper()
	p := c.NewProcess(name)
	p.PeerAddr, p.HTTPAddr = Address(c.t), Address(c.t)
	p.Args = []string{
		"node", "--name", name, "--machine", name, "--dir", p.Dir, "--controllers", c.ControllerList(),
		"--listen", p.Addr, "--peer-listen", p.PeerAddr,
	}
	p.Env = append(p.Env, "TALLOW_HTTP_LISTEN="+p.HTTPAddr)
	return p
}

// AddNode starts one more node.
func (c *Cluster) AddNode() *Process {
	c.t.Helper()
	p := c.NewNode(fmt.Sprint("n", len(c.Nodes)+1))
	c.Nodes = append(c.Nodes, p)
	p.Start()
	return p
}

// AddGateway starts a gateway in front of the nodes.
func (c *Cluster) AddGateway(flags ...string) *Process {
	c.t.Helper()
	p := c.NewProcess("gateway")
	p.Args = append([]string{"gateway", "--listen", p.Addr, "--seeds", strings.Join(c.Seeds(), ",")}, flags...)
	p.Start()
	return p
}

// StartAll starts every controller and node that is down, and waits until they listen.
func (c *Cluster) StartAll() {
	c.t.Helper()
	down := slices.DeleteFunc(slices.Concat(c.Controllers, c.Nodes), (*Process).Running)
	for _, p := range down {
		p.Launch()
	}
	for _, p := range down {
		p.awaitListening()
	}
}

// KillAll kills every controller and node. It freezes them all first, so that none sees another die.
func (c *Cluster) KillAll() {
	members := slices.Concat(c.Controllers, c.Nodes)
	for _, p := range members {
		if p.Running() {
			p.Pause()
		}
	}
	for _, p := range members {
		p.Kill()
	}
}

// Seeds returns the nodes' client addresses.
func (c *Cluster) Seeds() []string { return addresses(c.Nodes) }

// ControllerList returns the value for --controllers.
func (c *Cluster) ControllerList() string { return strings.Join(addresses(c.Controllers), ",") }

func addresses(processes []*Process) []string {
	var all []string
	for _, p := range processes {
		all = append(all, p.Addr)
	}
	return all
}

// Node returns the node of that name.
func (c *Cluster) Node(name string) *Process {
	c.t.Helper()
	i := slices.IndexFunc(c.Nodes, func(p *Process) bool { return p.Name == name })
	if i < 0 {
		c.t.Fatalf("there is no node %q", name)
	}
	return c.Nodes[i]
}

// Run runs a tallow command against this cluster's controllers and returns its
// standard output. An error includes its standard error. Any goroutine may call it.
func (c *Cluster) Run(arguments ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), Patience)
	defer cancel()
	command := exec.CommandContext(ctx, c.all[0].Binary, arguments...)
	command.Env = slices.Concat(Environ(), c.options.Env, []string{"TALLOW_CONTROLLERS=" + c.ControllerList()})
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.Output()
	expectNoRace(c.t, "tallow "+strings.Join(arguments, " "), stderr.String())
	if err != nil {
		err = fmt.Errorf("tallow %s: %w\n%s%s", strings.Join(arguments, " "), err, output, &stderr)
	}
	return output, err
}

// MustRun is Run, but fails the test on an error.
func (c *Cluster) MustRun(arguments ...string) []byte {
	c.t.Helper()
	output, err := c.Run(arguments...)
	if err != nil {
		c.t.Fatal(err)
	}
	return output
}

// Init runs `tallow init`.
func (c *Cluster) Init() {
	c.t.Helper()
	c.MustRun("init", "--nodes", strconv.Itoa(len(c.Nodes)), "--partitions", strconv.Itoa(c.options.Partitions))
}

// Status decodes `tallow status --json` into report, and tells whether the cluster is healthy.
func (c *Cluster) Status(report any) (healthy bool, err error) {
	output, runErr := c.Run("status", "--json")
	if err := json.Unmarshal(output, report); err != nil {
		return false, cmp.Or(runErr, err)
	}
	return runErr == nil, nil
}

// WaitHealthy waits until every partition has a primary and all its replicas are
// in sync. Just after a fault, the controllers may not have noticed it yet.
func (c *Cluster) WaitHealthy() {
	c.t.Helper()
	Eventually(c.t, func() error {
		_, err := c.Run("status")
		return err
	})
}

// Location is the output of `tallow locate`.
type Location struct {
	Partition int      `json:"partition"`
	Epoch     uint64   `json:"epoch"`
	Primary   string   `json:"primary"`
	Backups   []string `json:"backups"`
}

// Locate waits until the key's partition has a primary other than those given, and tells where it is.
func (c *Cluster) Locate(key string, deposed ...*Process) Location {
	c.t.Helper()
	var location Location
	Eventually(c.t, func() error {
		output, err := c.Run("locate", "--json", "--", key)
		if err != nil {
			return err
		}
		location = Location{}
		if err := json.Unmarshal(output, &location); err != nil {
			return err
		}
		if location.Primary == "" || slices.ContainsFunc(deposed, func(p *Process) bool { return p.Name == location.Primary }) {
			return fmt.Errorf("the primary of %q is %q", key, location.Primary)
		}
		return nil
	})
	return location
}

// Primary is Locate, but returns the primary's process.
func (c *Cluster) Primary(key string, deposed ...*Process) *Process {
	c.t.Helper()
	return c.Node(c.Locate(key, deposed...).Primary)
}

func (c *Cluster) finish() {
	for _, p := range c.all {
		if p.Running() {
			p.Pause()
		}
	}
	for _, p := range c.all {
		p.finish()
	}
	if c.t.Failed() {
		c.reportLogs()
	}
}
