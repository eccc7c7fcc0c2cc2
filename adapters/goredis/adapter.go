// Package goredis makes each write of a go-redis client take effect once, whatever is lost or retried.
//
//	rdb := goredis.Adapt(redis.NewClusterClient(options))
//
// The program's calls and their replies stay as they are. The adapter gives each write a request ID,
// and repeats a call until it has a definite answer or its context's deadline, which is 30 s by default.
// docs/clients.md#adapters has the rules that all adapters share.
package goredis

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
	"weak"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/singleflight"
)

// Adapt changes a *redis.Client or *redis.ClusterClient in place, and returns it. A second call does nothing.
// Add your own hooks first: one that is added later misses the commands that have keys. A Tx or a Conn
// refuses commands once a hook has been added to it.
func Adapt[C redis.UniversalClient](client C) C {
	switch client := any(client).(type) {
	case *redis.Client:
		firstTime(client, func() {
			refuseFullDuplex(client)
			h := &hook{beneath: link{client: client}}
			h.adapter = newAdapter(&h.beneath, nil)
			h.addTo(client)
		})
	case *redis.ClusterClient:
		firstTime(client, func() { adaptCluster(client) })
	default:
		panic(fmt.Sprintf("goredis: cannot adapt a %T", client))
	}
	return client
}

// adaptCluster hooks the nodes' clients too, since Watch runs on those.
func adaptCluster(cluster *redis.ClusterClient) {
	a := newAdapter(nil, cluster)
	(&hook{adapter: a, walks: true}).addTo(cluster)
	adaptNode := func(node *redis.Client) {
		firstTime(node, func() {
			refuseFullDuplex(node)
			(&hook{adapter: a}).addTo(node)
		})
	}
	cluster.OnNewNode(adaptNode)
	// With a context that has ended, this visits the nodes that the client has, and fails at once if it has none.
	ended, cancel := context.WithCancel(context.Background())
	cancel()
	_ = cluster.ForEachShard(ended, func(_ context.Context, node *redis.Client) error {
		adaptNode(node)
		return nil
	})
}

// adapted has a *sync.Once for each live client that has been adapted.
var adapted sync.Map

func firstTime[T any](client *T, adapt func()) {
	key := weak.Make(client)
	once, _ := adapted.LoadOrStore(key, new(sync.Once))
	once.(*sync.Once).Do(func() {
		runtime.AddCleanup(client, adapted.Delete, any(key))
		adapt()
	})
}

// An adapter is what the calls of one client share.
type adapter struct {
	// One of these is nil.
	gateway *link
	cluster *redis.ClusterClient

	clock    clock
	commands atomic.Pointer[table]
	learning singleflight.Group
	// These are 0 until a server has told them. retention is that of request IDs.
	partitionTotal, retention atomic.Int64
	// pulses has a *pulse for each address.
	pulses sync.Map
	// keptGuards has those of each blockName.
	keptGuards sync.Map
}

func (a *adapter) idRetention() time.Duration {
	return cmp.Or(time.Duration(a.retention.Load()), defaultRetention)
}

func newAdapter(gateway *link, cluster *redis.ClusterClient) *adapter {
	return &adapter{gateway: gateway, cluster: cluster}
}

type requestIDKey struct{}

// WithRequestID has the writes that are made with the returned context carry id, in place of fresh ones.
// Use it for an event that may be handled twice. An ID serves one write or block for each key.
// In a pipeline, a command's own context comes before that of Exec.
func WithRequestID(ctx context.Context, id string) context.Context {
	return context.WithValue(ctx, requestIDKey{}, id)
}

// An UnknownError says that a write may have taken effect, or may yet. Repeat the command, block or pipeline
// that returned it under [WithRequestID] to learn which. RequestID is empty if no ID makes a repeat safe.
type UnknownError struct {
	RequestID string
	Cause     error
}

func (e *UnknownError) Error() string {
	return fmt.Sprintf("UNKNOWN the write with request ID %q may have run: %v", e.RequestID, e.Cause)
}

// Unwrap returns only a context's error. go-redis looks for the other causes, and would then run a script or a Watch again.
func (e *UnknownError) Unwrap() error {
	for _, ended := range []error{context.Canceled, context.DeadlineExceeded} {
		if errors.Is(e.Cause, ended) {
			return ended
		}
	}
	return nil
}
