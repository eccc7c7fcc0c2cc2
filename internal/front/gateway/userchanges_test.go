package gateway

import (
	"context"
	"fmt"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/front/users"
	"lanternfall.example/tallow/internal/proto/resp"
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

// The network holds a change back until its client has given up, and the user has been made and deleted.
func TestDelayedChangeThatNamesAnEditionUndoesNoLaterOne(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	for _, server := range []string{cluster.Nodes[0].Addr, start(t, Config{Cluster: driver.Options{Seeds: cluster.Seeds()}})} {
		proxies := proxy.Start(t, []string{server})
		proxies.Inject(proxy.Fault{Marker: "SETUSER", Holds: true, Times: 1})
		first, second := connect(t, proxies.Addresses[server]), connect(t, server)
		second.send("TALLOW EDITION")
		edition := second.read().Elements
		change := fmt.Sprintf("TALLOW IFUSERS %s %s ACL SETUSER guest", edition[0].Text(), edition[1].Text())
		first.send(change)
		first.drain()
		second.script(change+" => +OK", "ACL DELUSER guest => :1")
		proxies.Release(t)
		second.script(`ACL USERS => *["default"]`, change+" => -"+string(users.ErrOutdated))
		second.script("ACL SETUSER reader on >pw +@read => +OK", "AUTH reader pw => +OK", change+" => -NOPERM User reader has no permissions to run the 'acl|setuser' command")
		connect(t, server).script("ACL DELUSER reader => :1")
	}
}
