package library

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"testing"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/script"
)

// A lateCluster has one node and one script. It keeps a copy of whatever is sent.
type lateCluster struct {
	node, gateway Library
	mu            sync.Mutex
	shelf         []byte
	ids           map[string]bool
	copies        []func()
	// afterRead runs between a read of the shelf and its reply.
	afterRead func()
}

func dating([]byte) requestid.Dating { return requestid.Dating{Time: 1} }

func newLateCluster() *lateCluster {
	c := &lateCluster{ids: map[string]bool{}, afterRead: func() {}}
	c.node = Library{Cache: new(script.Cache), Dating: dating}
	c.node.Announce = func(ctx context.Context, news []byte) { c.send(func() { c.node.Hear(ctx, news) }) }
	c.node.Do = func(_ context.Context, args ...[]byte) (reply resp.Value, _ error) {
		cmd, err := command.Parse(args)
		if c.send(func() { reply.Int, reply.Bytes = 1, c.apply(cmd) }); !cmd.Writes() {
			c.afterRead()
		}
		return reply, err
	}
	c.gateway = Library{Cache: new(script.Cache), Dating: dating}
	c.gateway.Do = func(ctx context.Context, args ...[]byte) (_ resp.Value, err error) {
		if string(args[0]) != "SCRIPT" {
			return resp.Value{}, errors.New("NOPERM this user may only load")
		}
		c.send(func() { _, err = c.node.Answerer(args, nil)(ctx) })
		return resp.Value{}, err
	}
	return c
}

func (c *lateCluster) send(arrive func()) {
	c.mu.Lock()
	c.copies = append(c.copies, arrive)
	c.mu.Unlock()
	arrive()
}

func (c *lateCluster) apply(cmd command.Command) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	if cmd.Writes() && !c.ids[string(cmd.RequestID)] {
		c.ids[string(cmd.RequestID)], c.shelf = cmd.RequestID != nil, bytes.Join(cmd.Args[3:], nil)
	}
	return c.shelf
}

func mustAnswer(t *testing.T, l *Library, line string) {
	t.Helper()
	if _, err := l.Answerer(bytes.Fields([]byte(line)), nil)(t.Context()); err != nil {
		t.Fatal(err)
	}
}

func TestNoLateCopyBringsAFlushedScriptBack(t *testing.T) {
	c := newLateCluster()
	for _, door := range []*Library{&c.node, &c.gateway} {
		c.copies = nil
		mustAnswer(t, door, "SCRIPT LOAD return(1)")
		late := c.copies
		if len(c.shelf) == 0 {
			t.Fatal("the script was not shelved")
		}
		mustAnswer(t, &c.node, "SCRIPT FLUSH")
		for i, arrive := range late {
			arrive()
			if cached, _ := c.node.Cache.Size(); cached > 0 || len(c.shelf) > 0 {
				t.Fatalf("copy %d has brought it back", i)
			}
		}
	}
}

func TestLateReplyOfAShelfBringsNoFlushedScriptBack(t *testing.T) {
	c := newLateCluster()
	c.afterRead = func() { mustAnswer(t, &c.node, "SCRIPT FLUSH") }
	mustAnswer(t, &c.node, "SCRIPT LOAD return(1)")
	if cached, _ := c.node.Cache.Size(); cached > 0 {
		t.Error("the script is cached")
	}
}
