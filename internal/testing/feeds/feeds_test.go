package feeds

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/proto/feed"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/tools/admin"
)

var rounds = flag.Int("rounds", 1, "how often TestWalletsAndABoardAreRebuiltFromTheFeed causes each fault")

const players, shards = 40, 2

// A warehouse is rebuilt from the feed alone. It adds up the arguments, and checks each sum against the reply.
type warehouse struct {
	sync.Mutex
	t *testing.T
	// totals has each wallet by its key, and each score by its member.
	totals   map[string]int64
	versions map[string]uint64
	jobs     []string
	// byID counts the records under each request ID.
	byID map[string]int
}

func (w *warehouse) take(r record) {
	w.Lock()
	defer w.Unlock()
	version, _ := strconv.ParseUint(r.version, 10, 64)
	if version < w.versions[r.key] || version == 0 {
		w.t.Errorf("%+v follows version %d", r, w.versions[r.key])
	}
	w.versions[r.key] = version
	w.byID[r.id]++
	var want string
	switch r.op {
	case "incrby", "zincrby":
		amount, _ := strconv.ParseInt(r.args[1], 10, 64)
		name := r.key
		if r.op == "zincrby" {
			name = r.args[2]
		}
		w.totals[name] += amount
		want = fmt.Sprint(w.totals[name])
	case "rpush":
		w.jobs = append(w.jobs, r.args[1])
		want = fmt.Sprint(len(w.jobs))
	case "lpop":
		if len(w.jobs) > 0 {
			want, w.jobs = w.jobs[0], w.jobs[1:]
		}
	}
	if strings.Trim(r.reply, `"`) != want {
		w.t.Errorf("%+v should have the reply %s", r, want)
	}
}

// A game writes in every way that a key can change, and notes how many records each request must leave.
type game struct {
	*rig
	played  atomic.Int64
	mu      sync.Mutex
	records map[string]int
}

const grantLessFee = "redis.call('incrby', KEYS[1], ARGV[1]); return redis.call('incrby', KEYS[1], -1)"

func (g *game) play(ctx context.Context, writer int) {
	random := rand.New(rand.NewPCG(uint64(writer), 0))
	for turn := 0; ctx.Err() == nil; turn++ {
		from, amount := random.IntN(players), 1+random.IntN(9)
		to := (from + 1 + random.IntN(players-1)) % players
		payer, payee := fmt.Sprint("wallet:", from), fmt.Sprint("wallet:", to)
		pay, earn := client.Command{"INCRBY", payer, -amount}, client.Command{"INCRBY", payee, amount}
		score := client.Command{"ZINCRBY", "board", amount, fmt.Sprint("player", to)}
		id := client.NewRequestID(time.Now(), fmt.Sprint(writer, ".", turn))
		once, background := g.client.Once(id), context.WithoutCancel(ctx)
		var records int
		var send func() (client.Reply, error)
		switch random.IntN(7) {
		case 0:
			records, send = 2, func() (client.Reply, error) { return once.Multi(background, pay, earn) }
		case 1:
			records, send = 2, func() (client.Reply, error) { return once.Multi(background, earn, score) }
		case 2:
			records, send = 2, func() (client.Reply, error) { return once.Do(background, "EVAL", grantLessFee, 1, payee, amount) }
		case 3:
			records, send = 0, func() (client.Reply, error) {
				return once.Multi(background, pay, append(client.Command{"IFVERSION", 1}, earn...))
			}
		case 4:
			records, send = 1, func() (client.Reply, error) { return once.Do(background, "RPUSH", "jobs", id) }
		default:
			records, send = 1, func() (client.Reply, error) { return once.Do(background, score...) }
		}
		for range 1 + random.IntN(2) {
			_, err := send()
			for deadline := time.Now().Add(testcluster.Patience); err != nil && !strings.Contains(err.Error(), "CONFLICT"); _, err = send() {
				if time.Now().After(deadline) {
					g.t.Errorf("request %s: %v", id, err)
					return
				}
			}
		}
		g.mu.Lock()
		g.records[id] = records
		g.mu.Unlock()
		g.played.Add(1)
	}
}

// work takes jobs by provisional pops, and hangs up on some.
func (g *game) work(ctx context.Context) {
	for ctx.Err() == nil {
		worker := connect(g.t, g.Gateway.Addr)
		for range 5 {
			worker.do("LPOP jobs")
		}
		_ = worker.send("LPOP", "jobs").Close()
		time.Sleep(10 * time.Millisecond)
	}
}

func (g *game) awaitPlay() {
	goal := g.played.Load() + 300
	testcluster.Eventually(g.t, func() error {
		if left := goal - g.played.Load(); left > 0 {
			return fmt.Errorf("%d requests are yet to be answered", left)
		}
		return nil
	})
}

// strike kills, pauses and moves the primary of a key.
func (g *game) strike(key string) {
	victim := g.Primary(key)
	victim.Kill()
	g.awaitPlay()
	victim.Start()
	g.WaitHealthy()
	victim = g.Primary(key)
	victim.Pause()
	g.Primary(key, victim)
	victim.Resume()
	g.WaitHealthy()
	holders := g.Locate(key)
	for _, node := range g.Nodes {
		if !strings.Contains(fmt.Sprint(holders.Primary, holders.Backups), node.Name) {
			g.MustRun("move", "--key", key, "--to", node.Name)
			break
		}
	}
	g.awaitPlay()
}

func TestWalletsAndABoardAreRebuiltFromTheFeed(t *testing.T) {
	g := &game{rig: start(t, testcluster.Options{Nodes: 4, Gateway: true}), records: map[string]int{}}
	g.MustRun("feed", "create", "game", "--match", "wallet:*", "--match", "board", "--match", "jobs", "--shards", fmt.Sprint(shards))
	w := &warehouse{t: t, totals: map[string]int64{}, versions: map[string]uint64{}, byID: map[string]int{}}
	var readers, writers sync.WaitGroup
	reading, stopReading := context.WithCancel(t.Context())
	defer func() { stopReading(); readers.Wait() }()
	for shard := range shards {
		count := 0
		readers.Go(func() {
			g.follow(reading, feed.StreamKey("game", shard), "0", func(r record) bool {
				if count++; !strings.HasSuffix(r.entry, fmt.Sprint("-", count)) {
					t.Errorf("record %d is %+v", count, r)
				}
				w.take(r)
				return !t.Failed()
			})
		})
	}
	playing, stopPlaying := context.WithCancel(t.Context())
	defer func() { stopPlaying(); writers.Wait() }()
	for writer := range 8 {
		writers.Go(func() { g.play(playing, writer) })
	}
	writers.Go(func() { g.work(playing) })
	g.awaitPlay()
	for range *rounds {
		g.strike("board")
		g.strike(feed.StreamKey("game", 0))
	}
	stopPlaying()
	writers.Wait()

	testcluster.Eventually(t, func() error {
		if t.Failed() {
			t.FailNow()
		}
		return g.compare(w)
	})
	t.Logf("%d requests", len(g.records))
}

func (g *game) compare(w *warehouse) error {
	totals := map[string]int64{}
	for player := range players {
		wallet, member := fmt.Sprint("wallet:", player), fmt.Sprint("player", player)
		for name, read := range map[string]string{wallet: "GET " + wallet, member: "ZSCORE board " + member} {
			if total, err := strconv.ParseInt(g.do(read).Text(), 10, 64); err == nil {
				totals[name] = total
			}
		}
	}
	jobs, version := g.do("LLEN jobs").Int, g.do("VERSION board").Int
	w.Lock()
	defer w.Unlock()
	if !maps.Equal(w.totals, totals) || len(w.jobs) != int(jobs) || w.versions["board"] != uint64(version) {
		return fmt.Errorf("the feed gives %d jobs, version %d and\n%v\nThe cluster has %d, %d and\n%v", len(w.jobs), w.versions["board"], w.totals, jobs, version, totals)
	}
	for id, want := range g.records {
		if w.byID[id] != want {
			return fmt.Errorf("request %s has left %d records, want %d", id, w.byID[id], want)
		}
	}
	return nil
}

func TestReaderIsToldOfEveryGap(t *testing.T) {
	const stream = "tallow-feed:{orders.0}"
	r := start(t, testcluster.Options{})
	create := []string{"feed", "create", "orders", "--match", "order:*", "--max-bytes", "1MiB"}
	r.MustRun(create...)
	cursor, orders := "0", 0
	// expectGap places an order, and reads up to that.
	expectGap := func(cause string) {
		t.Helper()
		orders++
		r.do(fmt.Sprint("SET order:", orders, " placed"))
		var causes []string
		ctx := patiently(t)
		cursor = r.follow(ctx, stream, cursor, func(record record) bool {
			if record.op == "gap" {
				causes = append(causes, record.args...)
			}
			return record.key != fmt.Sprint("order:", orders)
		})
		if ctx.Err() != nil || (cause == "") != (causes == nil) || cause != "" && causes[0] != cause {
			t.Fatalf("the reader met the gaps %q, want %q; %v", causes, cause, ctx.Err())
		}
	}
	expectGap("")
	for range 15 {
		r.do("SET order:large " + strings.Repeat("x", 100_000))
	}
	testcluster.Eventually(t, func() error {
		if oldest := r.do("XRANGE " + stream + " - + COUNT 1"); oldest.Elements[0].Elements[0].Text() == cursor || !strings.Contains(oldest.String(), "trimmed") {
			return fmt.Errorf("the oldest record is %.100v", oldest)
		}
		return nil
	})
	expectGap("trimmed")

	backup := filepath.Join(t.TempDir(), "backup")
	r.MustRun("backup", backup)
	expectGap("")
	if err := r.client.FlushAll(t.Context()); err != nil {
		t.Fatal(err)
	}
	expectGap("reset")
	r.MustRun("feed", "delete", "orders")
	if r.do("EXISTS "+stream).Int != 0 {
		t.Fatal("the stream has outlasted its feed")
	}
	r.MustRun(create...)
	expectGap("reset")

	if err := r.client.FlushAll(t.Context()); err != nil {
		t.Fatal(err)
	}
	expectGap("reset")
	r.do(fmt.Sprint("DEL order:", orders))
	r.MustRun("restore", backup)
	r.WaitHealthy()
	expectGap("reset")

	var status admin.Status
	testcluster.Eventually(t, func() error {
		if _, err := r.Status(&status); err != nil || len(status.Feeds) != 1 || status.Feeds[0].Gaps < 3 {
			return fmt.Errorf("the status has the feeds %+v, and %w", status.Feeds, err)
		}
		return nil
	})
}

func TestGroupsReadOnlyTheFeedsThatTheirUsersMay(t *testing.T) {
	r := start(t, testcluster.Options{})
	r.MustRun("feed", "create", "orders", "--match", "order:*")
	r.MustRun("feed", "create", "all", "--match", "*")
	if output, err := r.Run("feed", "create", "all", "--match", "other"); err == nil {
		t.Fatalf("a second definition was taken: %s", output)
	}
	gateway := r.AddGateway()
	connect(t, gateway.Addr).expect("ACL SETUSER clerk on >secret ~tallow-feed:{orders.* +@stream", "+OK")
	clerk := connect(t, gateway.Addr)
	clerk.expect("AUTH clerk secret", "+OK")
	clerk.expect("XREAD STREAMS tallow-feed:{all.0} 0", "-NOPERM")
	clerk.expect("XADD tallow-feed:{orders.0} * op forged", "belongs to a feed")
	r.do("XGROUP CREATE tallow-feed:{orders.0} clerks $")
	clerk.send(strings.Fields("XREADGROUP GROUP clerks ann BLOCK 0 STREAMS tallow-feed:{orders.0} >")...)
	r.do("SET secret 1")
	r.do("HSET order:1 item sword")
	records := recordsIn(clerk.read())
	if len(records) != 1 || fmt.Sprint(records[0].op, records[0].args, records[0].reply) != "hset[order:1 item sword]1" {
		t.Fatalf("the clerk has read %+v", records)
	}
	if acknowledged := r.do("XACK tallow-feed:{orders.0} clerks " + records[0].entry).Int; acknowledged != 1 {
		t.Fatalf("%d records were pending", acknowledged)
	}
}

func TestToolsPassOverTheStreamsOfFeeds(t *testing.T) {
	r := start(t, testcluster.Options{})
	port := strconv.Itoa(testcluster.Ports(t, 1))
	testcluster.Valkey(t, "--bind", "127.0.0.1", "--port", port)
	valkey := "127.0.0.1:" + port
	r.MustRun("feed", "create", "all", "--match", "*")
	connect(t, valkey).expect("RPUSH jobs a", ":1")
	r.MustRun("import", "--from", valkey, "--seeds", r.Nodes[0].Addr)
	r.MustRun("import", "--from", valkey, "--seeds", r.Nodes[0].Addr, "--verify-only")
	backup := filepath.Join(t.TempDir(), "backup")
	r.MustRun("backup", backup)
	if _, err := r.client.Multi(t.Context(), words("RENAME jobs moved")); err != nil { // which is across slots
		t.Fatal(err)
	}
	r.MustRun("restore", backup, "--match", "*", "--yes")
	var seen []string
	r.follow(patiently(t), "tallow-feed:{all.0}", "0", func(record record) bool {
		seen = append(seen, record.op+" "+record.key)
		return !slices.Contains(seen, "restore jobs") || !slices.Contains(seen, "rename moved")
	})
	if slices.Sort(seen); len(seen) != 4 || !slices.Equal(seen[:3], []string{"rename jobs", "rename moved", "restore jobs"}) {
		t.Fatalf("the feed has %q", seen)
	}
}

// The reader has seen changes that the recovery undoes. The same offsets of the outbox must not hide those that take their place.
func TestFeedGoesOnBehindAGapAfterAForcedRecovery(t *testing.T) {
	const stream = "tallow-feed:{coins.0}"
	r := start(t, testcluster.Options{})
	r.MustRun("feed", "create", "coins", "--match", "coins")
	r.do("INCR coins")
	var rollBacks []func()
	for _, node := range r.Nodes {
		node.Kill()
		rollBacks = append(rollBacks, node.SaveDisk())
	}
	r.StartAll()
	r.WaitHealthy()
	for range 20 {
		r.do("INCR coins")
	}
	cursor := r.follow(patiently(t), stream, "0", func(record record) bool { return record.reply != "21" })
	for i, node := range r.Nodes {
		node.Kill()
		rollBacks[i]()
	}
	r.StartAll()
	testcluster.Eventually(t, func() error {
		_, _ = r.Run("recover")
		_, err := r.Run("recover", "--accept-data-loss")
		return err
	})
	r.WaitHealthy()
	r.do("INCRBY coins 100")
	var seen []string
	r.follow(patiently(t), stream, cursor, func(record record) bool {
		seen = append(seen, record.op+" "+record.reply)
		return record.op != "incrby"
	})
	if len(seen) < 2 || seen[0] != "gap null" || seen[len(seen)-1] != "incrby 101" {
		t.Fatalf("the reader has met %q", seen)
	}
}
