package faults

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/repl/peer"
	"lanternfall.example/tallow/internal/testing/faults/inject"
	"lanternfall.example/tallow/internal/testing/history"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/tools/admin"
)

type process = testcluster.Process

// rig is a cluster behind a network that can be cut.
type rig struct {
	*testcluster.Cluster
	t       *testing.T
	network *network
	// load is set only in a scenario.
	load   *history.Recorder
	client *client.Client
	// hashTag, if set, is that of all the recorded keys.
	hashTag string
	// tls is set if every port is encrypted.
	tls *tls.Config
	// zones, if set, has each node's.
	zones []string
}

func startRig(t *testing.T, options testcluster.Options, changes ...func(*rig)) *rig {
	t.Helper()
	r := &rig{t: t, network: newNetwork(t)}
	for _, change := range changes {
		change(r)
	}
	if setting(t, "TALLOW_TEST_TLS", 0) != 0 {
		options.Env = append(options.Env, r.encrypt()...)
	}
	options.DefaultTimeouts = true
	r.Cluster = testcluster.New(t, options)
	for _, p := range slices.Concat(r.Controllers, r.Nodes) {
		p.Env = append(p.Env, inject.Variable+"="+faultsPath(p))
	}
	for i, zone := range r.zones {
		r.Nodes[i].Env = append(r.Nodes[i].Env, "TALLOW_ZONE="+zone)
	}
	for _, seat := range r.Controllers {
		seat.Start()
	}
	for _, node := range r.Nodes {
		r.network.attach(node, r.Controllers)
		node.Start()
		r.awaitLog(node, "serving")
	}
	r.Init()
	r.WaitHealthy()
	return r
}

// encrypt returns the settings for TLS on every port. Only the random faults can run with it.
// The proxies then can't tell which node calls another, so only links to the controllers are cut.
func (r *rig) encrypt() (env []string) {
	certificate := testcluster.NewCertificate(r.t)
	authority, err := peer.LoadAuthority(certificate.CA)
	if err != nil {
		r.t.Fatal(err)
	}
	r.tls = &tls.Config{RootCAs: authority, ServerName: publicHost}
	for _, prefix := range []string{"TALLOW_TLS_", "TALLOW_CLUSTER_TLS_"} {
		env = append(env, prefix+"CERT="+certificate.Cert, prefix+"KEY="+certificate.Key, prefix+"CA="+certificate.CA)
	}
	return env
}

// scenario runs story on a small cluster under a recorded load. Afterwards it
// mends everything, and requires a healthy cluster and a faultless record.
func scenario(t *testing.T, options testcluster.Options, story func(r *rig)) {
	t.Helper()
	t.Parallel()
	scenarioAlone(t, options, story)
}

// scenarioAlone is for a story whose clients keep this process busy. The proxies of all
// clusters run here too, so it would cut the links of any scenario that ran beside it.
func scenarioAlone(t *testing.T, options testcluster.Options, story func(r *rig)) {
	t.Helper()
	r := startScenario(t, options, 1)
	story(r)
	r.mend()
	if err := r.verdict(); err != nil {
		t.Fatal(err)
	}
}

func startScenario(t *testing.T, options testcluster.Options, seed uint64, changes ...func(*rig)) *rig {
	t.Helper()
	options.Binary, options.Partitions, options.Env = faultyBinary(t), 8, append([]string{"TALLOW_MEMORY=512MiB"}, options.Env...)
	r := startRig(t, options, changes...)
	r.Gateway = r.AddGateway()
	r.client = r.newClient()
	var err error
	if r.load, err = history.Start(history.Options{Seeds: r.Seeds(), Gateway: r.Gateway.Addr, TLS: r.tls, Seed: seed, HashTag: r.hashTag, Pause: 10 * time.Millisecond}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(r.load.Stop)
	r.awaitWrites()
	return r
}

func (r *rig) newClient() *client.Client {
	c, err := client.New(client.Options{Seeds: r.Seeds(), TLS: r.tls, Timeout: testcluster.Patience})
	if err != nil {
		r.t.Fatal(err)
	}
	r.t.Cleanup(func() { _ = c.Close() })
	return c
}

// mend ends every fault, and waits until the cluster is whole and serves the recorded load.
func (r *rig) mend() {
	r.t.Helper()
	r.undoFaults()
	r.awaitWrites()
}

func (r *rig) undoFaults() {
	r.t.Helper()
	r.endFaults()
	r.awaitWhole()
}

func (r *rig) endFaults() {
	r.t.Helper()
	r.network.heal()
	for _, p := range slices.Concat(r.Controllers, r.Nodes) {
		r.inject(p, inject.Faults{})
		if p.Running() {
			p.Resume()
		} else {
			p.Kill() // which fails the test if it ended by itself
		}
	}
	r.StartAll()
}

// awaitWhole waits for health, with every controller a voter. Health alone can be stale
// news, so it first has every node answer, which one does only once it has registered.
func (r *rig) awaitWhole() {
	r.t.Helper()
	for _, node := range r.Nodes {
		testcluster.Eventually(r.t, func() error {
			if node.MayExit && !node.Running() { // it was already on its way out when its fault was mended
				node.Restart()
			}
			_, err := r.converse(node.Addr, time.Second, []string{"PING"})
			return err
		})
	}
	r.awaitStatus("whole", func(s *admin.Status) bool {
		for _, seat := range s.Controllers {
			if role := seat.Role; role != "voter" && role != "leader" {
				return false
			}
		}
		return s.Healthy
	})
}

func (r *rig) awaitStatus(what string, wanted func(*admin.Status) bool) (status *admin.Status) {
	r.t.Helper()
	testcluster.Eventually(r.t, func() error {
		status = new(admin.Status)
		if _, err := r.Status(status); err != nil || !wanted(status) {
			text, _ := json.Marshal(status)
			return fmt.Errorf("the status is not %s: %s (%v)", what, text, err) //nolint:errorlint // It may be nil.
		}
		return nil
	})
	return status
}

// verdict ends the load and checks its record.
func (r *rig) verdict() error {
	r.t.Helper()
	ctx, cancel := context.WithTimeout(r.t.Context(), testcluster.Patience)
	defer cancel()
	attempts, err := r.load.Finish(ctx)
	if err != nil {
		r.t.Fatal(err)
	}
	r.t.Log(history.Summary(attempts))
	return history.Check(attempts)
}

// awaitWrites waits for enough acknowledged writes that no partition can have been refusing them all.
func (r *rig) awaitWrites() {
	r.t.Helper()
	goal := r.load.Writes() + 300
	r.await("the load makes progress", func() bool { return r.load.Writes() >= goal })
}

func (r *rig) await(what string, happened func() bool) {
	r.t.Helper()
	testcluster.Eventually(r.t, func() error {
		if !happened() {
			return fmt.Errorf("waiting until %s", what)
		}
		return nil
	})
}

func (r *rig) awaitLog(p *process, text string) {
	r.t.Helper()
	r.await(fmt.Sprintf("%s logs %q", p.Name, text), func() bool { return strings.Contains(p.Log(), text) })
}

func faultsPath(p *process) string { return p.Dir + ".faults" }

// inject replaces the faults of a process's disk and clock. They outlast its restarts.
func (r *rig) inject(p *process, faults inject.Faults) {
	r.t.Helper()
	if err := faults.Save(faultsPath(p)); err != nil {
		r.t.Fatal(err)
	}
}

// locate tells where a key is just now, with or without a primary.
func (r *rig) locate(key string) (location admin.Location) {
	r.t.Helper()
	testcluster.Eventually(r.t, func() error {
		output, err := r.Run("locate", "--json", key)
		if len(output) == 0 {
			return err
		}
		return json.Unmarshal(output, &location)
	})
	return location
}

// replicas returns a key's primary and its two backups.
func (r *rig) replicas(key string) (primary, first, second *process) {
	r.t.Helper()
	location := r.Locate(key)
	return r.Node(location.Primary), r.Node(location.Backups[0]), r.Node(location.Backups[1])
}

func (r *rig) awaitDropped(key string, backup *process) {
	r.t.Helper()
	r.await(backup.Name+" leaves the in-sync set", func() bool { return !slices.Contains(r.locate(key).InSync, backup.Name) })
}

// peers returns the names of all nodes but one.
func (r *rig) peers(node *process) (names []string) {
	for _, other := range r.Nodes {
		if other != node {
			names = append(names, other.Name)
		}
	}
	return names
}

// isolate cuts a node off from everyone but its clients.
func (r *rig) isolate(node *process) { r.network.cut(node.Name, append(r.peers(node), controllers)...) }

// lead makes a node a key's primary.
func (r *rig) lead(key string, node *process) {
	r.t.Helper()
	r.MustRun("move", "--key", key, "--to", node.Name)
}

// expect runs a command through the Go client, and compares its reply in the form of [client.Reply.String].
func (r *rig) expect(want string, command ...any) {
	r.t.Helper()
	if reply, err := r.client.Do(r.t.Context(), command...); err != nil || reply.String() != want {
		r.t.Fatalf("%v gave %v (error: %v), want %s", command, reply, err, want)
	}
}

// setting returns a number from the environment, or a default.
func setting(t *testing.T, name string, otherwise int) int {
	t.Helper()
	text, set := os.LookupEnv(name)
	if !set {
		return otherwise
	}
	number, err := strconv.Atoi(text)
	if err != nil {
		t.Fatalf("%s: %v", name, err)
	}
	return number
}
