package adapters

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/testing/proxy"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// benchesBehind connects each library, in both modes, through proxies of its own that have a fault.
func benchesBehind(t *testing.T, cluster *testcluster.Cluster, fault proxy.Fault) (benches []bench) {
	witness := dialWitness(t, cluster)
	for _, to := range targets(cluster, cluster.Nodes[0].Addr) {
		proxies := proxy.Start(t, append(cluster.Seeds(), cluster.Gateway.Addr))
		proxies.Inject(fault)
		to.proxies = proxies.Addresses
		benches = append(benches, bench{t, to, to.connect(t), proxies, witness})
	}
	return benches
}

// A client's first call waits for the server's commands and its time.
func TestAReadFromNowBeginsWithItsCall(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Gateway: true})
	added := make(chan struct{})
	benches := benchesBehind(t, cluster, proxy.Fault{Marker: "TIME\r\n", Stalls: time.Millisecond, Until: added, Times: always})
	var reads []func(pattern string)
	for _, b := range benches {
		reads = append(reads, b.start("XREAD BLOCK 60000 STREAMS "+board+" $"))
	}
	for _, b := range benches {
		b.awaitRequest("TIME\r\n")
	}
	time.Sleep(2 * time.Second) // which covers the time that a read's age is on its way
	if _, err := benches[0].witness.Do(t.Context(), "XADD", board, "2-1", "new", 1); err != nil {
		t.Fatal(err)
	}
	close(added)
	for _, read := range reads {
		read(`(.*2-1.*|\[object Object\])`)
	}
}

func TestAReadFromNowThatComesTooLateFails(t *testing.T) {
	t.Parallel()
	tooLate := &proxy.Fault{Marker: "PARK", Holds: true, Reply: "-" + command.ErrReadTooLate.Error() + "\r\n", Times: always}
	slowPin := proxy.Fault{Marker: "XREVRANGE", Stalls: 50 * time.Millisecond, Times: 1, Next: tooLate}
	for _, b := range benchesBehind(t, testcluster.Start(t, testcluster.Options{Gateway: true}), slowPin) {
		b.expect(b.order("calls", "XREAD BLOCK 100 STREAMS "+board+" $"), "-.*too late.*")
	}
}

// A primary that leads nothing else is still shown for its partition's last slot.
func TestPipelineSendsAPartitionWithEdgesToOneNode(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 4, Partitions: 1, Gateway: true})
	last := "0"
	for i := 1; clustermap.SlotOf(last) != clustermap.SlotCount-1; i++ {
		last = fmt.Sprint(i)
	}
	cluster.MustRun("hot", board, "--edges", "1")
	callsAtEdge := func() (calls int) {
		primary := cluster.Primary(board)
		for _, node := range cluster.Nodes {
			if node != primary {
				c := redis.NewClient(&redis.Options{Addr: node.Addr})
				_, figures, _ := strings.Cut(c.Info(t.Context(), "commandstats").Val(), "cmdstat_setbit:calls=")
				count, _, _ := strings.Cut(figures, ",")
				number, _ := strconv.Atoi(count)
				calls += number
				_ = c.Close()
			}
		}
		return calls
	}
	witness := dialWitness(t, cluster)
	for _, to := range targets(cluster, cluster.Nodes[0].Addr) {
		if to.mode != "cluster" {
			continue
		}
		b := bench{t, to, to.connect(t), nil, witness}
		testcluster.Eventually(t, func() error {
			before := callsAtEdge()
			if replies := b.obey(b.order("pipeline", "ZINCRBY "+board+" 1 ann", "SETBIT "+last+" 1 1")); callsAtEdge() == before {
				return fmt.Errorf("%s has not sent the second command to the edge, and got %v", to, replies)
			}
			return nil
		})
	}
}
