package node

import (
	"bytes"
	"testing"
	"time"

	memory "lanternfall.example/tallow/internal/base/budget"
	"lanternfall.example/tallow/internal/front/calls"
	"lanternfall.example/tallow/internal/front/transport"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/repl/peer"
	"lanternfall.example/tallow/internal/sys/openfiles"
)

// linkedPair returns the two ends of a connection between peers.
func linkedPair(t *testing.T) (near, far *peer.Conn) {
	listener, err := peer.Listen("127.0.0.1:0", peer.Credentials{}, openfiles.Shares{Handshakes: 1, Links: 1})
	if err != nil {
		t.Fatal(err)
	}
	accepted := make(chan *peer.Conn)
	go listener.Serve(t.Context(), func() peer.Hello { return peer.Hello{} }, func(conn *peer.Conn) {
		accepted <- conn
		<-t.Context().Done()
	})
	if near, err = peer.Dial(t.Context(), listener.Addr().String(), peer.Credentials{}, peer.Hello{Purpose: purposeReplicate}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = near.Close() })
	return near, <-accepted
}

// The worker that is woken for a reply may send it at once, so the frame must be at the backup by then (R19).
func TestATurnsFramesLeaveBeforeItsReplies(t *testing.T) {
	t.Parallel()
	near, far := linkedPair(t)
	backup, entry := clustermap.Member{Node: 2, Incarnation: 1}, []byte("an entry")
	n := &Node{links: map[clustermap.NodeID]*link{backup.Node: {member: backup, conn: near, queue: peer.NewQueue(near, 1<<20)}}}
	wakings := 0
	wake := func() {
		wakings++
		_ = far.SetReadDeadline(time.Now().Add(30 * time.Second)) // nothing more is sent while this waits
		if frame, err := far.ReadFrame(); !bytes.HasSuffix(frame, entry) {
			t.Errorf("when the reply could leave, the backup had %q (%v)", frame, err)
		}
	}
	var line calls.Line
	line.Open(calls.NewWorker(&calls.Host{Budget: memory.New(1 << 20)}, transport.Thread{Wake: wake}, nil, 1), nil, nil, 1)

	ports := corePorts{n}
	ports.Finish(&line.NewCall(nil, resp.RESP2).Request)
	ports.Send(backup, entry)
	if n.deliver(); wakings != 1 {
		t.Errorf("the worker was woken %d times", wakings)
	}
}
