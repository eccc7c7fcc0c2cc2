package gateway

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/testing/knownbug"
	"lanternfall.example/tallow/internal/testing/proxy"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

func TestLateCopyOfALoadBringsNoFlushedScriptBack(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	proxies := proxy.Start(t, cluster.Seeds())
	u := connect(t, start(t, Config{Cluster: driver.Options{Seeds: cluster.Seeds(), Dial: proxy.Dialer(proxies.Addresses)}}))
	u.send("SCRIPT LOAD return(1)")
	exists := "SCRIPT EXISTS " + u.read().Text()
	sent := resp.NewReader(strings.NewReader(proxies.TakeRequests()))
	u.script(exists+" => *[:1]", "SCRIPT FLUSH => +OK")
	copies := 0
	for request, err := sent.ReadRaw(); err == nil; request, err = sent.ReadRaw() {
		if !bytes.Contains(request, []byte("LOAD")) && !bytes.Contains(request, []byte("KEEP")) {
			continue
		}
		copies++
		for _, node := range cluster.Nodes {
			late := connect(t, node.Addr)
			if _, err := late.socket.Write(request); err != nil {
				t.Fatal(err)
			}
			late.read()
		}
	}
	if copies == 0 {
		t.Fatal("no request of the load was seen")
	}
	u.script(exists + " => *[:0]")
}

func TestOpenBugGatewayRunsAScriptThatWasFlushedElsewhere(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	u := connect(t, start(t, Config{Cluster: driver.Options{Seeds: cluster.Seeds()}}))
	u.send("SCRIPT LOAD return(1)")
	digest := u.read().Text()
	u.script("MULTI => +OK", "EVALSHA "+digest+" 1 k => +QUEUED", "EXEC => *[:1]")
	connect(t, cluster.Nodes[0].Addr).script("SCRIPT FLUSH => +OK")
	u.script("SCRIPT EXISTS "+digest+" => *[:0]", "MULTI => +OK", "EVALSHA "+digest+" 1 k => +QUEUED")
	u.send("EXEC")
	var symptom error
	if reply := u.read().String(); !strings.Contains(reply, "NOSCRIPT") {
		symptom = errors.New("the block replied " + reply)
	}
	knownbug.Expect(t, "L67", symptom)
}
