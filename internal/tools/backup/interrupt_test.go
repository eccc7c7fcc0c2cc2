package backup_test

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/repl/peer"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/testing/testcluster/sample"
)

// askNode returns one node's own answer, where the Go client would retry.
func askNode(t *testing.T, node *testcluster.Process, args ...string) string {
	t.Helper()
	conn, err := net.Dial("tcp", node.Addr)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(testcluster.Patience))
	_, writeErr := conn.Write(resp.AppendCommand(nil, args...))
	reply, err := resp.NewReader(conn).ReadValue()
	if err := errors.Join(writeErr, err); err != nil {
		t.Fatal(err)
	}
	return reply.String()
}

// askPeerPort makes one exchange, as the commands do.
func askPeerPort(t *testing.T, node *testcluster.Process, request transfer.Request) (transfer.Reply, error) {
	return askPeerPortAs(t, node, peer.Hello{Purpose: transfer.Purpose}, request)
}

func askPeerPortAs(t *testing.T, node *testcluster.Process, hello peer.Hello, request transfer.Request) (transfer.Reply, error) {
	link, err := peer.Dial(t.Context(), node.PeerAddr, peer.Credentials{}, hello)
	if err != nil {
		return transfer.Reply{}, err
	}
	defer link.Close()
	if err := errors.Join(link.SetDeadline(time.Now().Add(testcluster.Patience)), link.WriteFrame(request.Encode())); err != nil {
		return transfer.Reply{}, err
	}
	frame, err := link.ReadFrame()
	if err != nil {
		return transfer.Reply{}, err
	}
	return transfer.DecodeReply(frame)
}

func TestDeposedPrimaryExportsNothing(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1})
	deposed := cluster.Primary("key")
	export := transfer.Request{Verb: transfer.VerbBase}
	if reply, err := askPeerPort(t, deposed, export); err != nil || reply.Outcome != transfer.Done {
		t.Fatalf("the primary answered %+v, %v", reply, err)
	}
	deposed.Pause()
	cluster.Primary("key", deposed)
	sample.Do(t, sample.Connect(t, cluster), "SET", "key", "acknowledged")
	// With everyone else gone, it cannot learn that it was deposed.
	for _, p := range append(cluster.Controllers, cluster.Nodes...) {
		if p != deposed {
			p.Kill()
		}
	}
	deposed.Resume()
	if reply, err := askPeerPort(t, deposed, export); err != nil || reply.Outcome != transfer.Again {
		t.Errorf("the deposed primary answered %+v, %v", reply, err)
	}
}

// Such a node would refuse a restore's batches as stale, or call a partition empty and then take a client's write.
func TestNodeWithAnOlderMapPutsOffATransfer(t *testing.T) {
	t.Parallel()
	primary := testcluster.Start(t, testcluster.Options{Partitions: 1}).Primary("key")
	for version, want := range map[clustermap.Version]transfer.Outcome{1: transfer.Done, 1 << 40: transfer.Again} {
		if reply, err := askPeerPort(t, primary, transfer.Request{Verb: transfer.VerbCount, Map: version}); err != nil || reply.Outcome != want {
			t.Errorf("asked for map %d, the primary answered %+v, %v", version, reply, err)
		}
	}
}

// launch starts an admin command.
func launch(cluster *testcluster.Cluster, arguments ...string) *testcluster.Process {
	command := cluster.NewProcess(arguments[0])
	command.Args, command.MayExit = append(arguments, "--controllers", cluster.ControllerList()), true
	command.Launch()
	return command
}

// startRestore returns a restore's process, frozen once it has written the key's first piece.
func startRestore(t *testing.T, cluster *testcluster.Cluster, dir, key string) *testcluster.Process {
	t.Helper()
	restore := launch(cluster, "restore", dir)
	count := transfer.Request{Verb: transfer.VerbCount, Partition: clustermap.PartitionID(cluster.Locate(key).Partition)}
	testcluster.Eventually(t, func() error {
		restore.Pause()
		for _, node := range cluster.Nodes {
			if reply, _ := askPeerPort(t, node, count); reply.Number > 0 {
				return nil
			}
		}
		restore.Resume()
		return errors.New("nothing is restored yet")
	})
	return restore
}

// longList shows a piece that is lost or applied twice, and has hundreds of them.
func longList() sample.Key {
	list := sample.Key{Name: "queue", Type: "list"}
	for i := range 40_000 {
		list.Items = append(list.Items, fmt.Sprintf("%0400d", i))
	}
	return list
}

func TestInterruptedRestore(t *testing.T) {
	t.Parallel()
	list := longList()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 3})
	c := sample.Connect(t, cluster)
	sample.Write(t, c, []sample.Key{list})
	dir := takeBackup(t, cluster)
	sample.Do(t, c, "DEL", list.Name)
	wantClosed := func() {
		t.Helper()
		wantRefusal(t, cluster, "a restore has not finished", "status")
		testcluster.Eventually(t, func() error {
			for _, command := range [][]string{{"LLEN", list.Name}, {"RPUSH", list.Name, "x"}, {"DBSIZE"}} {
				if reply := askNode(t, cluster.Primary(list.Name), command...); !strings.HasPrefix(reply, "-") {
					t.Fatalf("%s got %s from a half-restored cluster", command[0], reply)
				} else if !strings.HasPrefix(reply, "-LOADING") {
					return errors.New(reply)
				}
			}
			return nil
		})
	}

	startRestore(t, cluster, dir, list.Name).Kill()
	wantClosed()
	wantRefusal(t, cluster, "being restored", "backup", t.TempDir())
	cluster.KillAll()
	cluster.StartAll()
	cluster.Primary(list.Name)
	wantClosed()
	cluster.MustRun("restore", "--abandon")
	sample.Check(t, c, nil)

	// A run that another overtakes must change nothing when it wakes.
	overtaken := startRestore(t, cluster, dir, list.Name)
	cluster.MustRun("restore", dir)
	overtaken.Resume()
	awaitOutput(t, overtaken, "another has taken its place")
	sample.Check(t, c, []sample.Key{list})

	// A failover costs a restore nothing but time.
	sample.Do(t, c, "DEL", list.Name)
	cluster.WaitHealthy()
	restore := startRestore(t, cluster, dir, list.Name)
	restore.Resume()
	cluster.Primary(list.Name).Kill()
	awaitOutput(t, restore, "restored ")
	sample.Check(t, c, []sample.Key{list})
}

func awaitLog(t *testing.T, p *testcluster.Process, words string) {
	t.Helper()
	testcluster.Eventually(t, func() error {
		if log := p.Log(); !strings.Contains(log, words) {
			return fmt.Errorf("the command has said %q, without %q", log, words)
		}
		return nil
	})
}

func awaitOutput(t *testing.T, p *testcluster.Process, words string) {
	t.Helper()
	testcluster.Eventually(t, func() error {
		if p.Running() {
			return errors.New("the command still runs")
		}
		return nil
	})
	if !strings.Contains(p.Log(), words) {
		t.Fatalf("the command said %q, without %q", p.Log(), words)
	}
}

func TestDamagedBackupIsRefusedByName(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 4})
	c := sample.Connect(t, cluster)
	sample.Write(t, c, sample.Keys(2, "", 8, 300))
	whole := takeBackup(t, cluster)
	wantRefusal(t, cluster, "needs a new or empty folder", "backup", whole)
	if err := c.FlushAll(t.Context()); err != nil {
		t.Fatal(err)
	}

	const partition, manifest = "partition-00002.zst", "manifest.json"
	other, err := os.ReadFile(filepath.Join(whole, "partition-00001.zst"))
	if err != nil {
		t.Fatal(err)
	}
	replace := func(old, new string) func([]byte) []byte {
		return func(data []byte) []byte { return []byte(strings.Replace(string(data), old, new, 1)) }
	}
	for _, damage := range []struct {
		file, words string
		change      func([]byte) []byte // nil deletes the file
	}{
		{partition, partition + `" is missing`, nil},
		{partition, partition + `" is damaged`, func(data []byte) []byte { return data[:len(data)-1] }},
		{partition, partition + `" is damaged`, func(data []byte) []byte { data[len(data)/2] ^= 1; return data }},
		{partition, partition + `" is damaged`, func(data []byte) []byte { data[len(data)-1] ^= 1; return data }},
		{partition, partition + `" is damaged`, func([]byte) []byte { return other }},
		{manifest, "is a partial backup", nil},
		{manifest, manifest + `" is damaged`, func(data []byte) []byte { return data[:len(data)/2] }},
		{manifest, manifest + `" is damaged`, replace(`"generation": 0`, `"generation": 4`)},
		{manifest, "format 5, from a newer Tallow", replace(`"format": 4`, `"format": 5`)},
		{manifest, "is not a Tallow backup's manifest", func([]byte) []byte { return []byte(`{"name": "an app"}`) }},
	} {
		dir := t.TempDir()
		path := filepath.Join(dir, damage.file)
		err := os.CopyFS(dir, os.DirFS(whole))
		data, _ := os.ReadFile(path)
		if err = errors.Join(err, os.Remove(path)); damage.change != nil {
			err = errors.Join(err, os.WriteFile(path, damage.change(data), 0o600))
		}
		if err != nil {
			t.Fatal(err)
		}
		wantRefusal(t, cluster, damage.words, "restore", dir)
	}
	// A restore that had begun would have left the cluster closed, or its versions raised.
	sample.Check(t, c, nil)
	sample.Do(t, c, "SET", "key", "new")
	if version := integer(t, c, "VERSION", "key"); version > 1000 {
		t.Errorf("refused restores took versions to %d", version)
	}
}
