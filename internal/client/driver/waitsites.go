package driver

import (
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A primary that is frozen or cut off can't send its waiters away. So they leave it as soon as the routes
// do, and while any wait, another replica is asked to say when it has been replaced.

// A waitSite is the node at which a partition's rounds wait. It is guarded by Client.mu.
type waitSite struct {
	partition int
	address   string
	// observer is the other replica, which brings that news.
	observer string
	rounds   int
	// deserted is closed when the routes name another primary.
	deserted chan struct{}
}

func (b *waitSite) isDeserted() bool {
	select {
	case <-b.deserted:
		return true
	default:
		return false
	}
}

// enterWaitSite counts one more round at a key's primary. The client must have routes.
func (c *Client) enterWaitSite(key []byte) *waitSite {
	c.mu.Lock()
	defer c.unlock()
	partition := c.router.routes.partition(clustermap.SlotOf(key))
	b := c.waitSites[partition]
	if b == nil {
		address := c.router.primary(partition)
		b = &waitSite{partition: partition, address: address, observer: c.router.after(partition, address), deserted: make(chan struct{})}
		c.waitSites[partition] = b
	}
	if b.rounds++; !c.observers[b.observer] {
		c.observers[b.observer] = true
		go c.keepObserver(b.observer)
	}
	return b
}

func (c *Client) leaveWaitSite(b *waitSite) {
	c.mu.Lock()
	defer c.unlock()
	if b.rounds--; b.rounds == 0 && c.waitSites[b.partition] == b {
		delete(c.waitSites, b.partition)
	}
}

// reviewWaitSite follows a change of a partition's route.
func (c *Client) reviewWaitSite(partition int) {
	if b := c.waitSites[partition]; b != nil && b.address != c.router.primary(partition) {
		delete(c.waitSites, partition)
		close(b.deserted)
	}
}

// followRedirect is told of a round's error. A read would not correct the route in its place, since a backup may answer that.
func (c *Client) followRedirect(b *waitSite, err error) {
	c.mu.Lock()
	defer c.unlock()
	if code, _ := err.(Error); code.verdict() == moved && c.waitSites[b.partition] == b { //nolint:errorlint // Replies are never wrapped.
		c.router.learn(b.partition, code.movedTo(), b.address)
	}
}

// keepObserver takes routes from a node for as long as some wait site depends on it.
func (c *Client) keepObserver(address string) {
	for c.watchNode(c.life, address, c.questionForObserver) != nil && c.questionForObserver(address, true) != nil {
		time.Sleep(jitter(watchAfter))
	}
}

// questionForObserver returns nil once the node is no longer needed, and then counts its watch as ended.
func (c *Client) questionForObserver(address string, _ bool) []byte {
	c.mu.Lock()
	defer c.unlock()
	for _, b := range c.waitSites {
		if b.observer == address && !c.closed {
			return c.router.watchCommand()
		}
	}
	delete(c.observers, address)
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
