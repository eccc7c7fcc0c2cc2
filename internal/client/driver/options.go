package driver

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

// Options are those of package client, which describes them.
type Options struct {
	Seeds               []string
	User, Password      string
	TLS                 *tls.Config
	Timeout, QuietAfter time.Duration
	Patient, RESP3      bool
	Dial                func(ctx context.Context, network, address string) (net.Conn, error)

	// Renew, if set, may change User, Password and TLS in a copy of the options, for each new connection.
	Renew func(*Options)

	// UsesEdges sends a hot slot's requests to one of its edges. A gateway or edge must not set it: it is as good as one.
	UsesEdges bool

	RedisCluster, NoRequestIDs bool
	AfterWrites                Command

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

func (o *Options) protocol() resp.Protocol {
	if o.RESP3 {
		return resp.RESP3
	}
	return resp.RESP2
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
