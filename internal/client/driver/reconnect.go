package driver

import (
	"slices"
	"time"
)

// reconnectPause is the longest wait between two attempts to get a lost connection back.
const reconnectPause = 4 * time.Second

// lostConns are the addresses of connections that once worked.
//
// A node that restarts comes back as a backup, so no request leads to it. If it then had to take over,
// every client would connect at that very moment, and the failover would wait behind their handshakes.
// So a client that is in use connects again beforehand, at a random time. An idle one does nothing.
type lostConns struct {
	addresses []string
	retryAt   instant
}

func (l *lostConns) add(address string, now instant) {
	if !slices.Contains(l.addresses, address) {
		l.addresses, l.retryAt = append(l.addresses, address), now+jitter(reconnectPause)
	}
}

// reconnect dials the lost connections whose nodes are still in the cluster.
func (c *Client) reconnect(now instant) {
	lost := &c.lost
	if len(lost.addresses) == 0 || now < lost.retryAt || c.router.routes == nil {
		return
	}
	members := c.router.routes.addresses()
	lost.retryAt = now + jitter(reconnectPause)
	lost.addresses = slices.DeleteFunc(lost.addresses, func(address string) bool {
		return !slices.Contains(members, address) || c.connTo(address).socket != nil
	})
}

// redialPause is how long a failure to connect stands for further attempts. In an outage every
// waiting queue retries by itself, and thousands of clients would flood the machine with handshakes.
const redialPause = 100 * time.Millisecond

// failedDials holds the last failure to connect, by address.
type failedDials map[string]failedDial

type failedDial struct {
	cause error
	at    instant
}

// recent returns the error that a dial to address would most likely repeat, or nil.
func (f failedDials) recent(address string, now instant) error {
	if last, failed := f[address]; failed && now-last.at < redialPause {
		return last.cause
	}
	delete(f, address)
	return nil
}
