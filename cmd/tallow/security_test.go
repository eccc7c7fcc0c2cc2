package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/repl/peer"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

const (
	testPassword = "open-sesame"
	testSecret   = "members-only"
)

// A securedCluster has every guard on, with one authority for clients' ports and another for members.
type securedCluster struct {
	*testcluster.Cluster
	public, members, stranger testcluster.Certificate
}

func memberEnv(own, authority testcluster.Certificate) []string {
	return []string{"TALLOW_CLUSTER_TLS_CERT=" + own.Cert, "TALLOW_CLUSTER_TLS_KEY=" + own.Key, "TALLOW_CLUSTER_TLS_CA=" + authority.CA}
}

func startSecured(t *testing.T) securedCluster {
	c := securedCluster{public: testcluster.NewCertificate(t), members: testcluster.NewCertificate(t), stranger: testcluster.NewCertificate(t)}
	c.Cluster = testcluster.Start(t, testcluster.Options{Gateway: true, Env: append(memberEnv(c.members, c.members),
		"TALLOW_PASSWORD="+testPassword, "TALLOW_CLUSTER_SECRET="+testSecret,
		"TALLOW_TLS_CERT="+c.public.Cert, "TALLOW_TLS_KEY="+c.public.Key, "TALLOW_TLS_CA="+c.public.CA)})
	return c
}

func trusting(t *testing.T, certificate testcluster.Certificate) *tls.Config {
	authority, err := peer.LoadAuthority(certificate.CA)
	if err != nil {
		t.Fatal(err)
	}
	return &tls.Config{RootCAs: authority, ServerName: "127.0.0.1"}
}

// converse sends inline commands, over TLS if there is a config, and returns the replies or why they ended.
func converse(t *testing.T, address string, config *tls.Config, commands ...string) string {
	socket, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	_ = socket.SetDeadline(time.Now().Add(testcluster.Patience))
	if config != nil {
		socket = tls.Client(socket, config)
	}
	if _, err := socket.Write([]byte(strings.Join(commands, "\r\n") + "\r\n")); err != nil {
		return "failed: " + err.Error()
	}
	var replies []string
	for reader := resp.NewReader(socket); len(replies) < len(commands); {
		reply, err := reader.ReadValue()
		if err != nil {
			return "failed: " + err.Error()
		}
		replies = append(replies, reply.String())
	}
	return strings.Join(replies, " | ")
}

func wantText(t *testing.T, what, got, want string) {
	t.Helper()
	if !strings.Contains(got, want) {
		t.Errorf("%s: got %q, want it to contain %q", what, got, want)
	}
}

// mustRefuse runs tallow with only the given settings, and requires that it fails and says why.
func mustRefuse(t *testing.T, want string, env []string, arguments ...string) {
	t.Helper()
	binary := testcluster.Binary(t) // its build must not use up the command's time
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Patience)
	defer cancel()
	command := exec.CommandContext(ctx, binary, arguments...)
	command.Env = slices.Concat(testcluster.Environ(), env)
	output, err := command.CombinedOutput()
	if err == nil || ctx.Err() != nil {
		t.Errorf("tallow %s was not refused: %v", arguments[0], err)
	}
	wantText(t, "tallow "+arguments[0], string(output), want)
}

func TestSecuredCluster(t *testing.T) {
	c := startSecured(t)
	t.Run("client ports", c.checkClientPorts)
	t.Run("Go client", c.checkGoClient)
	t.Run("gateway to nodes", c.checkGatewayToNodes)
	t.Run("admin commands", c.checkAdmin)
	t.Run("joining nodes", c.checkJoining)
	t.Run("valkey-cli", c.checkStockClient)
	t.Run("failover and repair", c.checkFailoverAndRepair)
	for _, process := range slices.Concat(c.Nodes, c.Controllers, []*testcluster.Process{c.Gateway}) {
		if log := process.Log(); strings.Contains(log, testPassword) || strings.Contains(log, testSecret) {
			t.Errorf("%s logged a secret", process.Name)
		}
	}
}

func (c securedCluster) checkClientPorts(t *testing.T) {
	trusted := trusting(t, c.public)
	for _, address := range []string{c.Primary("k").Addr, c.Gateway.Addr} {
		wantText(t, "with the password", converse(t, address, trusted, "AUTH "+testPassword, "SET k v", "GET k"), `+OK | +OK | "v"`)
		wantText(t, "with HELLO", converse(t, address, trusted, "HELLO 3 AUTH default "+testPassword, "GET k"), `| "v"`)
		wantText(t, "without it", converse(t, address, trusted, "GET k"), "-NOAUTH")
		wantText(t, "with a wrong one", converse(t, address, trusted, "AUTH guess"), "-WRONGPASS")
		wantText(t, "after the cluster's secret", converse(t, address, trusted, "AUTH "+testSecret, "GET k"), "| -NOAUTH")
		wantText(t, "without TLS", converse(t, address, nil, "AUTH "+testPassword, "GET k"), "failed")
		wantText(t, "trusting another authority", converse(t, address, trusting(t, c.stranger), "PING"), "unknown authority")
	}
}

func (c securedCluster) checkGoClient(t *testing.T) {
	for want, options := range map[string]client.Options{
		"NOAUTH":            {TLS: trusting(t, c.public)},
		"WRONGPASS":         {TLS: trusting(t, c.public), Password: "guess"},
		"unknown authority": {TLS: trusting(t, c.stranger), Password: testPassword},
		"may require TLS":   {Password: testPassword, Timeout: 2 * time.Second},
	} {
		options.Seeds = c.Seeds()
		_, err := client.Dial(t.Context(), options)
		wantText(t, "Dial", fmt.Sprint(err), want)
	}
}

func (c securedCluster) checkGatewayToNodes(t *testing.T) {
	for want, setting := range map[string]string{"unknown authority": "TALLOW_TLS_CA=" + c.stranger.CA, "WRONGPASS": "TALLOW_PASSWORD=other"} {
		gateway := c.NewProcess("misled-gateway")
		gateway.Args = []string{"gateway", "--listen", gateway.Addr, "--seeds", strings.Join(c.Seeds(), ",")}
		gateway.Env = append(gateway.Env, "TALLOW_PASSWORD="+testPassword, setting)
		gateway.Start()
		got := converse(t, gateway.Addr, trusting(t, c.public), "AUTH "+testPassword, "AUTH other", "INCR k")
		wantText(t, setting, got, "| -CLUSTERDOWN")
		wantText(t, setting, got, want)
		gateway.Stop()
	}
}

// An intruder has one credential wrong, and should be told which.
type intruder struct {
	env  []string
	want string
}

func (c securedCluster) intruders() map[string]intruder {
	secret := "TALLOW_CLUSTER_SECRET=" + testSecret
	return map[string]intruder{
		"no-secret":             {memberEnv(c.members, c.members), "TALLOW_CLUSTER_SECRET"},
		"wrong-secret":          {append(memberEnv(c.members, c.members), "TALLOW_CLUSTER_SECRET="+testPassword), "TALLOW_CLUSTER_SECRET"},
		"no-certificate":        {[]string{secret}, "TLS"},
		"strangers-certificate": {append(memberEnv(c.stranger, c.members), secret), "certificate"},
		"clients-certificate":   {append(memberEnv(c.public, c.members), secret), "certificate"},
		"wrong-authority":       {append(memberEnv(c.members, c.stranger), secret), "unknown authority"},
	}
}

func (c securedCluster) checkAdmin(t *testing.T) {
	for name, intruder := range c.intruders() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mustRefuse(t, intruder.want, intruder.env, "status", "--controllers", c.ControllerList())
			mustRefuse(t, intruder.want, intruder.env, "move", "--key", "k", "--to", "n1", "--controllers", c.ControllerList())
			mustRefuse(t, intruder.want, intruder.env, "init", "--nodes", "3", "--controllers", c.ControllerList())
		})
	}
}

func (c securedCluster) checkJoining(t *testing.T) {
	for name, intruder := range c.intruders() {
		node := c.NewNode(name)
		node.Env, node.MayExit = intruder.env, true
		node.Launch()
		testcluster.Eventually(t, func() error {
			if !strings.Contains(node.Log(), intruder.want) {
				return fmt.Errorf("%s has not said %q:\n%s", name, intruder.want, node.Log())
			}
			return nil
		})
		if status := string(c.MustRun("status", "--json")); strings.Contains(status, name) {
			t.Errorf("%s has joined: %s", name, status)
		}
		node.Kill()
	}
}

func (c securedCluster) checkStockClient(t *testing.T) {
	for _, address := range append(c.Seeds(), c.Gateway.Addr) {
		host, port, _ := net.SplitHostPort(address)
		command := exec.CommandContext(t.Context(), testcluster.Program(t, "valkey-cli"),
			"-c", "-h", host, "-p", port, "--tls", "--cacert", c.public.CA, "-a", testPassword, "--no-auth-warning", "SET", "stock", "1")
		output, _ := command.CombinedOutput()
		wantText(t, address, string(output), "OK")
	}
}

// The lost disk is rebuilt from the other replicas, which uses every kind of link.
func (c securedCluster) checkFailoverAndRepair(t *testing.T) {
	direct, err := client.Dial(t.Context(), client.Options{Seeds: c.Seeds(), Password: testPassword, TLS: trusting(t, c.public), Timeout: testcluster.Patience})
	if err != nil {
		t.Fatal(err)
	}
	defer direct.Close()
	large := strings.Repeat("x", 3<<20)
	if err := direct.Set(t.Context(), "large", large, 0); err != nil {
		t.Fatal(err)
	}
	primary := c.Primary("large")
	primary.Wipe()
	wantText(t, "the gateway", converse(t, c.Gateway.Addr, trusting(t, c.public), "AUTH "+testPassword, "APPEND large y"), fmt.Sprint(":", len(large)+1))
	primary.Start()
	testcluster.Eventually(t, func() error {
		if location := c.Locate("large"); location.Primary != primary.Name && !slices.Contains(location.Backups, primary.Name) {
			return errors.New("the wiped node is not in sync")
		}
		return nil
	})
	c.MustRun("move", "--key", "large", "--to", primary.Name)
	if got, err := direct.Get(t.Context(), "large"); got != large+"y" {
		t.Errorf("got %d bytes, %v", len(got), err)
	}
}

func TestStartIsRefused(t *testing.T) {
	certificate, other, dir := testcluster.NewCertificate(t), testcluster.NewCertificate(t), t.TempDir()
	local, second, controllers := testcluster.Address(t), testcluster.Address(t), testcluster.Address(t)
	open := fmt.Sprint("0.0.0.0:", testcluster.Ports(t, 1))
	password, secret := []string{"TALLOW_PASSWORD=" + testPassword}, []string{"TALLOW_CLUSTER_SECRET=" + testSecret}
	node := func(listen, peerListen string, more ...string) []string {
		return append([]string{"node", "--name", "n", "--dir", dir, "--controllers", controllers, "--listen", listen, "--peer-listen", peerListen}, more...)
	}
	gateway := func(listen string, more ...string) []string {
		return append([]string{"gateway", "--seeds", second, "--listen", listen}, more...)
	}

	mustRefuse(t, "without TALLOW_PASSWORD", secret, node(open, second)...)
	mustRefuse(t, "without TALLOW_PASSWORD", secret, gateway(open)...)
	mustRefuse(t, "without TALLOW_CLUSTER_SECRET", password, node(local, open)...)
	mustRefuse(t, "without TALLOW_CLUSTER_SECRET", password, node(local, second, "--http-listen", open)...)
	mustRefuse(t, "without TALLOW_CLUSTER_SECRET", password, "controller", "--dir", dir, "--listen", open, "--advertise", "127.0.0.1",
		"--controllers", strings.Join([]string{strings.Replace(open, "0.0.0.0", "127.0.0.1", 1), local, second}, ","))

	mustRefuse(t, "--tls-key", nil, gateway(local, "--tls-cert", certificate.Cert)...)
	mustRefuse(t, "--tls-key", []string{"TALLOW_TLS_CERT=" + certificate.Cert}, gateway(local)...)
	mustRefuse(t, "--tls-cert", []string{"TALLOW_TLS_KEY=" + certificate.Key}, node(local, second)...)
	mustRefuse(t, "--cluster-tls-cert", []string{"TALLOW_CLUSTER_TLS_CA=" + certificate.CA}, node(local, second)...)
	mustRefuse(t, "does not match", nil, node(local, second, "--tls-cert", certificate.Cert, "--tls-key", other.Key)...)
	mustRefuse(t, "no such file", nil, gateway(local, "--tls-ca", dir+"/absent.pem")...)
	mustRefuse(t, "holds no PEM certificate", nil, gateway(local, "--tls-ca", certificate.Key)...)
}
