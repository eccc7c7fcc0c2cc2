package release

import (
	"errors"
	"net"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/testing/testcluster"
)

func TestGatewayCanAwaitTheUpgradeOfItsNodes(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1, Binary: lastRelease.program(t)})
	gateway := cluster.NewProcess("gateway")
	gateway.Binary, gateway.Args = testcluster.Binary(t), []string{"gateway", "--listen", gateway.Addr, "--seeds", strings.Join(cluster.Seeds(), ","), "--await-upgrade"}
	gateway.Launch()
	for _, member := range members(cluster) {
		if socket, err := net.Dial("tcp", gateway.Addr); err == nil {
			check(t, socket.Close(), errors.New("the gateway listens while "+member.Name+" is old"))
		}
		restartAs(cluster, gateway.Binary, member)
	}
	figure(t, gateway, "connected_clients")
}
