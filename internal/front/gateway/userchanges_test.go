package gateway

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/front/users"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/testing/knownbug"
	"lanternfall.example/tallow/internal/testing/proxy"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// slowStore is a node that takes a while over each change, and has the gateway hear of those that it saves.
type slowStore struct {
	gateway *users.Directory
	busy    chan struct{}
}

func (s slowStore) link() *nodeLink {
	near, far := net.Pipe()
	go func() {
		for requests := resp.NewReader(far); ; {
			request, err := requests.ReadValue()
			if err != nil {
				return
			}
			_, _ = far.Write([]byte(s.change(request.Elements[3].Text()) + "\r\n"))
		}
	}()
	return &nodeLink{socket: near, replies: resp.NewReader(near), close: func() { _ = near.Close() }}
}

func (s slowStore) change(base string) (reply string) {
	s.busy <- struct{}{}
	defer func() { <-s.busy }()
	time.Sleep(20 * time.Millisecond)
	edition := s.gateway.Current().Edition
	if base != fmt.Sprint(edition.Changed) {
		return "-" + string(users.ErrOutdated)
	}
	edition.Changed++
	_, _ = s.gateway.Adopt(edition, true)
	return "+OK"
}

func TestChangesOfUsersDoNotCrowdEachOtherOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &userFollower{directory: users.NewDirectory(""), turn: make(chan struct{}, 1)}
		store := slowStore{f.directory, make(chan struct{}, 1)}
		ctx, cancel := context.WithTimeout(t.Context(), users.SettlePatience)
		defer cancel()
		var editors sync.WaitGroup
		for range 100 {
			editors.Go(func() {
				node := store.link()
				defer node.close()
				if _, err := f.changeAt(ctx, node, []string{"ACL", "SETUSER", "game"}); err != nil {
					t.Error(err)
				}
			})
		}
		editors.Wait()
	})
}

func TestChangeOfUsersPassesANodeThatReachesNoController(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	proxies := proxy.Start(t, cluster.Seeds())
	proxies.Inject(proxy.Fault{Marker: "SETUSER", Holds: true, Reply: "-CLUSTERDOWN no leader\r\n", Times: 1})
	u := connect(t, start(t, Config{Cluster: driver.Options{Seeds: cluster.Seeds(), Dial: proxy.Dialer(proxies.Addresses)}}))
	u.script("ACL SETUSER game => +OK", `ACL USERS => *["default" "game"]`)
}

func TestOpenBugChangeThatItsClientGaveUpRunsLate(t *testing.T) {
	node := testcluster.Start(t, testcluster.Options{}).Nodes[0].Addr
	proxies := proxy.Start(t, []string{node})
	proxies.Inject(proxy.Fault{Marker: "SETUSER", Holds: true, Times: 1})
	first, second := connect(t, proxies.Addresses[node]), connect(t, node)
	first.send("ACL SETUSER guest")
	first.drain()
	second.script("ACL SETUSER guest => +OK", "ACL DELUSER guest => :1")
	proxies.Release(t)
	var symptom error
	if second.send("ACL USERS"); second.read().String() == `*["default" "guest"]` {
		symptom = errors.New("a deleted user is back")
	}
	knownbug.Expect(t, "S14", symptom)
}
