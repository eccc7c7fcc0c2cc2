package node

import (
	"log/slog"
	"net"
	"time"

	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/repl/peer"
	"lanternfall.example/tallow/internal/serve"
	"lanternfall.example/tallow/internal/sys/host"
	"lanternfall.example/tallow/internal/sys/marks"
	"lanternfall.example/tallow/internal/sys/openfiles"
)

// Config describes a node.
type Config struct {
	Name, Machine, Zone string
	Dir                 string
	// Host is the machine that the process runs on.
	Host host.Identity
	// Marks is where the log's mark is kept, outside Dir.
	Marks marks.Places
	// Memory is the budget of the whole process, in bytes.
	Memory int64
	// OpenFiles divides the process's descriptors.
	OpenFiles openfiles.Shares
	// DiskReserve is the free space below which writes that may grow are refused. 0 chooses by the size of the data.
	DiskReserve int64
	// CopyRate bounds the bytes a second of all snapshots that the node sends. If it is zero, the node finds its own pace.
	CopyRate int64
	// KeepLog is how many bytes of log stay after they are needed no more, for replicas that lag.
	KeepLog int64
	// AuditInterval is how often the replicas of each partition compare digests.
	AuditInterval time.Duration
	// SlowerThan, in microseconds, and SlowLogLength hold for the slow log until CONFIG SET changes them.
	SlowerThan, SlowLogLength int64

	Clients     net.Listener
	Readers     net.Listener // the read port, or nil
	HTTP        net.Listener // nil if there is none
	Peers       *peer.Listener
	ClientAddr  string // as advertised
	PeerAddr    string
	Controllers []string
	Credentials peer.Credentials
	// Certificates return those that the node now shows to clients and peers.
	Certificates []func() peer.Presented

	Server conn.Config
	// SocketThreads, if set, fixes their number, which otherwise follows the load.
	SocketThreads int
	// SimulatedLogDelay is for benchmarks. See [diskqueue.Queue].
	SimulatedLogDelay time.Duration
	Tuning            serve.Tuning
	Logger            *slog.Logger
}
