package importer_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/testing/testcluster/sample"
	"lanternfall.example/tallow/internal/tools/importer"
)

// relay forwards connections to a server. Each piece that a client sends goes to onSend first.
// Replies are dropped while muted is set.
type relay struct {
	address string
	server  atomic.Value // of new connections
	muted   atomic.Bool
	// edit, if set, is a func([]byte, io.Writer) that sees each reply first, and may write before it.
	edit atomic.Value
}

func startRelay(t *testing.T, server string, onSend func([]byte)) *relay {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	r := &relay{address: listener.Addr().String()}
	r.server.Store(server)
	go func() {
		for {
			front, err := listener.Accept()
			if err != nil {
				return
			}
			back, err := net.Dial("tcp", r.server.Load().(string))
			if err != nil {
				_ = front.Close()
				continue
			}
			go forward(back, front, func(data []byte) bool { onSend(data); return true })
			go forward(front, back, func(data []byte) bool {
				if edit, set := r.edit.Load().(func([]byte, io.Writer)); set {
					edit(data, front)
				}
				return !r.muted.Load()
			})
		}
	}()
	return r
}

func forward(to io.WriteCloser, from io.Reader, passes func([]byte) bool) {
	defer to.Close()
	buffer := make([]byte, 64<<10)
	for {
		count, err := from.Read(buffer)
		if err != nil {
			return
		}
		if passes(buffer[:count]) {
			_, _ = to.Write(buffer[:count])
		}
	}
}

// interruptedAt returns the flags for a source at which action runs just before the nth use of a command.
func interruptedAt(t *testing.T, source *redis.Client, command string, nth int64, action func() error) []string {
	var uses atomic.Int64
	r := startRelay(t, source.Options().Addr, func(data []byte) {
		if !bytes.Contains(bytes.ToUpper(data), []byte("\n"+command+"\r")) || uses.Add(1) != nth {
			return
		}
		if err := action(); err != nil {
			t.Error(err)
		}
	})
	return []string{"--from", r.address}
}

func TestImportKeepsAWriteMadeBesideIt(t *testing.T) {
	t.Parallel()
	source := startValkey(t, testcluster.Ports(t, 1), redis.Options{})
	add := client.Command{"ZADD", "board"}
	for i := range 20_000 {
		add = append(add, i, fmt.Sprint("player:", i))
	}
	do(t, source, add)
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 2})
	c := sample.Connect(t, cluster)
	score := func() error {
		_, err := c.Do(t.Context(), "ZINCRBY", "board", 1, "alice")
		return err
	}
	// By its fourth page, the import has looked at the key and is building its draft.
	runImport(t, cluster, interruptedAt(t, source, "ZSCAN", 4, score), false, "KEPT 1 key")
	runImport(t, cluster, append(interruptedAt(t, source, "ZSCAN", 5, score), "--replace"), false, "KEPT 1 key")
	sample.Check(t, c, []sample.Key{{Name: "board", Type: "zset", Items: []string{"2", "alice"}}})
}

func TestStaleCopyNeverPasses(t *testing.T) {
	t.Parallel()
	source := startValkey(t, testcluster.Ports(t, 1), redis.Options{})
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 2})
	c := sample.Connect(t, cluster)
	direct := []string{"--from", source.Options().Addr}
	change := func(command ...any) func() error {
		return func() error { return source.Do(t.Context(), command...).Err() }
	}
	do(t, source, client.Command{"MSET", "token", 1, "gold", 1})

	// The second scan is the comparison's.
	runImport(t, cluster, interruptedAt(t, source, "SCAN", 2, change("DEL", "token")), false, "EXTRA 1 key", "FLUSHALL")
	runImport(t, cluster, direct, false, "EXTRA 1 key", "FLUSHALL")
	runImport(t, cluster, append(direct, "--replace"), false, "EXTRA 1 key", "FLUSHALL")
	runImport(t, cluster, append(direct, "--verify-only"), false, "EXTRA 1 key")

	// The search for extra keys begins once every key has been compared.
	sample.Do(t, c, "DEL", "token")
	sample.Do(t, c, "DEL", "gold")
	runImport(t, cluster, interruptedAt(t, source, "EXISTS", 1, change("INCR", "gold")), false, "is being written to")

	sample.Do(t, c, "RENAME", "gold", "{gold} of Tallow's own")
	runImport(t, cluster, direct, true, "EXTRA 1 key")
}

func TestImportFromAReplicaThatHearsItsPrimary(t *testing.T) {
	t.Parallel()
	port := testcluster.Ports(t, 2)
	primary := startValkey(t, port, redis.Options{}, "--repl-diskless-sync-delay", "0", "--repl-ping-replica-period", "1")
	do(t, primary, client.Command{"SET", "gold", "old"})
	link := startRelay(t, primary.Options().Addr, func([]byte) {})
	_, linkPort, _ := net.SplitHostPort(link.address)
	replica := startValkey(t, port+1, redis.Options{}, "--replicaof", "127.0.0.1", linkPort)
	testcluster.Eventually(t, func() error {
		if info := replica.Info(t.Context()).Val(); !strings.Contains(info, "master_link_status:up") {
			return errors.New(info)
		}
		return nil
	})
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 2})
	flags := []string{"--from", replica.Options().Addr}
	runImport(t, cluster, flags, true, "verified 1 key")

	link.muted.Store(true)
	do(t, primary, client.Command{"SET", "gold", "new"})
	runImport(t, cluster, flags, false, "has heard nothing from its primary")

	do(t, replica, client.Command{"REPLICAOF", "127.0.0.1", testcluster.Ports(t, 1)})
	runImport(t, cluster, flags, false, "link to its primary is down")
}

func TestImportCopiesFreezesAndRespectsThem(t *testing.T) {
	t.Parallel()
	source := testcluster.Start(t, testcluster.Options{Partitions: 2, Gateway: true})
	keys := sample.Keys(5, "", 3, 3000)
	for i := range keys {
		keys[i].Frozen = i%2 == 0
	}
	sample.Write(t, sample.Connect(t, source), keys)
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 2})
	c := sample.Connect(t, cluster)
	flags := []string{"--from", source.Gateway.Addr}
	runImport(t, cluster, flags, true)
	sample.Check(t, c, keys)

	sample.Do(t, c, "THAW", keys[0].Name)
	sample.Do(t, c, "FREEZE", keys[1].Name)
	runImport(t, cluster, append(flags, "--verify-only"), false, "DIFFERENT 2 keys")
	runImport(t, cluster, append(flags, "--replace"), false, "copied 1 key", "KEPT 1 key")
	keys[1].Frozen = true
	sample.Check(t, c, keys)
}

func TestImportOfLargeValuesIntoSmallNodes(t *testing.T) {
	t.Parallel()
	source := startValkey(t, testcluster.Ports(t, 1), redis.Options{})
	value := func(i, bytes int) string { return strings.Repeat(fmt.Sprintf("%08d", i), bytes/8) }
	const saves = 40
	for i := range saves {
		do(t, source, client.Command{"SET", "save:" + strconv.Itoa(i), value(i, 1<<20+8*i)}, client.Command{"HSET", "replays", i, value(i, 1<<20)})
	}
	do(t, source, client.Command{"SETRANGE", "too long", 32 << 20, "x"})
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1, Env: []string{"TALLOW_MEMORY=128MiB"}})
	flags := []string{"--from", source.Options().Addr, "--allow-partial"}
	runImport(t, cluster, flags, true, "copied 41 keys", "verified 41 keys", "SKIPPED 1 key")
	if save, _ := sample.Do(t, sample.Connect(t, cluster), "GET", "save:7").Text(); save != value(7, 1<<20+56) {
		t.Errorf("a save has %d bytes, and starts with %.20q", len(save), save)
	}
}

func TestKeyThatChangesBetweenItsPagesDoesNotArriveInPart(t *testing.T) {
	t.Parallel()
	source := startValkey(t, testcluster.Ports(t, 1), redis.Options{})
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1})
	c := sample.Connect(t, cluster)
	fill := func(command string) client.Command {
		fill := client.Command{command, "large"}
		for i := range 20_000 {
			fill = append(fill, i, i)
		}
		return fill
	}
	for read, test := range map[string]struct{ fill, change client.Command }{
		"ZSCAN":    {fill("ZADD"), client.Command{"DEL", "large"}},
		"LRANGE":   {fill("RPUSH"), client.Command{"DEL", "large"}},
		"GETRANGE": {client.Command{"SET", "large", strings.Repeat("a", 1<<20)}, client.Command{"SET", "large", strings.Repeat("b", 1<<20)}},
	} {
		do(t, source, client.Command{"DEL", "large"}, test.fill)
		flags := interruptedAt(t, source, read, 3, func() error { return source.Do(t.Context(), test.change...).Err() })
		runImport(t, cluster, flags, read != "GETRANGE", "copied 0 keys")
		sample.Check(t, c, nil)
	}
}

func TestWritesToTheSourceAreNotExcused(t *testing.T) {
	t.Parallel()
	source := startValkey(t, testcluster.Ports(t, 1), redis.Options{})
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1})
	do(t, source, client.Command{"SET", "gold", 1})
	write := func() error { return source.Incr(t.Context(), "gold").Err() }
	writeAndSave := func() error { return errors.Join(write(), source.Save(t.Context()).Err()) }
	runImport(t, cluster, interruptedAt(t, source, "EXISTS", 1, writeAndSave), false, "DIFFERENT 1 key")

	do(t, source, client.Command{"SET", "elsewhere", 1}, client.Command{"MOVE", "elsewhere", 5})
	runImport(t, cluster, []string{"--from", source.Options().Addr, "--replace"}, false, "other databases were not imported")
	runImport(t, cluster, append(interruptedAt(t, source, "EXISTS", 1, write), "--allow-partial"), false, "is being written to")
}

// The relay stands for an address that leads to another process after a restart, or behind a balancer.
func TestScanDoesNotGoOnWithAnotherProcess(t *testing.T) {
	t.Parallel()
	port := testcluster.Ports(t, 2)
	servers := []*redis.Client{startValkey(t, port, redis.Options{}), startValkey(t, port+1, redis.Options{})}
	fill := client.Command{"MSET"}
	for i := range 2000 {
		fill = append(fill, i, i)
	}
	for _, server := range servers {
		do(t, server, fill)
	}
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1})
	var scans atomic.Int64
	var r atomic.Pointer[relay]
	r.Store(startRelay(t, servers[0].Options().Addr, func(data []byte) {
		if bytes.Contains(data, []byte("\nscan\r")) && scans.Add(1) == 3 {
			r.Load().server.Store(servers[1].Options().Addr)
			_ = servers[0].ClientKillByFilter(t.Context(), "TYPE", "normal")
		}
	}))
	runImport(t, cluster, []string{"--from", r.Load().address}, false, "it has restarted")
}

func TestSlotThatMovesToANewMasterIsNotMissed(t *testing.T) {
	t.Parallel()
	// The second master has no slots, so the import does not know of it.
	masters := startValkeyCluster(t, 2, 1)
	do(t, masters[0], client.Command{"SET", "gold", 1})
	slot, heir := int(clustermap.SlotOf("late")), masters[1].ClusterMyID(t.Context()).Val()
	testcluster.Eventually(t, func() error {
		if nodes := masters[0].ClusterNodes(t.Context()).Val(); !strings.Contains(nodes, heir) {
			return errors.New(nodes)
		}
		return nil
	})
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1})
	var once sync.Once
	_, err := importer.Run(t.Context(), importer.Options{
		From: importer.Address{HostPort: masters[0].Options().Addr}, Target: sample.Connect(t, cluster),
		Progress: func(string) {
			once.Do(func() {
				give := client.Command{"CLUSTER", "SETSLOT", slot, "NODE", heir}
				do(t, masters[1], give, client.Command{"SET", "late", 1})
				do(t, masters[0], give)
			})
		},
	})
	if err == nil || !strings.Contains(err.Error(), "changed their master") {
		t.Errorf("the import got %v", err)
	}
}

func TestLargeMemberOnALaterPageIsSkipped(t *testing.T) {
	t.Parallel()
	source := startValkey(t, testcluster.Ports(t, 1), redis.Options{})
	// Each has its large member on another page, and most likely not on the first.
	for set := range 5 {
		add := client.Command{"SADD", set, fmt.Sprint(set, strings.Repeat("m", 300_000))}
		for i := range 30_000 {
			add = append(add, fmt.Sprint("m", i))
		}
		do(t, source, add)
	}
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1})
	runImport(t, cluster, []string{"--from", source.Options().Addr, "--allow-partial"}, true, "SKIPPED 5 keys")
}

func TestReplicaThatLagsDoesNotPass(t *testing.T) {
	t.Parallel()
	port := testcluster.Ports(t, 2)
	primary := startValkey(t, port, redis.Options{}, "--repl-diskless-sync-delay", "0", "--repl-ping-replica-period", "1")
	do(t, primary, client.Command{"SET", "gold", "old"})
	// Once it lags, the link passes on only pings, until somebody asks the primary how far it is.
	var lags, asked atomic.Bool
	link := startRelay(t, primary.Options().Addr, func(data []byte) {
		if lags.Load() && bytes.Contains(data, []byte("\ninfo\r")) {
			asked.Store(true)
		}
	})
	const ping = "*1\r\n$4\r\nping\r\n"
	link.edit.Store(func(data []byte, to io.Writer) {
		for lags.Load() && !asked.Load() && bytes.Contains(data, []byte("gold")) && t.Context().Err() == nil {
			_, _ = io.WriteString(to, ping)
			time.Sleep(time.Second)
		}
	})
	_, linkPort, _ := net.SplitHostPort(link.address)
	replica := startValkey(t, port+1, redis.Options{}, "--replicaof", "127.0.0.1", linkPort)
	testcluster.Eventually(t, func() error { return replica.Get(t.Context(), "gold").Err() })
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1})
	lags.Store(true)
	do(t, primary, client.Command{"SET", "gold", strings.Repeat("new", 4000)})
	runImport(t, cluster, []string{"--from", replica.Options().Addr}, false)
}

func TestExpiryAtAReplicasPrimaryIsNoWrite(t *testing.T) {
	t.Parallel()
	port := testcluster.Ports(t, 2)
	primary := startValkey(t, port, redis.Options{}, "--repl-diskless-sync-delay", "0", "--repl-ping-replica-period", "1", "--enable-debug-command", "local")
	replica := startValkey(t, port+1, redis.Options{}, "--replicaof", "127.0.0.1", strconv.Itoa(port))
	do(t, primary, client.Command{"SET", "gold", 1})
	do(t, primary, client.Command{"DEBUG", "SET-ACTIVE-EXPIRE", 0})
	do(t, primary, client.Command{"SET", "session", 1, "PX", 1})
	testcluster.Eventually(t, func() error {
		if info := replica.Info(t.Context()).Val(); !strings.Contains(info, "master_link_status:up") || !strings.Contains(info, "keys=2") {
			return errors.New(info)
		}
		return nil
	})
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 2})
	expire := func() error { return primary.Exists(t.Context(), "session").Err() }
	runImport(t, cluster, interruptedAt(t, replica, "EXISTS", 1, expire), true, "verified 1 key")
}

func TestImportOfTheLongestElementsIntoASmallNode(t *testing.T) {
	t.Parallel()
	source, long := startValkey(t, testcluster.Ports(t, 1), redis.Options{}), strings.Repeat("x", 30<<20)
	do(t, source, client.Command{"HSET", "hash", "a", 1, "long", long, "z", 2})
	do(t, source, client.Command{"RPUSH", "list", "a", long, "z"})
	do(t, source, client.Command{"HSET", "alone", "long", long})
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 2, Env: []string{"TALLOW_MEMORY=512MiB"}})
	runImport(t, cluster, []string{"--from", source.Options().Addr}, true, "verified 3 keys")
}
