package driver

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	turns "lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

func TestGatewayPopsOnlyRightAfterAReply(t *testing.T) {
	f := newFakeCluster(t)
	f.showsPreflights.Store(true)
	node, c := f.nodes[0], f.client(Options{QuietAfter: time.Hour})
	stream := c.Stream().InTurn(firstTurn())

	first, second := send(t, stream, "LPOP", "k"), send(t, stream, "RPOP", "k")
	node.expect("EXISTS k").reply("-CLUSTERDOWN")
	node.expect("EXISTS k").reply(":1")
	node.expect("LPOP k").reply("-TRYAGAIN")
	node.expect("RPOP k").reply("-TRYAGAIN")
	node.expect("EXISTS k").reply("-OOM") // a pop may be what makes room
	node.expect("LPOP k").reply("+a")
	node.expect("RPOP k").reply("+b")
	first.wantReply(t, "+a")
	second.wantReply(t, "+b")

	late := send(t, stream, "LPOP", "k")
	node.expect("EXISTS k")
	age(c, 2*patience)
	_ = late.wantError(t, "CLUSTERDOWN")

	ctx, hangUp := context.WithCancel(t.Context())
	left := make(outcome, 1)
	stream.Send(ctx, left, "LPOP", "k")
	check := node.expect("EXISTS k")
	hangUp()
	_ = left.wantError(t, context.Canceled.Error())
	check.reply(":1")

	send(t, stream, "ONCE", idNow("mine"), "RPOP", "k")
	node.expect("RPOP k")
}

func TestCheckGivesAPopNoMoreTime(t *testing.T) {
	f := newFakeCluster(t)
	f.showsPreflights.Store(true)
	c := f.client(Options{QuietAfter: time.Hour})
	popped := send(t, c.Stream().InTurn(firstTurn()), "LPOP", "k")
	check := f.nodes[0].expect("EXISTS k")
	age(c, patience/2)
	check.reply(":1")
	pop := f.nodes[0].expect("LPOP k")
	age(c, patience/2)
	pop.reply("-UNKNOWN")
	_ = popped.wantError(t, "UNKNOWN")
	if resends := c.Stats().Resends; resends > 0 {
		t.Errorf("the overdue pop was sent %d more times", resends)
	}
}

// expireUnheard ends the time of a stream's requests to "k", and has the client wait in vain for its node's word.
func expireUnheard(c *Client, stream Caller, attempt call) {
	attempt.node.muted.Store(attempt.socket, true)
	stream.ExpireTurns(clustermap.SlotOf("k"), 1)
	c.mu.Lock()
	defer c.unlock()
	for _, q := range c.queues {
		q.expire(now())
		q.expire(now() + cancelGrace)
	}
}

func TestExpiredPopThatMayHaveRunIsDelivered(t *testing.T) {
	for name, nextAttempt := range map[string]func(*fakeCluster, call) call{
		"lost node": func(f *fakeCluster, pop call) call { pop.hangUp(); return f.nextAtBackup() },
		"doubt":     func(_ *fakeCluster, pop call) call { pop.reply("-UNKNOWN"); return pop.node.expect("LPOP k") },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFakeCluster(t)
			c := f.client(Options{QuietAfter: time.Hour})
			stream := c.Stream().InTurn(firstTurn())
			popped := send(t, stream, "LPOP", "k")
			pop := f.nodes[0].expect("LPOP k")
			expireUnheard(c, stream, pop)
			f.nodes[0].muted.Delete(pop.socket)
			again := nextAttempt(f, pop)
			again.reply("-TRYAGAIN")
			again.node.expect("LPOP k").reply("+job")
			popped.wantReply(t, "+job")
		})
	}
}

// The pop's pipeline has taken something, and its gateway hears nothing for twice its time, as when it is frozen or cut off.
func TestPopEndsInDoubtOnlyIfItCanBeWithdrawn(t *testing.T) {
	for name, scene := range map[string]struct{ isProvisional, isAccepted bool }{
		"accepted": {true, true}, "never offered": {true, false}, "final": {},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFakeCluster(t)
			c := f.client(Options{QuietAfter: time.Hour, Timeout: 2 * patience})
			owner := &ProvisionalPop{Provisional: scene.isProvisional, Impatient: new(atomic.Bool)}
			owner.Impatient.Store(true)
			stream := c.Stream().InTurn(firstTurn())
			popped := send(t, stream.ForPop(owner), "LPOP", "k")
			pop := f.nodes[0].expect("LPOP k")
			if scene.isAccepted {
				pop.reply(strings.TrimSuffix(turns.Offer, "\r\n"))
				receive(t, f.probes).reply("+OK")
			}
			expireUnheard(c, stream, pop)
			if scene.isProvisional && !scene.isAccepted {
				_ = popped.wantError(t, "UNKNOWN")
				return
			}
			age(c, 4*patience)
			if len(popped) > 0 {
				t.Fatalf("the pop was given up: %v", (<-popped).Err)
			}
			pop.hangUp()
			again := f.nextAtBackup()
			again.reply("-CLUSTERDOWN")
			again.node.expect("LPOP k").reply("+job")
			popped.wantReply(t, "+job")
		})
	}
}

func TestExpiredWriteThatRemovesNothingIsNotAwaited(t *testing.T) {
	for _, write := range []Command{{"EVAL", "return redis.call('INCR', KEYS[1])", 1, "k"}, {"LMOVE", "k", "{k}busy", "LEFT", "RIGHT"}} {
		f := newFakeCluster(t)
		c := f.client(Options{QuietAfter: time.Hour, Timeout: time.Hour})
		stream := c.Stream().InTurn(firstTurn())
		written := send(t, stream, write...)
		expireUnheard(c, stream, receive(t, f.nodes[0].calls))
		_ = written.wantError(t, "UNKNOWN")
	}
}

func TestExpiredPopEndsIfItIsRefusedOrOutOfTime(t *testing.T) {
	for want, end := range map[string]func(*Client, call){
		"CLUSTERDOWN": func(_ *Client, pop call) { pop.reply("-TRYAGAIN") },
		"UNKNOWN":     func(c *Client, _ call) { age(c, 2*patience) },
	} {
		f := newFakeCluster(t)
		c := f.client(Options{QuietAfter: time.Hour})
		stream := c.Stream().InTurn(firstTurn())
		popped := send(t, stream, "LPOP", "k")
		pop := f.nodes[0].expect("LPOP k")
		expireUnheard(c, stream, pop)
		end(c, pop)
		_ = popped.wantError(t, want)
		if resends := c.Stats().Resends; resends > 0 {
			t.Errorf("the pop that ended in %s was sent %d more times", want, resends)
		}
	}
}

// A node leaves in doubt only the write that has expired. Those behind it in the log commit when the outage ends.
func TestNoWriteSucceedsBehindOneThatExpiredInDoubt(t *testing.T) {
	f := newFakeCluster(t)
	c := f.client(Options{QuietAfter: time.Hour})
	stream, turn := c.Stream(), firstTurn()
	first := send(t, stream.InTurn(turn), "RPUSH", "k", "a")
	turn.Number++
	second := send(t, stream.InTurn(turn), "RPUSH", "k", "b")
	doubted, behind := f.nodes[0].expect("RPUSH k a"), f.nodes[0].expect("RPUSH k b")
	c.mu.Lock()
	c.starvedUntil = now() + patience // so that the node is not taken for silent
	c.unlock()
	stream.ExpireTurns(clustermap.SlotOf("k"), 1)
	receive(t, f.cancels)
	doubted.reply("-UNKNOWN")
	_ = first.wantError(t, "UNKNOWN")
	behind.reply(":2")
	_ = second.wantError(t, "UNKNOWN")
}

func TestExpiredWriteGetsItsNodesWord(t *testing.T) {
	for word, want := range map[string]string{"-UNKNOWN": "UNKNOWN", "-TRYAGAIN": "CLUSTERDOWN"} {
		f := newFakeCluster(t)
		c := f.client(Options{QuietAfter: time.Hour})
		stream := c.Stream().InTurn(firstTurn())
		written := send(t, stream, "INCR", "k")
		write := f.nodes[0].expect("INCR k")
		c.mu.Lock()
		c.starvedUntil = now() + patience // so that the node is not taken for silent
		c.unlock()
		stream.ExpireTurns(clustermap.SlotOf("k"), 1)
		if asked := receive(t, f.cancels); asked.args[1] != "EXPIRE" {
			t.Errorf("the node was told %s", asked.args)
		}
		write.reply(word)
		_ = written.wantError(t, want)
		if resends := c.Stats().Resends; resends > 0 {
			t.Errorf("the expired write was sent %d more times", resends)
		}
	}
}

func TestUnansweredProbeIsASignOfAnOutage(t *testing.T) {
	f := newFakeCluster(t)
	c := f.client(Options{Timeout: time.Hour})
	send(t, c.Stream(), "GET", "k")
	f.nodes[0].expect("GET k")
	testcluster.Eventually(t, func() error {
		if !c.SeesOutage() {
			return errors.New("the client sees no outage")
		}
		return nil
	})
}

func TestOneSilentBackupIsNoOutage(t *testing.T) {
	f := newFakeCluster(t)
	c := f.client(Options{Timeout: time.Hour, QuietAfter: time.Hour})
	send(t, c.Stream(), "GET", "k")
	f.nodes[0].expect("GET k")
	began := time.Now()
	c.mu.Lock()
	c.probe(0, f.nodes[0].address)
	c.unlock()
	first, second := receive(t, f.probes), receive(t, f.probes)
	if first.node == second.node || second.node == f.nodes[0] {
		t.Errorf("nodes %d and %d were asked", first.node.index, second.node.index)
	}
	if c.SeesOutage() && time.Since(began) < 2*probePatience {
		t.Error("the client sees an outage before the other backup has had its time")
	}
}

func TestGatewayChecksBeforeABlockThatHasNoRequestID(t *testing.T) {
	f := newFakeCluster(t)
	f.showsPreflights.Store(true)
	c := f.client(Options{QuietAfter: time.Hour})
	popped := make(outcome, 1)
	c.Stream().InTurn(firstTurn()).SendMulti(t.Context(), popped, Command{"TIME"}, Command{"LPOP", "k"})
	f.nodes[0].expect("EXISTS k")
	age(c, 2*patience)
	_ = popped.wantError(t, "CLUSTERDOWN")
}

func TestGatewayPushesNoJobBehindAWriteThatFoundNoRoom(t *testing.T) {
	f := newFakeCluster(t)
	node, c := f.nodes[0], quietClient(t, f)
	stream, turn := c.Stream(), firstTurn()
	inTurn := func(args ...any) outcome {
		defer func() { turn.Number++ }()
		return send(t, stream.InTurn(turn), args...)
	}
	job, plain, push := inTurn("HSET", "job", "f", "v"), inTurn("DEL", "k"), inTurn("LPUSH", "queue", "job")
	for _, attempt := range []struct{ words, reply string }{{"f v", "-OOM"}, {"DEL k", "-TRYAGAIN"}, {"queue job", "-TRYAGAIN"}} {
		node.expect(attempt.words).reply(attempt.reply)
	}
	node.expect("DEL k").reply(":1")
	_ = job.wantError(t, "OOM")
	plain.wantReply(t, ":1")
	_ = push.wantError(t, string(errOutOfTurn))
}

func TestNodeThatHasIgnoredOneExpiryGetsNoGraceForTheNext(t *testing.T) {
	const askedAt = time.Hour
	q := &partitionQueue{client: new(Client), conn: &conn{client: new(Client)}}
	r := &request{deadline: deadline{expired: true}, attempt: attempt{cancelledAt: askedAt}}
	if !q.awaitsWord(r, askedAt) {
		t.Error("the first expiry got no grace")
	}
	if q.conn.expiringSince = askedAt - expiryGrace; q.awaitsWord(r, askedAt) {
		t.Error("a silent node is waited for again")
	}
}

// The client has both refusals, so its next command is new.
func TestPreflightThatOutlivesItsPopStopsNoNewCommand(t *testing.T) {
	f := newFakeCluster(t)
	f.showsPreflights.Store(true)
	node, stream, turn := f.nodes[0], f.client(Options{QuietAfter: time.Hour}).Stream(), firstTurn()
	first := send(t, stream.InTurn(turn), "EVAL", "first", "1", "k")
	node.expect("EXISTS k").reply(":1")
	script := node.expect("EVAL first 1 k")
	turn.Number = 2
	second := send(t, stream.InTurn(turn), "EVAL", "second", "1", "k")
	preflight := node.expect("EXISTS k")
	script.reply("-OOM")
	_ = first.wantError(t, "OOM")
	_ = second.wantError(t, "TRYAGAIN")

	turn.Number = 3
	_ = send(t, stream.InTurn(turn), "SET", "k", "follows").wantError(t, "TRYAGAIN")
	turn.Number, turn.Since = 4, 4
	next := send(t, stream.InTurn(turn), "SET", "k", "new")
	preflight.reply(":1")
	node.expect("SET k new").reply("+OK")
	next.wantReply(t, "+OK")
}

func TestPreflightOfAPatientPopOutlastsAnOverload(t *testing.T) {
	f := newFakeCluster(t)
	f.showsPreflights.Store(true)
	c, turn := f.client(Options{QuietAfter: time.Hour, Timeout: time.Minute}), firstTurn()
	c.retries.owed, turn.Patient = savedRetries*retryPrice, true
	popped := send(t, c.Stream().InTurn(turn), "LPOP", "k")
	f.nodes[0].expect("EXISTS k").reply(shedReply)
	f.nodes[0].expect("EXISTS k").reply(":1")
	f.nodes[0].expect("LPOP k").reply("+job")
	popped.wantReply(t, "+job")
}

// The first pop is a retry, whose earlier attempt took the last element. It outlives its time, since the pop behind it is awaited.
func TestAbsentKeyDoesNotAnswerAPopWithItsCallersID(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t)
	node, c := f.nodes[0], f.client(Options{QuietAfter: time.Hour, Timeout: time.Hour})
	stream, turn := c.Stream(), firstTurn()
	retried := send(t, stream.InTurn(turn), "ONCE", idNow("mine"), "LPOP", "k")
	retry := node.expect("LPOP k")
	turn.Number++
	send(t, stream.InTurn(turn), "RPOP", "k")
	plain := node.expect("RPOP k")
	c.mu.Lock()
	c.starvedUntil = now() + time.Hour // so that the node is not taken for silent
	c.unlock()
	f.showsPreflights.Store(true)
	stream.ExpireTurns(clustermap.SlotOf("k"), turn.Number)
	retry.reply("-TRYAGAIN")
	plain.reply("-UNKNOWN")
	node.expect("EXISTS k").reply(":0")
	node.expect("LPOP k").reply("+job")
	retried.wantReply(t, "+job")
}
