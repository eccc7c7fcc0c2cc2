package bench

import (
	"context"
	"errors"
	"io"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/tools/bench/ledger"
	"lanternfall.example/tallow/internal/tools/bench/parallel"
	"lanternfall.example/tallow/internal/tools/bench/workload"
)

var testData = workload.Dataset{Members: 2500, Players: 200, Matches: 12, MatchBytes: 40}

var everything = ledger.Scope{Everything: true, Share: parallel.Whole}

func testPlan() Plan {
	return Plan{
		Schedule: workload.Schedule{Mix: workload.Game, Seed: 1, Rate: 5000, ActivePlayers: 150, ColdLogins: 100},
		Servers:  4, Duration: 200 * time.Millisecond, Share: parallel.Whole,
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// startValkey returns the address of a cluster of one. The benchmark is tested
// on a store that shares no code with it.
func startValkey(t *testing.T) string {
	t.Helper()
	first := testcluster.Ports(t, 2)
	port, busPort := strconv.Itoa(first), strconv.Itoa(first+1)
	server := exec.CommandContext(t.Context(), testcluster.Program(t, "valkey-server"),
		"--bind", "127.0.0.1", "--port", port, "--cluster-port", busPort, "--cluster-announce-ip", "127.0.0.1",
		"--cluster-enabled", "yes", "--save", "", "--dir", t.TempDir())
	if err := server.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Wait() })
	address := "127.0.0.1:" + port
	admin := redis.NewClient(&redis.Options{Addr: address})
	defer func() { _ = admin.Close() }()
	testcluster.Eventually(t, func() error {
		admin.ClusterAddSlotsRange(t.Context(), 0, 16383)
		if info := admin.ClusterInfo(t.Context()); !strings.Contains(info.Val(), "cluster_state:ok") {
			return errors.New(info.String())
		}
		return nil
	})
	return address
}

func open(t *testing.T, options client.Options) *Session {
	session := must(Open(t.Context(), Valkey, options, io.Discard))
	t.Cleanup(session.Close)
	return session
}

func load(t *testing.T, session *Session) *Session {
	t.Helper()
	if err := session.Load(t.Context(), testData); err != nil {
		t.Fatal(err)
	}
	return session
}

func runAndVerify(t *testing.T, session *Session, plan Plan) *Result {
	result := must(session.Run(t.Context(), plan))
	result.Verdict = must(session.Verify(t.Context(), result.Ledgers, ledger.Written))
	return result
}

func requireRight(t *testing.T, result *Result) {
	t.Helper()
	if err := result.Err(); err != nil || result.Verdict.Acknowledged == 0 {
		t.Fatalf("error %v with the verdict %+v", err, result.Verdict)
	}
}

func TestRuns(t *testing.T) {
	t.Parallel()
	options := client.Options{Seeds: []string{startValkey(t)}}
	session := open(t, options)
	if _, err := session.Run(t.Context(), testPlan()); !errors.Is(err, ErrNotLoaded) {
		t.Fatalf("a run before loading gives %v", err)
	}
	for name, test := range map[string]func(*testing.T, *Session){
		"repeat on the same data": testRepeatedRuns,
		"split over shards":       func(t *testing.T, s *Session) { testShards(t, s, open(t, options)) },
		"loaded by shards":        testShardedLoad,
		"veterans":                testVeterans,
		"echo":                    testEcho,
		"reconnect":               testReconnect,
		"a slice":                 testSlice,
		"interrupted":             testInterruptedRun,
		"killed":                  testKilledRun,
		"rolled back":             testRolledBackStore,
		"search":                  testSearch,
	} {
		t.Run(name, func(t *testing.T) { test(t, load(t, session)) })
	}
}

func testRepeatedRuns(t *testing.T, session *Session) {
	plan := testPlan()
	game := runAndVerify(t, session, plan)
	requireRight(t, game)
	if len(game.Figures.Operations) != workload.Kinds-1 { // it reads no page around a member
		t.Errorf("the game has only %d kinds of operation", len(game.Figures.Operations))
	}
	plan.Schedule.Mix = workload.Finale
	requireRight(t, runAndVerify(t, session, plan))
	plan.Schedule.Mix = workload.Event
	requireRight(t, runAndVerify(t, session, plan))
	plan.Schedule.Mix, plan.Pipeline = workload.Scores, 8
	requireRight(t, runAndVerify(t, session, plan))

	all := must(session.Verify(t.Context(), nil, everything))
	if all.Wrong.Count != 0 || all.Ranks != int64(testData.Members) || all.Keys != int64(4*testData.Players) {
		t.Errorf("verifying everything gives %+v", all)
	}
}

func testSlice(t *testing.T, session *Session) {
	plan := testPlan()
	plan.Schedule = workload.Schedule{Mix: workload.Event, Seed: 1, Rate: 40_000, Slice: 10}
	plan.Spin = true
	result := runAndVerify(t, session, plan)
	requireRight(t, result)
	updates := result.Figures.Operations[workload.ScoreUpdate.String()].Count()
	if reads := result.Figures.All().Count() - updates; updates < 1000 || reads < updates/6 || reads > updates/2 {
		t.Errorf("a tenth of three reads for each update comes to %d for %d", reads, updates)
	}
}

func testVeterans(t *testing.T, session *Session) {
	data := testData
	data.Veterans = true
	if err := session.Load(t.Context(), data); err != nil {
		t.Fatal(err)
	}
	requireRight(t, runAndVerify(t, session, testPlan()))
	player := workload.ID(data.Players - 1)
	for data.OldFriendsOf(player) == 0 {
		player--
	}
	must(session.store.Do(t.Context(), "SREM", workload.Key(player, workload.Friends), workload.Name(workload.OldFriend(player, 0))))
	must(session.store.Do(t.Context(), "HSET", workload.Key(player, workload.Profile), workload.Statistic(player, 0).Name, "forged"))
	must(session.store.Do(t.Context(), "RPOP", workload.Key(player, workload.History)))
	if all := must(session.Verify(t.Context(), nil, everything)); all.Wrong.Count != 3 {
		t.Errorf("three damaged keys give %+v", all)
	}
}

func testShards(t *testing.T, sessions ...*Session) {
	start := time.Now().Add(time.Second)
	paths := make([]string, len(sessions))
	counts := make([]int64, len(sessions))
	var shards sync.WaitGroup
	for shard, session := range sessions {
		paths[shard] = filepath.Join(t.TempDir(), "result.json")
		shards.Go(func() {
			plan := testPlan()
			plan.Shard, plan.Shards, plan.StartAt = shard, len(sessions), start
			result := must(session.Run(t.Context(), plan))
			counts[shard] = result.Figures.All().Count()
			if err := result.Save(paths[shard]); err != nil {
				t.Error(err)
			}
		})
	}
	shards.Wait()

	merged := must(Merge(paths[0], paths[1]))
	merged.Verdict = must(sessions[0].Verify(t.Context(), merged.Ledgers, ledger.Written))
	requireRight(t, merged)
	if got := merged.Figures.All().Count(); got != counts[0]+counts[1] {
		t.Errorf("shards of %v operations merge to %d", counts, got)
	}
	if _, err := Merge(paths[0]); err == nil {
		t.Error("a missing shard is accepted")
	}
	if _, err := Merge(paths[0], paths[0]); err == nil {
		t.Error("a repeated shard is accepted")
	}
}

func testShardedLoad(t *testing.T, session *Session) {
	ctx, shares := t.Context(), []parallel.Share{{Shard: 1, Shards: 2}, {Shard: 0, Shards: 2}}
	if err := session.LoadShare(ctx, testData, shares[0]); !errors.Is(err, ErrNotEmpty) {
		t.Fatalf("loading over old data gives %v", err)
	}
	if err := session.Clear(ctx); err != nil {
		t.Fatal(err)
	}
	for _, share := range shares {
		if _, err := session.Loaded(ctx); !errors.Is(err, ErrNotLoaded) {
			t.Fatalf("with a share missing, the data gives %v", err)
		}
		if err := session.LoadShare(ctx, testData, share); err != nil {
			t.Fatal(err)
		}
		if err := session.LoadShare(ctx, testData, share); !errors.Is(err, ErrNotEmpty) {
			t.Fatalf("loading a share again gives %v", err)
		}
	}
	var members, keys int64
	for _, share := range shares {
		verdict := must(session.Verify(ctx, nil, ledger.Scope{Everything: true, Share: share}))
		if members, keys = members+verdict.Members, keys+verdict.Keys; verdict.Wrong.Count > 0 || verdict.Keys == 0 {
			t.Errorf("shard %d finds %+v", share.Shard, verdict)
		}
	}
	if members != int64(testData.Members) || keys != int64(4*testData.Players) {
		t.Errorf("the shards compare %d members and %d keys between them", members, keys)
	}
}

func testEcho(t *testing.T, session *Session) {
	plan := testPlan()
	plan.Echo = true
	result := runAndVerify(t, session, plan)
	verdict := must(session.Verify(t.Context(), nil, everything))
	if result.Err() != nil || result.Figures.All().Count() == 0 || verdict.Acknowledged != 0 || verdict.Wrong.Count != 0 {
		t.Errorf("an echo gives %v, and leaves %+v", result.Err(), verdict)
	}
}

func testReconnect(t *testing.T, session *Session) {
	plan := testPlan()
	requireRight(t, runAndVerify(t, session, plan))
	before := &closeNoter{sender: session.servers[0].sender}
	session.servers[0].sender = before
	plan.ReconnectAfter = time.Millisecond
	requireRight(t, runAndVerify(t, session, plan))
	if session.servers[0].sender == before || !before.closed {
		t.Error("the first client is still in use, or open")
	}
}

type closeNoter struct {
	sender
	closed bool
}

func (c *closeNoter) Close() error {
	c.closed = true
	return c.sender.Close()
}

func testInterruptedRun(t *testing.T, session *Session) {
	plan := testPlan()
	plan.Duration = time.Hour
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	result := must(session.run(ctx, plan, cancelOnWrite(cancel)))
	result.Verdict = must(session.Verify(t.Context(), nil, ledger.Written))
	requireRight(t, result)
}

// cancelOnWrite interrupts a run at its first line of progress.
type cancelOnWrite context.CancelFunc

func (c cancelOnWrite) Write(line []byte) (int, error) {
	c()
	return len(line), nil
}

func testKilledRun(t *testing.T, session *Session) {
	entry := must(testPlan().openLedger())
	if err := session.writeBook(t.Context(), entry.Name(), entry); err != nil {
		t.Fatal(err)
	}
	if _, err := session.Verify(t.Context(), nil, ledger.Written); !errors.Is(err, ledger.ErrOpen) {
		t.Errorf("verifying gives %v", err)
	}
}

func testRolledBackStore(t *testing.T, session *Session) {
	result := must(session.Run(t.Context(), testPlan()))
	load(t, session)
	if verdict := must(session.Verify(t.Context(), result.Ledgers, ledger.Written)); verdict.Wrong.Count == 0 {
		t.Error("a store that lost a whole run, ledger included, passes")
	}
}

func testSearch(t *testing.T, session *Session) {
	plan := testPlan()
	plan.Schedule.Rate, plan.Duration = 2*lowestRate, time.Minute
	result := must(session.Search(t.Context(), plan, Goal{P99: time.Nanosecond, Tries: 2}))
	result.Verdict = must(session.Verify(t.Context(), result.Ledgers, ledger.Written))
	if result.Err() == nil || result.Search.HighestRate != 0 || len(result.Search.Trials) != 4 || result.Verdict.Wrong.Count != 0 {
		t.Errorf("an impossible goal gives %+v and %+v", result.Search, result.Verdict)
	}
	if result.Figures.Seconds >= plan.Duration.Seconds() {
		t.Error("a trial went on after it had failed")
	}
}

func TestHighestPassing(t *testing.T) {
	for _, capacity := range []int{700, 9999, 10_000, 123_456} {
		found := must(highestPassing(10_000, func(rate int) (bool, error) { return rate <= capacity, nil }))
		if found > capacity || float64(found)*searchPrecision < float64(capacity) {
			t.Errorf("found %d for a capacity of %d", found, capacity)
		}
	}
}

func TestOneFaultFailsTheBenchmark(t *testing.T) {
	t.Parallel()
	var spoiler proxy
	options := client.Options{Seeds: []string{startValkey(t)}, QuietAfter: time.Minute}
	direct := open(t, options)
	options.Dial = spoiler.dial
	proxied := open(t, options)
	runWith := func(t *testing.T, command string, faults ...fault) *Result {
		load(t, direct)
		spoiler.spoil(command, faults...)
		result := must(proxied.Run(t.Context(), testPlan()))
		if spoiler.pending(command) > 0 {
			t.Fatal("the fault never struck")
		}
		result.Verdict = must(direct.Verify(t.Context(), result.Ledgers, ledger.Written))
		return result
	}

	t.Run("no fault", func(t *testing.T) { requireRight(t, runWith(t, "ZINCRBY")) })
	for _, test := range []struct {
		name, command string
		fault         fault
		finding       string
	}{
		{"dropped", "ZINCRBY", drop, "score update was lost"},
		{"doubled", "ZINCRBY", double, "score update was doubled"},
		{"dropped", "HINCRBY", drop, "profile update was lost"},
		{"doubled", "HINCRBY", double, "profile update was doubled"},
		{"dropped", "INCRBY", drop, "wallet update was lost"},
		{"doubled", "INCRBY", double, "wallet update was doubled"},
		{"dropped", "LPUSH", drop, "history push was lost"},
		{"doubled", "LPUSH", double, "history push was doubled"},
		{"dropped", "SADD", drop, "has lost the friends"},
		{"overstated", "HINCRBY", overstate, "fit no order"},
		{"stale", "GET", answer("$2\r\n99\r\n"), "was acknowledged"},
		{"inflated", "GET", answer("$7\r\n1000100\r\n"), "more than every wallet update"},
		{"missing", "ZREVRANK", answer("*-1\r\n"), "not a rank"},
		{"short", "ZREVRANGE", answer("*0\r\n"), "names and scores"},
		{"empty", "HGETALL", answer("*0\r\n"), "not this player's profile"},
		{"empty", "SMEMBERS", answer("*0\r\n"), "are missing"},
		{"empty", "LRANGE", answer("*0\r\n"), "saw 0 matches"},
	} {
		t.Run(test.name+" "+test.command, func(t *testing.T) {
			result := runWith(t, test.command, test.fault)
			if result.Err() == nil || !strings.Contains(strings.Join(result.Verdict.Wrong.Examples, "\n"), test.finding) {
				t.Errorf("want a finding with %q, got %+v", test.finding, result.Verdict.Wrong)
			}
		})
	}

	t.Run("stale pages", func(t *testing.T) {
		const copyKey = "{" + workload.BoardKey + "}as-loaded"
		load(t, direct)
		must(direct.store.Do(t.Context(), "COPY", workload.BoardKey, copyKey, "REPLACE"))
		stale := func(request []string, forward func(...string) []byte) []byte {
			return forward(append([]string{request[0], copyKey}, request[2:]...)...)
		}
		spoiler.spoil("ZREVRANGE", slices.Repeat([]fault{stale}, 1<<16)...)
		plan := testPlan()
		plan.Schedule.Mix, plan.Pipeline = workload.Finale, 1 // so that a request follows earlier replies, however slow they are
		testcluster.Eventually(t, func() error {
			plan.Schedule.Seed++
			if must(proxied.Run(t.Context(), plan)).Ledgers[0].Wrong.Count == 0 {
				return errors.New("no page was found wrong")
			}
			return nil
		})
	})
	t.Run("a refused write is an error, not a loss", func(t *testing.T) {
		result := runWith(t, "ZINCRBY", answer("-OOM no room\r\n"))
		if result.Err() == nil || result.Figures.Failed() != 1 || result.Verdict.Wrong.Count != 0 {
			t.Errorf("got the errors %v and the verdict %+v", result.Figures.Errors, result.Verdict)
		}
	})
	t.Run("a lost reply leaves a doubt", func(t *testing.T) {
		result := runWith(t, "ZINCRBY", hangUp)
		if result.Err() == nil || result.Verdict.Doubtful == 0 || result.Verdict.Wrong.Count != 0 {
			t.Errorf("got the errors %v and the verdict %+v", result.Figures.Errors, result.Verdict)
		}
	})
	t.Run("a stall counts against every operation due in it", func(t *testing.T) {
		const stall = 300 * time.Millisecond
		result := runWith(t, "HGETALL", func(request []string, forward func(...string) []byte) []byte {
			time.Sleep(stall)
			return forward(request...)
		})
		gap, _ := result.Figures.LongestGap()
		if median := result.Figures.All().Percentile(50); gap < stall || median < stall-testPlan().Duration {
			t.Errorf("a stall of %v shows as a gap of %v and a median of %v", stall, gap, median)
		}
	})
}
