// Package tallowtest starts a real Tallow cluster inside a Go test, and can kill its nodes.
//
//	cluster := tallowtest.Start(t, tallowtest.Options{})
//	store := cluster.Client()
//	cluster.KillPrimary("season:7")
//
// Each member is a process on loopback, with ports from 10000 to 18999. The program is the one
// that this adds to your module:
//
//	go mod edit -tool lanternfall.example/tallow/cmd/tallow && go mod tidy
//
// The processes and their data go when the test ends. A failed test prints the end of each log.
package tallowtest

import (
	"cmp"
	"fmt"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// Options shape a cluster. The zero value gives three nodes, 64 partitions and a gateway.
type Options struct {
	// Nodes must be three at least. Each counts as its own machine.
	Nodes      int
	Partitions int
	// Password, if set, is required of clients.
	Password string
	// Env gives every member more settings, such as "TALLOW_MEMORY=256MiB". The TALLOW_ variables of the test's own environment are ignored.
	Env []string
	// Binary is the path of a tallow program to run in place of the module's tool.
	Binary string
}

// A Cluster fails its test if something can't be done. So call its methods from the test's own goroutine.
type Cluster struct {
	t        testing.TB
	members  *testcluster.Cluster
	password string
}

// Start returns a cluster in which every partition serves.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	if cmp.Or(options.Nodes, 3) < 3 {
		t.Fatalf("a cluster needs three nodes, not %d", options.Nodes)
	}
	if options.Binary == "" {
		var err error
		if options.Binary, err = buildTool(); err != nil {
			t.Fatal(err)
		}
	}
	if options.Password != "" {
		options.Env = append([]string{"TALLOW_PASSWORD=" + options.Password}, options.Env...)
	}
	members := testcluster.Start(t, testcluster.Options{
		Nodes: options.Nodes, Partitions: options.Partitions, Binary: options.Binary, Gateway: true, Env: options.Env,
	})
	return &Cluster{t, members, options.Password}
}

var buildTool = sync.OnceValues(func() (string, error) {
	const program = "lanternfall.example/tallow/cmd/tallow"
	var complaints strings.Builder
	build := exec.Command("go", "tool", "-n", program)
	build.Stderr = &complaints
	path, err := build.Output()
	if err != nil {
		return "", fmt.Errorf("build tallow: %w\n%sRun `go mod edit -tool %s && go mod tidy`, or set Options.Binary", err, &complaints, program)
	}
	return strings.TrimSpace(string(path)), nil
})

// Seeds returns the nodes' addresses, for the Go client or a Redis Cluster client.
func (c *Cluster) Seeds() []string { return c.members.Seeds() }

// Gateway returns the address for a plain Redis client.
func (c *Cluster) Gateway() string { return c.members.Gateway.Addr }

// Client returns a new client, which is closed when the test ends. Its timeout allows for a busy machine.
func (c *Cluster) Client() *client.Client {
	c.t.Helper()
	store, err := client.Dial(c.t.Context(), client.Options{Seeds: c.Seeds(), Password: c.password, Timeout: testcluster.Patience, Patient: true})
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(func() { _ = store.Close() })
	return store
}

// KillPrimary kills the node that leads a key's partition, and returns its name without waiting for the failover.
// Call Heal before the next fault, unless the partition is meant to stop.
func (c *Cluster) KillPrimary(key string) (node string) {
	c.t.Helper()
	primary := c.members.Primary(key)
	primary.Kill()
	return primary.Name
}

// PausePrimary is like KillPrimary, but freezes the node, whose connections stay open and silent.
func (c *Cluster) PausePrimary(key string) (node string) {
	c.t.Helper()
	primary := c.members.Primary(key)
	if primary.Running() {
		primary.Pause()
	}
	return primary.Name
}

// Heal brings back every killed or paused node, with its data, and waits until all replicas are in sync.
func (c *Cluster) Heal() {
	c.t.Helper()
	for _, node := range c.members.Nodes {
		if node.Running() {
			node.Resume()
		}
	}
	c.members.StartAll()
	c.members.WaitHealthy()
}
