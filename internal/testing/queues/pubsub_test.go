package queues

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"testing"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

func message(channel, text string) string { return fmt.Sprintf(`*["message" %q %q]`, channel, text) }

func (p *plain) eventually(command, want string) {
	p.t.Helper()
	testcluster.Eventually(p.t, func() error {
		if got := p.send(command).read(); got != want {
			return fmt.Errorf("%s gives %s, not %s", command, got, want)
		}
		return nil
	})
}

func TestPubSub(t *testing.T) {
	cluster := startCluster(t, testcluster.SteadyPrimaries)
	check := func(name string, test func(t *testing.T, open func() *plain)) {
		atEachDoor(t, cluster, name, func(t *testing.T, open func() *plain) {
			open().eventually("PUBSUB CHANNELS", "*[]")
			open().eventually("PUBSUB SHARDCHANNELS", "*[]")
			open().eventually("PUBSUB NUMPAT", ":0")
			test(t, open)
		})
	}

	check("a message from anywhere comes once for each subscription", func(t *testing.T, open func() *plain) {
		old := open().send("SUBSCRIBE news news", "PSUBSCRIBE n*").expect(`*["subscribe" "news" :1]`, `*["subscribe" "news" :1]`, `*["psubscribe" "n*" :2]`)
		sharded := open().send("HELLO 3", "SSUBSCRIBE news", "BLPOP q 0").expect("%", `>["ssubscribe" "news" :1]`)
		for _, from := range append(slices.Clone(cluster.Nodes), cluster.Gateway) {
			connect(t, from).send("PUBLISH news "+from.Name, "SPUBLISH news x", "PUBLISH other y", "PUBSUB CHANNELS n?ws", "PUBSUB NUMPAT").
				expect(":2", ":1", ":0", `*["news"]`, ":1")
			old.expect(message("news", from.Name), `*["pmessage" "n*" "news" "`+from.Name)
			sharded.expect(`>["smessage" "news" "x"]`)
		}
		var shares []string
		for _, node := range cluster.Nodes {
			shares = append(shares, connect(t, node).send("PUBSUB NUMSUB news").read())
		}
		if slices.Sort(shares); !slices.Equal(shares, []string{`*["news" :0]`, `*["news" :0]`, `*["news" :1]`}) {
			t.Errorf("the nodes count %q", shares)
		}
		connect(t, cluster.Gateway).send("PUBSUB NUMSUB news other").expect(`*["news" :1 "other" :0]`)
		old.send("GET q", "PING", "UNSUBSCRIBE", "SUNSUBSCRIBE", "RESET", "GET q").
			expect("-ERR Can't execute 'get'", `*["pong" ""]`, `*["unsubscribe" "news" :1]`, `*["sunsubscribe" _ :0]`, "+RESET", "_")
	})
	check("a message waits for the writes before it", func(t *testing.T, open func() *plain) {
		const rounds = 50
		subscriber, publisher, reader := open().send("SUBSCRIBE news").expect("*"), open(), open()
		for i := range rounds {
			text := strconv.Itoa(i)
			publisher.send("SET q "+text, "PUBLISH news "+text)
			subscriber.expect(message("news", text))
			reader.send("GET q").expect(strconv.Quote(text))
		}
	})
	check("a block or a script publishes once, and only if it commits", func(_ *testing.T, open func() *plain) {
		subscriber, incr := open().send("SUBSCRIBE news").expect("*"), once("INCR q")
		for range 2 {
			open().send("MULTI", incr, "PUBLISH news block", "EXEC").expect("+OK", "+QUEUED", "+QUEUED", "*[:1 :1]")
		}
		open().send("MULTI", "INCR q", "PUBLISH news undone", "STRICT LPOP q", "EXEC").expect("+OK", "+QUEUED", "+QUEUED", "+QUEUED", "-WRONGTYPE")
		open().send("EVAL redis.call('publish','news','script') 1 q").expect("_")
		subscriber.expect(message("news", "block"), message("news", "script"))
	})
	check("a subscriber that does not read is closed", func(t *testing.T, open func() *plain) {
		slow, quick, publisher := open().send("SUBSCRIBE news").expect("*"), open().send("SUBSCRIBE news").expect("*"), open()
		for range 64 {
			publisher.send("PUBLISH news " + strings.Repeat("x", 1<<20)).expect(":")
			quick.expect(`*["message"`)
		}
		publisher.eventually("PUBSUB NUMSUB news", `*["news" :1]`)
		if size, _ := io.Copy(io.Discard, slow); size > 32<<20 {
			t.Errorf("it got %d bytes", size)
		}
	})
	t.Run("a block across slots publishes once", func(t *testing.T) {
		subscriber, p := connect(t, cluster.Nodes[0]).send("SUBSCRIBE wins").expect("*"), connect(t, cluster.Gateway)
		for _, text := range []string{"first", "second"} {
			p.send("MULTI", "PUBLISH wins "+text, "INCR a", "INCR b", "EXEC").expect("+OK", "+QUEUED", "+QUEUED", "+QUEUED", "*[:1")
			subscriber.expect(message("wins", text))
		}
	})
	t.Run("the Go client closes a subscription that is not read", func(t *testing.T) {
		c := dialClient(t, cluster)
		subscription, err := c.Subscribe(t.Context(), client.Channel("flood"))
		if err != nil {
			t.Fatal(err)
		}
		for subscribers := int64(1); subscribers > 0 && err == nil; {
			subscribers, err = c.Publish(t.Context(), "flood", make([]byte, 1<<20))
		}
		if _, ended := subscription.Receive(t.Context()); !errors.Is(ended, client.ErrTooSlow) {
			t.Errorf("got %v, after %v", ended, err)
		}
	})
}

func TestSubscriptionsOutlastAMoveAndAFailover(t *testing.T) {
	cluster := startCluster(t)
	subscriber := connect(t, cluster.Gateway).send("SUBSCRIBE q").expect("*")
	subscription, err := dialClient(t, cluster).Subscribe(t.Context(), client.Pattern("q*"))
	if err != nil {
		t.Fatal(err)
	}
	sent := 0
	exchange := func(publisher *plain) {
		t.Helper()
		sent++
		text := strconv.Itoa(sent)
		publisher.send("PUBLISH q " + text).expect(":2")
		subscriber.expect(message("q", text))
		if got, err := subscription.Receive(t.Context()); err != nil || string(got.Payload) != text || got.Channel != "q" || got.Pattern != "q*" {
			t.Fatalf("got %q, %v, want message %s", got, err, text)
		}
	}

	publisher, newcomer := connect(t, cluster.Gateway), cluster.AddNode()
	exchange(publisher)
	testcluster.Eventually(t, func() error { // it may not have joined yet
		_, err := cluster.Run("move", "--key", "q", "--to", newcomer.Name)
		return err
	})
	connect(t, newcomer).eventually("PUBSUB NUMSUB q", `*["q" :1]`)
	exchange(publisher)
	exchange(connect(t, newcomer))

	newcomer.Kill()
	exchange(connect(t, cluster.Primary("q", newcomer)))
	exchange(publisher)
}
