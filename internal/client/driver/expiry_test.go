package driver

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// age makes every request older, and has the client look at them.
func age(c *Client, by time.Duration) {
	c.mu.Lock()
	defer c.unlock()
	for _, q := range c.queues {
		for r := range q.requests.all {
			if r.submitted -= by; r.graceEnds != 0 {
				r.graceEnds -= by
			}
		}
		q.expire(now())
	}
}

// catchUp returns once the client has handled what the primary has sent so far.
func catchUp(t *testing.T, c *Client) { send(t, c.Stream(), "PING").wantReply(t, "+OK") }

func TestPopOutlastsTheWriteBeforeIt(t *testing.T) {
	for name, popReply := range map[string]string{"answered": "+job", "in doubt": "-UNKNOWN"} {
		t.Run(name, func(t *testing.T) {
			f := newFakeCluster(t)
			c := f.client(Options{QuietAfter: time.Hour})
			stream := c.Stream()
			if popReply == "+job" { // a gateway tells its client of a doubt
				stream = stream.InTurn(firstTurn())
			}
			counted, popped := send(t, stream, "INCR", "n"), send(t, stream, "LPOP", "k")
			count, pop := f.nodes[0].expect("INCR n"), f.nodes[0].expect("LPOP k")
			age(c, 2*patience)
			count.reply("-UNKNOWN")
			catchUp(t, c)
			age(c, patience)
			pop.reply(popReply)
			f.nodes[0].expect(count.String()).reply(":1")
			if popReply != "+job" {
				f.nodes[0].expect(pop.String()).reply("+job")
			}
			counted.wantReply(t, ":1")
			popped.wantReply(t, "+job")
		})
	}
}

func TestPopOutlastsTheContextOfTheWriteBeforeIt(t *testing.T) {
	f := newFakeCluster(t)
	stream := f.client(Options{QuietAfter: time.Hour}).Stream()
	ctx, cancel := context.WithCancel(t.Context())
	counted := make(outcome, 1)
	stream.Send(ctx, counted, "INCR", "n")
	popped := send(t, stream, "LPOP", "k")
	f.nodes[0].expect("INCR n")
	pop := f.nodes[0].expect("LPOP k")
	cancel()
	_ = counted.wantError(t, "UNKNOWN")
	_ = send(t, stream, "DEL", "k").wantError(t, "TRYAGAIN") // the pop may yet be refused
	pop.reply("+job")
	popped.wantReply(t, "+job")
}

func TestPopInDoubtIsAskedForBeyondTheTimeout(t *testing.T) {
	f := newFakeCluster(t)
	c := f.client(Options{QuietAfter: time.Hour})
	popped := send(t, c.Caller, "LPOP", "k")
	pop := f.nodes[0].expect("LPOP k")
	age(c, 2*patience)
	pop.reply("-UNKNOWN")
	for _, refusal := range []string{"CLUSTERDOWN", string(command.ErrNoMemoryForRequest), "TRYAGAIN"} {
		f.nodes[0].expect(pop.String()).reply("-" + refusal)
	}
	f.nodes[0].expect(pop.String()).reply("+job")
	popped.wantReply(t, "+job")

	for refusal, waited := range map[string]time.Duration{"CLUSTERDOWN": 2 * patience, "UNKNOWN": 2 * longestRun} {
		popped = send(t, c.Caller, "LPOP", "k")
		pop = f.nodes[0].expect("LPOP k")
		age(c, waited)
		pop.reply("-" + refusal)
		_ = popped.wantError(t, refusal)
	}
}

func TestGatewayTellsOfAPopInDoubtBeforeItsClientSendsItAgain(t *testing.T) {
	f := newFakeCluster(t)
	c := f.client(Options{QuietAfter: time.Hour})
	popped := send(t, c.Stream().InTurn(firstTurn()), "LPOP", "k")
	pop := f.nodes[0].expect("LPOP k")
	f.setHandler(func(again call) { again.reply("-UNKNOWN") })
	age(c, 2*patience)
	pop.reply("-UNKNOWN")
	_ = popped.wantError(t, "UNKNOWN")
}

func TestGatewayAsksForATakeInDoubtWhileItsClientCanWait(t *testing.T) {
	f := newFakeCluster(t)
	c, take := f.client(Options{QuietAfter: time.Hour}), &ProvisionalPop{Impatient: new(atomic.Bool)}
	popped := send(t, c.Stream().InTurn(firstTurn()).ForPop(take), "LPOP", "k")
	pop := f.nodes[0].expect("LPOP k")
	age(c, 2*patience)
	pop.reply("-UNKNOWN")
	f.nodes[0].expect(pop.String()).reply("+job")
	popped.wantReply(t, "+job")
}

func TestGatewayAsksForAPopInDoubtUnderItsClientsID(t *testing.T) {
	f := newFakeCluster(t)
	c := f.client(Options{QuietAfter: time.Hour})
	popped := send(t, c.Stream().InTurn(firstTurn()), "ONCE", fmt.Sprint(time.Now().UnixMilli(), "-mine"), "LPOP", "k")
	pop := f.nodes[0].expect("LPOP k")
	age(c, 2*patience)
	pop.reply("-UNKNOWN")
	f.nodes[0].expect(pop.String()).reply("+job")
	popped.wantReply(t, "+job")
}

func TestGatewayAwaitsAnOverduePopOnlyWhileItsNodeIsHeard(t *testing.T) {
	f := newFakeCluster(t)
	c := f.client(Options{QuietAfter: time.Hour})
	stream := c.Stream().InTurn(firstTurn())
	popped := send(t, stream, "LPOP", "k")
	pop := f.nodes[0].expect("LPOP k")
	setCancelled(c, 0, now()+time.Hour)
	if got := receive(t, f.cancels); ":"+got.args[2]+"\r\n" != pop.tag {
		t.Fatalf("got %s for the pop tagged %q", got, pop.tag)
	}
	setCancelled(c, now()-2*cancelGrace, now()+time.Hour)
	pop.reply("+job")
	popped.wantReply(t, "+job")

	counted, popped := send(t, stream, "INCR", "n"), send(t, stream, "LPOP", "k")
	f.nodes[0].expect("INCR n")
	f.nodes[0].muted.Store(f.nodes[0].expect("LPOP k").socket, true)
	age(c, patience) // the connection itself has time left
	for _, got := range []outcome{counted, popped} {
		if err := got.wantError(t, "UNKNOWN"); strings.Contains(err.Error(), errSilent.Error()) {
			t.Errorf("the gateway waited for the connection to fail: %v", err)
		}
	}
}

func TestPopWithoutAnIDIsAwaitedAtAFormerPrimary(t *testing.T) {
	f := newFakeCluster(t)
	c := f.client(Options{NoRequestIDs: true, QuietAfter: time.Hour})
	popped := send(t, c.Caller, "RPOPLPUSH", "k", "k")
	pop := f.nodes[0].expect("RPOPLPUSH k k")
	c.mu.Lock()
	c.router.learn(0, f.nodes[1].address, f.nodes[1].address)
	c.followRoutes(now() + 2*time.Hour)
	c.unlock()
	pop.reply("+job")
	popped.wantReply(t, "+job")
}

func TestStreamEndsWithAReadWhoseContextEnds(t *testing.T) {
	for name, read := range map[string]func(context.Context, Caller, outcome){
		"Send": func(ctx context.Context, c Caller, o outcome) { c.Send(ctx, o, "GET", "k") },
		"Do":   func(ctx context.Context, c Caller, o outcome) { o.Receive(c.Do(ctx, "GET", "k")) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFakeCluster(t)
			stream := f.client(Options{QuietAfter: time.Hour}).Stream()
			ctx, cancel := context.WithCancel(t.Context())
			got := make(outcome, 1)
			go read(ctx, stream, got)
			f.nodes[0].expect("GET k")
			removed := send(t, stream, "DEL", "k")
			cancel()
			_ = got.wantError(t, context.Canceled.Error())
			_ = removed.wantError(t, "TRYAGAIN")
			send(t, stream, "GET", "again")
			f.nodes[0].expect("GET again")
		})
	}
}

func TestReadThatItsNodeDropsIsRepeatedBeforeTheWriteBehindIt(t *testing.T) {
	f := newFakeCluster(t)
	stream := f.client(Options{QuietAfter: time.Hour}).Stream()
	read, removed := send(t, stream, "LRANGE", "k", 0, -1), send(t, stream, "DEL", "k")
	f.nodes[0].expect("LRANGE k 0 -1").reply("-LONG fetch it")
	receive(t, f.probes).reply("-ERR no reply of that number waits to be fetched")
	f.nodes[0].expect("LRANGE k 0 -1").reply("*1\r\n+job")
	f.nodes[0].expect("DEL k").reply(":1")
	read.wantReply(t, "*[+job]")
	removed.wantReply(t, ":1")
}

// setCancelled dates the cancel of each queue's first request, and the node's last word, and has the client look at them.
func setCancelled(c *Client, cancelledAt, heard instant) {
	c.mu.Lock()
	defer c.unlock()
	for _, q := range c.queues {
		q.requests.head.submitted -= 2 * patience
		q.requests.head.attempt.cancelledAt, q.conn.heard = cancelledAt, heard
		q.expire(now())
	}
}

func TestOverdueWriteOfAGatewayGetsItsNodesWord(t *testing.T) {
	f := newFakeCluster(t)
	c := f.client(Options{QuietAfter: time.Hour})
	stream := c.Stream().InTurn(firstTurn())
	for word, want := range map[string]string{"-TRYAGAIN": "CLUSTERDOWN", "-WRONGTYPE": "WRONGTYPE"} {
		counted := send(t, stream, "INCR", "n")
		count := f.nodes[0].expect("INCR n")
		setCancelled(c, 0, now()+time.Hour) // the node is not silent
		if got := receive(t, f.cancels); ":"+got.args[2]+"\r\n" != count.tag {
			t.Fatalf("got %s for the write tagged %q", got, count.tag)
		}
		setCancelled(c, now()-2*cancelGrace, now()+time.Hour)
		count.reply(word)
		_ = counted.wantError(t, want)
	}
	counted := send(t, stream, "INCR", "n")
	f.nodes[0].expect("INCR n")
	setCancelled(c, now()-2*cancelGrace, now()-2*cancelGrace)
	_ = counted.wantError(t, "UNKNOWN")
}

// readToEnd returns the rest of a long reply.
func readToEnd(t *testing.T, long *LongReply) (whole []byte, err error) {
	for ends := make(chan bool, 1); ; {
		long.Next(func(piece []byte, more bool, cause error) {
			whole, err = append(whole, piece...), cause
			ends <- !more
		})
		if receive(t, ends) {
			return whole, err
		}
	}
}

func (o outcome) wantLong(t *testing.T) *LongReply {
	t.Helper()
	var long *LongReply
	if got := receive(t, o); !errors.As(got.Err, &long) {
		t.Fatalf("got %v, %v; want a reply in pieces", got.Reply, got.Err)
	}
	return long
}

// The reply breaks off several times with nothing gained, and each outage outlasts the timeout.
func TestLongPopOutlastsOutages(t *testing.T) {
	t.Parallel()
	const outages = 7
	f := newFakeCluster(t)
	c := f.client(Options{QuietAfter: time.Hour})
	start, attempts, pieces := strings.Repeat("x", gatheredBytes), 0, 0
	f.setHandler(func(call call) {
		switch call.args[0] {
		case "ONCE":
			if attempts++; attempts%2 == 0 {
				age(c, 2*patience)
				call.reply("-CLUSTERDOWN")
				return
			}
			pieces = 0
			call.reply("-LONG fetch it")
		case "DROPREPLY":
			call.reply(":1")
		default:
			replies := []string{bulk(start), "-ERR dropped"}
			if attempts > 2*outages {
				replies = []string{bulk(start), bulk("end"), "$-1"}
			}
			call.reply(replies[pieces])
			pieces++
		}
	})
	got, err := readToEnd(t, send(t, c.InPieces(), "LPOP", "k", 9).wantLong(t))
	if err != nil || string(got) != start+"end" {
		t.Errorf("got %d bytes, and %v", len(got), err)
	}
}

func TestGatewayThatWasStarvedDoesNotTakeItsNodeForSilent(t *testing.T) {
	f := newFakeCluster(t)
	c := f.client(Options{QuietAfter: time.Hour})
	counted := send(t, c.Stream().InTurn(firstTurn()), "INCR", "n")
	count := f.nodes[0].expect("INCR n")
	c.mu.Lock()
	starvedAt := now() - 2*cancelGrace
	c.starvedUntil, c.reviewDue = starvedAt, starvedAt
	for _, q := range c.queues {
		q.requests.head.submitted -= 2 * patience
		q.requests.head.attempt.cancelledAt, q.conn.heard = starvedAt, starvedAt
	}
	c.review()
	c.starvedUntil += time.Hour // the reply need not hurry
	c.unlock()
	count.reply(":1")
	counted.wantReply(t, ":1")
}

func TestStreamWaitsBehindAnExpiredWriteThatItsNodeKeeps(t *testing.T) {
	f := newFakeCluster(t)
	c := f.client(Options{QuietAfter: time.Hour})
	var counted []outcome
	var counts []call
	stream, turn := c.Stream(), firstTurn()
	for range 2 {
		counted = append(counted, send(t, stream.InTurn(turn), "EVAL", "return 1", 1, "k"))
		counts = append(counts, f.nodes[0].expect("EVAL return 1 1 k"))
		turn.Number++
	}
	c.mu.Lock()
	c.starvedUntil = now() + time.Hour // the node is not silent
	for _, q := range c.queues {
		q.window = 2
	}
	c.unlock()
	counted = append(counted, send(t, stream.InTurn(turn), "EVAL", "return 2", 1, "k"))
	stream.ExpireTurns(clustermap.SlotOf("k"), firstTurn().Number)
	age(c, 2*patience)
	counts[0].reply(":1")
	counts[1].reply(":1")
	f.nodes[0].expect("EVAL return 2 1 k").reply(":1")
	for _, count := range counted {
		count.wantReply(t, ":1")
	}
	for len(f.cancels) > 0 {
		if asked := <-f.cancels; asked.args[1] != "EXPIRE" {
			t.Errorf("the node got %s", asked)
		}
	}
}
