package gateway

import (
	"errors"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/testing/knownbug"
	"lanternfall.example/tallow/internal/testing/proxy"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

func TestOpenBugDelayedLoadBringsAFlushedScriptBack(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	proxies := proxy.Start(t, cluster.Seeds())
	u := connect(t, start(t, Config{Cluster: driver.Options{Seeds: cluster.Seeds(), Dial: proxy.Dialer(proxies.Addresses)}}))
	proxies.Inject(proxy.Fault{Marker: "return(1)", Holds: true, Times: 1})
	u.send("SCRIPT LOAD return(1)")
	exists := "SCRIPT EXISTS " + u.read().Text()
	u.script("SCRIPT FLUSH => +OK", exists+" => *[:0]")
	// Release would hang up at the reply to any command that was held along with the load.
	for range strings.Count(proxies.TakeRequests(), string(resp.AppendCommand(nil, "SCRIPT", "LOAD", "return(1)"))) - 1 {
		connect(t, cluster.Nodes[0].Addr).script(`SCRIPT LOAD return(1) => "...`)
	}
	var symptom error
	if u.send(exists); u.read().String() == "*[:1]" {
		symptom = errors.New("a script that was loaded once, and then flushed, is back")
	}
	knownbug.Expect(t, "L24", symptom)
}
