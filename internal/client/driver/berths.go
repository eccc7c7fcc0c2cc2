package driver

import (
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A primary that is frozen or cut off can't send its waiters away. So they leave it as soon as the routes
// do, and while any wait, another replica is asked to say when it has been replaced.

// A berth is the node at which a partition's rounds wait. It is guarded by Client.mu.
type berth struct {
	partition int
	address   string
	// lookout is the replica that brings the news.
	lookout string
	rounds  int
	// deserted is closed when the routes name another primary.
	deserted chan struct{}
}

func (b *berth) isDeserted() bool {
	select {
	case <-b.deserted:
		return true
	default:
		return false
	}
}

// enterBerth counts one more round at a key's primary. The client must have routes.
func (c *Client) enterBerth(key []byte) *berth {
	c.mu.Lock()
	defer c.unlock()
	partition := c.router.routes.partition(clustermap.SlotOf(key))
	b := c.berths[partition]
	if b == nil {
		address := c.router.primary(partition)
		b = &berth{partition: partition, address: address, lookout: c.router.after(partition, address), deserted: make(chan struct{})}
		c.berths[partition] = b
	}
	if b.rounds++; !c.lookouts[b.lookout] {
		c.lookouts[b.lookout] = true
		go c.keepLookout(b.lookout)
	}
	return b
}

func (c *Client) leaveBerth(b *berth) {
	c.mu.Lock()
	defer c.unlock()
	if b.rounds--; b.rounds == 0 && c.berths[b.partition] == b {
		delete(c.berths, b.partition)
	}
}

// reviewBerth follows a change of a partition's route.
func (c *Client) reviewBerth(partition int) {
	if b := c.berths[partition]; b != nil && b.address != c.router.primary(partition) {
		delete(c.berths, partition)
		close(b.deserted)
	}
}

// followRedirect is told of a round's error. A read would not correct the route in its place, since a backup may answer that.
func (c *Client) followRedirect(b *berth, err error) {
	c.mu.Lock()
	defer c.unlock()
	if code, _ := err.(Error); code.verdict() == moved && c.berths[b.partition] == b { //nolint:errorlint // Replies are never wrapped.
		c.router.learn(b.partition, code.movedTo(), b.address)
	}
}

// keepLookout takes routes from a node for as long as some berth depends on it.
func (c *Client) keepLookout(address string) {
	for c.watchNode(c.life, address, c.questionForLookout) != nil && c.questionForLookout(address, true) != nil {
		time.Sleep(jitter(watchAfter))
	}
}

// questionForLookout returns nil once the node is no longer needed, and then counts its watch as ended.
func (c *Client) questionForLookout(address string, _ bool) []byte {
	c.mu.Lock()
	defer c.unlock()
	for _, b := range c.berths {
		if b.lookout == address && !c.closed {
			return c.router.watchCommand()
		}
	}
	delete(c.lookouts, address)
	return nil
}

// sharedOffset returns the cluster's time at the instant zero. Siblings share one estimate, so that their waiters' times compare exactly.
func (c *Client) sharedOffset() time.Duration {
	shared, own := &c.identity.waitersOffset, c.clock.offset.Load()
	if drift := shared.Load() - own; max(drift, -drift) > dateTolerance {
		shared.Store(own)
	}
	return time.Duration(shared.Load()) * time.Millisecond
}
