package driver

import (
	"bytes"
	"slices"
	"sync/atomic"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/proto/resp"
)

// The client dates its own request IDs by the cluster's time, so its machine's clock does not matter.

// timeCommand asks a node for the cluster's time.
var timeCommand = []string{"TALLOW", "TIME"}

const (
	// readingInterval is how often a busy client asks for the time, since its monotonic clock drifts.
	readingInterval = time.Minute
	// dateTolerance is how far, in milliseconds, a date may be off before it is worth replacing.
	dateTolerance = 1000
)

// A clusterClock estimates the cluster's time from a node's last word and the monotonic clock.
type clusterClock struct {
	offset atomic.Int64 // the cluster's time at the instant zero
	readAt atomic.Int64 // the instant of the last word, or of the last question
	// eras has the partitions whose era is not zero. It is guarded by Client.mu.
	eras map[int]int64
}

// A dating is a requestid.Dating with the estimate that it came from.
type dating struct {
	requestid.Dating
	offset int64
}

func (c *clusterClock) estimate(now instant) dating {
	offset := c.offset.Load()
	return dating{requestid.Dating{Time: offset + now.Milliseconds()}, offset}
}

// Now returns the client's estimate of the cluster's time, by which keys expire.
func (c *Client) Now() time.Time { return time.UnixMilli(c.clock.estimate(now()).Time) }

func (c *clusterClock) set(unixMilli int64, now instant) {
	c.offset.Store(unixMilli - now.Milliseconds())
	c.readAt.Store(int64(now))
}

// correct takes in how a partition wants request IDs dated.
func (c *clusterClock) correct(partition int, told requestid.Dating, now instant) {
	c.set(told.Time, now)
	if c.eras == nil {
		c.eras = map[int]int64{}
	}
	c.eras[partition] = told.Era
}

// hear takes the reply to timeCommand, which is 0 from a node that is starting.
func (c *clusterClock) hear(reply Reply) {
	if unixMilli, err := reply.Int(); err == nil && unixMilli > 0 {
		c.set(unixMilli, now())
	}
}

// readingDue reports whether to ask for the time, and then counts it as asked.
func (c *clusterClock) readingDue(now instant) bool {
	if now-instant(c.readAt.Load()) < readingInterval {
		return false
	}
	c.readAt.Store(int64(now))
	return true
}

// makeID gives the request an ID of the client's own.
func (r *request) makeID(ids *requestid.Generator, dating dating) {
	r.id, r.idKind, r.dating = r.pop.name(r.key, ids.Append(r.id[:0], dating.Dating)), ownID, dating
}

// mayRedate reports whether the request may get another ID. After an attempt that
// may have run it must not: the partition would take the two for different writes.
func (r *request) mayRedate() bool { return r.idKind == ownID && !r.isInDoubt() }

// redate replaces the request's ID.
func (r *request) redate(ids *requestid.Generator, dating dating) {
	old := resp.AppendArgument(nil, r.id)
	at := bytes.Index(r.wire, old) // the ID is random, so no argument equals it
	r.makeID(ids, dating)
	r.wire = slices.Replace(r.wire, at, at+len(old), resp.AppendArgument(nil, r.id)...)
}

// correctDate brings the ID of a request that is about to be sent in line with what the client has learned since it was made.
func (q *partitionQueue) correctDate(r *request, now instant) {
	if !r.mayRedate() {
		return
	}
	clock := &q.client.clock
	wanted := clock.estimate(now)
	wanted.Era = clock.eras[q.partition]
	// A pipeline may outlast the retention of IDs.
	isStale := r.mode == pipelined && r.history == neverSent && wanted.Time-r.dating.Time > q.client.options.Timeout.Milliseconds()
	if drift := wanted.offset - r.dating.offset; isStale || max(drift, -drift) > dateTolerance || wanted.Era != r.dating.Era {
		r.redate(q.client.ids, wanted)
	}
}

// answerMisdated learns from the refusal of an ID's date, and tries again under another ID if it may.
func (q *partitionQueue) answerMisdated(r *request, refusal Error, now instant) {
	told, _ := requestid.ParseRefusal(string(refusal))
	clock := &q.client.clock
	clock.correct(q.partition, told, now)
	if !r.mayRedate() {
		q.reject(r, refusal)
		return
	}
	r.redate(q.client.ids, dating{told, clock.offset.Load()})
	q.failAttempt(r, refusal, now)
}

// Dating returns that of a new request ID for a key.
func (c *Client) Dating(key []byte) requestid.Dating {
	c.mu.Lock()
	defer c.mu.Unlock()
	dating := c.clock.estimate(now()).Dating
	if routes := c.router.routes; routes != nil {
		dating.Era = c.clock.eras[routes.partition(clustermap.SlotOf(key))]
	}
	return dating
}
