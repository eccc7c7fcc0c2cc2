package driver

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"time"

	"lanternfall.example/tallow/internal/proto/resp"
)

// When a primary that limps or hangs is replaced, each client would have to wait for it once to find out. So a
// client that is in use keeps a question open at some other node, which answers as soon as that has happened.

const (
	// watchAfter is about how long a client is in use before it watches, and the pause after a watch has ended.
	watchAfter = time.Second
	// watchPatience is longer than a node keeps the question open.
	watchPatience = 40 * time.Second
)

// A watcher has a connection of its own, since an open question would look like silence on a shared one.
// It is guarded by Client.mu.
type watcher struct {
	stop context.CancelFunc // nil unless it is running
	due  instant            // when it may start; zero before the first request
	// The client's latest request went to partition, at usedAt.
	partition int
	usedAt    instant
}

// noteUse starts the watcher when it is due.
func (c *Client) noteUse(partition int, now instant) {
	w := &c.watcher
	w.partition, w.usedAt = partition, now
	switch {
	case w.stop != nil || c.options.RedisCluster:
	case w.due == 0:
		w.due = now + jitter(watchAfter)
	case now >= w.due:
		var ctx context.Context
		ctx, w.stop = context.WithCancel(context.Background())
		go c.watch(ctx, c.router.bystander(partition))
	}
}

// bystander returns a node that would have the least to do if a partition failed over.
func (r *router) bystander(partition int) string {
	replicas := r.routes.replicas(partition)
	others := slices.DeleteFunc(slices.Clone(r.routes.addresses()), func(address string) bool { return slices.Contains(replicas[:], address) })
	if len(others) == 0 {
		return r.another(partition, r.primary(partition))
	}
	return others[rand.N(len(others))]
}

func (c *Client) watch(ctx context.Context, address string) {
	_ = c.watchNode(ctx, address, c.nextQuestion) // whatever ended it, the next request after the pause starts another
	c.mu.Lock()
	defer c.unlock()
	c.watcher.stop()
	c.watcher.stop, c.watcher.due = nil, now()+jitter(watchAfter)
}

// watchNode takes routes from one node, for as long as there is a next question.
func (c *Client) watchNode(ctx context.Context, address string, nextQuestion func(address string, inTrouble bool) []byte) error {
	dialing, stopDialing := context.WithTimeout(ctx, c.options.patience())
	defer stopDialing()
	socket, _, err := connect(dialing, &c.options, address, mainModes)
	if err != nil {
		return err
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	replies := resp.NewReaderSize(socket, 256)
	for question := nextQuestion(address, false); question != nil; {
		askedAt := now()
		reply, err := askTagged(socket, replies, question)
		if err == nil {
			err = c.takeNews(reply, address)
		}
		if err != nil {
			return err
		}
		question = nextQuestion(address, now()-askedAt < watchPatience/2)
	}
	return nil
}

// nextQuestion returns nil once the client is idle, or depends on that very node.
// News comes in several steps, so that is no time to change nodes.
func (c *Client) nextQuestion(address string, inTrouble bool) []byte {
	c.mu.Lock()
	defer c.unlock()
	w := &c.watcher
	if now()-w.usedAt > watchPatience/2 || !inTrouble && c.router.primary(w.partition) == address {
		return nil
	}
	return c.router.watchCommand()
}

func (r *router) watchCommand() []byte {
	return resp.AppendCommand(nil, "TALLOW", "WATCH", strconv.FormatUint(uint64(baseRoutes(r.routes).Version), 10))
}

func (c *Client) takeNews(reply Reply, address string) error {
	c.mu.Lock()
	defer c.unlock()
	if c.closed {
		return ErrClosed
	}
	return c.router.install(reply, address)
}

// askTagged sends the only open command of a tagged connection, and returns its reply.
func askTagged(socket net.Conn, replies *resp.Reader, wire []byte) (Reply, error) {
	_ = socket.SetDeadline(time.Now().Add(watchPatience)) // if this fails, so does the write
	if _, err := socket.Write(wire); err != nil {
		return nil, err
	}
	if _, err := replies.ReadRaw(); err != nil {
		return nil, err
	}
	reply, err := replies.ReadRaw()
	if err != nil {
		return nil, err
	}
	return reply, Reply(reply).Err()
}
