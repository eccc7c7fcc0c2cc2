package operators

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"testing"

	"lanternfall.example/tallow/internal/testing/testcluster"
)

// awaitPage waits until a status code and its page match a pattern.
func awaitPage(t *testing.T, address, pattern string) {
	t.Helper()
	testcluster.Eventually(t, func() error {
		response, err := http.Get("http://" + address)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if page := fmt.Sprint(response.StatusCode, " ", string(body)); err != nil || !regexp.MustCompile(pattern).MatchString(page) {
			return fmt.Errorf("%s gave %.500q, %w", address, page, err)
		}
		return nil
	})
}

func awaitTop(t *testing.T, cluster *testcluster.Cluster, pattern string, isShown bool, meanwhile func()) {
	t.Helper()
	testcluster.Eventually(t, func() error {
		meanwhile()
		if frame := cluster.MustRun("top", "--count", "1", "--interval", "100ms"); regexp.MustCompile(pattern).Match(frame) != isShown {
			return fmt.Errorf("looking for %s, top shows\n%s", pattern, frame)
		}
		return nil
	})
}

func TestGatewayShowsItsHealthAndTraffic(t *testing.T) {
	cluster, checks := testcluster.Start(t, testcluster.Options{Partitions: 4}), testcluster.Address(t)
	gateway := cluster.AddGateway("--http-listen", checks)
	awaitPage(t, checks+"/readyz", "^200")
	player := connect(t, gateway)
	player.await("SET secret-key 1", "OK")
	awaitPage(t, checks+"/metrics", `\ntallow_gateway_command_calls_total\{command="set"\} [1-9]`)

	_, port, _ := net.SplitHostPort(gateway.Addr)
	row := `\nGATEWAY .*\n\S+:` + port
	awaitTop(t, cluster, row+` +[1-9]`, true, func() { player.do("INCR visits") })

	for _, node := range cluster.Nodes {
		node.Pause()
	}
	awaitPage(t, checks+"/readyz", "^503 no node answers")
	awaitPage(t, checks+"/healthz", "^200")
	for _, node := range cluster.Nodes {
		node.Resume()
	}
	awaitPage(t, checks+"/readyz", "^200")
	awaitTop(t, cluster, row, true, func() {})
	gateway.Kill()
	awaitTop(t, cluster, row, false, func() {})
}
