package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"lanternfall.example/tallow/internal/sys/cores"
	"log/slog"
	"net"
	"os"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"

	"lanternfall.example/tallow/internal/controlplane/controller"
	"lanternfall.example/tallow/internal/front/slowlog"
	"lanternfall.example/tallow/internal/node"
	"lanternfall.example/tallow/internal/repl/peer"
	"lanternfall.example/tallow/internal/repl/wal"
	"lanternfall.example/tallow/internal/serve"
	"lanternfall.example/tallow/internal/sys/memory"
	"lanternfall.example/tallow/internal/sys/openfiles"
	"lanternfall.example/tallow/internal/sys/wait"
	"lanternfall.example/tallow/internal/tools/dev"
)

type nodeCommand struct {
	Name        nodeName       `required:"" help:"The node's name, the same at every start."`
	Dir         localPath      `required:"" help:"Data folder. It is made if it is missing."`
	Listen      listenAddress  `required:"" placeholder:"HOST:PORT" help:"Address for clients."`
	ReadPort    *uint16        `placeholder:"PORT" help:"Second port for clients, by which stock cluster clients read from backups, or 0 for none (default: none, or any free one if the node serves only loopback)."`
	PeerListen  listenAddress  `required:"" placeholder:"HOST:PORT" help:"Address for other nodes."`
	HTTPListen  listenAddress  `name:"http-listen" placeholder:"HOST:PORT" help:"Address for health checks and metrics."`
	Controllers controllerList `required:"" placeholder:"ADDRS" help:"The controllers, as host:port,host:port,..."`
	Advertise   advertisedHost `placeholder:"HOST" help:"Host by which others reach this node (default: the one it listens on, or else the host name)."`
	Machine     placeName      `help:"Nodes of one machine never share a partition (default: the host name)."`
	Zone        placeName      `help:"A partition's replicas are spread over zones."`
	Memory      byteSize       `placeholder:"SIZE" help:"Budget of the whole process (default: 2GiB, or less on a small machine or in a small container)."`

	CopyRate          byteSize      `group:"Tuning" placeholder:"SIZE" help:"Bytes a second for sending copies of partitions (default: from 64MiB to 512MiB, as far as clients are not slowed)."`
	DiskReserve       byteSize      `group:"Tuning" placeholder:"SIZE" help:"Free space, beyond what compactions need, below which only reads and deletes work (default: a quarter of the data, from 128MiB to 2GiB, and less on a small disk)."`
	KeepLog           byteSize      `group:"Tuning" default:"128MiB" placeholder:"SIZE" help:"Log kept for replicas that lag. One further behind is sent a copy instead."`
	DropAfter         time.Duration `group:"Tuning" default:"4s" help:"How long a backup may be silent or behind and stay in the in-sync set."`
	Heartbeat         time.Duration `group:"Tuning" default:"50ms" help:"Longest time between messages to a peer. Idle nodes spend most of their CPU on these."`
	Silence           time.Duration `group:"Tuning" default:"125ms" help:"How long a peer may go unheard before it is suspected. One that has been slow lately gets longer."`
	AuditInterval     time.Duration `group:"Tuning" default:"6h" help:"How often the replicas of each partition compare their data."`
	MaxConnections    int           `group:"Tuning" default:"20000" help:"Most clients served at once."`
	PlainWriteTimeout time.Duration `group:"Tuning" default:"1.5s" help:"How long a pipeline with a write without a request ID may make no progress, up to 4s. Keep it below the clients' own timeout."`
	SocketThreads     uint8         `group:"Tuning" placeholder:"N" help:"Threads that serve clients' sockets (default: as many as the load needs and the machine has cores for)."`
	SimulateLogDelay  time.Duration `group:"Tuning" placeholder:"DURATION" help:"For benchmarks: makes each synced write of the log take this long at the median, as on a slower disk."`

	SlowlogLogSlowerThan uint32 `group:"Tuning" default:"10000" placeholder:"MICROSECONDS" help:"How long a command must hold its partition to enter the slow log (default: 10000)."`
	SlowlogMaxLen        uint16 `group:"Tuning" default:"128" help:"Entries that the slow log keeps."`

	Host      hostFlags     `embed:""`
	Cluster   clusterFlags  `embed:""`
	TLS       serveTLSFlags `embed:""`
	Authority dialTLSFlags  `embed:""`
}

func (nodeCommand) Help() string {
	return `A node started again under the same name rejoins by itself, with an intact, old or empty folder.

Example:

  tallow node --name n1 --dir /var/lib/tallow/n1 --listen 0.0.0.0:6379 --peer-listen 0.0.0.0:7379 \
      --controllers c1:7000,c2:7000,c3:7000 --memory 4GiB`
}

func (c *nodeCommand) Run(ctx context.Context, logger *slog.Logger) error {
	config, err := c.config(logger)
	if err != nil {
		return err
	}
	endPins := cores.AllowPins()
	if err = node.Run(ctx, config); errors.Is(err, node.ErrDamaged) || errors.Is(err, node.ErrPanicked) || errors.Is(err, controller.ErrDisowned) {
		logger.Error("starting again", "error", err)
		endPins()
		return restartProcess()
	} else if errors.Is(err, node.ErrRemoved) {
		logger.Info("stopping", "reason", err)
		return nil // so that a supervisor lets it be
	} else if refusal, ok := errors.AsType[*controller.Refusal](err); ok && refusal.Removed {
		return removedError{err}
	}
	return err
}

// removedError ends a removed node that is started again. Its exit status tells a supervisor that another try is no use.
type removedError struct{ error }

// ExitCode implements kong.ExitCoder.
func (removedError) ExitCode() int { return dev.RemovedStatus }

func (c *nodeCommand) config(logger *slog.Logger) (node.Config, error) {
	hostname, err := os.Hostname()
	hostname = spellHost(hostname)
	config := node.Config{
		Name: string(c.Name), Machine: cmp.Or(string(c.Machine), hostname), Zone: string(c.Zone), Dir: string(c.Dir),
		Memory: nodeMemory(c.Memory, memory.Limit(), logger), CopyRate: int64(c.CopyRate), DiskReserve: int64(c.DiskReserve),
		KeepLog: int64(c.KeepLog), Host: c.Host.identity(), Marks: c.Host.marks(),
		AuditInterval: c.AuditInterval, Controllers: c.Controllers, Tuning: serve.DefaultTuning(), Logger: logger,
	}
	config.Tuning.DropAfter, config.Tuning.Silence, config.Tuning.Heartbeat = c.DropAfter, c.Silence, c.Heartbeat
	config.Server.Password, config.Server.Version, config.Server.MaxConnections = string(c.Cluster.Password), version(), c.MaxConnections
	config.SocketThreads, config.SimulatedLogDelay = int(c.SocketThreads), c.SimulateLogDelay
	config.SlowerThan, config.SlowLogLength = int64(c.SlowlogLogSlowerThan), int64(c.SlowlogMaxLen)
	if err = errors.Join(err, c.check(config)); err != nil {
		return config, err
	}
	if config.OpenFiles, err = openfiles.Divide(openfiles.ForNode); err != nil {
		return config, err
	}
	config.Server.PlainWriteTimeout = c.PlainWriteTimeout
	config.Server.MaxConnections = min(config.Server.MaxConnections, config.OpenFiles.Clients)
	if err = c.secure(&config, hostname); err != nil {
		return config, err
	}
	if config.Clients, err = c.Cluster.listen(c.Listen); err != nil {
		return config, err
	}
	if config.Readers, err = c.listenForReaders(config.Clients.Addr().(*net.TCPAddr)); err != nil {
		return config, err
	}
	if config.Peers, err = peer.Listen(string(c.PeerListen), config.Credentials, config.OpenFiles); err != nil {
		return config, err
	}
	if c.HTTPListen != "" {
		if config.HTTP, err = peer.ListenGuarded(string(c.HTTPListen), config.Credentials.Secret != "", "TALLOW_CLUSTER_SECRET"); err != nil {
			return config, err
		}
	}
	config.ClientAddr = c.advertised(c.Listen, config.Clients.Addr(), hostname)
	config.PeerAddr = c.advertised(c.PeerListen, config.Peers.Addr(), hostname)
	return config, nil
}

// listenForReaders opens the read port, if any, on the host of the client port. Clients are told
// of it, so it needs a number from the operator wherever a firewall or proxy may stand between them.
func (c *nodeCommand) listenForReaders(clients *net.TCPAddr) (net.Listener, error) {
	address := net.TCPAddr{IP: clients.IP, Zone: clients.Zone}
	switch {
	case c.ReadPort != nil && *c.ReadPort != 0:
		address.Port = int(*c.ReadPort)
	case c.ReadPort != nil || !clients.IP.IsLoopback() || c.Advertise != "":
		return nil, nil
	}
	return c.Cluster.listen(listenAddress(address.String()))
}

// secure gives the node its credentials, unless clients or peers would refuse one of its certificates.
func (c *nodeCommand) secure(config *node.Config, hostname string) (err error) {
	if c.Authority.TLSCA != "" && c.TLS.TLSCert == "" {
		return errors.New("--tls-ca is given, so the node needs --tls-cert and --tls-key")
	}
	var public func() peer.Presented
	if config.Server.TLS, public, err = c.TLS.serverConfig(c.advertisedHost(c.Listen, hostname), c.Authority.TLSCA); err != nil {
		return err
	} else if public != nil {
		config.Certificates = append(config.Certificates, public)
	}
	host := c.advertisedHost(c.PeerListen, hostname)
	credentials, err := c.Cluster.memberCredentials(host)
	if config.Credentials = credentials; credentials.TLS != nil {
		config.Certificates = append(config.Certificates, func() peer.Presented { return peer.MemberCertificate(credentials.Current().TLS, host) })
	}
	return err
}

func (c *nodeCommand) check(config node.Config) error {
	switch tuning := config.Tuning; {
	case config.Memory < node.MinMemory:
		return fmt.Errorf("--memory is %s, and a node needs at least %s", humanize.IBytes(uint64(config.Memory)), humanize.IBytes(node.MinMemory))
	case c.SocketThreads > wait.MaxSubloops:
		return fmt.Errorf("--socket-threads must be %d at most", wait.MaxSubloops)
	case c.SlowlogMaxLen > slowlog.LongestLog:
		return fmt.Errorf("--slowlog-max-len must be %d at most", slowlog.LongestLog)
	case c.PlainWriteTimeout <= 0:
		return errors.New("--plain-write-timeout must be above 0")
	case c.SimulateLogDelay < 0 || c.SimulateLogDelay > 100*time.Millisecond:
		return errors.New("--simulate-log-delay must be from 0 to 100ms")
	case c.MaxConnections < 1:
		return errors.New("--max-connections must be at least 1")
	case config.AuditInterval < time.Second:
		return errors.New("--audit-interval must be at least 1s")
	case config.KeepLog < 1<<20 || config.KeepLog > wal.DefaultHardLimit/2:
		return fmt.Errorf("--keep-log must be from 1MiB to %s", humanize.IBytes(wal.DefaultHardLimit/2))
	case config.CopyRate != 0 && config.CopyRate < 1<<20:
		return errors.New("--copy-rate must be at least 1MiB")
	case tuning.Heartbeat < tuning.Tick || tuning.Heartbeat > node.MaxHeartbeat:
		return fmt.Errorf("--heartbeat must be from %v to %v", tuning.Tick, node.MaxHeartbeat)
	case tuning.Silence < 2*tuning.Heartbeat || tuning.DropAfter < tuning.Silence:
		return fmt.Errorf("--silence must be at least %v, and --drop-after at least --silence", 2*tuning.Heartbeat)
	}
	return nil
}

// advertised returns the address by which others reach a listener.
func (c *nodeCommand) advertised(asked listenAddress, bound net.Addr, hostname string) string {
	_, port, _ := net.SplitHostPort(bound.String())
	return net.JoinHostPort(c.advertisedHost(asked, hostname), port)
}

// advertisedHost keeps the host as the operator wrote it, since that is the one that a certificate names.
func (c *nodeCommand) advertisedHost(asked listenAddress, hostname string) string {
	host, _, _ := net.SplitHostPort(string(asked))
	if isEveryInterface(host) {
		host = hostname
	}
	return cmp.Or(string(c.Advertise), host)
}

// restartProcess replaces this process with a new one under the same ID, so that it needs no supervisor.
func restartProcess() error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	return syscall.Exec(program, os.Args, os.Environ())
}
