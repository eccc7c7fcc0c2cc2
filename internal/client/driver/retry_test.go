package driver

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/requestid"

	"lanternfall.example/tallow/internal/testing/testcluster"
)

func TestLostReplyIsFetchedFromABackupUnderTheSameID(t *testing.T) {
	f := newFakeCluster(t)
	result := send(t, f.client(Options{}).Caller, "INCR", "k")
	first := f.nodes[0].expect("INCR k")
	first.hangUp()
	second := f.nextAtBackup()
	if first.args[0] != "ONCE" || second.String() != first.String() {
		t.Fatalf("sent %q, then %q", first, second)
	}
	second.reply(":1")
	result.wantReply(t, ":1")
}

func TestAfterDoubtOnlyAStoredReplyIsReturned(t *testing.T) {
	for reply, want := range map[string]string{
		"WRONGTYPE wrong kind":                  "WRONGTYPE",
		"CONFLICT version":                      "CONFLICT",
		"ERR value is not an integer":           "ERR",
		"OOM no room":                           "UNKNOWN",
		"IDEXPIRED too old":                     "UNKNOWN",
		"IDREUSED other arguments":              "UNKNOWN",
		"NOAUTH Authentication required.":       "UNKNOWN",
		requestid.Dating{Time: 1}.RefuseAhead(): "UNKNOWN",
	} {
		t.Run(reply, func(t *testing.T) {
			f := newFakeCluster(t)
			c := f.client(Options{})
			result := send(t, c.Once("1-a"), "INCR", "k")
			f.nodes[0].expect("ONCE 1-a INCR k").reply("-UNKNOWN deposed")
			f.nodes[0].expect("ONCE 1-a INCR k").reply("-" + reply)
			err := result.wantError(t, want)
			var unknown *UnknownError
			if errors.As(err, &unknown) && (unknown.RequestID != "1-a" || errors.Is(err, Error(Error(reply).Code()))) {
				t.Errorf("%v has ID %q, or also claims that nothing changed", err, unknown.RequestID)
			}

			withoutDoubt := send(t, c.Once("1-b"), "INCR", "k")
			f.nodes[0].expect("ONCE 1-b INCR k").reply("-" + reply)
			_ = withoutDoubt.wantError(t, reply)
		})
	}
}

func TestWriteWithoutIDIsNeverRepeated(t *testing.T) {
	f := newFakeCluster(t)
	c := f.client(Options{NoRequestIDs: true})
	write, read := send(t, c.Caller, "INCR", "k"), send(t, c.Caller, "GET", "k")
	f.nodes[0].expect("INCR k")
	f.nodes[0].expect("GET k").hangUp()
	_ = write.wantError(t, "UNKNOWN")
	retry := f.nextAtBackup()
	if retry.String() != "GET k" {
		t.Fatalf("a backup got %q", retry)
	}
	retry.reply("+1")
	read.wantReply(t, "+1")
}

func TestUnsentWriteIsNotInDoubt(t *testing.T) {
	f := newFakeCluster(t)
	_ = f.nodes[0].listener.Close()
	result := send(t, f.client(Options{NoRequestIDs: true}).Caller, "INCR", "k")
	f.nextAtBackup().reply(":1")
	result.wantReply(t, ":1")
}

func TestRedirectedRequestsKeepTheirOrder(t *testing.T) {
	f := newFakeCluster(t)
	c := f.client(Options{})
	a, b := send(t, c.Caller, "RPUSH", "k", "a"), send(t, c.Caller, "RPUSH", "k", "b")
	first, second := f.nodes[0].expect("a"), f.nodes[0].expect("b")
	f.promote(1)
	second.redirect(1)
	for c.Stats().Redirects == 0 {
		time.Sleep(time.Millisecond)
	}
	late := send(t, c.Caller, "RPUSH", "k", "c")
	first.redirect(1)
	for i, element := range []string{"a", "b", "c"} {
		f.nodes[1].expect("k " + element).reply(fmt.Sprint(":", i+1))
	}
	a.wantReply(t, ":1")
	b.wantReply(t, ":2")
	late.wantReply(t, ":3")
}

func TestStreamNamesTheStartOfItsRunAndResendsInOrder(t *testing.T) {
	for _, refusal := range []string{"-TRYAGAIN", "-UNKNOWN"} {
		f := newFakeCluster(t)
		stream := f.client(Options{}).Stream()
		older, newer := send(t, stream, "SET", "k", "old"), send(t, stream, "SET", "k", "new")
		for _, replies := range [][2]string{{refusal, "-TRYAGAIN"}, {"+OK", "+OK"}} {
			first, second := f.nodes[0].expect("old"), f.nodes[0].expect("new")
			if first.after != "" || ":"+second.after+"\r\n" != first.tag {
				t.Fatalf("tag %q follows %q, and the next follows %q", first.tag, first.after, second.after)
			}
			second.reply(replies[1])
			first.reply(replies[0])
		}
		older.wantReply(t, "+OK")
		newer.wantReply(t, "+OK")
	}
}

func TestOvertakenRequestOutsideAStreamIsResent(t *testing.T) {
	f := newFakeCluster(t)
	c := f.client(Options{})
	older, newer := send(t, c.Caller, "SET", "k", "old"), send(t, c.Caller, "SET", "k", "new")
	f.nodes[0].expect("old").reply("-TRYAGAIN")
	f.nodes[0].expect("new").reply("+OK")
	f.nodes[0].expect("old").reply("+OK")
	older.wantReply(t, "+OK")
	newer.wantReply(t, "+OK")
}

func TestStreamRepeatsAReadThatPassedARefusedWrite(t *testing.T) {
	f := newFakeCluster(t)
	stream := f.client(Options{}).Stream()
	write, read := send(t, stream, "SET", "k", "new"), send(t, stream, "GET", "k")
	f.nodes[0].expect("SET k new").reply("-TRYAGAIN")
	f.nodes[0].expect("GET k").reply("+old")
	f.nodes[0].expect("SET k new").reply("+OK")
	f.nodes[0].expect("GET k").reply("+new")
	write.wantReply(t, "+OK")
	read.wantReply(t, "+new")
}

func TestStreamSurvivesALostConnectionAndThenARefusal(t *testing.T) {
	f := newFakeCluster(t)
	stream := f.client(Options{}).Stream()
	older, newer := send(t, stream, "SET", "k", "old"), send(t, stream, "SET", "k", "new")
	f.nodes[0].expect("old")
	f.nodes[0].expect("new").hangUp()
	refusal := f.nextAtBackup()
	refusal.reply("-TRYAGAIN")
	refusal.node.expect("new").reply("-TRYAGAIN")
	refusal.node.expect("old").reply("+OK")
	refusal.node.expect("new").reply("+OK")
	older.wantReply(t, "+OK")
	newer.wantReply(t, "+OK")
}

func TestStreamHoldsAWriteBehindARetriedRead(t *testing.T) {
	f := newFakeCluster(t)
	stream := f.client(Options{}).Stream()
	read, write := send(t, stream, "GET", "k"), send(t, stream, "SET", "k", "new")
	f.nodes[0].expect("GET k").reply("-TRYAGAIN")
	f.nodes[0].expect("GET k").reply("+old")
	f.nodes[0].expect("SET k new").reply("+OK")
	read.wantReply(t, "+old")
	write.wantReply(t, "+OK")
}

func TestStreamPinsABriefReadSoThatTheWriteBehindItNeedNotWait(t *testing.T) {
	f := newFakeCluster(t)
	stream := f.client(Options{}).Stream()
	first, add := send(t, stream, "GET", "k"), send(t, stream, "RPUSH", "k", "a")
	length, addMore := send(t, stream, "LLEN", "k"), send(t, stream, "RPUSH", "k", "b")
	f.nodes[0].expect("GET k").reply("_")
	f.nodes[0].expect("RPUSH k a").reply(":1")
	add.wantReply(t, ":1")
	lost := f.nodes[0].expect("LLEN k")
	f.nodes[0].expect("RPUSH k b").hangUp()
	again := f.nextAtBackup()
	if got, want := fmt.Sprint(again.args), fmt.Sprint(lost.args); got != want || !strings.Contains(got, "ONCE") {
		t.Errorf("sent %s and then %s, want the same request ID on both", want, got)
	}
	again.reply(":1")
	again.node.expect("RPUSH k b").reply(":2")
	first.wantReply(t, "_")
	length.wantReply(t, ":1")
	addMore.wantReply(t, ":2")
}

func TestRepliesMayComeOutOfOrder(t *testing.T) {
	f := newFakeCluster(t)
	c := f.client(Options{})
	held := send(t, c.Stream(), "GET", "held")
	heldCall := f.nodes[0].expect("GET held")
	for i := range 100 {
		quick := send(t, c.Caller, "GET", i)
		f.nodes[0].expect(fmt.Sprint("GET ", i)).reply(fmt.Sprint(":", i))
		quick.wantReply(t, fmt.Sprint(":", i))
	}
	heldCall.reply("+finally")
	held.wantReply(t, "+finally")
}

func TestQuietPrimaryIsLeftOnlyOnceABackupSaysSo(t *testing.T) {
	f := newFakeCluster(t)
	c := f.client(Options{QuietAfter: 10 * time.Millisecond})
	result := send(t, c.Caller, "INCR", "k")
	stuck := f.nodes[0].expect("INCR k")
	for range 3 {
		receive(t, f.probes).redirect(0)
	}
	if resends := c.Stats().Resends; resends != 0 {
		t.Fatalf("%d resends to a primary that is only slow", resends)
	}
	probe := receive(t, f.probes)
	probe.reply(":0")
	probe.node.expect(stuck.String()).reply(":1")
	result.wantReply(t, ":1")
	stuck.reply(":666") // nobody waits for it any more

	next := send(t, c.Caller, "INCR", "k")
	probe.node.expect("INCR k").reply(":2")
	next.wantReply(t, ":2")
}

func TestBlockIsRetriedWhole(t *testing.T) {
	f := newFakeCluster(t)
	result := make(outcome, 1)
	f.client(Options{}).Once("1-a").SendMulti(t.Context(), result, Command{"GET", "k"}, Command{"INCR", "k"})
	f.nodes[0].expect("MULTI").reply("+OK")
	f.nodes[0].expect("ONCE 1-a GET k").redirect(1)
	f.nodes[0].expect("INCR k").redirect(1)
	f.nodes[0].expect("EXEC").reply("-EXECABORT")
	f.nodes[1].expect("MULTI").reply("+OK")
	f.nodes[1].expect("ONCE 1-a GET k").reply("+QUEUED")
	f.nodes[1].expect("INCR k").reply("+QUEUED")
	f.nodes[1].expect("EXEC").reply("*2\r\n$-1\r\n:1")
	result.wantReply(t, "*[_ :1]")
}

func TestGivingUp(t *testing.T) {
	t.Run("cancelled write", func(t *testing.T) {
		f := newFakeCluster(t)
		c := f.client(Options{})
		ctx, cancel := context.WithCancel(t.Context())
		waited, sent := make(outcome, 1), make(outcome, 1)
		go func() { waited.Receive(c.Do(ctx, "INCR", "k")) }()
		f.nodes[0].expect("INCR k")
		c.Send(ctx, sent, "GET", "k")
		f.nodes[0].expect("GET k")
		cancel()
		if err := waited.wantError(t, "UNKNOWN"); !errors.Is(err, context.Canceled) || !errors.Is(err, ErrUnknown) {
			t.Errorf("%v does not match both its causes", err)
		}
		_ = sent.wantError(t, context.Canceled.Error())
		if _, err := c.Do(ctx, "INCR", "k"); errors.Is(err, ErrUnknown) || !errors.Is(err, context.Canceled) {
			t.Errorf("a write that was never sent got %v", err)
		}
	})
	t.Run("no node", func(t *testing.T) {
		f := newFakeCluster(t)
		for _, node := range f.nodes {
			_ = node.listener.Close()
		}
		_ = send(t, f.client(Options{Timeout: 100 * time.Millisecond}).Caller, "INCR", "k").wantError(t, "CLUSTERDOWN")
	})
	t.Run("wrong password", func(t *testing.T) {
		_, err := newFakeCluster(t).client(Options{Password: "wrong", Timeout: time.Hour}).Do(t.Context(), "GET", "k")
		if !errors.Is(err, ErrWrongPassword) {
			t.Errorf("got %v", err)
		}
	})
	t.Run("closed", func(t *testing.T) {
		f := newFakeCluster(t)
		c := f.client(Options{Password: "right"})
		result := send(t, c.Caller, "INCR", "k")
		f.nodes[0].expect("INCR k")
		_ = c.Close()
		_ = result.wantError(t, "UNKNOWN")
		_ = send(t, c.Caller, "INCR", "k").wantError(t, ErrClosed.Error())
	})
}

func TestNonsenseFromANodeEndsItsConnection(t *testing.T) {
	for _, nonsense := range []string{":99\r\n+OK\r\n", "+untagged\r\n", ":-1\r\n+OK\r\n", "HTTP/1.1 400\r\n"} {
		f := newFakeCluster(t)
		result := send(t, f.client(Options{}).Caller, "GET", "k")
		_, _ = f.nodes[0].expect("GET k").socket.Write([]byte(nonsense))
		f.nextAtBackup().reply("+right")
		result.wantReply(t, "+right")
	}
}

func TestAfterWritesHoldsTheReply(t *testing.T) {
	f := newFakeCluster(t)
	c := f.client(Options{RedisCluster: true, NoRequestIDs: true, AfterWrites: Command{"WAITAOF", 1, 1, 0}})
	confirmed := send(t, c.Caller, "INCR", "k")
	f.nodes[0].expect("INCR k").reply(":1")
	f.nodes[0].expect("WAITAOF 1 1 0").reply("*2\r\n:1\r\n:1")
	confirmed.wantReply(t, ":1")

	refused := send(t, c.Caller, "INCR", "k")
	f.nodes[0].expect("INCR k").reply(":2")
	f.nodes[0].expect("WAITAOF 1 1 0").reply("-ERR appendonly is off")
	_ = refused.wantError(t, "UNKNOWN")

	cutOff := send(t, c.Caller, "INCR", "k")
	f.nodes[0].expect("INCR k").reply(":3")
	f.nodes[0].expect("WAITAOF 1 1 0").hangUp()
	_ = cutOff.wantError(t, "UNKNOWN")
}

func TestAbandonedWriteIsCancelledAtItsNode(t *testing.T) {
	f := newFakeCluster(t)
	ctx, cancel := context.WithCancel(t.Context())
	result := make(outcome, 1)
	f.client(Options{}).SendMulti(ctx, result, Command{"INCR", "k"})
	f.nodes[0].expect("MULTI")
	f.nodes[0].expect("INCR k")
	exec := f.nodes[0].expect("EXEC")
	cancel()
	_ = result.wantError(t, "UNKNOWN")
	if got := receive(t, f.cancels); ":"+got.args[2]+"\r\n" != exec.tag {
		t.Errorf("got %s for the EXEC tagged %q", got, exec.tag)
	}
}

func TestBlockRefusedWhileQueuedLeavesAnEarlierAttemptInDoubt(t *testing.T) {
	f := newFakeCluster(t)
	result := make(outcome, 1)
	f.client(Options{}).SendMulti(t.Context(), result, Command{"INCR", "k"})
	for _, replies := range [][2]string{{"+QUEUED", "-UNKNOWN deposed"}, {"-ERR not here", "-EXECABORT discarded"}} {
		f.nodes[0].expect("MULTI").reply("+OK")
		f.nodes[0].expect("INCR k").reply(replies[0])
		f.nodes[0].expect("EXEC").reply(replies[1])
	}
	_ = result.wantError(t, "UNKNOWN")
}

func TestReplyThatIsArrivingOutlastsTheTimeout(t *testing.T) {
	const pieces = 120
	f := newFakeCluster(t)
	c := f.client(Options{QuietAfter: time.Hour})
	result := send(t, c.Caller, "LPOP", "k", pieces)
	pop := f.nodes[0].expect("LPOP k 120")
	pop.reply("*120")
	pop.tag = ""
	testcluster.Eventually(t, func() error {
		c.mu.Lock()
		defer c.unlock()
		if c.conns[f.nodes[0].address].arriving == nil {
			return errors.New("the reply has not begun to arrive")
		}
		return nil
	})
	for range pieces {
		timeOutOldest(c)
		pop.reply(":1")
	}
	if got := receive(t, result); got.Err != nil || got.Reply.Len() != pieces {
		t.Errorf("got %d elements, %v", got.Reply.Len(), got.Err)
	}
}
