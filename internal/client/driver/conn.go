package driver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"sync"

	"lanternfall.example/tallow/internal/base/buffers"
	turns "lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/resp"
)

var errStrayReply = errors.New("the node sent a reply that was not asked for")

// A conn is a connection to a node: the main one, the one for bulk, or the one to its edge. Its commands are numbered from 0: their tags.
//
// Unless a Loop drives it, it has a writing goroutine only while there is something to write, and a reading one
// only while replies are owed. Whatever is submitted during one write goes out together in the next.
type conn struct {
	client  *Client
	address string
	connKind
	stop context.CancelFunc // abandons the dial

	// The rest is guarded by Client.mu.
	socket           io.ReadWriteCloser   // nil until the handshake is done
	driver           *loopDriver          // nil unless a Loop has the socket
	cluster          clustermap.ClusterID // of the node, as it said in the handshake
	failed           bool
	readOnly         bool // it has sent READONLY
	writing, reading bool
	out              *buffer // commands not yet handed to the socket
	writtenTags      int     // commands below this tag have been
	owed             owedReplies
	window           window
	delay            linkDelay
	unsent           unsent
	spacer           spacer
	heard            instant  // when bytes last arrived, or replies began to be owed
	answeredAt       instant  // when bytes last arrived
	expiringSince    instant  // since when the node has left every TALLOW EXPIRE unanswered, or zero
	promptedAt       instant  // when the node was last asked for a sign of life about a cancelled write
	releasesUntil    instant  // until when its last offer of a pop shows that the node and a backup work
	arriving         *request // has part of its reply here

	start     startLimit
	gatherers gatherers
	senders   senders

	needsBarrier bool       // out holds a write that Options.AfterWrites must follow
	unconfirmed  []*request // writes that have their reply, and wait for that command's
}

// A connKind says what a connection is for. That of the main one is the zero value.
type connKind struct{ bulk, edge bool }

type buffer struct{ bytes []byte }

var bufferPool = sync.Pool{New: func() any { return &buffer{bytes: make([]byte, 0, 16<<10)} }}

func newBuffer() *buffer {
	return bufferPool.Get().(*buffer)
}

func (b *buffer) release() {
	if b.bytes = buffers.Recycle(b.bytes, 4*maxPooledBytes); b.bytes != nil {
		bufferPool.Put(b)
	}
}

// connTo returns the main connection to a node, which may still be opening.
func (c *Client) connTo(address string) *conn { return c.connFor(address, connKind{}) }

func (c *Client) connsOfKind(kind connKind) map[string]*conn {
	switch {
	case kind.bulk:
		return c.bulkConns
	case kind.edge:
		return c.edgeConns
	}
	return c.conns
}

func (c *Client) connFor(address string, kind connKind) *conn {
	conns := c.connsOfKind(kind)
	if existing := conns[address]; existing != nil {
		return existing
	}
	ctx, stop := context.WithTimeout(context.Background(), c.options.patience())
	opened := &conn{client: c, address: address, connKind: kind, stop: stop, writing: true}
	conns[address] = opened
	if kind.bulk {
		opened.window.byPartition = make(map[int]int)
	}
	if err := c.failed.recent(address, now()); err != nil {
		go opened.lockAndFail(err)
		return opened
	}
	c.stats.Dials++
	go opened.open(ctx)
	return opened
}

func (c *conn) open(ctx context.Context) {
	modes := mainModes
	if c.edge {
		modes = edgeModes
	}
	socket, node, err := connect(ctx, &c.client.options, c.address, modes)
	c.stop()
	c.client.mu.Lock()
	c.client.denied.note(c.address, err)
	if err == nil {
		err = c.client.identity.check(node.cluster)
	}
	if err == nil && !c.failed {
		err = c.useSocket(socket)
	}
	if socket != nil && (err != nil || c.failed) {
		_ = socket.Close()
	}
	switch {
	case err != nil:
		c.client.failed[c.address] = failedDial{err, now()}
		c.fail(err)
	case !c.failed:
		c.cluster = node.cluster
		c.client.clock.hear(node.time)
	}
	c.startWriting()
	c.client.unlock()
}

func (c *conn) send(r *request, now instant) {
	if c.put(r.wire, now); r.hasLeft != nil {
		c.spacer.leaving = append(c.spacer.leaving, r.hasLeft)
	}
	r.attempt.firstTag = c.owed.next()
	for range r.commands - 1 {
		c.owed.add(owedReply{request: r})
	}
	c.owed.add(owedReply{request: r, bytes: int32(r.size()), partition: uint16(r.queue.partition)})
	c.window.add(r.queue.partition, r.size())
	c.needsBarrier = c.needsBarrier || r.isWrite() && c.client.options.AfterWrites != nil
}

// follow has the node refuse the next request if it refuses any to that partition from the given tag on.
func (c *conn) follow(tag int, now instant) {
	if !c.client.options.RedisCluster {
		var digits [20]byte
		c.put([]byte("*3\r\n$6\r\nTALLOW\r\n$5\r\nAFTER\r\n"), now)
		c.out.bytes = resp.AppendArgument(c.out.bytes, strconv.AppendInt(digits[:0], int64(tag), 10))
	}
}

// announceResend has the partition refuse the next request if it has refused an attempt whose reply was lost.
func (c *conn) announceResend() {
	if !c.client.options.RedisCluster {
		c.ask(resp.AppendCommand(nil, "TALLOW", "AGAIN"), ignoreReply)
	}
}

// ask sends a command of the client's own. The answer runs under the mutex, once, and is not retried.
func (c *conn) ask(wire []byte, answer Callback) {
	c.put(wire, now())
	c.owed.add(owedReply{answer: answer})
}

func (c *conn) put(wire []byte, now instant) {
	if c.owed.count == 0 {
		c.heard = now
	}
	if c.out == nil {
		c.out = newBuffer()
	}
	c.out.bytes = append(c.out.bytes, wire...)
	c.chargeUnsent()
	if !c.writing && c.mayWrite(now) {
		c.writing = true
		c.startWriting()
	}
}

func (c *conn) startWriting() {
	if c.driver != nil {
		c.client.loop.Post(c.driver.postedWrite)
		return
	}
	go c.writeLoop()
}

// cancel asks the node not to start a request in flight, if it is still holding it.
func (c *conn) cancel(r *request) {
	if !c.failed && !c.client.options.RedisCluster {
		c.ask(resp.AppendCommand(nil, "TALLOW", "CANCEL", strconv.Itoa(r.lastTag())), ignoreReply)
	}
}

func ignoreReply(Reply, error) {}

// forget drops the replies to a request in flight, and reports whether the node may get it, or has.
func (c *conn) forget(r *request) (mayArrive bool) {
	for tag := r.attempt.firstTag; tag < r.attempt.firstTag+r.commands; tag++ {
		c.owed.disown(tag)
	}
	if i := slices.Index(c.unconfirmed, r); i >= 0 {
		c.unconfirmed[i] = nil
	}
	r.stopGathering()
	if c.arriving == r {
		c.arriving = nil
	}
	return !c.failed || r.attempt.firstTag < c.writtenTags
}

func (c *conn) writeLoop() {
	for batch := c.nextBatch(); batch != nil; batch = c.nextBatch() {
		_, err := c.socket.Write(batch.bytes)
		batch.release()
		if err != nil {
			c.lockAndFail(err)
		}
	}
}

// nextBatch takes everything queued. If it returns nil, the writer has stepped down.
func (c *conn) nextBatch() *buffer {
	c.client.mu.Lock()
	defer c.client.unlock()
	if c.failed || c.out == nil || c.holdsBatch() {
		c.writing, c.unsent.batchBytes = false, 0
		c.chargeUnsent()
		return nil
	}
	if c.needsBarrier {
		c.needsBarrier = false
		c.ask(c.client.options.barrier, c.confirmWrites)
	}
	if !c.client.options.RedisCluster && c.client.clock.readingDue(now()) {
		c.ask(resp.AppendCommand(nil, timeCommand...), func(reply Reply, _ error) { c.client.clock.hear(reply) })
	}
	c.askForEdges(now())
	if !c.reading && c.driver == nil {
		c.reading = true
		go c.readLoop()
	}
	c.spacer.noteLeaving()
	batch := c.out
	c.out, c.writtenTags, c.unsent.batchBytes = nil, c.owed.next(), len(batch.bytes)
	c.chargeUnsent()
	return batch
}

func (c *conn) readLoop() {
	var in input
	for owed := true; owed; {
		_, owed = c.read(&in)
	}
}

// input is what a connection has read and not yet handled.
type input struct {
	*buffer // nil while no reply is owed
	frames  frameReader
}

// read reads once, and handles the whole replies. It reports whether it filled its buffer, and whether more are owed.
func (c *conn) read(in *input) (filled, owed bool) {
	if in.buffer == nil {
		in.buffer = newBuffer()
	}
	if len(in.bytes) == cap(in.bytes) {
		in.bytes = buffers.Grow(in.bytes, max(len(in.bytes), 4*maxPooledBytes))
	}
	size, err := c.socket.Read(in.bytes[len(in.bytes):cap(in.bytes)])
	if size == 0 && err == nil {
		return false, true // the node has not been heard from
	}
	in.bytes = in.bytes[:len(in.bytes)+size]
	filled = len(in.bytes) == cap(in.bytes)
	used, owed := c.receive(&in.frames, in.bytes, err)
	switch {
	case !owed:
		in.release()
		*in = input{}
	case used > 0:
		in.bytes = append(in.bytes[:0], in.bytes[used:]...)
	}
	return filled, owed
}

// receive handles the whole replies in data. If more is false, the reader has stepped down.
func (c *conn) receive(frames *frameReader, data []byte, readErr error) (used int, more bool) {
	c.client.mu.Lock()
	defer c.client.unlock()
	c.heard, c.arriving = now(), nil
	c.answeredAt = c.heard
	for !c.failed {
		tag, reply, size, err := frames.next(data[used:], !c.client.options.RedisCluster, c.owed.first)
		if err == nil && size > 0 {
			err = c.dispatch(tag, reply)
		}
		if err != nil {
			c.fail(err)
		}
		if size == 0 {
			c.noteArriving(tag)
			break
		}
		used += size
	}
	switch {
	case readErr != nil:
		c.fail(readErr)
	case c.owed.count == 0 && used < len(data):
		c.fail(errStrayReply)
	}
	c.scheduleAdmission()
	c.reading = !c.failed && c.owed.count > 0
	return used, c.reading
}

// noteArriving keeps a request whose reply is on its way from being given up or sent again.
func (c *conn) noteArriving(tag int) {
	if c.failed || !c.owed.isOpen(tag) {
		return
	}
	c.arriving = c.owed.at(tag).request
	if c.arriving != nil {
		c.arriving.queue.noteProgress(c.heard)
	}
}

func (c *conn) dispatch(tag int, reply Reply) error {
	if string(reply) == turns.Offer && c.owed.isOpen(tag) {
		c.accept(tag)
		return nil
	}
	owed, ok := c.owed.remove(tag)
	if !ok {
		return errStrayReply
	}
	c.window.add(int(owed.partition), -int(owed.bytes))
	err := reply.Err()
	if err != nil {
		reply = nil
	}
	switch r := owed.request; {
	case owed.answer != nil:
		owed.answer(reply, err)
	case isLong(err):
		c.takeLong(r, tag)
	case r == nil: // abandoned
	case tag < r.lastTag():
		if r.attempt.queueError == nil {
			r.attempt.queueError = err
		}
	default:
		c.conclude(r, reply, err)
	}
	return nil
}

// conclude handles the reply to a request's last command.
func (c *conn) conclude(r *request, reply Reply, err error) {
	if c.edge && err == nil {
		c.spacer.noteTrip(c.heard-r.attempt.sentAt, c.heard)
	}
	if r.commands > 1 {
		c.forget(r) // should an earlier reply of the block still be due
	}
	if err != nil && r.attempt.queueError != nil {
		err = r.attempt.queueError // it says more than EXECABORT, and may be a MOVED
	}
	if err == nil && r.isWrite() && c.client.options.AfterWrites != nil {
		r.reply = append(r.scratch[:0], reply...)
		c.unconfirmed = append(c.unconfirmed, r)
		return
	}
	c.releaseReply(r, reply)
	r.queue.answer(r, reply, err, c.heard)
}

// confirmWrites handles the reply to Options.AfterWrites. Replies come in order
// on such a connection, so every write that has its own was sent before.
func (c *conn) confirmWrites(_ Reply, err error) {
	writes := c.unconfirmed
	c.unconfirmed = nil
	for _, r := range writes {
		switch {
		case r == nil || r.queue == nil:
		case err == nil:
			r.queue.answer(r, r.reply, nil, c.heard)
		default:
			queue := r.queue
			queue.giveUp(r, err, err) // in doubt, as it is still in flight
			queue.advance(c.heard)
		}
	}
	clear(writes)
	c.unconfirmed = writes[:0]
}

func (c *conn) lockAndFail(cause error) {
	c.client.mu.Lock()
	defer c.client.unlock()
	c.fail(cause)
}

// fail closes the connection and sends its requests to other replicas.
func (c *conn) fail(cause error) {
	if c.failed {
		return
	}
	c.failed, c.out = true, nil
	c.chargeUnsent()
	c.stop()
	client, now := c.client, now()
	if c.socket != nil {
		go c.socket.Close()
		client.lost.add(c.address, now)
	}
	delete(client.connsOfKind(c.connKind), c.address)
	if c.edge {
		client.edges.avoid(c.address, now)
	}
	c.scheduleAdmission()
	cause = fmt.Errorf("node %s: %w", c.address, cause)
	for _, queue := range client.queues {
		switch {
		case queue.conn != c || queue.inFlight == 0:
		case c.edge:
			queue.withdraw(cause, now)
		case isDenial(cause) && client.denied.all(client.router.routes.replicas(queue.partition)):
			queue.failAll(cause)
		default:
			client.router.avoid(queue.partition, c.address)
			queue.withdraw(cause, now)
		}
	}
	for _, owed := range c.owed.replies {
		if owed.answer != nil {
			owed.answer(nil, cause)
		}
	}
}

const noTag = -1

// A frameReader splits a connection's bytes into replies.
type frameReader struct{ framer resp.Framer }

// next returns the first reply in data with its tag, and the size of both, which is 0 if more must arrive.
// The tag is then that of the unfinished reply, or noTag.
// On a tagged connection ":<tag>\r\n" precedes each reply. On another, a reply belongs to the oldest command.
func (f *frameReader) next(data []byte, tagged bool, oldest int) (tag int, reply Reply, size int, err error) {
	if len(data) == 0 {
		return noTag, nil, 0, nil
	}
	header := resp.Item{Int: int64(oldest)}
	if tagged {
		if header, err = resp.ParseItem(data); header.Size == 0 {
			return noTag, nil, 0, err
		}
		if header.Kind != resp.Int {
			return noTag, nil, 0, fmt.Errorf("%w: %.200q", errStrayReply, data[:header.Size])
		}
	}
	if size, err = f.framer.Frame(data[header.Size:]); size == 0 {
		return int(header.Int), nil, 0, err
	}
	size += header.Size
	return int(header.Int), data[header.Size:size:size], size, nil
}
