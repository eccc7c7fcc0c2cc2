package release

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// Only the newest level takes the ID that names a part's origin, and the last release words its refusal by the ID's kind.
func TestSplitCommandIsRepeatedThroughAnUpgrade(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 2, Binary: lastRelease.program(t), Env: []string{"TALLOW_ID_RETENTION=1h"}})
	gateway := cluster.NewProcess("gateway")
	gateway.Binary, gateway.Args = testcluster.Binary(t), []string{"gateway", "--listen", gateway.Addr, "--seeds", strings.Join(cluster.Seeds(), ",")}
	gateway.Start()
	dated := client.NewRequestID(time.Now(), "receipt")
	expect := func(want string, command ...string) {
		t.Helper()
		testcluster.Eventually(t, func() error {
			if replies, err := exchange(gateway.Addr, command); err != nil || !slices.Equal(replies, []string{want}) {
				return fmt.Errorf("%q got %q (%v)", command, replies, err) //nolint:errorlint // It may be nil.
			}
			return nil
		})
	}
	repeat := func() {
		expect(":2", "ONCE", "keep-900-receipt", "DEL", "a", "b")
		expect(":2", "ONCE", dated, "DEL", "c", "d")
	}
	expect("+OK", "MSET", "a", "1", "b", "1", "c", "1", "d", "1")
	for _, member := range members(cluster) {
		repeat()
		restartAs(cluster, gateway.Binary, member)
	}
	testcluster.Eventually(t, func() error { return expectLevel(cluster, clustermap.Level7) })
	repeat()
}
