package gateway

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/testing/knownbug"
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

func TestGatewayGrowsByNoMoreThanItsBuffersAllow(t *testing.T) {
	const buffers = 16 << 20
	const allowed = 2*buffers + 40<<20
	idle, peak := abandonWrites(t, buffers)
	if t.Logf("it grew by %d MiB", (peak-idle)>>20); peak-idle > allowed && !testcluster.RaceDetector() {
		t.Errorf("that is too much for buffers of %d MiB", buffers>>20)
	}
}

func TestOpenBugGatewayPassesItsBuffers(t *testing.T) {
	const buffers = 8 << 20
	const allowed = buffers * 7 / 2 // as docs/limits.md advises for small buffers
	var symptom error
	if _, peak := abandonWrites(t, buffers); peak > allowed {
		symptom = fmt.Errorf("the gateway took %d MiB on buffers of %d", peak>>20, buffers>>20)
	}
	knownbug.Expect(t, "U10", symptom)
}

// abandonWrites returns a gateway's resident bytes. While the nodes are paused, clients each send a large write, give up and connect again.
func abandonWrites(t *testing.T, buffers int) (idle, peak int) {
	const rounds, clients = 16, 100
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1, DefaultTimeouts: true})
	gateway := cluster.AddGateway("--buffers", fmt.Sprint(buffers>>20, "MiB"))
	connect(t, gateway.Addr).script("SET first 1 => +OK")
	for _, node := range cluster.Nodes {
		node.Pause()
		defer node.Resume()
	}
	value := strings.Repeat("x", 256<<10)
	idle = peakResidentBytes(t, gateway)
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
	return idle, peakResidentBytes(t, gateway)
}
