package gateway

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

func peakResidentBytes(t *testing.T, p *testcluster.Process) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.PID()))
	if err != nil {
		t.Fatal(err)
	}
	var kibibytes int
	_, peak, _ := strings.Cut(string(status), "VmHWM:")
	if _, err := fmt.Sscan(peak, &kibibytes); err != nil {
		t.Fatal(err)
	}
	return kibibytes << 10
}

// While the nodes are paused, clients each send a large write, give up and connect again.
func TestGatewayGrowsByNoMoreThanItsBuffersAllow(t *testing.T) {
	const buffers, rounds, clients = 16 << 20, 16, 100
	const allowed = 2*buffers + 40<<20 // docs/limits.md adds the idle process
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1})
	gateway := cluster.AddGateway("--buffers", fmt.Sprint(buffers>>20, "MiB"))
	for _, node := range cluster.Nodes {
		node.Pause()
		defer node.Resume()
	}
	value := strings.Repeat("x", 256<<10)
	idle := peakResidentBytes(t, gateway)
	for round := range rounds {
		users := make([]*user, clients)
		for i := range users {
			users[i] = connect(t, gateway.Addr)
			_ = users[i].socket.SetWriteDeadline(time.Now().Add(250 * time.Millisecond))
			_, _ = users[i].socket.Write(resp.AppendCommand(nil, "SET", fmt.Sprint("save", round*clients+i), value))
		}
		patience := time.Now().Add(250 * time.Millisecond)
		for _, u := range users {
			_ = u.socket.SetReadDeadline(patience)
			_, _ = u.replies.ReadValue()
			_ = u.socket.Close()
		}
	}
	grown := peakResidentBytes(t, gateway) - idle
	if t.Logf("it grew by %d MiB", grown>>20); grown > allowed && !testcluster.RaceDetector() {
		t.Errorf("that is too much for buffers of %d MiB", buffers>>20)
	}
}
