package gateway

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/proto/resp"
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

func TestGatewayRunsNoScriptThatWasFlushedElsewhere(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	u, node := connect(t, start(t, Config{Cluster: driver.Options{Seeds: cluster.Seeds()}})), connect(t, cluster.Nodes[0].Addr)
	u.send("SCRIPT LOAD return(1)")
	digest := u.read().Text()
	u.script("MULTI => +OK", "EVALSHA "+digest+" 1 k => +QUEUED", "EXEC => *[:1]")
	node.script("SCRIPT FLUSH => +OK")
	testcluster.Eventually(t, func() error { // a starved gateway may be later than the flush's reply
		if u.send("EVALSHA " + digest + " 2 a b"); !strings.Contains(u.read().String(), "NOSCRIPT") {
			return errors.New("the script still runs across slots")
		}
		return nil
	})
	u.script("MULTI => +OK", "EVALSHA "+digest+" 1 k => +QUEUED")
	if u.send("EXEC"); !strings.Contains(u.read().String(), "NOSCRIPT") {
		t.Error("the script still runs in a block")
	}
	u.script("EVAL return(1) 1 k => :1")
	node.script("SCRIPT EXISTS " + digest + " => *[:1]")
}
