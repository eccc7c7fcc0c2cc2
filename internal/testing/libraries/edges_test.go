package libraries

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"net"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/adapters/goredis"
	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/repl/peer"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/tools/admin"
)

const hotKey = "{event}board"

// openEdges returns all of the hot key's edges. One that rests comes last, since it may open at any time.
func openEdges(t *testing.T, cluster *testcluster.Cluster) []*testcluster.Process {
	t.Helper()
	return slices.Concat(awaitEdges(t, cluster))
}

// awaitEdges waits until the hot key has all its edges, and they are open, or rest, as one may on a crowded machine.
func awaitEdges(t *testing.T, cluster *testcluster.Cluster) (edges, resting []*testcluster.Process) {
	t.Helper()
	testcluster.Eventually(t, func() error {
		var status admin.Status
		if _, err := cluster.Status(&status); err != nil || len(status.HotSlots) != 1 {
			return fmt.Errorf("the hot slots are %v: %w", status.HotSlots, err)
		}
		edges, resting = nil, nil
		for _, edge := range status.HotSlots[0].Edges {
			if edge.State == "open" && cluster.Node(edge.Node).Running() {
				edges = append(edges, cluster.Node(edge.Node))
			} else if edge.State == "resting" {
				resting = append(resting, cluster.Node(edge.Node))
			}
		}
		if len(edges) == 0 || len(edges)+len(resting) != status.HotSlots[0].Wanted {
			return errors.New(status.HotSlots[0].Summary())
		}
		return nil
	})
	return edges, resting
}

// The edges reach the primary by tickets, so neither TLS nor the loss of the default user may keep them out.
func TestEverythingOnAHotSlotWorksAtAnEdge(t *testing.T) {
	t.Parallel()
	certificate := testcluster.NewCertificate(t)
	authority, err := peer.LoadAuthority(certificate.CA)
	if err != nil {
		t.Fatal(err)
	}
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 4, Env: []string{"TALLOW_TLS_CERT=" + certificate.Cert, "TALLOW_TLS_KEY=" + certificate.Key}})
	logIn := func(node *testcluster.Process, user string, protocol int) *redis.Client {
		options := &redis.Options{Addr: node.Addr, Protocol: protocol, PoolSize: 1, MaxRetries: -1, ReadTimeout: testcluster.Patience, TLSConfig: &tls.Config{RootCAs: authority}}
		if user != "" {
			options.Username, options.Password = user, "secret"
		}
		c := redis.NewClient(options)
		t.Cleanup(func() { _ = c.Close() })
		return c
	}
	first := logIn(cluster.Nodes[0], "", 2)
	expect(t, first, "OK", "ACL", "SETUSER", "owner", "on", ">secret", "~*", "&*", "+@all")
	expect(t, first, "OK", "ACL", "SETUSER", "reader", "on", ">secret", "%R~{event}*", "+@all")
	expect(t, logIn(cluster.Nodes[0], "owner", 2), "OK", "ACL", "SETUSER", "default", "off")
	cluster.MustRun("hot", hotKey, "--edges", "1")
	edge := openEdges(t, cluster)[0]
	c, ctx := logIn(edge, "owner", 2), t.Context()

	expect(t, c, "5", "ONCE", client.NewRequestID(time.Now(), "a"), "ZINCRBY", hotKey, 5, "ann")
	expect(t, c, "[[ann 5]]", "EVAL", "return {redis.call('ZRANGE', KEYS[1], 0, -1, 'WITHSCORES')}", 1, hotKey)
	expect(t, logIn(edge, "owner", 3), "[[ann 5]]", "ZRANGE", hotKey, 0, -1, "WITHSCORES")
	expect(t, c, "OK", "MSET", "{event}a", 1, "{event}b", 2)
	expect(t, c, "CROSSSLOT", "MGET", "{event}a", "other")
	expect(t, logIn(edge, "(edge)", 2), "WRONGPASS", "PING")

	const script = "return redis.call('INCR', KEYS[1])"
	digest := redis.NewScript(script).Hash()
	expect(t, c, digest, "SCRIPT", "LOAD", script)
	expect(t, c, "2", "EVALSHA", digest, 1, "{event}a")
	expect(t, c, "lib", "FUNCTION", "LOAD", "#!lua name=lib\nredis.register_function('bump', function(keys) return redis.call('INCR', keys[1]) end)")
	expect(t, c, "3", "FCALL", "bump", 1, "{event}a")
	expect(t, c, "3", "EVAL", "return redis.call('GET', '{event}a')", 0)

	other := logIn(edge, "owner", 2)
	for _, spoiled := range []bool{true, false} {
		testcluster.Eventually(t, func() error {
			expect(t, c, "OK", "SET", "{event}b", 10)
			var results []redis.Cmder
			err := c.Watch(ctx, func(tx *redis.Tx) (err error) {
				if spoiled {
					expect(t, other, "OK", "SET", "{event}b", 20)
				}
				results, err = tx.TxPipelined(ctx, func(p redis.Pipeliner) error {
					return errors.Join(p.EvalSha(ctx, digest, []string{"{event}b"}).Err(), p.FCall(ctx, "bump", []string{"{event}b"}).Err())
				})
				return err
			}, "{event}b")
			if isConflict := errors.Is(err, redis.TxFailedErr); err != nil && !isConflict {
				return err
			} else if isConflict != spoiled || !spoiled && results[1].(*redis.Cmd).Val() != int64(12) {
				t.Fatalf("a block that is spoiled (%t) gave %v, %v", spoiled, results, err)
			}
			return nil
		})
	}

	var waiting sync.WaitGroup
	waiting.Go(func() { expect(t, other, "[{event}jobs job]", "BLPOP", "{event}jobs", 0) })
	testcluster.Eventually(t, func() error {
		if info := c.Info(ctx, "clients").Val(); !strings.Contains(info, "blocked_clients:1") {
			return errors.New(info)
		}
		return nil
	})
	expect(t, c, "2", "RPUSH", "{event}jobs", "job", "next")
	waiting.Wait()
	expect(t, c, "next", "LPOP", "{event}jobs")

	subscription := other.SSubscribe(ctx, "{event}news")
	defer subscription.Close()
	if _, err := subscription.Receive(ctx); err != nil {
		t.Fatal(err)
	}
	expect(t, c, "1", "SPUBLISH", "{event}news", "hello")
	if message, err := subscription.ReceiveMessage(ctx); err != nil || message.Payload != "hello" {
		t.Errorf("the subscriber got %v, %v", message, err)
	}

	reader := logIn(edge, "reader", 2)
	expect(t, reader, "0", "ZRANK", hotKey, "ann")
	expect(t, reader, "NOPERM", "ZINCRBY", hotKey, 1, "ann")
	if err := reader.EvalSha(ctx, digest, []string{"{event}a"}).Err(); err == nil {
		t.Error("a reader has written through a script")
	}

	// A long reply comes from the primary in pieces. The Go client's own connection to the edge carries it whole.
	own, err := client.Dial(ctx, client.Options{Seeds: cluster.Seeds(), User: "owner", Password: "secret", TLS: &tls.Config{RootCAs: authority}, Timeout: testcluster.Patience})
	if err != nil {
		t.Fatal(err)
	}
	defer own.Close()
	const elements = 3000
	for range elements / 100 {
		if _, err := own.Do(ctx, "RPUSH", "{event}long", slices.Repeat([]string{strings.Repeat("x", 1000)}, 100)); err != nil {
			t.Fatal(err)
		}
	}
	testcluster.Eventually(t, func() error {
		before := callsAt(t, c, "lrange")
		if reply, err := own.Do(ctx, "LRANGE", "{event}long", 0, -1); err != nil || reply.Len() != elements {
			t.Fatalf("the Go client got %d elements: %v", reply.Len(), err)
		}
		if callsAt(t, c, "lrange") == before {
			return errors.New("the Go client does not use the edge")
		}
		all, err := c.LRange(ctx, "{event}long", 0, -1).Result()
		if err == nil && len(all) != elements {
			t.Fatalf("go-redis got %d elements", len(all))
		}
		return err
	})

	// A screen's three reads are one run of the Go client's, and the copy answers them all.
	testcluster.Eventually(t, func() error {
		before := figureAt(t, c, "copies", "copy_reads:")
		screen := []client.Command{{"ZREVRANK", hotKey, "ann"}, {"ZCARD", hotKey}, {"ZSCORE", hotKey, "ann"}}
		for _, result := range own.Pipeline(ctx, screen...) {
			if result.Err != nil {
				return result.Err
			}
		}
		if copied := figureAt(t, c, "copies", "copy_reads:") - before; copied != 3 {
			return fmt.Errorf("the copy has answered %d reads", copied)
		}
		return nil
	})

	// redis-py would follow a MOVED in the middle of a transaction, and leave its WATCH behind.
	expect(t, c, "OK", "WATCH", hotKey)
	cluster.MustRun("hot", hotKey, "--edges", "0")
	expect(t, c, "5", "ZSCORE", hotKey, "ann")
	expect(t, c, "OK", "MULTI")
	expect(t, c, "QUEUED", "ZCARD", hotKey)
	expect(t, c, "[1]", "EXEC")
	if cluster.Primary(hotKey) != edge {
		expect(t, c, "MOVED", "ZCARD", hotKey)
	}
}

// An adapter sends each partition's share of a walk to the node of its first slot.
func TestAdapterWalksAPartitionWhoseFirstSlotHasEdges(t *testing.T) {
	t.Parallel()
	const key = "{4129}board"
	cluster, ctx := testcluster.Start(t, testcluster.Options{Nodes: 4, Partitions: 4}), t.Context()
	if first, _ := clustermap.PartitionID(1).Slots(4); first != clustermap.SlotOf(key) {
		t.Fatalf("the key's slot is not %d", first)
	}
	cluster.MustRun("hot", key, "--edges", "1")
	edge := plain(t, openEdges(t, cluster)[0])
	c := goredis.Adapt(redis.NewClusterClient(&redis.ClusterOptions{Addrs: cluster.Seeds()}))
	defer c.Close()
	expect(t, c, "1", "ZADD", key, 1, "ann")
	expect(t, edge, "1", "TALLOW", "PARTITION", 1, "DBSIZE")
	expect(t, c, "1", "DBSIZE")
	expect(t, c, "["+key+"]", "KEYS", "*")
	expect(t, c, key, "RANDOMKEY")
	expect(t, c, "OK", "FLUSHALL")
	expect(t, c, "0", "EXISTS", key)

	expect(t, edge, "OK", "ACL", "SETUSER", "reader", "on", ">secret", "~*", "+get")
	reader := edge.Conn()
	defer reader.Close()
	if err := reader.AuthACL(ctx, "reader", "secret").Err(); err != nil {
		t.Fatal(err)
	}
	for _, walk := range []string{"DBSIZE", "FLUSHALL"} {
		if err := reader.Do(ctx, "TALLOW", "PARTITION", 1, walk).Err(); !redis.HasErrorPrefix(err, "NOPERM") {
			t.Errorf("%s by a user who may not run it gave %v", walk, err)
		}
	}
}

// figureAt returns the number behind a label in INFO, or zero if there is none.
func figureAt(t *testing.T, node *redis.Client, section, label string) (figure int) {
	_, rest, _ := strings.Cut(node.Info(t.Context(), section).Val(), "\n"+label)
	_, _ = fmt.Sscanf(rest, "%d", &figure)
	return figure
}

func callsAt(t *testing.T, node *redis.Client, name string) int {
	return figureAt(t, node, "commandstats", "cmdstat_"+name+":calls=")
}

// masterOf returns the address that a connection is shown for the hot slot, and checks that the three ways to ask agree.
func masterOf(ctx context.Context, conn *redis.Conn) (address string, err error) {
	slot := int(clustermap.SlotOf(hotKey))
	ranges, err := conn.ClusterSlots(ctx).Result() //nolint:staticcheck // Most clients still ask this way.
	shards, shardsErr := conn.ClusterShards(ctx).Result()
	nodes, nodesErr := conn.ClusterNodes(ctx).Result()
	if err = errors.Join(err, shardsErr, nodesErr); err != nil {
		return "", err
	}
	address = ranges[slices.IndexFunc(ranges, func(r redis.ClusterSlot) bool { return r.End >= slot })].Nodes[0].Addr
	for _, shard := range shards {
		has := slices.ContainsFunc(shard.Slots, func(r redis.SlotRange) bool { return int(r.Start) <= slot && slot <= int(r.End) })
		if has && fmt.Sprint(shard.Nodes[0].IP, ":", shard.Nodes[0].Port) != address {
			return "", fmt.Errorf("CLUSTER SLOTS names %s, and CLUSTER SHARDS %v", address, shard.Nodes[0])
		}
	}
	for line := range strings.Lines(nodes) {
		has := slices.ContainsFunc(strings.Fields(line), func(field string) bool {
			var first, last int
			_, err := fmt.Sscanf(field, "%d-%d", &first, &last)
			return err == nil && first <= slot && slot <= last
		})
		if has && !strings.Contains(line, address+"@") {
			return "", fmt.Errorf("CLUSTER SLOTS names %s, and CLUSTER NODES %s", address, line)
		}
	}
	return address, nil
}

// fromHost returns a connection from one of the machine's loopback addresses.
func fromHost(t *testing.T, host byte, node *testcluster.Process) *redis.Conn {
	dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 1, host)}}
	c := redis.NewClient(&redis.Options{Addr: node.Addr, MaxRetries: -1, ReadTimeout: testcluster.Patience, Dialer: dialer.DialContext})
	t.Cleanup(func() { _ = c.Close() })
	return c.Conn()
}

// edgeOfHost requires that all nodes show a host one table, and send it to the edge in that.
func edgeOfHost(t *testing.T, cluster *testcluster.Cluster, host byte) (edge string, err error) {
	tables := map[string]bool{}
	for _, node := range cluster.Nodes {
		conn := fromHost(t, host, node)
		tables[fmt.Sprint(conn.Do(t.Context(), "CLUSTER", "SLOTS").Val())] = true
		if edge, err = masterOf(t.Context(), conn); err != nil || len(tables) > 1 {
			return "", fmt.Errorf("host %d is shown %v (%w)", host, tables, err)
		}
		if moved := conn.ZCard(t.Context(), hotKey).Err(); (moved == nil) != (node.Addr == edge) || moved != nil && !strings.HasSuffix(moved.Error(), " "+edge) {
			return "", fmt.Errorf("%s shows %s, and a command there gets %w", node.Addr, edge, moved)
		}
	}
	return edge, nil
}

func TestAllNodesShowAHostOneEdgeAndHostsUseThemAll(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has many loopback addresses")
	}
	const hosts = 16 // every set of three of the nodes gets some on each edge
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 4})
	if _, err := cluster.Run("hot", hotKey, "--edges", "4"); err == nil || !strings.Contains(err.Error(), "start more nodes") {
		t.Errorf("more edges than nodes gave %v", err)
	}
	cluster.MustRun("hot", hotKey, "--edges", "1")
	var early []*redis.Conn
	only := openEdges(t, cluster)[0]
	for host := range byte(hosts) {
		conn := fromHost(t, host+1, only)
		_ = conn.ZCard(t.Context(), hotKey).Err() // which gives the connection an edge to keep
		early = append(early, conn)
	}
	cluster.MustRun("hot", hotKey, "--edges", "3")
	testcluster.Eventually(t, func() error {
		if !slices.ContainsFunc(early, func(conn *redis.Conn) bool {
			// Another caller's WATCH may be on its way already, and must not stay behind.
			return redis.HasErrorPrefix(conn.ZCard(t.Context(), hotKey).Err(), "MOVED") &&
				redis.HasErrorPrefix(conn.Do(t.Context(), "WATCH", hotKey).Err(), "MOVED")
		}) {
			return errors.New("no client of the only edge is sent to those that have opened since, with its next WATCH")
		}
		return nil
	})
	// A starved node may lose its place or rest meanwhile, so the count is made again until one meets no change.
	testcluster.Eventually(t, func() error {
		used, wanted := map[string]bool{}, map[string]bool{}
		open, _ := awaitEdges(t, cluster)
		for _, edge := range open {
			wanted[edge.Addr] = true
		}
		for host := range byte(hosts) {
			edge, err := edgeOfHost(t, cluster, host+1)
			if used[edge] = true; err != nil {
				return err
			}
		}
		if len(used) < 2 || !maps.Equal(used, wanted) {
			return fmt.Errorf("the hosts use the edges %v, of %v", used, wanted)
		}
		return nil
	})
	if top := cluster.MustRun("top", "--count", "1"); !strings.Contains(string(top), "PULLS FROM") {
		t.Errorf("top shows no edges:\n%s", top)
	}
}

// goRedisScorer does what the programs edges.py and edges.mjs do.
func goRedisScorer(t *testing.T, cluster *testcluster.Cluster) carrier {
	c, arrived := redis.NewClusterClient(&redis.ClusterOptions{Addrs: cluster.Seeds()}), make(chan string, 1)
	t.Cleanup(func() { _ = c.Close() })
	return carrier{arrived: arrived, send: func(name string) {
		testcluster.Eventually(t, func() error {
			found, mu := map[string]bool{}, sync.Mutex{}
			if name != "walk" {
				return errors.Join(c.ZAdd(t.Context(), hotKey, redis.Z{Member: name, Score: 1}).Err(), c.ZScore(t.Context(), hotKey, name).Err())
			}
			err := c.ForEachMaster(t.Context(), func(ctx context.Context, node *redis.Client) error {
				keys := node.Scan(ctx, 0, "", 1000).Iterator()
				for key := range keys.Vals(ctx) {
					mu.Lock()
					found[key] = true
					mu.Unlock()
				}
				return keys.Err()
			})
			count, countErr := c.DBSize(t.Context()).Result()
			if countErr == nil && err == nil && int(count) != len(found) {
				t.Errorf("DBSIZE counts %d keys, and SCAN %d", count, len(found))
			}
			if err == nil {
				name = fmt.Sprint(len(found))
			}
			return err
		})
		arrived <- name
	}}
}

func TestStockLibrariesThroughTheDeathOfTheirEdge(t *testing.T) {
	t.Parallel()
	// Each node leads one partition at most, so the primary is left with no other, and some edge has none.
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 5, Partitions: 2})
	own := dial(t, cluster)
	for i := range walkedKeys - 1 {
		if _, err := own.Do(t.Context(), "SET", fmt.Sprint([]string{"key", "{event}"}[i%2], i), i); err != nil {
			t.Fatal(err)
		}
	}
	host, port, _ := net.SplitHostPort(cluster.Primary(hotKey).Addr)
	libraries := map[string]carrier{
		"go-redis":   goRedisScorer(t, cluster),
		"redis-py":   startProgram(t, []string{"python3", "-c", "import redis"}, "edges.py", host, port),
		"ioredis":    startProgram(t, hasNodeLibraries, "edges.mjs", "ioredis", host, port),
		"node-redis": startProgram(t, hasNodeLibraries, "edges.mjs", "node-redis", host, port),
	}
	tell := func(library, line, want string) {
		t.Helper()
		libraries[library].send(line)
		select {
		case got := <-libraries[library].arrived:
			if got != want {
				t.Fatalf("%s answers %q with %q, want %q", library, line, got, want)
			}
		case <-time.After(testcluster.Patience):
			t.Fatalf("%s does not answer %q", library, line)
		}
	}
	members := 0
	scoreAtEdges := func(edges ...*testcluster.Process) {
		t.Helper()
		for library := range libraries {
			testcluster.Eventually(t, func() error {
				count := func() (calls int) {
					for _, edge := range edges {
						calls += callsAt(t, plain(t, edge), "zadd")
					}
					return calls
				}
				before := count()
				members++
				if tell(library, fmt.Sprint("m", members), fmt.Sprint("m", members)); len(edges) > 0 && count() == before {
					return fmt.Errorf("%s does not use an edge", library)
				}
				return nil
			})
			tell(library, "walk", fmt.Sprint(walkedKeys))
		}
	}
	scoreAtEdges()
	cluster.MustRun("hot", hotKey, "--edges", "1")
	edge := openEdges(t, cluster)[0]
	scoreAtEdges(edge)
	cluster.MustRun("hot", hotKey, "--edges", "2")
	edges := openEdges(t, cluster)
	scoreAtEdges(edges...)
	for _, edge := range edges {
		edge.Kill()
	}
	for library := range libraries {
		members++
		tell(library, fmt.Sprint("m", members), fmt.Sprint("m", members))
	}
	if count, err := own.Do(t.Context(), "ZCARD", hotKey); err != nil || count.String() != fmt.Sprint(":", members) {
		t.Errorf("the board has %v members (error: %v), want %d", count, err, members)
	}
}

func TestHotPartitionGoesToOneEdgeAndBackWhenThatDiesWithTheControllers(t *testing.T) {
	t.Parallel()
	const partitions = 16
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 4, Partitions: partitions})
	neighbour := "0"
	for i := 1; clustermap.SlotOf(neighbour).Partition(partitions) != clustermap.SlotOf(hotKey).Partition(partitions); i++ {
		neighbour = strconv.Itoa(i)
	}
	cluster.MustRun("hot", hotKey, "--edges", "1")
	c := redis.NewClusterClient(&redis.ClusterOptions{Addrs: cluster.Seeds()})
	defer c.Close()
	expect(t, c, "1", "ZADD", hotKey, 1, "ann")
	var edge *testcluster.Process
	testcluster.Eventually(t, func() error {
		edge = openEdges(t, cluster)[0]
		c.ReloadState(t.Context())
		for _, key := range []string{hotKey, neighbour} {
			shown, err := c.MasterForKey(t.Context(), key)
			if err != nil || shown.Options().Addr != edge.Addr {
				return fmt.Errorf("%s is shown at %v (%w)", key, shown, err)
			}
			if moved := plain(t, cluster.Primary(key)).Exists(t.Context(), key).Err(); moved == nil || !strings.HasSuffix(moved.Error(), edge.Addr) {
				return fmt.Errorf("the primary of %s gives %w", key, moved)
			}
		}
		return nil
	})

	for _, controller := range cluster.Controllers {
		controller.Kill()
	}
	edge.Kill()
	for _, node := range cluster.Nodes {
		testcluster.Eventually(t, func() error {
			if node == edge {
				return nil
			}
			conn := plain(t, node).Conn()
			defer conn.Close()
			address, err := masterOf(t.Context(), conn)
			if address == edge.Addr {
				return fmt.Errorf("%s shows the dead edge", node.Name)
			}
			return err
		})
	}
	testcluster.Eventually(t, func() error { return c.ZScore(t.Context(), hotKey, "ann").Err() })
}
