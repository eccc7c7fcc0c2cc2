package client

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"lanternfall.example/tallow/internal/client/driver"
)

// Options configures a Client. Only Seeds is required.
type Options struct {
	// Seeds are the host:port addresses of some nodes. The client learns the rest from them,
	// and keeps for life to the cluster that most of those it asks belong to.
	Seeds []string
	// User and Password are sent with AUTH on every connection. Without a User it is the default one.
	User, Password string
	// Login, if set, gives those two for each new connection, so that a password can change while the client runs.
	// It is called from many goroutines.
	Login func() (user, password string)
	// TLS, if set, encrypts every connection.
	TLS *tls.Config
	// Timeout bounds a request, with all its retries, even if its context has
	// no deadline. A reply that has begun to arrive may take longer. So may, by up to 5 minutes, a pop or the like
	// that may have run, and a COPY, a STORE form or a range removal that a live primary is running.
	// In a Pipeline it counts from the answer to the request before, in that partition. The default is 10 s.
	Timeout time.Duration
	// QuietAfter is how long a request may go unanswered before the client asks a backup who
	// the primary is. Set it well above the round trip. The default is 100 ms.
	QuietAfter time.Duration
	// Patient is for bulk jobs that bound their own concurrency. When a node refuses work for overload, the client then
	// retries until Timeout. Otherwise it keeps retries to a tenth of its successes, and returns ErrOverloaded beyond that.
	Patient bool
	// RESP3 asks for replies in RESP3. Reply reads both protocols.
	RESP3 bool
	// Dial opens a connection. The default is a net.Dialer.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// Hook, if set, is told of every call, for tracing and metrics.
	Hook Hook

	// RedisCluster makes this a plain Redis Cluster client, which routes by CLUSTER SLOTS
	// and expects replies in order. With NoRequestIDs it works with Redis and Valkey.
	// A Stream then keeps its order across refusals only as well as any plain pipeline.
	RedisCluster bool
	// NoRequestIDs stops the client from giving writes a request ID. A write without one
	// is never sent again after a doubtful attempt: it fails with ErrUnknown. A pop still gets one, except with RedisCluster.
	NoRequestIDs bool
	// AfterWrites, which needs RedisCluster, is a command such as {"WAITAOF", 1, 1, 0} that follows
	// every batch of writes on their connection. The writes are answered only once it has been,
	// and fail with ErrUnknown if it fails.
	AfterWrites Command
}

func (o *Options) forDriver() driver.Options {
	options := driver.Options{
		Seeds: o.Seeds, User: o.User, Password: o.Password, TLS: o.TLS, Timeout: o.Timeout, QuietAfter: o.QuietAfter, Patient: o.Patient,
		RESP3: o.RESP3, Dial: o.Dial, RedisCluster: o.RedisCluster, NoRequestIDs: o.NoRequestIDs, AfterWrites: o.AfterWrites, UsesEdges: true,
	}
	if login := o.Login; login != nil {
		options.Renew = func(next *driver.Options) { next.User, next.Password = login() }
	}
	return options
}
