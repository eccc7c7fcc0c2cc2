package match

import (
	"context"
	"fmt"
	"strings"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/tools/bench/parallel"
	"lanternfall.example/tallow/internal/tools/bench/stock"
)

// A server is one game server's client.
type server interface {
	Connect(context.Context) error
	Close() error
	// send starts a block. The ID is that of a write, or empty.
	send(id string, commands block, done client.Callback)
	// sendAlone starts a command outside any block.
	sendAlone(id string, command client.Command, done client.Callback)
}

// connect returns servers that must be closed, even with an error.
func connect(ctx context.Context, options client.Options, plan Plan) (servers []server, err error) {
	const workers = 32
	var gateways []*stock.Cluster
	for address := range strings.SplitSeq(plan.Gateway, ",") {
		gateway := &stock.Cluster{User: options.User, Password: options.Password, TLS: options.TLS, Patience: options.Timeout}
		for slot := range clustermap.Slot(clustermap.SlotCount) {
			gateway.Route(slot, address)
		}
		gateways = append(gateways, gateway)
	}
	for i := range plan.Servers {
		if plan.Gateway != "" {
			servers = append(servers, plainServer{gateways[i%len(gateways)].NewClient()})
			continue
		}
		own, err := client.New(options)
		if err != nil {
			return servers, err
		}
		servers = append(servers, goServer{own})
	}
	err = parallel.Whole.Batches(ctx, workers, len(servers), 1, func(ctx context.Context, i, _ int) error { return servers[i].Connect(ctx) })
	if err != nil {
		err = fmt.Errorf("connecting %d game servers (see ulimit -n): %w", len(servers), err)
	}
	return servers, err
}

func closeAll(servers []server) {
	for _, s := range servers {
		_ = s.Close()
	}
}

type goServer struct{ *client.Client }

func (s goServer) under(id string) client.Caller {
	if id == "" {
		return s.Caller
	}
	return s.Once(id)
}

func (s goServer) send(id string, commands block, done client.Callback) {
	s.under(id).SendMulti(context.Background(), done, commands...)
}

func (s goServer) sendAlone(id string, command client.Command, done client.Callback) {
	s.under(id).Send(context.Background(), done, command...)
}

type plainServer struct{ *stock.Client }

func (s plainServer) send(id string, commands block, done client.Callback) {
	const usualCommandBytes = 128
	wire := resp.AppendCommand(make([]byte, 0, usualCommandBytes*len(commands)), "MULTI")
	for _, command := range commands {
		wire, id = appendCommand(wire, id, command), ""
	}
	s.SendBlock("", resp.AppendCommand(wire, "EXEC"), len(commands), done)
}

func (s plainServer) sendAlone(id string, command client.Command, done client.Callback) {
	s.Send("", appendCommand(nil, id, command), done)
}

func appendCommand(wire []byte, id string, command client.Command) []byte {
	if id != "" {
		command = append(client.Command{"ONCE", id}, command...)
	}
	wire = resp.AppendCommandHeader(wire, len(command))
	for _, word := range command {
		wire = stock.AppendWord(wire, word)
	}
	return wire
}
