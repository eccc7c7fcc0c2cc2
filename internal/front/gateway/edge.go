package gateway

import (
	"context"
	"net"

	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/front/calls"
	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/front/library"
	"lanternfall.example/tallow/internal/front/transport"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/script"
)

// An Edge is a gateway inside a node, for the commands that the node hands it. The node has the connections, the users and the scripts.
type Edge struct{ gateway *gateway }

// EdgeConfig is what an Edge needs of its node.
type EdgeConfig struct {
	Server  *conn.Server
	Scripts *library.Library
	// Address is the node's own for clients. Dial returns a connection that has logged in at such an address.
	Address string
	Dial    func(ctx context.Context, network, address string) (net.Conn, error)
}

// An EdgeHandler serves one connection.
type EdgeHandler = interface {
	conn.Handler
	calls.Forwarder
}

// NewEdge returns one that connects when it is first used.
func NewEdge(config EdgeConfig) (*Edge, error) {
	model, err := driver.New(driver.Options{Seeds: []string{config.Address}, Dial: config.Dial, Timeout: DefaultRequestTimeout})
	if err != nil {
		return nil, err
	}
	g := &gateway{server: config.Server, scripts: config.Scripts, model: model, shards: make(map[transport.Loop]shard)}
	g.unsent.Budget = g.server.Budget()
	g.keepCopies(Config{})
	return &Edge{g}, nil
}

// Open returns the handler of one of the node's connections.
func (e *Edge) Open(c *conn.Conn) EdgeHandler { return e.gateway.openHandler(c) }

// NoteMap is given each of the node's maps, so that the edge need not ask who leads a partition.
func (e *Edge) NoteMap(layout *clustermap.Map, self clustermap.NodeID) error {
	return e.gateway.model.TakeRoutes(func(have clustermap.Version) []byte { return layout.AppendRoutes(nil, have, self) })
}

// Reaches reports whether the node at an address answers before ctx ends.
func (e *Edge) Reaches(ctx context.Context, address string) bool {
	return e.gateway.model.Ping(ctx, address) == nil
}

// Close ends the edge's own connections.
func (e *Edge) Close() { e.gateway.closeClients() }

// unpackScript undoes what a node's library has done to a command for its own core's sake. It leaves a gateway's commands alone.
func (g *gateway) unpackScript(cmd *command.Command) {
	if !cmd.Spec.Is(command.NamesScript) || len(cmd.Args[1]) <= len(command.Digest{}) {
		return
	}
	if cmd.CameByDigest {
		cmd.Args[1] = cmd.Args[1][:len(command.Digest{})]
		return
	}
	source := g.scripts.Cache.ByDigest(cmd.ScriptDigest())
	if source == nil {
		source = script.Unpack(cmd.Args[1])
	}
	cmd.SetScript(source.TextBytes(), false)
}
