// Package bench runs Lanternfall against Tallow, or against Valkey Cluster for
// comparison, and checks every answer.
//
// Open a Session, Load the data, then Run or Search as often as needed, and
// Verify. Package workload says what is sent, measure how long it took, and
// ledger whether the answers were right.
package bench

import (
	"context"
	"fmt"
	"io"
	"time"

	"lanternfall.example/tallow/client"
)

// Target is a kind of store and the way to talk to it.
type Target string

// The targets. Those of Tallow put a request ID on every write, unless told not to. All but the first share the clients of package fleet.
const (
	// Tallow uses the Go client's tagged replies and route deltas.
	Tallow Target = "tallow"
	// TallowPlain speaks to Tallow as any Redis Cluster client would.
	TallowPlain Target = "tallow-plain"
	// TallowGateway speaks to a gateway, as a client of one Redis server would.
	TallowGateway Target = "tallow-gateway"
	// Valkey acknowledges a write before it is on disk or on a replica.
	Valkey Target = "valkey"
	// ValkeyDurable waits until the primary and a replica have fsynced each write.
	ValkeyDurable Target = "valkey-durable"
)

func (t Target) isValkey() bool { return t == Valkey || t == ValkeyDurable }

func (t Target) configure(options client.Options) client.Options {
	options.RedisCluster = t != Tallow && t != TallowGateway
	options.NoRequestIDs = t.isValkey()
	return options
}

// Session is the benchmark's use of one cluster.
type Session struct {
	target   Target
	options  client.Options
	progress io.Writer
	// store loads, keeps the book and verifies. Game servers have their own clients.
	store       *client.Client
	servers     []*gameServer
	loops       []loop // one for each lane
	setup       setup  // of the servers
	stopNudging func()
}

const (
	// reachTimeout makes a wrong address fail soon, however patient requests are.
	reachTimeout = 10 * time.Second
	// bulkQuietAfter suits the deep pipelines of loading and verifying.
	bulkQuietAfter = 2 * time.Second
)

// Open connects to a cluster. The session describes its work on progress.
func Open(ctx context.Context, target Target, options client.Options, progress io.Writer) (*Session, error) {
	s := &Session{target: target, options: target.configure(options), progress: progress, stopNudging: func() {}}
	bulk := s.options
	bulk.QuietAfter, bulk.Patient = bulkQuietAfter, true
	reach, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	var err error
	if s.store, err = client.Dial(reach, bulk); err != nil {
		return nil, fmt.Errorf("reaching %s at %v: %w", target, options.Seeds, err)
	}
	if target == ValkeyDurable {
		s.stopNudging = nudgeReplicas(options)
	}
	return s, nil
}

// Close drops every connection.
func (s *Session) Close() {
	s.stopNudging()
	s.disconnectServers()
	_ = s.store.Close()
}
