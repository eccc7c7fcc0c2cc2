package faults

import (
	"context"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/client"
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

func TestChecksAfterAChangeOfRulesShareOneLimit(t *testing.T) {
	const names = 100
	c := testcluster.Start(t, testcluster.Options{Gateway: true, Env: []string{"TALLOW_PASSWORD=" + registerPassword}})
	tail := strings.Repeat("a", 2000) + "b" // each name takes a million comparisons
	setUser := func(rules ...string) {
		if reply := askAsDefault(c.Gateway.Addr, append([]string{"ACL", "SETUSER", "u"}, rules...)...); reply != "+OK" {
			t.Fatal(reply)
		}
	}
	setUser("on", ">p", "+@all", "~*", "&*")
	sendForEachName := func(first, repeated string) (ask func(command string) string) {
		socket, err := net.Dial("tcp", c.Gateway.Addr)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = socket.Close() })
		commands, reader := [][]string{{"AUTH", "u", "p"}, {first}}, resp.NewReader(socket)
		for i := range names {
			commands = append(commands, []string{repeated, fmt.Sprint("{t}", i, tail)})
		}
		if _, err := exchange(socket, reader, testcluster.Patience, commands); err != nil {
			t.Fatal(err)
		}
		return func(command string) string {
			return fmt.Sprint(exchange(socket, reader, testcluster.Patience, [][]string{{command}}))
		}
	}
	inBlock, subscribed := sendForEachName("MULTI", "INCR"), sendForEachName("PING", "SUBSCRIBE")
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Patience)
	defer cancel()
	direct, err := client.Dial(ctx, client.Options{Seeds: c.Seeds(), User: "u", Password: "p"})
	if err != nil {
		t.Fatal(err)
	}
	defer direct.Close()
	var topics []client.Topic
	for i := range names {
		topics = append(topics, client.Channel(fmt.Sprint("{t}", i, tail)))
	}
	atHubs, err := direct.Subscribe(ctx, topics...)
	if err != nil {
		t.Fatal(err)
	}

	setUser("resetkeys", "resetchannels", "~*"+tail[1000:], "&*"+tail[1000:])
	if reply := inBlock("EXEC"); !strings.Contains(reply, "EXECABORT") || !strings.Contains(reply, "too long") {
		t.Errorf("the block got %.200s", reply)
	}
	if reply := subscribed("PING"); !strings.HasPrefix(reply, "[] ") {
		t.Errorf("the subscriber got %.200s", reply)
	}
	if _, err := atHubs.Receive(ctx); !strings.Contains(fmt.Sprint(err), "too long") {
		t.Errorf("the Go client's subscription got %.200v", err)
	}
}
