package driver

import (
	"errors"
	"strings"
	"testing"
	"time"
)

// timeOutOldest ends the time of the oldest request of each queue.
func timeOutOldest(c *Client) {
	c.mu.Lock()
	defer c.unlock()
	for _, q := range c.queues {
		q.requests.head.submitted -= 2 * c.options.Timeout
		q.expire(now())
	}
}

// The first reply never comes, and the node has refused the second request for the sake of the first.
func TestStreamEndsWithARequestThatTimesOut(t *testing.T) {
	f := newFakeCluster(t)
	c := f.client(Options{QuietAfter: time.Hour})
	stream, turn := c.Stream(), firstTurn()
	first := send(t, stream.InTurn(turn), "RPUSH", "k", "first")
	second, third := send(t, stream, "RPUSH", "k", "second"), send(t, stream, "GET", "k")
	f.nodes[0].expect("first")
	refused := f.nodes[0].expect("second")
	f.nodes[0].expect("GET k").reply("-TRYAGAIN")
	refused.reply("-TRYAGAIN")
	unrelated := send(t, c.Caller, "PING") // its reply comes behind those
	unrelated.wantReply(t, "+OK")

	timeOutOldest(c)
	_ = first.wantError(t, "UNKNOWN")
	_ = second.wantError(t, "CLUSTERDOWN")
	_ = third.wantError(t, "CLUSTERDOWN")
	turn.Number++
	_ = send(t, stream.InTurn(turn), "RPUSH", "k", "sent before the failure").wantError(t, "TRYAGAIN")
	again := send(t, stream, "RPUSH", "k", "first")
	f.nodes[0].expect("first").reply(":1")
	again.wantReply(t, ":1")
}

func TestReusedIDLeavesAStreamItsWindow(t *testing.T) {
	f := newFakeCluster(t)
	node, stream := f.nodes[0], f.client(Options{QuietAfter: time.Hour}).Stream()
	reused, second := send(t, stream, "RPUSH", "k", "a"), send(t, stream, "RPUSH", "k", "b")
	first, unanswered := node.expect("RPUSH k a"), node.expect("RPUSH k b")
	first.reply("-IDREUSED")
	_ = reused.wantError(t, "IDREUSED")
	third := send(t, stream, "RPUSH", "k", "c")
	behind := node.expect("RPUSH k c")
	unanswered.reply(":1")
	behind.reply(":2")
	second.wantReply(t, ":1")
	third.wantReply(t, ":2")
}

func TestStreamSendsNoWriteBehindAReadThatFoundNoRoom(t *testing.T) {
	f := newFakeCluster(t)
	stream := f.client(Options{}).Stream()
	read, write := send(t, stream, "GET", "k"), send(t, stream, "DEL", "k")
	f.nodes[0].expect("GET k").reply("-OOM")
	_ = read.wantError(t, "OOM")
	_ = write.wantError(t, "TRYAGAIN")
}

func TestPinnedReadIsInDoubtWithTheWriteBehindIt(t *testing.T) {
	f := newFakeCluster(t)
	c := f.client(Options{QuietAfter: time.Hour})
	stream := c.Stream()
	first, add := send(t, stream, "GET", "k"), send(t, stream, "RPUSH", "k", "a")
	length, remove := send(t, stream, "LLEN", "k"), send(t, stream, "DEL", "k")
	f.nodes[0].expect("GET k").reply("_")
	f.nodes[0].expect("RPUSH k a").reply(":1")
	first.wantReply(t, "_")
	add.wantReply(t, ":1")
	f.nodes[0].expect("LLEN k")
	f.nodes[0].expect("DEL k")
	timeOutOldest(c)
	if err := errors.Join(length.wantError(t, "UNKNOWN"), remove.wantError(t, "UNKNOWN")); errors.Is(err, ErrUnavailable) {
		t.Errorf("%v promises that nothing has changed", err)
	}
}

// Under a request ID, every replica and every backup of the cluster would keep the data.
func TestStreamNeverPinsAReadOfData(t *testing.T) {
	f := newFakeCluster(t)
	stream := f.client(Options{}).Stream()
	for range 3 {
		send(t, stream, "GET", "k")
		send(t, stream, "SET", "k", "a")
	}
	for range 3 {
		read := f.nodes[0].expect("GET k")
		if read.args[0] != "GET" {
			t.Fatalf("sent %q, want no request ID", read)
		}
		read.reply("+a")
		f.nodes[0].expect("SET k a").reply("+OK")
	}
}

func TestSiblingNeedsNoSeed(t *testing.T) {
	f := newFakeCluster(t)
	c := f.client(Options{})
	if _, err := c.topology(t.Context()); err != nil {
		t.Fatal(err)
	}
	sibling := c.SiblingOn(nil, false)
	defer sibling.Close()
	sibling.options.Seeds = []string{"127.0.0.1:0"}
	result := send(t, sibling.Caller, "GET", "k")
	f.nodes[0].expect("GET k").reply("+a")
	result.wantReply(t, "+a")
}

func TestStreamAnnouncesAResendAndEndsWithItsRefusal(t *testing.T) {
	f := newFakeCluster(t)
	stream := f.client(Options{QuietAfter: time.Hour}).Stream()
	add, rename := send(t, stream, "ZADD", "k", 1, "late"), send(t, stream, "RENAME", "k", "{k}old")
	first := f.nodes[0].expect("late")
	f.nodes[0].expect("{k}old").hangUp()
	second := f.nextAtBackup()
	if first.again || !second.again {
		t.Errorf("the first attempt is announced: %v, and the second: %v", first.again, second.again)
	}
	second.reply("-OOM")
	second.node.expect("{k}old").reply("-TRYAGAIN")
	_, _ = add.wantError(t, "UNKNOWN"), rename.wantError(t, "UNKNOWN")
}

func TestDeepPipelinesOfAGatewayTakeTurnsAndOutlastTheTimeout(t *testing.T) {
	const streams, depth = 8, 1000
	f := newFakeCluster(t)
	arrived := make(chan call, streams*depth+1)
	f.setHandler(func(c call) { arrived <- c })
	c := f.client(Options{QuietAfter: time.Hour})
	var last outcome
	for range streams {
		stream := c.Stream().InTurn(firstTurn())
		for range depth {
			last = send(t, stream, "INCR", "deep")
		}
	}
	send(t, c.Stream(), "INCR", "light")
	var ahead []call
	for next := receive(t, arrived); !strings.HasSuffix(next.String(), "light"); next = receive(t, arrived) {
		ahead = append(ahead, next)
	}
	if len(ahead) > crowdedReplies+streams*turnLength {
		t.Fatalf("%d requests stand before the light one", len(ahead))
	}

	c.mu.Lock()
	for _, q := range c.queues {
		for r := range (&requestList{head: q.requests.head.next}).all {
			r.submitted -= 2 * patience
		}
	}
	c.unlock()
	for served := range streams * depth {
		if served < len(ahead) {
			ahead[served].reply(":1")
		} else {
			receive(t, arrived).reply(":1")
		}
		if served%100 == 0 {
			c.mu.Lock()
			c.review()
			c.unlock()
		}
	}
	last.wantReply(t, ":1")
}

func TestPushIsSentAgainAlthoughALaterWriteHasFailed(t *testing.T) {
	f := newFakeCluster(t)
	stream, turn := f.client(Options{QuietAfter: time.Hour}).Stream(), firstTurn()
	next := func(args ...any) outcome {
		turn.Number++
		return send(t, stream.InTurn(turn), args...)
	}
	push, set := next("RPUSH", "k", "job"), next("SET", "{k}other", "data")
	unanswered := f.nodes[0].expect("job")
	f.nodes[0].expect("data").reply("-OOM")
	_ = set.wantError(t, "OOM")
	unanswered.hangUp()
	f.nextAtBackup().reply(":1")
	push.wantReply(t, ":1")
}
