package driver

import (
	"errors"
	"strconv"
	"time"

	"lanternfall.example/tallow/internal/proto/resp"
)

var (
	errSilent   = errors.New("the connection has gone silent")
	errReplaced = errors.New("the primary went quiet and was replaced")
)

const longestReviewGap = 250 * time.Millisecond

// bulkPatience is how long a bulk connection may be silent while its node is not: enough for the largest request at 20 Mbit/s.
const bulkPatience = 30 * time.Second

// probePatience is far longer than a backup takes to name a primary that it hears.
const probePatience = 500 * time.Millisecond

func (c *Client) scheduleReview(delay time.Duration, now instant) {
	c.reviewDue = now + delay
	if c.reviewer == nil {
		c.reviewer = c.after(delay, c.review)
		return
	}
	c.reviewer.Reset(delay)
}

// hastenReview has the next review come within the shortest interval. The client must have queues.
func (c *Client) hastenReview(now instant) {
	if interval := c.options.reviewInterval(); c.reviewDue > now+interval {
		c.scheduleReview(interval, now)
	}
}

// review is the client's one timer. It ends overdue requests, and looks into quiet primaries.
//
// Silence alone never causes a resend, since an overloaded primary would then get everything twice.
// Instead the client asks a backup who the primary is, and resends only if that has changed. It
// asks one question a review at most, and fewer as the trouble lasts, which bounds the load that thousands of clients can add.
func (c *Client) review() {
	now := now()
	// A late review means that this process is short of CPU. Silence then says nothing about the nodes, and more reviews would not help.
	late := now - c.reviewDue
	if late >= defaultQuietAfter {
		c.starvedUntil = now
	}
	for _, q := range c.queues {
		q.expire(now)
	}
	if late < max(c.options.QuietAfter, defaultQuietAfter) {
		c.investigateQuietest(now)
	}
	if len(c.queues) > 0 {
		c.scheduleReview(max(c.untilReview(now), min(2*late, longestReviewGap)), now)
	}
}

// untilReview returns how long no queue needs a review. In an overload, thousands of clients that looked
// through their queues at the shortest interval would spend more CPU on that than on their requests.
func (c *Client) untilReview(now instant) time.Duration {
	due := now + c.options.longestReviewInterval()
	for _, q := range c.queues {
		due = min(due, q.requests.head.submitted+c.options.Timeout)
		switch {
		case q.cancellable || q.isMisrouted():
			due = now
		case q.awaitsNode():
			due = min(due, max(q.probeAt, c.probes.due()))
		}
	}
	return max(due-now, c.options.reviewInterval())
}

func (c *Client) investigateQuietest(now instant) {
	c.followRoutes(now)
	var quietest *partitionQueue
	for _, q := range c.queues {
		if q.awaitsNode() && q.probeAt <= now && (quietest == nil || q.probeAt < quietest.probeAt) {
			quietest = q
		}
	}
	if quietest != nil {
		quietest.investigate(now)
	}
}

// followRoutes takes requests back from quiet nodes that are no longer their primary.
func (c *Client) followRoutes(now instant) {
	for _, q := range c.queues {
		switch {
		case !q.isMisrouted() || q.awaitsOnlyCopy():
		case now-q.heard >= c.options.QuietAfter:
			q.withdraw(errReplaced, now)
		default:
			c.hastenReview(now)
		}
	}
}

// awaitsOnlyCopy reports whether a request in flight takes data and can't be sent again, so that only its node has the reply.
func (q *partitionQueue) awaitsOnlyCopy() bool {
	for r := range q.requests.all {
		if r.state == inFlight && r.taking.Takes && (r.idKind == noID || r.abortCause != nil) {
			return true
		}
	}
	return false
}

// isMisrouted reports whether the queue has requests in flight at a node that is no longer its primary, or at a backup that has been given up.
func (q *partitionQueue) isMisrouted() bool {
	router := &q.client.router
	if q.atBackup {
		return q.awaitsNode() && q.client.reads.share == 0
	}
	if !q.awaitsNode() || q.conn.edge || q.routedIn == router.edition {
		return false
	}
	if q.conn.address != router.primary(q.partition) {
		return true
	}
	q.routedIn = router.edition
	return false
}

// investigate looks for the reason why a queue's requests are not answered.
func (q *partitionQueue) investigate(now instant) {
	c, silence := q.client, now-q.heard
	if q.conn.edge {
		q.investigateEdge(now)
		return
	}
	if q.atBackup {
		c.reads.giveUp(now)
		c.followRoutes(now)
		return
	}
	q.probeAt = now + max(c.options.QuietAfter/2, silence/4)
	if (q.requests.head.lengthy || silence > c.options.patience()/2) && !q.conn.isSilent(now) {
		// A node that runs a long request has nothing to say for long, and must not be taken for silent.
		q.probeAt = min(q.probeAt, now+c.options.patience()/3)
		q.conn.pingUnlessResting()
	}
	switch {
	case q.conn.isSilent(now):
		q.conn.failAsSilent()
	case c.options.RedisCluster:
		c.router.suspect()
	case now < c.probes.due():
		q.probeAt = c.probes.due()
	default:
		c.probes.asked(now)
		c.probe(q.partition, q.conn.address)
		if silence > 10*c.options.QuietAfter {
			c.router.suspect() // the backups may have changed too
			// If the node has restarted and its reset was lost, only a write brings another.
			q.conn.pingUnlessResting()
		}
	}
}

// ping asks for a sign of life. On a bulk connection that may wait long for the wire, so the main one asks too.
func (c *conn) ping() {
	c.ask(resp.AppendCommand(nil, "PING"), ignoreReply)
	if c.bulk {
		c.client.connTo(c.address).ping()
	}
}

func (c *conn) pingUnlessResting() {
	if !c.isResting() {
		c.ping()
	}
}

// nodeHeard is heard, or for a bulk connection the latest sign of life on either.
func (c *conn) nodeHeard() instant {
	if main := c.client.conns[c.address]; c.bulk && main != nil {
		return max(c.heard, main.answeredAt)
	}
	return c.heard
}

func (c *conn) isSilent(now instant) bool {
	patience := c.client.options.patience()
	return now-c.nodeHeard() > patience || now-c.heard > max(patience, bulkPatience)
}

// failAsSilent also ends the node's bulk connection, whose loss would otherwise be noticed only after bulkPatience.
func (c *conn) failAsSilent() {
	c.fail(errSilent)
	if bulk := c.client.bulkConns[c.address]; bulk != nil {
		bulk.fail(errSilent)
	}
}

// probe sends a cheap read to another replica. That holds it during a failover, and then either
// serves it or names the primary, so the client hears of a new one the moment that it exists.
func (c *Client) probe(partition int, quiet string) {
	backup := c.router.another(partition, quiet)
	if backup == quiet {
		return
	}
	// One backup that is down is no outage, so its silence has the next one asked.
	c.askBackup(partition, quiet, backup, func() {
		next := c.router.after(partition, backup)
		if next == quiet {
			next = c.router.after(partition, next)
		}
		c.askBackup(partition, quiet, next, func() { c.noteTrouble(now()) })
	})
}

// askBackup sends one probe, and calls unanswered if it has no reply within probePatience.
func (c *Client) askBackup(partition int, quiet, backup string, unanswered func()) {
	if c.conns[backup].isResting() {
		unanswered()
		return
	}
	c.stats.Probes++
	wire := resp.AppendCommand(nil, "TALLOW", "PARTITION", strconv.Itoa(partition), "DBSIZE")
	patience := c.after(probePatience, unanswered)
	c.connTo(backup).ask(resp.AppendCommand(nil, "TALLOW", "PROBE"), ignoreReply)
	c.connTo(backup).ask(wire, func(_ Reply, err error) {
		primary := backup
		code, isReply := err.(Error) //nolint:errorlint // Replies are never wrapped.
		if isReply || err == nil {
			patience.Stop()
		}
		if isReply && code.verdict() == moved {
			primary = code.movedTo()
		} else if err != nil && !code.Is(ErrNoPermission) { // only a primary withholds the count
			return
		}
		if primary != quiet {
			c.router.learn(partition, primary, backup)
			c.followRoutes(now())
		}
	})
}
