package driver

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// expectNothingElse shows that the node's next command is one that is sent now.
func (f *fakeCluster) expectNothingElse(c *Client) {
	f.t.Helper()
	send(f.t, c.Caller, "GET", "last")
	f.nodes[0].expect("GET last")
}

func TestHandoverWaitsForItsStreamsData(t *testing.T) {
	for _, reply := range []string{"+OK", "-WRONGTYPE not a hash", "-OOM no room", "-" + string(command.ErrResultTooLarge), "-" + string(command.ErrValueTooLong)} {
		f := newFakeCluster(t)
		c := f.client(Options{QuietAfter: time.Hour})
		stream := c.Stream()
		send(t, stream, "HSET", "data", "field", 1)
		pushed, counted := send(t, stream, "RPUSH", "jobs", "job"), send(t, stream, "INCR", "n")
		write := f.nodes[0].expect("HSET data field 1")
		f.expectNothingElse(c)
		if write.reply(reply); reply != "+OK" && !strings.HasPrefix(reply, "-WRONGTYPE") {
			_, _ = pushed.wantError(t, "TRYAGAIN"), counted.wantError(t, "TRYAGAIN")
			send(t, stream, "RPUSH", "jobs", "job")
		}
		f.nodes[0].expect("RPUSH jobs job")
	}
}

// The SORT names the list first, but writes another key.
func TestHandoverWaitsForAStoreFromItsOwnList(t *testing.T) {
	f := newFakeCluster(t)
	c := f.client(Options{QuietAfter: time.Hour})
	stream := c.Stream()
	for _, line := range []string{"RPUSH {a}list 1", "SORT {a}list STORE {a}data", "RPUSH {a}jobs 1"} {
		send(t, stream, strings.Fields(line))
	}
	f.nodes[0].expect("RPUSH {a}list 1")
	f.nodes[0].expect("STORE {a}data")
	f.expectNothingElse(c)
}

func TestHandoverDoesNotWaitForItsOwnKind(t *testing.T) {
	for _, lines := range [][]string{
		{"DEL a", "RPUSH a 1", "LTRIM a 0 9", "EXPIRE a 9", "RPUSH b 1", "LTRIM b 0 9", "XADD c * job 1"},
		{"ZINCRBY a 1 bo", "ZADD b 1 bo", "SADD c bo", "SET d 1"},
	} {
		f := newFakeCluster(t)
		stream := f.client(Options{QuietAfter: time.Hour}).Stream()
		for _, line := range lines {
			send(t, stream, strings.Fields(line))
		}
		for _, line := range lines {
			f.nodes[0].expect(line)
		}
	}
}

// The client has no routes yet as each pipeline begins.
func TestWhatFollowsACommandThatIsTooLargeToSend(t *testing.T) {
	keys := slices.Repeat([]string{"k"}, resp.MaxArguments)
	for _, c := range []struct {
		oversized Command
		stops     string
	}{
		{Command{"SET", "k", make([]byte, command.MaxValueBytes+1)}, "RPUSH"},
		{Command{"DEL", keys}, "RPUSH"},
		{Command{"MGET", keys}, "DEL RPUSH"},
	} {
		f := newFakeCluster(t)
		f.setHandler(func(c call) { c.reply(":1") })
		commands := []Command{{"LPUSH", "jobs", 1}, c.oversized, {"DEL", "k"}, {"RPUSH", "jobs", 2}}
		var stopped []string
		for i, result := range pipeline(t, f.client(Options{}), commands...) {
			if errors.Is(result.Err, errOutOfTurn) {
				stopped = append(stopped, commands[i][0].(string))
			} else if (result.Err != nil) != (i == 1) {
				t.Errorf("%s got %v", commands[i][0], result.Err)
			}
		}
		if got := strings.Join(stopped, " "); got != c.stops {
			t.Errorf("%s stopped %q, want %q", c.oversized[0], got, c.stops)
		}
	}
}

func TestPipelineThatKeepsMovingDoesNotTimeOut(t *testing.T) {
	f := newFakeCluster(t)
	c := f.client(Options{QuietAfter: time.Hour})
	results := make(chan []Result, 1)
	go func() {
		results <- pipeline(t, c, Command{"SET", "a", 1}, Command{"RPUSH", "jobs", "a"}, Command{"SET", "b", 1}, Command{"RPUSH", "jobs", "b"})
	}()
	for _, lines := range [][]string{{"SET a 1"}, {"RPUSH jobs a", "SET b 1"}, {"RPUSH jobs b"}} {
		var calls []call
		for _, line := range lines {
			calls = append(calls, f.nodes[0].expect(line))
		}
		age(c, 2*c.Timeout()/3)
		for _, call := range calls {
			call.reply(":1")
		}
	}
	for i, result := range receive(t, results) {
		if result.Err != nil {
			t.Errorf("command %d got %v", i, result.Err)
		}
	}
}

func TestReadOfAnIdlePartitionOutwaitsItsPipeline(t *testing.T) {
	f := newFakeCluster(t)
	f.partitions = 2
	c := f.client(Options{QuietAfter: time.Hour})
	results := make(chan []Result, 1)
	go func() {
		results <- pipeline(t, c, Command{"SET", "{a}data", 1}, Command{"RPUSH", "{a}jobs", 1}, Command{"XREAD", "STREAMS", "a", "b", 0, 0})
	}()
	data := f.nodes[0].expect("SET {a}data 1")
	testcluster.Eventually(t, func() error {
		c.mu.Lock()
		defer c.unlock()
		if len(c.queues) < f.partitions {
			return errors.New("the read has no place yet")
		}
		return nil
	})
	age(c, 2*c.Timeout()/3)
	data.reply("+OK")
	push := f.nodes[0].expect("RPUSH {a}jobs 1")
	age(c, 2*c.Timeout()/3)
	f.setHandler(func(c call) { c.reply("*-1") })
	push.reply(":1")
	for i, result := range receive(t, results) {
		if result.Err != nil {
			t.Errorf("command %d got %v", i, result.Err)
		}
	}
}

func TestLongPipelineDatesAWriteAsItIsSent(t *testing.T) {
	f := newFakeCluster(t)
	c := f.client(Options{QuietAfter: time.Hour})
	go pipeline(t, c, Command{"SET", "a", 1}, Command{"RPUSH", "jobs", "a"})
	write := f.nodes[0].expect("SET a 1")
	var firstID string
	c.mu.Lock()
	for _, q := range c.queues {
		push := q.requests.tail
		push.dating.Time -= time.Hour.Milliseconds()
		firstID = string(push.id)
	}
	c.unlock()
	write.reply("+OK")
	if push := f.nodes[0].expect("RPUSH jobs a"); firstID == "" || slices.Contains(push.args, firstID) {
		t.Errorf("the client sent %q, which it had queued under %q", push, firstID)
	}
}
