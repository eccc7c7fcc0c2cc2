package driver

// A node has a second connection for bulk: requests that take long to cross the wire and fill the node's buffers,
// alone or together. The main one is left with little on it, and answers at once.

const (
	// bulkBytes is the size from which a request is bulk, or a stream's unfinished requests together.
	bulkBytes = 64 << 10
	// tinyBytes is the size below which a request is not counted among those, such as a score update.
	tinyBytes = 256
)

// bulkStream names the queues of bulk requests of no stream, so that other callers need not wait behind them.
const bulkStream = backoffStream - 1

// weigh decides whether a new request is bulk, and counts it until it finishes.
func (c *Client) weigh(r *request) {
	if len(r.wire) < tinyBytes || r.kind == blockStep || c.options.RedisCluster {
		return
	}
	r.weight = len(r.wire)
	c.unfinished[r.stream] += r.weight
	r.bulk = c.unfinished[r.stream] >= bulkBytes
}

func (c *Client) unweigh(r *request) {
	if r.weight == 0 {
		return
	}
	if c.unfinished[r.stream] -= r.weight; c.unfinished[r.stream] == 0 {
		delete(c.unfinished, r.stream)
	}
}

// mayStepAside reports whether a request of no stream may leave its queue for that of bulkStream.
// What was started with Send leaves in the order submitted. Callers that wait for their reply have no order between them.
func (c *Client) mayStepAside(r *request, partition int) bool {
	if r.kind == blockStep {
		return r.bulk
	}
	if r.stream != noStream || !r.bulk || r.done != nil {
		return false
	}
	common := c.queues[keyOfQueue(noStream, partition)]
	return common == nil || !common.hasCallbacks
}
