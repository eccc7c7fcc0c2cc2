package queues

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/testing/testcluster"
)

// multi returns the commands of a block.
func multi(commands ...string) []string {
	return slices.Concat([]string{"MULTI"}, commands, []string{"EXEC"})
}

// outcome reads the replies to some commands, and returns the last.
func (p *plain) outcome(commands []string) (last string) {
	p.t.Helper()
	for range commands {
		last = p.read()
	}
	return last
}

func (p *plain) run(commands []string, want string) {
	p.t.Helper()
	if got := p.send(commands...).outcome(commands); !strings.HasPrefix(got, want) {
		p.t.Fatalf("%.200q gave %.200s, want %.200s", commands, got, want)
	}
}

func TestMessagesOfBlocksAndScripts(t *testing.T) {
	cluster := startCluster(t, testcluster.SteadyPrimaries)
	atEachDoor(t, cluster, "a connection's keep their order", func(t *testing.T, open func() *plain) {
		const publish, script = "PUBLISH order #", "EVAL redis.call('publish','order','#')"
		forms := [][]string{{publish}, multi("INCR q", publish), {script + " 1 q"}}
		if strings.HasSuffix(t.Name(), "gateway") {
			forms = append(forms, multi("INCR a", publish, "INCR b"), []string{script + " 2 a b"}, multi("INCR a", script+" 1 b"))
		}
		subscriber, publisher := open().send("SUBSCRIBE order").expect("*"), open()
		for round := range 2 * len(forms) * len(forms) {
			var pipeline []string
			for i, form := range [][]string{forms[1], forms[round%len(forms)], forms[round/len(forms)%len(forms)]} {
				for _, command := range form {
					pipeline = append(pipeline, strings.Replace(command, "#", strconv.Itoa(i), 1))
				}
			}
			publisher.send(pipeline...).outcome(pipeline)
			for i := range 3 {
				if got := subscriber.read(); got != message("order", strconv.Itoa(i)) {
					t.Fatalf("message %d of %q was %s", i, pipeline, got)
				}
			}
		}
	})
	atEachDoor(t, cluster, "a retry gets the first count", func(_ *testing.T, open func() *plain) {
		name := strconv.FormatInt(lastID.Add(1), 10)
		subscriber := open().send("SUBSCRIBE "+name, "PSUBSCRIBE "+name).expect("*", "*")
		block := multi(once("PUBLISH "+name+" m"), "INCR q", "SPUBLISH "+name+" m")
		for range 2 {
			open().run(block, "*[:2 :1 :0]")
			open().send("SUBSCRIBE " + name).expect("*")
		}
		open().send(once("PUBLISH " + name + " alone")).expect("-ERR ONCE needs")
		open().run(multi(once("PUBLISH "+name+" keyless")), "-ERR ONCE needs")
		open().send("PUBLISH " + name + " last").expect(":4")
		subscriber.expect(message(name, "m"), `*["pmessage"`, message(name, "last"))
	})
	t.Run("a long reply behind a message is whole", func(t *testing.T) {
		value := strings.Repeat("x", 5<<20)
		p := connect(t, cluster.Gateway).send(once("SET long " + value)).expect("+OK")
		p.run(multi("PUBLISH nobody m", "GET long"), fmt.Sprintf("*[:0 %q]", value))
	})
}

func TestABlockThatStartsWithAMessageOutlivesThePrimary(t *testing.T) {
	cluster := startCluster(t)
	primary, publisher := cluster.Primary("q"), connect(t, cluster.Gateway)
	subscriber := connect(t, cluster.Gateway).send("SUBSCRIBE news").expect("*")
	c, outcome := dialClient(t, cluster), make(chan string, 1)
	send := func() {
		reply, err := c.Multi(t.Context(), []any{"PUBLISH", "news", "m"}, []any{"INCR", "q"})
		outcome <- fmt.Sprint(reply, err)
	}
	send()
	<-outcome
	primary.Pause()
	go send()
	time.Sleep(sendingTime)
	primary.Kill()
	if got := <-outcome; got != "*[:1 :2] <nil>" {
		t.Fatalf("got %s", got)
	}
	subscriber.expect(message("news", "m"), message("news", "m"))
	publisher.send("PUBLISH news last").expect(":1")
	subscriber.expect(message("news", "last"))
}

func TestASubscriberThatCanGetNoMessagesIsClosed(t *testing.T) {
	cluster := startCluster(t)
	confirmed := connect(t, cluster.Gateway).send("SUBSCRIBE news").expect("*")
	cluster.Nodes[0].Kill()
	cluster.Nodes[1].Pause()
	refused := connect(t, cluster.Nodes[2]).send("SUBSCRIBE news")
	for _, subscriber := range []*plain{confirmed, refused} {
		if rest, err := io.ReadAll(subscriber); len(rest) > 0 || errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("it got %q, and then %v", rest, err)
		}
	}
}

func TestASubscriberAtAGatewaySitsOutAnOutage(t *testing.T) {
	cluster := startCluster(t)
	for _, node := range cluster.Nodes {
		node.Kill()
	}
	// The first waits for hubs. By the time of the second, the gateway is also in doubt of its users.
	var patient []*plain
	for range 2 {
		patient = append(patient, connect(t, cluster.Gateway).send("SUBSCRIBE news"))
		for range 2 { // these take as long as a subscription would take to be refused
			connect(t, cluster.Gateway).send("GET news").expect("-CLUSTERDOWN")
		}
	}
	cluster.StartAll()
	for _, subscriber := range patient {
		subscriber.expect(`*["subscribe"`)
	}
	cluster.WaitHealthy()
	connect(t, cluster.Gateway).send("PUBLISH news 1").expect(":2")
	for _, subscriber := range patient {
		subscriber.expect(message("news", "1"))
	}
}

func TestSubscriptionsOutlastAFrozenNode(t *testing.T) {
	cluster := startCluster(t)
	primary, publisher := cluster.Primary("news"), connect(t, cluster.Gateway)
	early := connect(t, cluster.Gateway).send("SUBSCRIBE news").expect("*")
	backups := slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node *testcluster.Process) bool { return node == primary })
	atBackup := connect(t, backups[0])
	for _, controller := range cluster.Controllers { // so that no change of the set can help the first message
		controller.Pause()
	}
	backups[1].Pause()
	atBackup.send("PUBLISH news 0").expect(":1")
	backups[1].Resume()
	for _, controller := range cluster.Controllers {
		controller.Resume()
	}
	cluster.WaitHealthy()
	primary = cluster.Primary("news")
	primary.Pause()
	publisher.send("PUBLISH news 1").expect(":1")
	late := connect(t, cluster.Primary("news", primary)).send("PSUBSCRIBE n*").expect("*")
	publisher.send("PUBLISH news 2").expect(":2")
	primary.Resume()
	cluster.WaitHealthy()
	connect(t, primary).send("PUBLISH news 3").expect(":2")
	early.expect(message("news", "0"), message("news", "1"), message("news", "2"), message("news", "3"))
	late.expect(`*["pmessage" "n*" "news" "2"]`, `*["pmessage" "n*" "news" "3"]`)
}

// To the backups, this is the same as being cut off from a primary and controllers that replace them.
func TestBackupsAlonePublishNothingAndKeepNoSubscriber(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 8, Gateway: true, DefaultTimeouts: true})
	primary := cluster.Primary("news")
	backup := cluster.Nodes[(slices.Index(cluster.Nodes, primary)+1)%len(cluster.Nodes)]
	subscriber := connect(t, backup).send("SUBSCRIBE news").expect("*")
	for _, process := range append(slices.Clone(cluster.Controllers), primary) {
		process.Kill()
	}
	connect(t, backup).send("PUBLISH news 1").expect("-UNKNOWN")
	if _, err := io.ReadAll(subscriber); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the subscriber was not closed")
	}
}
