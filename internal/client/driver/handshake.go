package driver

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"net"
	"slices"
	"strconv"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/resp"
)

// A denial is a failure to connect that lasts: a wrong password or certificate.
type denial struct{ error }

func (d denial) Unwrap() error { return d.error }

func isDenial(err error) bool { return errors.As(err, new(denial)) }

// denials holds the addresses whose last handshake was denied. One node may be set up
// wrongly, or be another cluster's, so a request fails at once only if others deny it too.
type denials map[string]bool

func (d denials) note(address string, err error) {
	if isDenial(err) {
		d[address] = true
	} else {
		delete(d, address)
	}
}

func (d denials) all(replicas replicaSet) bool {
	return !slices.ContainsFunc(replicas[:], func(address string) bool { return address != "" && !d[address] })
}

func (d denials) most(addresses []string) bool {
	count := 0
	for _, address := range addresses {
		if d[address] {
			count++
		}
	}
	return 2*count > len(addresses)
}

// clusterCommand asks for the routes after a version that none reaches. The reply then only names the node's cluster.
var clusterCommand = []string{"TALLOW", "ROUTES", strconv.Itoa(math.MaxInt64)}

// Introduce returns a gateway's reply if a command is clusterCommand, so that DialNode can reach the gateway, and check its cluster.
func (c *Client) Introduce(args [][]byte) (update []byte) {
	cluster := clustermap.ClusterID(c.identity.cluster.Load())
	if cluster == 0 || !slices.EqualFunc(args, clusterCommand, func(arg []byte, word string) bool { return string(arg) == word }) {
		return nil
	}
	return clustermap.AppendRoutesCluster(nil, cluster)
}

// connect opens a connection that is ready for requests.
func connect(ctx context.Context, options *Options, address string, modes []string) (net.Conn, introduction, error) {
	options = options.renewed()
	raw, err := options.Dial(ctx, "tcp", address)
	if err != nil {
		return nil, introduction{}, err
	}
	if tcp, ok := raw.(*net.TCPConn); ok {
		// Nothing is wanted of a connection once it is closed. A reset is one packet instead of three,
		// holds no port for a minute, and keeps attempts that were given up from being sent late.
		_ = tcp.SetLinger(0)
	}
	socket := raw
	if options.TLS != nil {
		socket = tls.Client(raw, tlsConfigFor(options.TLS, address))
	}
	keep := context.AfterFunc(ctx, func() { _ = raw.Close() })
	node, err := greet(socket, options, modes)
	if !keep() {
		return nil, introduction{}, errors.New("no answer to the handshake")
	}
	if err != nil {
		_ = raw.Close()
		return nil, introduction{}, err
	}
	return socket, node, nil
}

func tlsConfigFor(config *tls.Config, address string) *tls.Config {
	if config.ServerName == "" {
		config = config.Clone()
		config.ServerName, _, _ = net.SplitHostPort(address)
	}
	return config
}

// greet sends the commands that set a connection up, and checks their replies.
func greet(socket net.Conn, options *Options, modes []string) (node introduction, err error) {
	commands := greeting(options, modes)
	var wire []byte
	for _, command := range commands {
		wire = resp.AppendCommand(wire, command...)
	}
	if _, err := socket.Write(wire); err != nil {
		if errors.As(err, new(*tls.CertificateVerificationError)) {
			return node, denial{err}
		}
		return node, err
	}
	replies := resp.NewReaderSize(socket, 256)
	for _, command := range commands {
		reply, err := replies.ReadRaw()
		if err != nil && options.TLS == nil {
			return node, fmt.Errorf("no answer to the greeting (the node may be stopping, or may require TLS): %w", err)
		} else if err != nil {
			return node, err
		}
		if err := node.take(command, reply); err != nil {
			return node, err
		}
	}
	return node, nil
}

// An introduction is what a node says of itself in the handshake.
type introduction struct {
	cluster clustermap.ClusterID
	time    Reply // to timeCommand
}

// take reads the reply to one command of the greeting.
func (i *introduction) take(command []string, reply Reply) error {
	err := reply.Err()
	switch {
	case errors.Is(err, ErrNoAuth) || errors.Is(err, ErrWrongPassword):
		return denial{err}
	case slices.Equal(command, timeCommand):
		i.time = reply.Clone()
		return nil
	case err == nil && slices.Equal(command, clusterCommand):
		update, _ := reply.Bytes()
		i.cluster, err = clustermap.RoutesCluster(update)
	}
	return err
}

func greeting(options *Options, modes []string) (commands [][]string) {
	if options.User != "" {
		commands = append(commands, []string{"AUTH", options.User, options.Password})
	} else if options.Password != "" {
		commands = append(commands, []string{"AUTH", options.Password})
	}
	if options.RESP3 {
		commands = append(commands, []string{"HELLO", "3"})
	}
	if options.RedisCluster {
		return append(commands, []string{"PING"})
	}
	commands = append(commands, clusterCommand, timeCommand)
	for _, mode := range modes {
		commands = append(commands, []string{"TALLOW", mode})
	}
	return commands
}
