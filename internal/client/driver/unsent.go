package driver

import (
	"sync/atomic"
	"time"

	"lanternfall.example/tallow/internal/base/budget"
)

// A connection copies each request that it sends, and must write the copy even if the request is given up. While a node
// takes nothing, the copies outlive their callers. So a gateway's budget pays for them, and bounds them.

const (
	// unsentUnit is the step in which a connection pays, so that small requests never touch the shared counter.
	unsentUnit = 64 << 10
	// backedUpBytes is more than one turn of a loop sends to a node in small requests.
	backedUpBytes = 256 << 10
	// unsentPause is how often requests look for room that other connections hold.
	unsentPause = 10 * time.Millisecond
)

// An UnsentAccount charges a budget for what the connections of several clients have yet to write.
type UnsentAccount struct {
	Budget *budget.Budget
	bytes  atomic.Int64
}

// isFull reports whether the copies take half the budget. Each connection may have one of any size, and there are many.
func (a *UnsentAccount) isFull() bool { return a != nil && a.bytes.Load() > a.Budget.Limit()/2 }

// unsent accounts for the bytes that a connection's socket has not taken yet.
type unsent struct {
	batchBytes int // of the batch that is being written
	charged    int
	watched    bool // watchUnsent is due
}

// ChargeUnsentTo must precede the first request.
func (c *Client) ChargeUnsentTo(account *UnsentAccount) {
	c.mu.Lock() // a connection may be finishing its handshake
	defer c.unlock()
	c.account = account
}

// chargeUnsent follows each change to what the connection has yet to write.
func (c *conn) chargeUnsent() {
	account := c.client.account
	if account == nil {
		return
	}
	var bytes int
	switch {
	case c.failed:
	case c.out == nil:
		bytes = c.unsent.batchBytes
	default:
		bytes = c.unsent.batchBytes + len(c.out.bytes)
	}
	if more := bytes&^(unsentUnit-1) - c.unsent.charged; more != 0 {
		c.unsent.charged += more
		account.bytes.Add(int64(more))
		account.Budget.Add(int64(more))
		if more < 0 {
			c.scheduleAdmission()
		}
	}
}

// isBackedUp reports whether requests must wait in their queues, where giving one up frees it.
func (c *conn) isBackedUp() bool {
	account := c.client.account
	return c.unsent.charged >= backedUpBytes && account.Budget.Strained() || c.bulk && account.isFull()
}

// noteGivenUp has the connection closed if its node stays silent, since there may be no queue left to find that out.
func (c *conn) noteGivenUp() {
	if c.unsent.charged > 0 && !c.unsent.watched {
		c.unsent.watched = true
		c.ping()
		c.client.after(c.client.options.patience()/3, c.watchUnsent)
	}
}

func (c *conn) watchUnsent() {
	c.unsent.watched = false
	now := now()
	if c.unsent.charged > 0 && c.isSilent(now) && now-c.client.starvedUntil > c.client.options.patience() {
		c.failAsSilent()
	}
	c.noteGivenUp()
}
