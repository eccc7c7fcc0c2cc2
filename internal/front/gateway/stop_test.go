package gateway

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/front/users"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/testing/testcluster/sample"
)

// beginStop sends a process SIGTERM, and returns once it takes no more clients. The result waits for its end.
func beginStop(t *testing.T, process *testcluster.Process) (awaitEnd func()) {
	var stopping sync.WaitGroup
	stopping.Go(process.Stop)
	t.Cleanup(stopping.Wait)
	testcluster.Eventually(t, func() error {
		socket, err := net.Dial("tcp", process.Addr)
		if err != nil {
			return nil
		}
		defer socket.Close()
		u := newUser(t, socket)
		_, _ = socket.Write([]byte("PING\r\n"))
		if _, err := u.replies.ReadRaw(); err != nil {
			return nil
		}
		return fmt.Errorf("%s still serves", process.Addr)
	})
	return stopping.Wait
}

// stopPastGrace is beginStop, and returns once a stop that waits for nobody would have ended.
func stopPastGrace(t *testing.T, process *testcluster.Process) (awaitEnd func()) {
	defer time.Sleep(shutdownGrace + time.Second)
	return beginStop(t, process)
}

// pushLong pushes ten at a time, with a patient client. On a busy machine that can take longer than a gateway allows.
func pushLong(t *testing.T, cluster *testcluster.Cluster, key string, count int) {
	pusher := sample.Connect(t, cluster)
	for ; count > 0; count -= 10 {
		sample.Do(t, pusher, "RPUSH", key, slices.Repeat([]string{strings.Repeat("x", 256<<10)}, min(count, 10)))
	}
}

// The reply is larger than the sockets' buffers.
func TestStopWaitsForTheReaderOfAPop(t *testing.T) {
	for name, server := range map[string]func(*testcluster.Cluster) *testcluster.Process{
		"gateway": func(c *testcluster.Cluster) *testcluster.Process { return c.Gateway },
		"node":    func(c *testcluster.Cluster) *testcluster.Process { return c.Primary("jobs") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const count = 60
			cluster := testcluster.Start(t, testcluster.Options{Gateway: true, Env: []string{testcluster.SteadyPrimaries}})
			pushLong(t, cluster, "jobs", count)
			process := server(cluster)
			popper := connect(t, process.Addr)
			popper.send(fmt.Sprint("LPOP jobs ", count))
			popper.awaitReply()
			awaitEnd := stopPastGrace(t, process)
			if got := popper.read(); len(got.Elements) != count {
				t.Errorf("the pop returned %.100s", got)
			}
			awaitEnd()
		})
	}
}

// withEitherTimeout runs a test whose outage outlasts a stop's grace. By default, plain writes time out before that ends.
// With a long --request-timeout they are still under way, and the stop must wait for them.
func withEitherTimeout(t *testing.T, test func(t *testing.T, cluster *testcluster.Cluster, mayTimeOut bool)) {
	t.Parallel()
	for name, env := range map[string][]string{"default": nil, "long": {"TALLOW_REQUEST_TIMEOUT=1m"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, testcluster.Start(t, testcluster.Options{Gateway: true, Env: env, DefaultTimeouts: true}), env == nil)
		})
	}
}

func TestStopWaitsForWritesThatAnOutageHoldsUp(t *testing.T) {
	withEitherTimeout(t, testStopInAnOutage)
}

func testStopInAnOutage(t *testing.T, cluster *testcluster.Cluster, mayTimeOut bool) {
	popper, counter := connect(t, cluster.Gateway.Addr), connect(t, cluster.Gateway.Addr)
	popper.script("RPUSH jobs first => :1")
	counter.script("INCR n => :1")
	for _, node := range cluster.Nodes {
		node.Pause()
	}
	popper.send("PING", "LPOP jobs")
	counter.send("PING", "INCR n")
	_, _ = popper.read(), counter.read()
	awaitEnd := stopPastGrace(t, cluster.Gateway)
	for _, node := range cluster.Nodes {
		node.Resume()
	}
	job, n := popper.read().String(), counter.read().String()
	awaitEnd()
	store := sample.Connect(t, cluster)
	if mayTimeOut && strings.HasPrefix(job, "-") {
		job = sample.Do(t, store, "BLPOP", "jobs", 60).String()
	}
	if !strings.Contains(job, `"first"`) {
		t.Errorf("the job was neither delivered nor left: %s", job)
	}
	code, _, _ := strings.Cut(n, " ")
	allowed := map[string][]string{":2": {":2"}, "-CLUSTERDOWN": {":1"}, "-TRYAGAIN": {":1"}, "-UNKNOWN": {":1", ":2"}}[code]
	if count := sample.Do(t, store, "INCRBY", "n", 0).String(); !slices.Contains(allowed, count) || !mayTimeOut && n != ":2" {
		t.Errorf("INCR said %s, and the counter is %s", n, count)
	}
}

// A client whose write meets a closed socket may drop the replies that it has yet to read.
func TestStopOutlastsTheWritesOfAClientThatIsStillReading(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Gateway: true})
	u := connect(t, cluster.Gateway.Addr)
	u.script("RPUSH jobs first => :1")
	var stopping sync.WaitGroup
	defer stopping.Wait()
	stopping.Go(cluster.Gateway.Stop)
	longestPause := time.Duration(0)
	for began, last := time.Now(), time.Now(); time.Since(began) < shutdownGrace+time.Second; last = time.Now() {
		if _, err := u.socket.Write([]byte("INCR n\r\n")); err != nil && longestPause < 200*time.Millisecond {
			t.Fatal(err)
		}
		time.Sleep(10 * time.Millisecond)
		longestPause = max(longestPause, time.Since(last))
	}
	_ = u.socket.Close()
}

// Only the stopping node has the rest of the range, and stock clients send a pipeline again if it breaks off.
func TestStopOfANodeWaitsForARangeThatTheGatewayIsFetching(t *testing.T) {
	t.Parallel()
	const count = 120 // more than the sockets' buffers hold
	cluster := testcluster.Start(t, testcluster.Options{Gateway: true, Env: []string{testcluster.SteadyPrimaries}})
	u := connect(t, cluster.Gateway.Addr)
	pushLong(t, cluster, "log", count)
	u.send("LRANGE log 0 -1")
	u.awaitReply()
	awaitEnd := stopPastGrace(t, cluster.Primary("log"))
	if got := u.read(); len(got.Elements) != count {
		t.Errorf("the range is %.100s", got)
	}
	awaitEnd()
}

// A block that starts with a keyless command has no request ID, so no other replica keeps its reply.
func TestStopOfANodeWaitsForWhatABlockHasTaken(t *testing.T) {
	t.Parallel()
	const count = 60
	cluster := testcluster.Start(t, testcluster.Options{Gateway: true, Env: []string{testcluster.SteadyPrimaries}})
	u := connect(t, cluster.Gateway.Addr)
	pushLong(t, cluster, "jobs", count)
	u.script("MULTI => +OK", "PING => +QUEUED", fmt.Sprint("LPOP jobs ", count, " => +QUEUED"))
	u.send("EXEC")
	u.awaitReply()
	awaitEnd := stopPastGrace(t, cluster.Primary("jobs"))
	if got := u.read(); len(got.Elements) != 2 || len(got.Elements[1].Elements) != count {
		t.Errorf("the block returned %.100s", got)
	}
	awaitEnd()
}

func TestStopFinishesAPipelineThatTheGatewayHoldsBack(t *testing.T) {
	withEitherTimeout(t, testStopWithAPipelineHeldBack)
}

func testStopWithAPipelineHeldBack(t *testing.T, cluster *testcluster.Cluster, _ bool) {
	u := connect(t, cluster.Gateway.Addr)
	u.script("SET n 0 => +OK")
	for _, node := range cluster.Nodes {
		node.Pause()
	}
	u.send("PING", "INCR n", "DEL a b c d", "INCR n") // a command of several partitions waits for the writes before it
	_ = u.read()
	awaitEnd := beginStop(t, cluster.Gateway)
	defer awaitEnd()
	time.Sleep(shutdownGrace + time.Second)
	for _, node := range cluster.Nodes {
		node.Resume()
	}
	if replies := u.drain(); replies != 3 {
		t.Errorf("the rest of the pipeline got %d replies", replies)
	}
}

// A null says that there was nothing to take. To the retry of a pop, it would lose the job.
func TestStopAnswersNoBlockingCommandBeforeItHasLooked(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Gateway: true, DefaultTimeouts: true})
	retried := fmt.Sprintf("ONCE %d-pop BLPOP taken none 0", time.Now().UnixMilli())
	setup := connect(t, cluster.Gateway.Addr)
	setup.script("RPUSH taken job => :1", retried+" => *...", "RPUSH near job => :1", "RPUSH far job => :1",
		`XADD feed 1-1 kind job => "1-1"`, "XGROUP CREATE feed workers 0 => +OK")
	commands := []string{retried, "BLPOP near 0", "BLPOP none far 0", "XREAD STREAMS feed none 0 0", "XREADGROUP GROUP workers me STREAMS feed >"}
	users := map[string]*user{}
	for _, command := range commands {
		users[command] = connect(t, cluster.Gateway.Addr)
	}
	for _, node := range cluster.Nodes {
		node.Pause()
	}
	for command, u := range users {
		u.send("PING", command)
		u.read()
	}
	awaitEnd := stopPastGrace(t, cluster.Gateway)
	for _, node := range cluster.Nodes {
		node.Resume()
	}
	for command, u := range users {
		if reply := u.read().String(); !strings.Contains(reply, `"job"`) && !strings.HasPrefix(reply, "-") {
			t.Errorf("%s got %s", command, reply)
		}
	}
	awaitEnd()
}

func TestStopEndsAWaitWithNull(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Gateway: true})
	waiter := connect(t, cluster.Gateway.Addr)
	waiter.script("EXISTS jobs => :0")
	waiter.send("PING", "BLPOP jobs 0")
	waiter.read()
	awaitEnd := beginStop(t, cluster.Gateway)
	if reply := waiter.read(); reply.String() != "_" {
		t.Errorf("the wait ended with %v", reply)
	}
	awaitEnd()
}

// The gateway stops between two rounds of the wait.
func TestStopLeavesAReaderWhereItsWaitBegan(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Gateway: true})
	reader, first := connect(t, cluster.Gateway.Addr), cluster.Primary("feed")
	reader.send("XREAD COUNT 1 BLOCK 0 STREAMS feed $")
	awaitOneWaiter(t, first)
	cluster.Gateway.Pause()
	first.Kill()
	next := cluster.Primary("feed", first)
	connect(t, next.Addr).script(`XADD feed 1-1 kind job => "1-1"`)
	next.Pause()
	cluster.Gateway.Resume()
	awaitEnd := beginStop(t, cluster.Gateway)
	time.Sleep(time.Second) // by when the round has been cancelled
	next.Resume()
	if reply := reader.read().String(); !strings.Contains(reply, `"job"`) && !strings.HasPrefix(reply, "-CLUSTERDOWN") {
		t.Errorf("the reader got %s", reply)
	}
	awaitEnd()
}

// The pause outlasts the gateway's lease on the users, and has its waiter sent away.
func TestStopAfterAPauseStillGivesAWaiterItsJob(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Gateway: true})
	waiter := connect(t, cluster.Gateway.Addr)
	waiter.send("BLPOP jobs 0")
	pusher := connect(t, cluster.AddGateway().Addr)
	awaitOneWaiter(t, cluster.Primary("jobs"))
	cluster.Gateway.Pause()
	time.Sleep(users.Lease + time.Second)
	pusher.script("RPUSH jobs job => :1")
	for _, node := range cluster.Nodes {
		node.Pause()
	}
	cluster.Gateway.Resume()
	awaitEnd := beginStop(t, cluster.Gateway)
	time.Sleep(time.Second / 2) // by when its wait has been cut short
	for _, node := range cluster.Nodes {
		node.Resume()
	}
	if reply := waiter.read().String(); !strings.Contains(reply, `"job"`) {
		t.Errorf("the waiter got %s", reply)
	}
	awaitEnd()
}

func awaitOneWaiter(t *testing.T, node *testcluster.Process) {
	observer := connect(t, node.Addr)
	testcluster.Eventually(t, func() error {
		if observer.send("INFO clients"); !strings.Contains(observer.read().String(), "blocked_clients:1") {
			return errors.New("nobody waits")
		}
		return nil
	})
}
