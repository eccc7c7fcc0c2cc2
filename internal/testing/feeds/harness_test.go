package feeds

import (
	"context"
	"encoding/json"
	"net"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// A rig is a cluster with a client that outwaits any fault.
type rig struct {
	*testcluster.Cluster
	t      *testing.T
	client *client.Client
}

func start(t *testing.T, options testcluster.Options) *rig {
	t.Parallel()
	options.Partitions = 8
	return dial(t, testcluster.Start(t, options))
}

func dial(t *testing.T, cluster *testcluster.Cluster) *rig {
	r := &rig{Cluster: cluster, t: t}
	var err error
	if r.client, err = client.Dial(t.Context(), client.Options{Seeds: r.Seeds(), Timeout: testcluster.Patience, Patient: true}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = r.client.Close() })
	return r
}

func words(line string) (args client.Command) {
	for word := range strings.FieldsSeq(line) {
		args = append(args, word)
	}
	return args
}

func (r *rig) do(line string) resp.Value {
	r.t.Helper()
	reply, err := r.client.Do(r.t.Context(), words(line)...)
	if err != nil {
		r.t.Fatalf("%s: %v", line, err)
	}
	value, _ := resp.ParseValue(reply)
	return value
}

// A plain is a connection of a stock client.
type plain struct {
	net.Conn
	t       *testing.T
	replies *resp.Reader
}

func connect(t *testing.T, address string) *plain {
	t.Helper()
	network := "tcp"
	if filepath.IsAbs(address) {
		network = "unix"
	}
	socket, err := new(net.Dialer).DialContext(t.Context(), network, address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = socket.Close() })
	return &plain{socket, t, resp.NewReader(socket)}
}

func (p *plain) read() resp.Value {
	p.t.Helper()
	_ = p.SetReadDeadline(time.Now().Add(testcluster.Patience))
	value, err := p.replies.ReadValue()
	if err != nil {
		p.t.Fatal(err)
	}
	return value
}

func (p *plain) send(args ...string) *plain {
	p.t.Helper()
	if _, err := p.Write(resp.AppendCommand(nil, args...)); err != nil {
		p.t.Fatal(err)
	}
	return p
}

func (p *plain) do(line string) resp.Value { return p.send(strings.Fields(line)...).read() }

// expect repeats a command while its answer is in doubt, as on a busy machine. So the command must bear that.
func (p *plain) expect(line, want string) {
	p.t.Helper()
	got := p.do(line).String()
	for deadline := time.Now().Add(testcluster.Patience); isPassing(got) && time.Now().Before(deadline); {
		got = p.do(line).String()
	}
	if !strings.Contains(got, want) {
		p.t.Fatalf("%s\n got %.500s\nwant %s", line, got, want)
	}
}

func isPassing(reply string) bool {
	return strings.HasPrefix(reply, "-UNKNOWN") || strings.HasPrefix(reply, "-TRYAGAIN") || strings.HasPrefix(reply, "-CLUSTERDOWN")
}

type record struct {
	entry, key, op, reply, version, id string
	args                               []string
}

// recordsIn takes a reply of XREAD or XREADGROUP for one stream apart.
func recordsIn(reply resp.Value) (records []record) {
	for _, stream := range reply.Elements {
		for _, entry := range stream.Elements[1].Elements {
			field := func(name string) string { return entry.Elements[1].Field(name).Text() }
			r := record{entry: entry.Elements[0].Text(), key: field("key"), op: field("op"), reply: field("reply"), version: field("version"), id: field("id")}
			_ = json.Unmarshal([]byte(field("args")), &r.args) // a test that needs them fails without
			records = append(records, r)
		}
	}
	return records
}

// follow reads a stream from a cursor, through any fault, until visit returns false or ctx ends.
func (r *rig) follow(ctx context.Context, stream, cursor string, visit func(record) bool) (last string) {
	for ctx.Err() == nil {
		reply, err := r.client.Do(ctx, "XREAD", "COUNT", 500, "BLOCK", 500, "STREAMS", stream, cursor)
		if err != nil {
			continue
		}
		value, _ := resp.ParseValue(reply)
		for _, record := range recordsIn(value) {
			if cursor = record.entry; !visit(record) {
				return cursor
			}
		}
	}
	return cursor
}

func patiently(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Patience)
	t.Cleanup(cancel)
	return ctx
}
