package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"runtime/debug"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/front/gateway"
	"lanternfall.example/tallow/internal/front/keeper"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/sys/memory"
	"lanternfall.example/tallow/internal/sys/openfiles"
)

type gatewayCommand struct {
	Listen            listenAddress `required:"" placeholder:"HOST:PORT" help:"Where clients connect."`
	HTTPListen        listenAddress `name:"http-listen" placeholder:"HOST:PORT" help:"Address for health checks and metrics."`
	Seeds             addressList   `required:"" placeholder:"ADDRS" help:"Client addresses of some nodes, as host:port,host:port,..."`
	RequestTimeout    time.Duration `placeholder:"DURATION" help:"How long to try a request, across failovers (default: 4s)."`
	PlainWriteTimeout time.Duration `placeholder:"DURATION" help:"How long a pipeline with a write without a request ID may make no progress. Keep it below the clients' own timeout (default: --request-timeout if that is set, or 1.5s)."`
	MaxConnections    uint32        `default:"20000" help:"Clients served at once. Lowered to fit the limit on open files."`
	Buffers           byteSize      `placeholder:"SIZE" help:"Memory for all clients' requests and replies (default: 1GiB, or less on a small machine or in a small container)."`
	Memory            *byteSize     `placeholder:"SIZE" help:"Room for exact copies of hot sorted sets, which answer their reads here. 0 keeps none (default: 4GiB, or what a small machine or container has left)."`
	Copy              []verbatim    `placeholder:"KEY" sep:"none" help:"Copy this sorted set from the start, however few reads it has. May be repeated."`
	CopySource        string        `placeholder:"HOST:PORT" help:"Another gateway, whose copies keep this one's up to date in place of the primary."`
	AwaitUpgrade      bool          `help:"Listen only once every controller and node runs this release or a later one."`

	loginFlags
	PasswordFile localPath `group:"Security" placeholder:"FILE" help:"File with the password, which takes the place of --password. Changes to it need no restart."`
	serveTLSFlags
	dialTLSFlags
}

func (gatewayCommand) Help() string {
	return `The gateway keeps no data of its own, so run as many as you like. It admits the cluster's users, and logs in at the nodes
as --user, who should have all permissions.

Examples:

  tallow gateway --listen 127.0.0.1:6379 --seeds 10.0.0.1:6400,10.0.0.2:6400
  TALLOW_PASSWORD=... tallow gateway --listen :6379 --seeds n1:6400,n2:6400 --tls-cert gw.pem --tls-key gw.key --tls-ca ca.pem

KEYS and SCAN get --request-timeout for each page, and a reply that has begun to arrive may take longer.`
}

func (c *gatewayCommand) Run(ctx context.Context, logger *slog.Logger) error {
	if _, _, err := net.SplitHostPort(c.CopySource); c.CopySource != "" && err != nil {
		return fmt.Errorf("--copy-source must be host:port: %w", err)
	}
	serverTLS, _, err := c.serverConfig("", "")
	if err != nil {
		return err
	}
	cluster, err := c.clusterOptions()
	if err != nil {
		return err
	}
	c.Password = verbatim(cluster.Password)
	if c.AwaitUpgrade {
		logger.Info("waiting for the cluster's feature level", "wanted", clustermap.NewestLevel)
		complaints := rate.Sometimes{Interval: time.Minute}
		complain := func(err error) { complaints.Do(func() { logger.Warn("cannot ask a node", "error", err) }) }
		if err := gateway.AwaitLevel(ctx, cluster, clustermap.NewestLevel, complain); err != nil || ctx.Err() != nil {
			return err
		}
	}
	files, err := openfiles.Divide(openfiles.ForGateway)
	if err != nil {
		return err
	}
	listener, err := c.listen(c.Listen)
	if err != nil {
		return err
	}
	var httpListener net.Listener
	if c.HTTPListen != "" {
		if httpListener, err = c.listen(c.HTTPListen); err != nil {
			return err
		}
	}
	hostname, err := os.Hostname()
	if err != nil {
		return err
	}
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	memoryLimit := memory.Limit()
	buffers := gatewayBuffers(c.Buffers, memoryLimit, logger)
	connections := min(cmp.Or(int(c.MaxConnections), files.Clients), files.Clients)
	copyRoom, copyBytes := gatewayCopyRoom(c.Memory, buffers, memoryLimit, logger), new(atomic.Int64)
	var copyKeys []string
	for _, key := range c.Copy {
		copyKeys = append(copyKeys, string(key))
	}
	go gatherHugePages(ctx, copyBytes, logger)
	go governGatewayHeap(ctx, buffers, copyBytes, min(usableMemory(memoryLimit), debug.SetMemoryLimit(-1))) // -1 only reads GOMEMLIMIT
	logger.Info("gateway is listening", "address", listener.Addr().String(), "tls", serverTLS != nil)
	return gateway.Serve(ctx, listener, gateway.Config{
		Name: net.JoinHostPort(spellHost(hostname), port), HTTP: httpListener, HTTPConnections: files.HTTP,
		Cluster: cluster,
		Copies:  keeper.Config{Memory: func() int64 { return copyRoom }, InUse: copyBytes, Source: c.CopySource}, CopyKeys: copyKeys,
		Sockets: files.Clients + files.Links,
		Clients: conn.Config{
			Password:          string(c.Password),
			TLS:               serverTLS,
			Version:           version(),
			MaxConnections:    connections,
			BufferBytes:       buffers,
			AwaitsCollections: true,
			PlainWriteTimeout: cmp.Or(c.PlainWriteTimeout, c.RequestTimeout, conn.DefaultPlainWriteTimeout),
			Logger:            logger,
		},
	})
}

// clusterOptions returns the way to the nodes, which follows the files of the password and the authority.
func (c *gatewayCommand) clusterOptions() (driver.Options, error) {
	given := driver.Options{Seeds: c.Seeds, User: string(c.User), Password: string(c.Password), Timeout: cmp.Or(c.RequestTimeout, gateway.DefaultRequestTimeout)}
	latest, err := keepLoaded(func() (options driver.Options, err error) {
		if options = given; c.PasswordFile != "" {
			lines, err := readSecrets(c.PasswordFile, 1)
			if err != nil {
				return options, err
			}
			options.Password = lines[0]
		}
		options.TLS, err = c.clientConfig()
		return options, err
	}, c.PasswordFile, c.TLSCA)
	if err != nil {
		return given, err
	}
	options := latest()
	options.Renew = func(next *driver.Options) { next.Password, next.TLS = latest().Password, latest().TLS }
	return options, nil
}
