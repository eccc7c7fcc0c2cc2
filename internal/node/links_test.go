package node

import (
	"errors"
	"log/slog"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/repl/peer"
	"lanternfall.example/tallow/internal/sys/openfiles"
)

// nodeIn returns a node that has just been admitted in the last of some eras, and whose map has node 1 at an address.
func nodeIn(t *testing.T, id clustermap.NodeID, address string, version clustermap.Version, eras ...clustermap.Era) *Node {
	m := &clustermap.Map{Cluster: 7, Version: version, Eras: eras, Nodes: []*clustermap.Node{{ID: 1, PeerAddr: address}}}
	n := &Node{self: clustermap.Member{Node: id, Incarnation: 1}, admitted: m.Stamp(), life: t.Context()}
	n.clusterMap.Store(m)
	return n
}

func TestNodesOfACopiedClusterGetNoLinkToTheOriginals(t *testing.T) {
	first, live, copied := clustermap.Era{ID: 1, From: 1}, clustermap.Era{ID: 2, From: 20}, clustermap.Era{ID: 3, From: 30}
	for name, test := range map[string]struct {
		eras    []clustermap.Era
		refused bool
	}{
		"a later map of the same era": {[]clustermap.Era{first, live}, false},
		"a copy's own controllers":    {[]clustermap.Era{first, live, copied}, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			listener, err := peer.Listen("127.0.0.1:0", peer.Credentials{}, openfiles.Shares{Handshakes: 1, Links: 1})
			if err != nil {
				t.Fatal(err)
			}
			address := listener.Addr().String()
			original, caller := nodeIn(t, 1, address, 35, first, live), nodeIn(t, 2, address, 40, test.eras...)
			var log strings.Builder
			original.logger = slog.New(slog.NewTextHandler(&log, nil))
			served := make(chan struct{})
			go listener.Serve(t.Context(), func() peer.Hello { return original.hello("") }, func(conn *peer.Conn) {
				original.servePeer(conn)
				close(served)
			})
			conn, err := caller.dial(t.Context(), original.self, "nothing")
			if err == nil {
				defer conn.Close()
			}
			if errors.Is(err, errOtherHistory) != test.refused {
				t.Fatalf("the caller got %v", err)
			}
			<-served
			if strings.Contains(log.String(), errOtherHistory.Error()) != test.refused {
				t.Errorf("the listener logged %q", &log)
			}
		})
	}
}
