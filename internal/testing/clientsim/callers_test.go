package clientsim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"lanternfall.example/tallow/internal/client/driver"
	turns "lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A call is one request, and what its caller was told.
type call struct {
	world     *world
	name, key string
	// stream is zero if the call has no order with any other.
	stream, partition int
	inBlock           bool
	jobBytes          int
	// forwarded says that it is a gateway's.
	forwarded bool

	began, ended time.Time
	outcomes     int
	place        int
	err          error
	done         chan struct{}
}

// An outcome is the kind of what a caller was told.
type outcome int

const (
	answered outcome = iota
	refused
	inDoubt
	outcomeKinds
)

func (c *call) outcome() outcome {
	switch {
	case c.err == nil:
		return answered
	case errors.Is(c.err, driver.ErrUnknown):
		return inDoubt
	}
	return refused
}

func (c *call) command() driver.Command {
	if c.name == "RPUSH" {
		return driver.Command{c.name, c.key, make([]byte, c.jobBytes)}
	}
	return driver.Command{c.name, c.key}
}

// Receive implements driver.Receiver.
func (c *call) Receive(reply driver.Reply, err error) {
	c.world.mu.Lock()
	defer c.world.mu.Unlock()
	c.place, _ = strconv.Atoi(strings.TrimSpace(string(reply[strings.LastIndexByte(string(reply), ':')+1:])))
	c.ended, c.err = time.Now(), err
	if c.outcomes++; c.outcomes == 1 {
		close(c.done)
	}
}

// A caller sends bursts of requests, in one of the ways in which the driver is used.
type caller struct {
	*world
	// random is its own, since it runs without the mutex.
	random *rand.Rand
	stream int
}

// startCallers returns the count of those that have yet to end.
func (w *world) startCallers() *atomic.Int32 {
	ways := []func(*caller){(*caller).sendConcurrently, (*caller).sendInStream, (*caller).sendPipelines, (*caller).forward, (*caller).retryUnderOwnID}
	busy := new(atomic.Int32)
	for i := range 4 {
		c, way := &caller{world: w, random: rand.New(rand.NewPCG(w.random.Uint64(), 0)), stream: (i + 1) * bursts}, ways[w.random.IntN(len(ways))]
		busy.Add(1)
		go func() {
			defer busy.Add(-1)
			way(c)
		}()
	}
	return busy
}

const bursts, longestBurst = 12, 10

func (c *caller) newCall(stream int) *call {
	c.mu.Lock()
	defer c.mu.Unlock()
	next := &call{world: c.world, stream: stream, began: time.Now(), done: make(chan struct{})}
	next.name = []string{"INCR", "INCR", "INCR", "INCR", "RPUSH", "LPOP", "GET", "LLEN"}[c.random.IntN(8)]
	next.jobBytes = []int{1, 1, 1, 1, 1, 300, 70 << 10}[c.random.IntN(7)] // the largest goes on the bulk connection
	next.key = fmt.Sprintf("{%c}%d", "ab"[c.random.IntN(partitionCount)], len(c.calls))
	next.partition, c.calls = partitionOf(next.key), append(c.calls, next)
	return next
}

func (c *caller) upTo(most time.Duration) time.Duration {
	return time.Duration(c.random.Int64N(int64(most)))
}

// givesUp reports whether to abandon a call early.
func (c *caller) givesUp() bool { return !c.isCalm && c.random.IntN(12) == 0 }

func (c *caller) send(by driver.Caller, next *call) {
	ctx := context.Background()
	if c.givesUp() {
		var cancel func()
		ctx, cancel = context.WithCancel(ctx)
		time.AfterFunc(c.upTo([]time.Duration{5 * time.Millisecond, time.Second}[c.random.IntN(2)]), cancel)
	}
	if next.inBlock = c.random.IntN(6) == 0; next.inBlock {
		by.SendMulti(ctx, next, next.command())
	} else {
		by.Send(ctx, next, next.command()...)
	}
}

// inBursts awaits the calls of each burst before the next.
func (c *caller) inBursts(stream int, send func(*call)) {
	for range bursts {
		var burst []*call
		for range 1 + c.random.IntN(longestBurst) {
			burst = append(burst, c.newCall(stream))
			send(burst[len(burst)-1])
			time.Sleep(c.upTo(time.Millisecond))
		}
		for _, sent := range burst {
			<-sent.done
		}
	}
}

func (c *caller) sendConcurrently() {
	c.inBursts(0, func(next *call) { c.send(c.client.Caller, next) })
}

func (c *caller) sendInStream() {
	stream := c.client.Stream()
	c.inBursts(c.stream, func(next *call) { c.send(stream, next) })
}

// forward acts as a gateway, which says what its client knew as it sent each command, and may end a command's time early.
func (c *caller) forward() {
	stream, refusals := c.client.Stream(), new(turns.Refusals)
	var sent []*call
	c.inBursts(c.stream, func(next *call) {
		c.mu.Lock()
		sent, next.forwarded = append(sent, next), true
		oldest := slices.IndexFunc(sent, func(earlier *call) bool { return earlier.outcomes == 0 })
		c.mu.Unlock()
		turn := turns.Turn{Refusals: refusals, Number: uint64(len(sent)), Since: uint64(oldest + 1)}
		if c.send(stream.InTurn(turn), next); c.givesUp() {
			time.AfterFunc(c.upTo(timeout/2), func() { stream.ExpireTurns(clustermap.SlotOf(next.key), turn.Number) })
		}
	})
}

type batch []*call

func (b batch) Len() int { return len(b) }
func (b batch) At(i int) (driver.Command, driver.Receiver) {
	return b[i].command(), b[i]
}
func (b batch) Succeeded() bool { return false }

func (c *caller) sendPipelines() {
	for i := range bursts {
		var calls batch
		for range 1 + c.random.IntN(longestBurst) {
			calls = append(calls, c.newCall(c.stream+i))
		}
		c.client.Pipeline(context.Background(), calls)
	}
}

// retryUnderOwnID repeats each write until it has a reply. Its attempts together count as one call.
func (c *caller) retryUnderOwnID() {
	for range 2 * bursts {
		next := c.newCall(0)
		by := c.client.Once(fmt.Sprintf("%d-%s", time.Now().UnixMilli(), next.key))
		for doubt := error(nil); ; {
			ctx, cancel := context.WithTimeout(context.Background(), c.upTo(2*timeout))
			reply, err := by.Do(ctx, next.command()...)
			if cancel(); errors.Is(err, driver.ErrUnknown) {
				doubt = err
			}
			if err == nil {
				next.Receive(reply, nil)
				break
			} else if errors.Is(err, driver.ErrClosed) {
				next.Receive(nil, cmp.Or(doubt, err))
				break
			}
			time.Sleep(c.upTo(100 * time.Millisecond))
		}
	}
}
