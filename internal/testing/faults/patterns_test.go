package faults

import (
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

func TestPipelineWithCostlyChecksKeepsItsOrder(t *testing.T) {
	const increments = 200
	c := testcluster.Start(t, testcluster.Options{Gateway: true, Env: []string{"TALLOW_PASSWORD=" + registerPassword}})
	long := strings.Repeat("a", 60_000) + "b"
	if reply := askAsDefault(c.Gateway.Addr, "ACL", "SETUSER", "u", "on", ">p", "+@all", "~*"+long[52_000:]); reply != "+OK" {
		t.Fatal(reply)
	}
	socket, err := net.Dial("tcp", c.Gateway.Addr)
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	_ = socket.SetDeadline(time.Now().Add(testcluster.Patience))
	pipeline, want := resp.AppendCommand(nil, "AUTH", "u", "p"), []string{"+OK"}
	for i := range increments {
		pipeline, want = resp.AppendCommand(pipeline, "INCR", long[51_990:]), append(want, fmt.Sprint(":", i+1))
	}
	pipeline = resp.AppendCommand(resp.AppendCommand(pipeline, "GET", long), "PING")
	go func() { _, _ = socket.Write(pipeline) }()
	replies := resp.NewReader(socket)
	for _, start := range append(want, "-NOPERM Matching this command", "+PONG") {
		if reply, err := replies.ReadValue(); err != nil || !strings.HasPrefix(reply.String(), start) {
			t.Fatalf("got %v, %v, want %s", reply, err, start)
		}
	}
}
