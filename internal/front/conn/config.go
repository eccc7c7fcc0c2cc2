package conn

import (
	"cmp"
	"crypto/tls"
	"log/slog"
	"runtime"
	"time"

	"lanternfall.example/tallow/internal/front/library"
	"lanternfall.example/tallow/internal/front/slowlog"
	"lanternfall.example/tallow/internal/front/users"
	"lanternfall.example/tallow/internal/proto/survey"
	"lanternfall.example/tallow/internal/pubsub"
	"lanternfall.example/tallow/internal/sys/wait"
)

// DefaultPlainWriteTimeout is the default of Config.PlainWriteTimeout.
const DefaultPlainWriteTimeout = 1500 * time.Millisecond

// Config holds a Server's settings. The zero value of each field is its default.
type Config struct {
	// Password, if set, must be given with AUTH or HELLO before any other command.
	Password string
	// Users has those who may log in. The default has only the default user, with Password.
	Users *users.Directory
	// TLS, if set, is required of every connection.
	TLS *tls.Config
	// Version is Tallow's own version, for INFO.
	Version string
	// MaxConnections is the number of clients served at once. A later one takes the
	// place of one that is idle, or else gets an error. The default is 20,000.
	MaxConnections int
	// IdleGrace is how long an idle client is safe from losing its place. The default is 10 s.
	IdleGrace time.Duration
	// BufferBytes bounds the requests and replies held for all connections
	// together. The default is 256 MiB.
	BufferBytes int64
	// AwaitsCollections lets a loop wait for the garbage collector before it takes memory for a large request.
	// Otherwise such requests can outrun it. It is not for loops that share a node's core.
	AwaitsCollections bool
	// MaxPipeline bounds a connection's unanswered commands, and MaxPipelineBytes their
	// arguments and expected replies. The defaults are 4,096 and 16 MiB.
	MaxPipeline, MaxPipelineBytes int
	// StartedCallBytes is what a command is charged while the service has it, on top of what it takes here.
	StartedCallBytes int
	// StallTimeout is how long a client may leave replies unread, a request
	// unfinished, or the password unsaid. The default is a minute.
	StallTimeout time.Duration
	// PlainWriteTimeout is how long a pipeline with a write without a request ID may make no progress.
	// It must end before the client gives up and resends, which Jedis does after 2 s. The default is 1.5 s.
	PlainWriteTimeout time.Duration
	// RequestTimeout is how long any other request waits while the users are in doubt. The default is PlainWriteTimeout.
	RequestTimeout time.Duration
	// ShutdownGrace is how long clients get to finish their pipelines in [Server.Drain]. If it is set, Serve drains before it ends.
	ShutdownGrace time.Duration
	// Loops is the number of event loops. The default is half the usable cores, up to two.
	Loops int
	// Host, if set, runs the event loops: on its own goroutine while it has time for them, and else on its socket threads.
	Host *wait.Loop
	// Portable gives each connection a goroutine, as on systems other than Linux. The event
	// loops are faster (journal/network.md), so set it only to test that transport.
	Portable bool
	// Scripts, if set, answers SCRIPT and finds the scripts that EVALSHA names.
	Scripts *library.Library
	// Relay serves the clients' pub/sub, and Hub, at a node, the relays of other processes.
	Relay *pubsub.Relay
	Hub   *pubsub.Hub
	// SlowLog, at a node, takes the slow calls. Survey asks all nodes.
	SlowLog *slowlog.Log
	Survey  survey.Cluster

	// Logger hears about clients that are refused or closed. The default is slog's.
	Logger *slog.Logger
}

func (c Config) withDefaults() Config {
	c.MaxConnections = cmp.Or(c.MaxConnections, 20_000)
	c.IdleGrace = cmp.Or(c.IdleGrace, 10*time.Second)
	c.BufferBytes = cmp.Or(c.BufferBytes, 256<<20)
	c.MaxPipeline = cmp.Or(c.MaxPipeline, 4096)
	c.MaxPipelineBytes = cmp.Or(c.MaxPipelineBytes, 16<<20)
	c.StallTimeout = cmp.Or(c.StallTimeout, time.Minute)
	c.PlainWriteTimeout = cmp.Or(c.PlainWriteTimeout, DefaultPlainWriteTimeout)
	c.RequestTimeout = cmp.Or(c.RequestTimeout, c.PlainWriteTimeout)
	c.Loops = cmp.Or(c.Loops, min(max(runtime.GOMAXPROCS(0)/2, 1), 2))
	c.Logger = cmp.Or(c.Logger, slog.Default())
	if c.Users == nil {
		c.Users = users.NewDirectory(c.Password)
	}
	return c
}
