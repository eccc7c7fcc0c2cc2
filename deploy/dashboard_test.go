//go:build linux

package deploy_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/internal/testing/testcluster"
)

func get(address string) ([]byte, error) {
	response, err := http.Get("http://" + address)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	return io.ReadAll(response.Body)
}

func startPrometheus(t *testing.T, cluster *testcluster.Cluster, targets ...string) (address string) {
	for _, node := range cluster.Nodes {
		targets = append(targets, node.HTTPAddr)
	}
	config := filepath.Join(t.TempDir(), "prometheus.yml")
	must(t, os.WriteFile(config, fmt.Appendf(nil, "scrape_configs: [{job_name: tallow, scrape_interval: 2s, static_configs: [{targets: ['%s']}]}]",
		strings.Join(targets, "', '")), 0o600))
	server := cluster.NewProcess("prometheus")
	server.Binary = testcluster.Program(t, "prometheus")
	server.Args = []string{"--config.file=" + config, "--storage.tsdb.path=" + server.Dir, "--web.listen-address=" + server.Addr}
	server.Start()
	return server.Addr
}

// checkQuery demands a number, in a series that has the labels which the legend names.
func checkQuery(prometheus, query, legend string) error {
	query = strings.NewReplacer("$job", "tallow", "$instance", ".*", "$__rate_interval", "5m").Replace(query)
	body, err := get(prometheus + "/api/v1/query?query=" + url.QueryEscape(query))
	var answer struct {
		Data struct {
			Result []struct {
				Metric map[string]string
				Value  [2]any
			}
		}
	}
	if err == nil {
		err = json.Unmarshal(body, &answer)
	}
	if err != nil {
		return err
	}
	for _, series := range answer.Data.Result {
		fits := series.Value[1] != "NaN"
		for _, label := range regexp.MustCompile(`{{(\w+)}}`).FindAllStringSubmatch(legend, -1) {
			fits = fits && series.Metric[label[1]] != ""
		}
		if fits {
			return nil
		}
	}
	return fmt.Errorf("%s, for the legend %q, gave %s", query, legend, body)
}

func TestMetricsAreWellFormedAndFillEveryPanelOfTheDashboard(t *testing.T) {
	var dashboard struct {
		Templating struct {
			List []struct{ Type, Query string }
		}
		Panels []struct {
			Type, Title string
			Targets     []struct{ Expr, LegendFormat string }
		}
	}
	text, err := os.ReadFile("dashboard.json")
	must(t, err)
	must(t, json.Unmarshal(text, &dashboard))
	legends := map[string]string{}
	for _, variable := range dashboard.Templating.List {
		if variable.Type == "query" {
			parts := regexp.MustCompile(`^label_values\((.+), (\w+)\)$`).FindStringSubmatch(variable.Query)
			legends[parts[1]] = "{{" + parts[2] + "}}"
		}
	}
	for _, panel := range dashboard.Panels {
		if panel.Type != "row" && len(panel.Targets) == 0 {
			t.Errorf("%q has no query", panel.Title)
		}
		for _, target := range panel.Targets {
			legends[target.Expr] = target.LegendFormat
		}
	}
	if len(legends) < 20 {
		t.Fatalf("found only %d queries", len(legends))
	}

	cluster := testcluster.Start(t, testcluster.Options{Partitions: 4})
	client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: cluster.Seeds()})
	defer client.Close()
	gatewayHTTP := testcluster.Address(t)
	gateway := redis.NewClient(&redis.Options{Addr: cluster.AddGateway("--http-listen", gatewayHTTP).Addr})
	defer gateway.Close()
	prometheus := startPrometheus(t, cluster, gatewayHTTP)
	for query, legend := range legends {
		testcluster.Eventually(t, func() error {
			client.ZIncrBy(t.Context(), "board", 1, "alice")
			gateway.ZIncrBy(t.Context(), "board", 1, "bob")
			return checkQuery(prometheus, query, legend)
		})
	}

	for address, name := range map[string]string{cluster.Primary("board").HTTPAddr: "tallow_replicas", gatewayHTTP: "tallow_gateway_connections"} {
		page, err := get(address + "/metrics")
		must(t, err)
		lint := exec.Command(testcluster.Program(t, "promtool"), "check", "metrics")
		lint.Stdin = strings.NewReader(string(page))
		if output, err := lint.CombinedOutput(); err != nil || !strings.Contains(string(page), name) {
			t.Errorf("promtool check metrics, on %d bytes: %v\n%s", len(page), err, output)
		}
	}
}
