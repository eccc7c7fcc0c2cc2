package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/proto/resp"
)

// Options configures a Client. Only Seeds is required.
type Options struct {
	// Seeds are the host:port addresses of some nodes. The client learns the rest from them,
	// and keeps for life to the cluster that most of those it asks belong to.
	Seeds []string
	// Password is sent with AUTH on every connection.
	Password string
	// TLS, if set, encrypts every connection.
	TLS *tls.Config
	// Timeout bounds a request, with all its retries, even if its context has
	// no deadline. A reply that has begun to arrive may take longer. So may, by up to 5 minutes, a pop or the like
	// that may have run, and a COPY, a STORE form or a range removal that a live primary is running. The default is 10 s.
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

	// RedisCluster makes this a plain Redis Cluster client, which routes by CLUSTER SLOTS
	// and expects replies in order. With NoRequestIDs it works with Redis and Valkey.
	// A Stream then keeps its order across refusals only as well as any plain pipeline.
	RedisCluster bool
	// NoRequestIDs stops the client from giving writes a request ID. A write without one
	// is never sent again after a doubtful attempt: it fails with ErrUnknown.
	NoRequestIDs bool
	// AfterWrites, which needs RedisCluster, is a command such as {"WAITAOF", 1, 1, 0} that follows
	// every batch of writes on their connection. The writes are answered only once it has been,
	// and fail with ErrUnknown if it fails.
	AfterWrites Command

	barrier []byte // AfterWrites in wire form
}

const (
	defaultTimeout    = 10 * time.Second
	defaultQuietAfter = 100 * time.Millisecond
)

func (o Options) validate() error {
	if len(o.Seeds) == 0 {
		return errors.New("tallow: Options.Seeds is empty")
	}
	for _, seed := range o.Seeds {
		if _, _, err := net.SplitHostPort(seed); err != nil {
			return fmt.Errorf("tallow: seed %q is not host:port", seed)
		}
	}
	if o.Timeout < 0 || o.QuietAfter < 0 {
		return errors.New("tallow: Options.Timeout and QuietAfter must not be negative")
	}
	if o.AfterWrites != nil && !o.RedisCluster {
		return errors.New("tallow: Options.AfterWrites needs RedisCluster")
	}
	return nil
}

// resolve checks the options and fills in their defaults.
func (o Options) resolve() (Options, error) {
	if err := o.validate(); err != nil {
		return o, err
	}
	if o.AfterWrites != nil {
		args, err := new(encoder).flatten(o.AfterWrites)
		if err != nil {
			return o, err
		}
		o.barrier = resp.AppendCommand(nil, args...)
	}
	o.Seeds = slices.Compact(slices.Sorted(slices.Values(o.Seeds)))
	o.Timeout = cmp.Or(o.Timeout, defaultTimeout)
	o.QuietAfter = cmp.Or(o.QuietAfter, defaultQuietAfter)
	if o.Dial == nil {
		o.Dial = new(net.Dialer).DialContext
	}
	return o, nil
}

// patience is how long a connection may take to open, or stay wholly silent while it owes
// replies. It is half of Timeout, so that its requests have time left to go elsewhere. But it is
// never so short that a slow moment has thousands of clients connect anew.
func (o *Options) patience() time.Duration {
	return max(o.Timeout/2, 20*min(o.QuietAfter, defaultQuietAfter))
}

// reviewInterval is how often waiting requests are checked for silence, deadlines and cancellation.
func (o *Options) reviewInterval() time.Duration {
	return min(max(o.QuietAfter/4, time.Millisecond), defaultQuietAfter/4)
}

// longestReviewInterval is short enough that no request which comes after one review is overdue or quiet before the next.
func (o *Options) longestReviewInterval() time.Duration {
	return max(min(o.QuietAfter, o.Timeout, defaultQuietAfter), o.reviewInterval())
}
