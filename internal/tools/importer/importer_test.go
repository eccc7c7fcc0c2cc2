package importer_test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/repl/peer"
	"lanternfall.example/tallow/internal/sys/child"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/testing/testcluster/sample"
)

// startValkey runs a server on the port, and returns a client once it answers.
func startValkey(t *testing.T, port int, options redis.Options, settings ...string) *redis.Client {
	t.Helper()
	dir := t.TempDir()
	settings = append([]string{"--bind", "127.0.0.1", "--port", strconv.Itoa(port), "--save", "", "--dir", dir, "--repl-diskless-sync-delay", "0"}, settings...)
	server, err := child.Start(exec.Command(testcluster.Program(t, "valkey-server"), settings...), dir+"/log")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(server.Kill)
	options.Addr = fmt.Sprint("127.0.0.1:", port)
	c := redis.NewClient(&options)
	t.Cleanup(func() { _ = c.Close() })
	testcluster.Eventually(t, func() error { return c.Ping(t.Context()).Err() })
	return c
}

func do(t *testing.T, source *redis.Client, commands ...client.Command) {
	t.Helper()
	for _, command := range commands {
		if err := source.Do(t.Context(), command...).Err(); err != nil {
			t.Fatal(err)
		}
	}
}

// runImport checks the command's exit status, and that it says each of the phrases.
func runImport(t *testing.T, cluster *testcluster.Cluster, flags []string, succeeds bool, phrases ...string) {
	t.Helper()
	output, err := cluster.Run(append([]string{"import", "--seeds", cluster.Seeds()[0]}, flags...)...)
	if (err == nil) != succeeds {
		t.Fatalf("import %q: %v\n%s", flags, err, output)
	}
	said := fmt.Sprint(string(output), err)
	for _, phrase := range phrases {
		if !strings.Contains(said, phrase) {
			t.Errorf("import %q did not say %q:\n%s", flags, phrase, said)
		}
	}
}

func TestImportFromOneServer(t *testing.T) {
	t.Parallel()
	certificate, port := testcluster.NewCertificate(t), testcluster.Ports(t, 1)
	authority, err := peer.LoadAuthority(certificate.CA)
	if err != nil {
		t.Fatal(err)
	}
	const password = "p@ss/w#rd"
	source := startValkey(t, port, redis.Options{Password: password, DB: 2, TLSConfig: &tls.Config{RootCAs: authority}},
		"--port", "0", "--tls-port", strconv.Itoa(port), "--tls-cert-file", certificate.Cert, "--tls-key-file", certificate.Key,
		"--tls-auth-clients", "no", "--requirepass", password)
	keys := sample.Keys(3, "", 70, 4500)
	keys = append(keys, sample.Key{Name: "wide", Type: "list", Items: slices.Repeat([]string{strings.Repeat("w", 100_000)}, 5)})
	for _, key := range keys {
		do(t, source, key.Commands()...)
	}
	do(t, source, client.Command{"ZADD", "zero", "-0", "member"},
		client.Command{"SET", strings.Repeat("k", 70_000), 1}, client.Command{"SADD", "long member", strings.Repeat("m", 300_000)},
		client.Command{"SET", "elsewhere", 1}, client.Command{"MOVE", "elsewhere", 5})
	keys = append(keys, sample.Key{Name: "zero", Type: "zset", Items: []string{"0", "member"}})

	cluster := testcluster.Start(t, testcluster.Options{Partitions: 8})
	c := sample.Connect(t, cluster)
	flags := []string{"--from-tls-ca", certificate.CA, "--from", fmt.Sprintf("rediss://:%s@127.0.0.1:%d/2", password, port)}
	runImport(t, cluster, append(flags, "--from-password", "wrong"), false, "WRONGPASS", "TALLOW_FROM_PASSWORD")
	runImport(t, cluster, append(flags, "--verify-only"), false, "verified 0 keys")
	sample.Check(t, c, nil)

	all := fmt.Sprint(len(keys), " keys")
	runImport(t, cluster, flags, false, "copied "+all, "verified "+all, "--allow-partial",
		"SKIPPED 2 keys (a name over 64 KiB", "WARNING database 5")
	sample.Check(t, c, keys)
	flags = append(flags, "--allow-partial")
	runImport(t, cluster, flags, true, "copied 0 keys; already equal: "+all)

	// Each of these keeps its key's length, or changes nothing but that.
	changes := []client.Command{
		{"SETRANGE", "large string", 100, "?"}, {"HSET", "large hash", "", "other"}, {"LSET", "large list", 2500, "other"},
		{"ZADD", "large zset", 0.10000000000000002, ""}, {"SADD", "large set", "one more"}, {"RPUSH", "list:1", "one more"},
		{"PEXPIREAT", "hash:1", sample.FarFuture - 1}, {"SET", "zset:1", "another type"}, {"SPOP", "set:1"}, {"SADD", "set:1", "other"},
		{"SET", "new", 1},
	}
	for _, change := range changes {
		sample.Do(t, c, change...)
	}
	runImport(t, cluster, flags, false, "copied 0 keys", "KEPT 9 keys", "DIFFERENT 9 keys", "--allow-extra", `EXTRA 1 key`)
	flags = append(flags, "--allow-extra")
	runImport(t, cluster, flags, false, "KEPT 9 keys", "--replace")
	runImport(t, cluster, append(flags, "--replace"), true, "copied 9 keys", "verified "+all)
	sample.Check(t, c, append(keys, sample.Key{Name: "new", Type: "string", Items: []string{"1"}}))
}

func TestImportFromServerWithoutExactExpiry(t *testing.T) {
	t.Parallel()
	source := startValkey(t, testcluster.Ports(t, 1), redis.Options{}, "--rename-command", "PEXPIRETIME", "")
	do(t, source, client.Command{"SET", "session", 1, "PXAT", sample.FarFuture}, client.Command{"SET", "lasting", 1})
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 2})
	runImport(t, cluster, []string{"--from", source.Options().Addr}, true, "verified 2 keys")
	c := sample.Connect(t, cluster)
	if late := sample.Read(t, c, "session").ExpiresAt - sample.FarFuture; late < -2 || late > testcluster.Patience.Milliseconds() {
		t.Errorf("the key expires %d ms late", late)
	}
	if key := sample.Read(t, c, "lasting"); key.ExpiresAt != 0 {
		t.Errorf("got %s", key)
	}
}

// startValkeyCluster deals the slots out to the first shards of the masters.
func startValkeyCluster(t *testing.T, count, shards int) (masters []*redis.Client) {
	port := testcluster.Ports(t, 2*count)
	for i := range count {
		master := startValkey(t, port+i, redis.Options{}, "--cluster-enabled", "yes", "--cluster-port", strconv.Itoa(port+count+i))
		if first, last := clustermap.PartitionID(i).Slots(shards); i < shards {
			do(t, master, client.Command{"CLUSTER", "ADDSLOTSRANGE", int(first), int(last)})
		}
		// With rising epochs, a later master's claim to a slot always wins.
		do(t, master, client.Command{"CLUSTER", "SET-CONFIG-EPOCH", i + 1})
		masters = append(masters, master)
	}
	for _, master := range masters {
		do(t, master, client.Command{"CLUSTER", "MEET", "127.0.0.1", port, port + count})
	}
	for _, master := range masters {
		testcluster.Eventually(t, func() error {
			if info := master.ClusterInfo(t.Context()).Val(); !strings.Contains(info, "cluster_state:ok") {
				return errors.New(info)
			}
			return nil
		})
	}
	return masters
}

func TestImportFromClusterAcrossFailover(t *testing.T) {
	t.Parallel()
	const shards = 2
	masters := startValkeyCluster(t, shards, shards)
	keys := sample.Keys(4, "", 20, 60_000)
	for _, key := range keys {
		do(t, masters[clustermap.SlotOf(key.Name).Partition(shards)], key.Commands()...)
	}

	cluster := testcluster.Start(t, testcluster.Options{Partitions: 8})
	c := sample.Connect(t, cluster)
	const list = "large list"
	primary := cluster.Primary(list)
	outcome := make(chan error, 1)
	go func() {
		_, err := cluster.Run("import", "--seeds", strings.Join(cluster.Seeds(), ","), "--from", masters[1].Options().Addr)
		outcome <- err
	}()
	testcluster.Eventually(t, func() error {
		if count, _ := c.DBSize(t.Context()); count == 0 {
			return errors.New("nothing is imported yet")
		}
		return nil
	})
	primary.Kill()
	for len(outcome) == 0 {
		if length, _ := sample.Do(t, c, "LLEN", list).Int(); length != 0 && length != 60_000 {
			t.Fatalf("a reader saw %d of the list's elements", length)
		}
	}
	if err := <-outcome; err != nil {
		t.Fatal(err)
	}
	sample.Check(t, c, keys)
}
