package recipes

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/testing/proxy"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// targets returns the two ways to reach a cluster. The seed is a node that is not key's primary.
func targets(cluster *testcluster.Cluster, key string) []target {
	seed := cluster.Node(cluster.Locate(key).Backups[0]).Addr
	return []target{{mode: "cluster", seed: seed}, {mode: "gateway", seed: cluster.Gateway.Addr}}
}

func patientContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Patience)
	t.Cleanup(cancel)
	return ctx
}

func dialTallow(t *testing.T, cluster *testcluster.Cluster) *client.Client {
	c, err := client.Dial(t.Context(), client.Options{Seeds: cluster.Seeds(), Timeout: testcluster.Patience})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Close() })
	return c
}

func TestLibraries(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Gateway: true})
	witness := dialTallow(t, cluster)
	for library, connect := range libraries {
		for _, to := range targets(cluster, "any") {
			t.Run(library+"/"+to.mode, func(t *testing.T) {
				proxies := proxy.Start(t, append(cluster.Seeds(), cluster.Gateway.Addr))
				to.proxies = proxies.Addresses
				d := connect(t, to)
				checkTour(t, d)
				checkDirectRouting(t, d, proxies)
				checkLostReply(t, d, proxies, witness)
			})
		}
	}
}

func checkTour(t *testing.T, d driver) {
	result, err := d.tour(patientContext(t), t.Name())
	if text, _ := json.Marshal(result); err != nil || string(text) != tourResult {
		t.Fatalf("the tour gave %s, %v; want %s", text, err, tourResult)
	}
}

func checkDirectRouting(t *testing.T, d driver, proxies *proxy.Set) {
	before := proxies.Redirects.Load()
	for i := range 30 {
		id := client.NewRequestID(time.Now(), "routing")
		if score, err := d.addPoints(patientContext(t), id, fmt.Sprint(t.Name(), i), 25, "alice"); score != 25 || err != nil {
			t.Fatalf("got %v, %v; want 25", score, err)
		}
	}
	if redirects := proxies.Redirects.Load() - before; redirects != 0 {
		t.Errorf("%d of 30 calls went to the wrong node first", redirects)
	}
}

func checkLostReply(t *testing.T, d driver, proxies *proxy.Set, witness *client.Client) {
	id := client.NewRequestID(time.Now(), "lost")
	proxies.Inject(proxy.Fault{Marker: id, Times: 1})
	returned, err := d.addPoints(patientContext(t), id, t.Name(), 25, "alice")
	if err != nil {
		t.Fatal(err)
	}
	stored, err := witness.ZScore(t.Context(), t.Name(), "alice")
	if lost := proxies.Spoiled.Load(); lost != 1 || returned != 25 || stored != 25 || err != nil {
		t.Errorf("after %d lost replies the recipe returned %v, and the score is %v, %v; want 1, 25 and 25", lost, returned, stored, err)
	}
}

func TestNodeRecipesKeepToTheKeyPrefix(t *testing.T) {
	t.Setenv("KEY_PREFIX", "staging:")
	cluster := testcluster.Start(t, testcluster.Options{Gateway: true})
	witness := dialTallow(t, cluster)
	for _, library := range []string{"ioredis", "node-redis"} {
		for _, to := range targets(cluster, "any") {
			member, id := library+"/"+to.mode, client.NewRequestID(time.Now(), library+to.mode)
			if _, err := newNodeScript(t, library, to).addPoints(t.Context(), id, "board", 25, member); err != nil {
				t.Fatal(err)
			}
			if stored, err := witness.ZScore(t.Context(), "staging:board", member); stored != 25 || err != nil {
				t.Errorf("%s left %v, %v on the board with the prefix; want 25", member, stored, err)
			}
		}
	}
}

// A scorer adds one point after another under its own name, and checks each new score.
type scorer struct {
	name   string
	driver driver
	score  atomic.Int64
	failed atomic.Bool
}

func (s *scorer) run(ctx context.Context, t *testing.T, board string, stop *atomic.Bool) {
	var longest time.Duration
	defer func() { t.Logf("%s: the longest call took %v", s.name, longest) }()
	for !stop.Load() {
		want, begun := s.score.Load()+1, time.Now()
		id := client.NewRequestID(begun, fmt.Sprint(s.name, "-", want))
		if score, err := s.driver.addPoints(ctx, id, board, 1, s.name); score != float64(want) || err != nil {
			t.Errorf("%s got %v, %v; want %d", s.name, score, err, want)
			s.failed.Store(true)
			return
		}
		s.score.Store(want)
		longest = max(longest, time.Since(begun))
	}
}

func TestLibrariesCountOnceAcrossAFailover(t *testing.T) {
	countOnceAcross(t, (*testcluster.Process).Kill)
}

// No connection is reset, as when the primary's machine loses power.
func TestLibrariesLeaveASilentPrimary(t *testing.T) { countOnceAcross(t, (*testcluster.Process).Pause) }

func countOnceAcross(t *testing.T, fault func(*testcluster.Process)) {
	t.Parallel()
	const board = "season:7"
	cluster := testcluster.Start(t, testcluster.Options{Gateway: true})
	var scorers []*scorer
	for library, connect := range libraries {
		for _, to := range targets(cluster, board) {
			// The subtest only lets a missing library skip. The driver must outlive it.
			available := false
			t.Run(library+"/"+to.mode, func(t *testing.T) { connect(t, to); available = true })
			if available {
				scorers = append(scorers, &scorer{name: library + "/" + to.mode, driver: connect(t, to)})
			}
		}
	}
	var stop atomic.Bool
	var running sync.WaitGroup
	defer running.Wait()
	defer stop.Store(true)
	ctx := patientContext(t)
	for _, s := range scorers {
		running.Go(func() { s.run(ctx, t, board, &stop) })
	}
	awaitProgress(t, scorers)
	fault(cluster.Primary(board))
	awaitProgress(t, scorers)
	stop.Store(true)
	running.Wait()
	witness := dialTallow(t, cluster)
	for _, s := range scorers {
		if stored, err := witness.ZScore(ctx, board, s.name); stored != float64(s.score.Load()) || err != nil {
			t.Errorf("%s counted %d points, but has %v, %v", s.name, s.score.Load(), stored, err)
		}
	}
}

// awaitProgress waits until every scorer has made some more calls.
func awaitProgress(t *testing.T, scorers []*scorer) {
	for _, s := range scorers {
		goal := s.score.Load() + 20
		testcluster.Eventually(t, func() error {
			if score := s.score.Load(); score < goal && !s.failed.Load() {
				return fmt.Errorf("%s is stuck at %d", s.name, score)
			}
			return nil
		})
	}
}

// With one partition the slots only ever name one node, as they do for a while after an outage of two nodes of three.
func TestRedisPyRemembersNodesWithoutSlots(t *testing.T) {
	t.Parallel()
	const board = "season:7"
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1})
	d, score := newPythonScript(t, target{mode: "cluster", seed: cluster.Nodes[0].Addr}), 0.0
	add := func() {
		score++
		id := client.NewRequestID(time.Now(), fmt.Sprint(score))
		if got, err := d.addPoints(t.Context(), id, board, 1, "alice"); got != score || err != nil {
			t.Fatalf("got %v, %v; want %v", got, err, score)
		}
	}
	add()
	first := cluster.Primary(board)
	for _, node := range slices.Concat(cluster.Nodes, []*testcluster.Process{first}) {
		cluster.MustRun("move", "--key", board, "--to", node.Name)
		add()
	}
	first.Kill()
	add()
}
