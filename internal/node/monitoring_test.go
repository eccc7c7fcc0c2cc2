package node_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/testing/storetest"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

func fetch(node *testcluster.Process, path string) (string, error) {
	response, err := http.Get("http://" + node.HTTPAddr + path)
	if err != nil {
		return "", err
	}
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s", response.Status, body)
	}
	return string(body), err
}

func awaitPage(t *testing.T, node *testcluster.Process, path string) {
	t.Helper()
	testcluster.Eventually(t, func() error {
		_, err := fetch(node, path)
		return err
	})
}

// metric returns the value of a metric without labels, or -1.
func metric(node *testcluster.Process, name string) float64 {
	page, _ := fetch(node, "/metrics")
	return metricIn(page, name)
}

func metricIn(page, name string) float64 {
	match := regexp.MustCompile(`(?m)^tallow_` + name + ` (\S+)$`).FindStringSubmatch(page)
	if match == nil {
		return -1
	}
	value, _ := strconv.ParseFloat(match[1], 64)
	return value
}

func awaitMetric(t *testing.T, node *testcluster.Process, name string, least float64) {
	t.Helper()
	testcluster.Eventually(t, func() error {
		if value := metric(node, name); value < least {
			return fmt.Errorf("%s has %s %v, want at least %v", node.Name, name, value, least)
		}
		return nil
	})
}

func clusterClient(t *testing.T, cluster *testcluster.Cluster) *redis.ClusterClient {
	client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: cluster.Seeds(), ReadTimeout: testcluster.Patience, WriteTimeout: testcluster.Patience})
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func TestANodeIsAliveBeforeItIsReady(t *testing.T) {
	cluster := testcluster.New(t, testcluster.Options{})
	cluster.StartAll()
	node := cluster.Nodes[0]
	awaitPage(t, node, "/healthz")
	if _, err := fetch(node, "/readyz"); err == nil || !strings.Contains(err.Error(), "waiting for") {
		t.Fatalf("before init, /readyz gave %v", err)
	}
	cluster.Init()
	awaitPage(t, node, "/readyz")
}

func TestANodeThatIsLeftAloneIsNotReady(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	node := cluster.Nodes[0]
	for reason, others := range map[string][]*testcluster.Process{"not heard": cluster.Controllers, "do not serve": cluster.Nodes[1:]} {
		awaitPage(t, node, "/readyz")
		for _, other := range others {
			other.Pause()
		}
		testcluster.Eventually(t, func() error {
			// A node that a false alarm had dropped just before cannot catch up now, and says that.
			if _, err := fetch(node, "/readyz"); err == nil || !regexp.MustCompile(reason+"|catching up").MatchString(err.Error()) {
				return fmt.Errorf("/readyz does not say %q: %w", reason, err)
			}
			return nil
		})
		for _, other := range others {
			other.Resume()
		}
	}
	awaitPage(t, node, "/readyz")
}

func TestHotAndLargeKeysShowInStatusButNotInMetrics(t *testing.T) {
	const key = "secret-board"
	cluster := testcluster.Start(t, testcluster.Options{})
	client, primary := clusterClient(t, cluster), cluster.Primary(key)
	members := make([]redis.Z, 50_000)
	for i := range members {
		members[i].Member = fmt.Sprintf("player-%09d", i)
	}
	if err := client.ZAdd(t.Context(), key, members...).Err(); err != nil {
		t.Fatal(err)
	}
	var page string
	testcluster.Eventually(t, func() error {
		for range 200 {
			client.ZCard(t.Context(), key)
		}
		status := string(cluster.MustRun("status"))
		page, _ = fetch(primary, "/metrics")
		if !regexp.MustCompile(`(?s)HOTTEST.*`+key+`.*LARGEST.*`+key).MatchString(status) || !strings.Contains(page, "hot_partition") {
			return fmt.Errorf("the key is not both hottest and largest in\n%s", status)
		}
		return nil
	})
	if strings.Contains(page, key) {
		t.Error("the metrics show a key")
	}
	gatewayHTTP := testcluster.Address(t)
	gateway := cluster.AddGateway("--http-listen", gatewayHTTP)
	gateway.HTTPAddr = gatewayHTTP
	testcluster.Eventually(t, func() error {
		gatewayPage, err := fetch(gateway, "/metrics")
		page += gatewayPage
		return err
	})
	for _, file := range []string{"../../deploy/alerts.yml", "../../docs/operations.md"} {
		text, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		for _, name := range regexp.MustCompile(`tallow_\w+`).FindAllString(string(text), -1) {
			if !strings.Contains(page, "\n"+name) {
				t.Errorf("%s names %s, which no node or gateway exports", file, name)
			}
		}
	}
}

func TestEveryAlertPassesItsTest(t *testing.T) {
	const rules, tests = "../../deploy/alerts.yml", "../../deploy/alerts_test.yml"
	rulesText, rulesErr := os.ReadFile(rules)
	testsText, testsErr := os.ReadFile(tests)
	if err := errors.Join(rulesErr, testsErr); err != nil {
		t.Fatal(err)
	}
	for _, match := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(string(rulesText), -1) {
		if !strings.Contains(string(testsText), strconv.Quote(match[1])) {
			t.Errorf("no test expects %s to fire", match[1])
		}
	}
	if output, err := exec.Command(testcluster.Program(t, "promtool"), "test", "rules", tests).CombinedOutput(); err != nil {
		t.Errorf("%v:\n%s", err, output)
	}
}

func TestMetricsShowADeadControllerAndAPrimaryWithoutBackups(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1})
	primary := cluster.Primary("key")
	cluster.Controllers[0].Kill()
	awaitMetric(t, primary, "cluster_controllers_absent", 1)
	for _, node := range cluster.Nodes {
		if node != primary {
			node.Kill()
		}
	}
	awaitMetric(t, primary, "cluster_partitions_unavailable", 1)
}

func TestDamageShowsUntilItsFolderIsDeleted(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1})
	node := cluster.Nodes[0]
	node.Stop()
	manifests, _ := filepath.Glob(filepath.Join(node.Dir, "store", "pebble", "MANIFEST-*"))
	for _, path := range manifests {
		if err := os.Remove(path); err != nil {
			t.Fatal(err)
		}
	}
	node.Start()
	awaitMetric(t, node, "damaged_stores", 1)
	testcluster.Eventually(t, func() error {
		if status, err := cluster.Run("status"); err != nil || !strings.Contains(string(status), "set damaged data aside") {
			return errors.Join(errors.New(string(status)), err)
		}
		return nil
	})
	if err := os.RemoveAll(filepath.Join(node.Dir, "damaged")); err != nil {
		t.Fatal(err)
	}
	if damaged := metric(node, "damaged_stores"); damaged != 0 {
		t.Errorf("damaged_stores is %v", damaged)
	}
}

func TestAShortAuditIntervalLeavesNoPartitionOut(t *testing.T) {
	const partitions = 256
	cluster := testcluster.Start(t, testcluster.Options{Partitions: partitions, Env: []string{"TALLOW_AUDIT_INTERVAL=1s"}})
	node := cluster.Nodes[0]
	count := func() (entries, audits float64) { // at one moment
		page, _ := fetch(node, "/metrics")
		return metricIn(page, "entries_applied_total"), metricIn(page, "audits_agreed_total")
	}
	awaitMetric(t, node, "audits_agreed_total", partitions) // the entries with which partitions start are then past
	entriesBefore, auditsBefore := count()
	awaitMetric(t, node, "entries_applied_total", entriesBefore+4*partitions)
	// Nothing else is logged, so every entry is an audit, and only the latest lack a verdict.
	entries, audits := count()
	entries, audits = entries-entriesBefore, audits-auditsBefore
	if audits < entries*3/4 {
		t.Errorf("%v of %v audits took place", audits, entries)
	}
}

func TestAnAuditReplacesACopyThatHasDrifted(t *testing.T) {
	const key = "wallet"
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 4, Env: []string{"TALLOW_AUDIT_INTERVAL=1s"}})
	client, where := clusterClient(t, cluster), cluster.Locate(key)
	if err := client.Set(t.Context(), key, "right", 0).Err(); err != nil {
		t.Fatal(err)
	}
	backup := cluster.Node(where.Backups[0])
	awaitMetric(t, backup, "audits_agreed_total", max(0, metric(backup, "audits_agreed_total"))+8)
	backup.Stop()

	// Change the value behind the log's back, with every checksum valid.
	core := storetest.Open(t, records.Options{FS: vfs.Default, Dir: filepath.Join(backup.Dir, "store")})
	core.Do(func() {
		p := core.Store.Partition(clustermap.PartitionID(where.Partition))
		tx := p.Apply(p.Applied(), p.Time())
		defer tx.End()
		if got := tx.Key([]byte(key)).Value(); string(got) != "right" {
			t.Errorf("the backup's store holds %q", got)
		}
		tx.Key([]byte(key)).SetValue([]byte("wrong"))
	})
	core.Close()

	backup.Start()
	awaitMetric(t, backup, "quarantines_total", 1)
	if !strings.Contains(backup.Log(), "differing_parts=keys ") {
		t.Error("the log does not say that the keys differ")
	}
	awaitMetric(t, backup, "snapshots_installed_total", 1)
	cluster.MustRun("move", "--key", key, "--to", backup.Name)
	if got, err := client.Get(t.Context(), key).Result(); got != "right" {
		t.Fatalf("from the repaired copy, GET = %q, %v", got, err)
	}
	if quarantines := metric(cluster.Node(where.Primary), "quarantines_total"); quarantines != 0 {
		t.Errorf("a sound replica has %v quarantines", quarantines)
	}
}
