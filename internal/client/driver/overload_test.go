package driver

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

func TestABacklogIsNotSentAndTheClientRecovers(t *testing.T) {
	const backlog = 8 * maxInFlight
	f := newFakeCluster(t)
	var arrived, inDoubt atomic.Int64
	f.setHandler(func(c call) {
		switch c.args[len(c.args)-1] {
		case "stuck":
			arrived.Add(1)
		case "DBSIZE":
			c.redirect(0)
		default:
			c.reply(":1")
		}
	})
	c := f.client(Options{})
	var pending sync.WaitGroup
	pending.Add(backlog)
	for range backlog {
		c.Send(t.Context(), Callback(func(_ Reply, err error) {
			if errors.Is(err, ErrUnknown) {
				inDoubt.Add(1)
			}
			pending.Done()
		}), "INCR", "stuck")
	}
	for deadline := time.Now().Add(patience); arrived.Load() < maxInFlight && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	c.mu.Lock()
	for _, q := range c.queues {
		q.expire(now() + patience + 1)
	}
	c.unlock()
	pending.Wait()
	send(t, c.Caller, "INCR", "fresh").wantReply(t, ":1")
	if arrived.Load() != maxInFlight || inDoubt.Load() != maxInFlight {
		t.Errorf("of %d requests, %d were sent and %d are in doubt; want %d", backlog, arrived.Load(), inDoubt.Load(), maxInFlight)
	}
}

func TestLastingTroubleIsAskedAboutLessAndLess(t *testing.T) {
	f := newFakeCluster(t)
	f.setHandler(func(c call) {
		if c.args[len(c.args)-1] == "DBSIZE" {
			c.redirect(0)
		}
	})
	c := f.client(Options{QuietAfter: 4 * time.Millisecond})
	for range 100 {
		c.Stream().Send(t.Context(), Callback(ignoreReply), "INCR", "stuck")
	}
	// Unpaced, these take 30 ms. Each gap is now a quarter of all before it, and the first is 1 ms or more.
	const probes, least = 30, 200 * time.Millisecond
	began := time.Now()
	for c.Stats().Probes < probes && time.Since(began) < patience {
		time.Sleep(time.Millisecond)
	}
	if took := time.Since(began); took < least || took >= patience {
		t.Errorf("%d probes took %v; want %d to take at least %v", c.Stats().Probes, took, probes, least)
	}
}

var shedReply = "-" + command.ErrOverloaded.Error()

func TestRetriesOfShedRequestsAreRationed(t *testing.T) {
	const requests = 200
	f := newFakeCluster(t)
	var attempts atomic.Int64
	f.setHandler(func(c call) {
		attempts.Add(1)
		c.reply(shedReply)
	})
	c := f.client(Options{QuietAfter: patience})
	var outcomes []outcome
	for range requests {
		outcomes = append(outcomes, send(t, c.Caller, "INCR", "hot"))
	}
	for _, o := range outcomes {
		_ = o.wantError(t, string(ErrOverloaded))
	}
	if got := attempts.Load(); got != requests+savedRetries {
		t.Errorf("%d requests made %d attempts", requests, got)
	}
}

func TestDoubtfulAndPatientRequestsOutlastTheBudget(t *testing.T) {
	for first, options := range map[string]Options{"-UNKNOWN": {}, shedReply: {Patient: true}} {
		f := newFakeCluster(t)
		c := f.client(options)
		c.retries.owed = savedRetries * retryPrice
		result := send(t, c.Caller, "INCR", "hot")
		for _, reply := range []string{first, shedReply, shedReply, ":1"} {
			f.nodes[0].expect("hot").reply(reply)
		}
		result.wantReply(t, ":1")
	}
}

func TestARetryBeyondTheBudgetWaitsLongest(t *testing.T) {
	for owed, want := range map[int]time.Duration{0: firstBackoff, savedRetries * retryPrice: firstBackoff << maxBackoffDoublings} {
		f := newFakeCluster(t)
		c := f.client(Options{QuietAfter: time.Hour, Timeout: time.Hour})
		stream := c.Stream()
		send(t, stream, "INCR", "hot")
		send(t, stream, "INCR", "hot") // which keeps the round open
		f.nodes[0].expect("hot")
		f.nodes[0].expect("hot")
		c.mu.Lock()
		c.retries.owed = owed
		c.noteOutage(now())
		for _, q := range c.queues {
			q.land(q.requests.head)
			if q.answerShed(q.requests.head, ErrOverloaded, now()); q.backoff() != want {
				t.Errorf("with %d owed it waits %v", owed, q.backoff())
			}
		}
		c.unlock()
	}
}

func TestPatientRequestIsRetriedThroughAnOverloadUntilItsTimeout(t *testing.T) {
	for _, last := range []string{":1", shedReply} {
		f := newFakeCluster(t)
		c, turn := f.client(Options{QuietAfter: time.Hour, Timeout: time.Minute}), firstTurn()
		c.retries.owed, turn.Patient = savedRetries*retryPrice, true
		result := send(t, c.Stream().InTurn(turn), "INCR", "hot")
		f.nodes[0].expect("hot").reply(shedReply)
		f.nodes[0].expect("hot").reply(shedReply)
		attempt := f.nodes[0].expect("hot")
		age(c, time.Minute)
		if attempt.reply(last); last == ":1" {
			result.wantReply(t, last)
		} else {
			_ = result.wantError(t, "CLUSTERDOWN")
		}
	}
}

func TestCancelledTurnIsNotSentAgainAndStopsThoseBehindIt(t *testing.T) {
	f := newFakeCluster(t)
	c, turn := f.client(Options{QuietAfter: time.Hour, Timeout: time.Minute}), firstTurn()
	stream := c.Stream()
	first := send(t, stream.InTurn(turn), "INCR", "hot")
	attempt := f.nodes[0].expect("hot")
	stream.CancelTurn(clustermap.SlotOf("hot"), turn.Number)
	attempt.reply("-CLUSTERDOWN")
	turn.Number++
	second := send(t, stream.InTurn(turn), "INCR", "{hot}behind")
	if receive(t, first).Err == nil {
		t.Error("the cancelled write succeeded")
	}
	_ = second.wantError(t, "TRYAGAIN")
}

func TestGatewayReportsADoubtAtItsTimeoutInAnOverload(t *testing.T) {
	f := newFakeCluster(t)
	c := f.client(Options{QuietAfter: time.Hour, Timeout: time.Minute})
	c.retries.owed = savedRetries * retryPrice
	for _, reply := range []string{shedReply, ":1"} {
		result := send(t, c.Stream(), "INCR", "hot")
		f.nodes[0].expect("hot").reply(reply)
		receive(t, result)
	}
	result := send(t, c.Stream().InTurn(firstTurn()), "INCR", "hot")
	attempt := f.nodes[0].expect("hot")
	age(c, time.Minute)
	attempt.reply("-UNKNOWN")
	_ = result.wantError(t, "UNKNOWN")
	next := send(t, c.Stream(), "INCR", "{hot}next")
	f.nodes[0].expect("{hot}next").reply(":1") // no further attempt has come before it
	next.wantReply(t, ":1")
}

func TestAStreamFailsBehindAShedRequest(t *testing.T) {
	f := newFakeCluster(t)
	c := f.client(Options{})
	c.retries.owed = savedRetries * retryPrice
	stream := c.Stream()
	older, newer := send(t, stream, "SET", "k", "old"), send(t, stream, "SET", "k", "new")
	first, second := f.nodes[0].expect("old"), f.nodes[0].expect("new")
	first.reply(shedReply)
	second.reply("-TRYAGAIN an earlier request was refused")
	_, _ = older.wantError(t, "TRYAGAIN"), newer.wantError(t, "TRYAGAIN")
}

func TestARunOfRejectionsCostsLinearWork(t *testing.T) {
	const writes = 300
	f := newFakeCluster(t)
	var attempts atomic.Int64
	f.setHandler(func(c call) {
		attempts.Add(1)
		if c.after == "" {
			c.reply("-OOM the disk is full")
		} else {
			c.reply("-TRYAGAIN an earlier request was refused")
		}
	})
	results := pipeline(t, f.client(Options{QuietAfter: patience}), slices.Repeat([]Command{{"INCR", "k"}}, writes)...)
	if err := results[writes-1].Err; !errors.Is(err, ErrOutOfMemory) || attempts.Load() > 2*writes {
		t.Errorf("after %d attempts the last write got %v", attempts.Load(), err)
	}
}

func TestALongReplyIsGatheredAndFetchedAgainIfItsNodeGoes(t *testing.T) {
	for _, inPieces := range []bool{false, true} {
		f := newFakeCluster(t)
		c := f.client(Options{QuietAfter: patience})
		caller := c.Caller
		if inPieces {
			caller = caller.InPieces()
		}
		result := send(t, caller, "LRANGE", "k", 0, -1)
		f.nodes[0].expect("-1").reply("-LONG")
		receive(t, f.probes).reply("$8\r\n*2\r\n:7\r\n")
		receive(t, f.probes).hangUp()
		f.nextAtBackup().reply("-LONG")
		for _, piece := range []string{"$8\r\n*2\r\n:1\r\n", "$4\r\n:2\r\n", "$-1"} {
			receive(t, f.probes).reply(piece)
		}
		result.wantReply(t, "*[:1 :2]")
	}
}

func TestTheBacklogOfAnOutageIsRetriedUntilItIsServed(t *testing.T) {
	f := newFakeCluster(t)
	c := f.client(Options{})
	c.retries.owed = savedRetries * retryPrice
	for _, replies := range [][]string{{"-CLUSTERDOWN no primary", shedReply, ":1"}, {shedReply, shedReply, ":1"}} {
		result := send(t, c.Caller, "INCR", "hot")
		for _, reply := range replies {
			f.nodes[0].expect("hot").reply(reply)
		}
		result.wantReply(t, ":1")
	}
}

func TestLongRepliesThatNobodyReadsHoldBoundedMemory(t *testing.T) {
	const readers, pieceBytes = 12, 1 << 20
	f := newFakeCluster(t)
	piece := fmt.Sprintf("$%d\r\n%s", pieceBytes, strings.Repeat("x", pieceBytes))
	var pieces atomic.Int64
	f.setHandler(func(c call) {
		if c.args[0] == "LRANGE" {
			c.reply("-LONG")
			return
		}
		pieces.Add(1)
		c.reply(piece)
	})
	c := f.client(Options{QuietAfter: patience})
	var unread []*LongReply
	for range readers {
		var long *LongReply
		if got := receive(t, send(t, c.InPieces(), "LRANGE", "k", 0, -1)); !errors.As(got.Err, &long) {
			t.Fatalf("got %v", got.Err)
		}
		unread = append(unread, long)
	}
	if fetched := pieces.Load() * pieceBytes; fetched != allGatheredBytes {
		t.Errorf("%d bytes were fetched", fetched)
	}
	for _, long := range unread {
		long.Close()
	}
	receive(t, send(t, c.InPieces(), "LRANGE", "k", 0, -1))
	if fetched := pieces.Load() * pieceBytes; fetched != allGatheredBytes+gatheredBytes {
		t.Errorf("%d bytes were fetched once the others were closed", fetched)
	}
}

func TestStreamForManyOutlastsAnOverloadAndEndsAtARefusedMark(t *testing.T) {
	f := newFakeCluster(t)
	c := f.client(Options{QuietAfter: patience})
	c.retries.owed = savedRetries * retryPrice
	stream, turn := c.Stream().ForMany(), firstTurn()
	turn.Patient = true
	mark := make(outcome, 1)
	stream.InTurn(turn).SendMark(mark, "hot", "1", "2")
	turn.Number++
	update := send(t, stream.InTurn(turn), "ZINCRBY", "hot", 1, "m")
	for _, reply := range []string{shedReply, "-ERR out of reach"} {
		first, second := f.nodes[0].expect("hot 1 2"), f.nodes[0].expect("hot 1 m")
		first.reply(reply)
		second.reply("-" + command.ErrOutOfTurn.Error())
	}
	_ = mark.wantError(t, "ERR")
	_ = update.wantError(t, "TRYAGAIN")
}
