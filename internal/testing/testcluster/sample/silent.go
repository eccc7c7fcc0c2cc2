package sample

import (
	"net"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// PopAsSilentGateway sends a provisional LPOP, and returns once the node has offered its reply. The offer is never answered.
func PopAsSilentGateway(t testing.TB, node *testcluster.Process, key string) {
	t.Helper()
	link, err := new(net.Dialer).DialContext(t.Context(), "tcp", node.Addr)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = link.Close() })
	_ = link.SetDeadline(time.Now().Add(testcluster.Patience))
	id := requestid.MarkProvisional(requestid.NewGenerator().Append(nil, requestid.Dating{Time: time.Now().UnixMilli()}))
	if _, err := link.Write(resp.AppendCommand(resp.AppendCommand(nil, "TALLOW", "TAGGED"), "ONCE", string(id), "LPOP", key)); err != nil {
		t.Fatal(err)
	}
	var last []byte
	replies := resp.NewReader(link)
	for range 3 { // OK, the tag, and what follows that
		if last, err = replies.ReadRaw(); err != nil {
			t.Fatal(err)
		}
	}
	if string(last) != call.Offer {
		t.Fatalf("the pop got %q instead of an offer", last)
	}
}
