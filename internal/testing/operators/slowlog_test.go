package operators

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/front/users"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

type client struct {
	net.Conn
	t       *testing.T
	replies *resp.Reader
}

func connect(t *testing.T, server *testcluster.Process, setUp ...string) *client {
	socket, err := net.Dial("tcp", server.Addr)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = socket.Close() })
	c := &client{socket, t, resp.NewReader(socket)}
	for _, line := range setUp {
		c.await(line, "OK")
	}
	return c
}

func (c *client) send(lines ...string) {
	_ = c.SetDeadline(time.Now().Add(testcluster.Patience))
	if _, err := fmt.Fprint(c, strings.Join(lines, "\r\n"), "\r\n"); err != nil {
		c.t.Fatal(err)
	}
}

func (c *client) read() resp.Value {
	c.t.Helper()
	reply, err := c.replies.ReadValue()
	if err != nil {
		c.t.Fatal(err)
	}
	return reply
}

func (c *client) do(line string) resp.Value {
	c.t.Helper()
	c.send(line)
	return c.read()
}

// await repeats a command until its flattened reply matches a pattern.
func (c *client) await(line, pattern string) {
	c.t.Helper()
	testcluster.Eventually(c.t, func() error {
		if reply := flat(c.do(line)); !regexp.MustCompile(pattern).MatchString(reply) {
			return fmt.Errorf("%s gave %q, want %s", line, reply, pattern)
		}
		return nil
	})
}

func flat(value resp.Value) string {
	if value.Kind == resp.Int {
		return fmt.Sprint(value.Int)
	} else if value.Kind != resp.Array {
		return value.Text()
	}
	var parts []string
	for _, element := range value.Elements {
		parts = append(parts, flat(element))
	}
	return "[" + strings.Join(parts, " ") + "]"
}

func TestSlowLogAndTopNameTheSortThatHeldABoard(t *testing.T) {
	const members, updates = 100_000, 3000
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 4, Env: []string{testcluster.SteadyPrimaries, "TALLOW_SLOWLOG_LOG_SLOWER_THAN=2000", "TALLOW_SLOWLOG_MAX_LEN=1000"}})
	gateway := cluster.AddGateway()
	operator := connect(t, gateway, "ACL SETUSER analyst on >hunter2 ~board +@read +@connection")
	for first := 0; first < members; first += 2000 {
		line := []byte("ZADD board")
		for i := range 2000 {
			line = fmt.Appendf(line, " %d p%d", i, first+i)
		}
		operator.await(string(line), `^\d+$`)
	}
	analyst, game := connect(t, gateway, "AUTH analyst hunter2", "CLIENT SETNAME report"), connect(t, cluster.Primary("board"))
	analyst.send("SORT_RO board ALPHA LIMIT 0 1")
	game.send(slices.Repeat([]string{"ZINCRBY board 1 p1"}, updates)...)
	for range updates {
		game.read()
	}
	if first := flat(analyst.read()); first != "[p0]" {
		t.Fatal(first)
	}

	address := regexp.QuoteMeta(analyst.LocalAddr().String())
	for _, server := range append(slices.Clone(cluster.Nodes), gateway) {
		connect(t, server).await("SLOWLOG GET -1", `\[\d+ \d+ \d+ \[SORT_RO board ALPHA LIMIT 0 1\] `+address+` report \(user analyst\)\]`)
	}
	// A busy machine may stop a node within a few of them.
	if logged := strings.Count(flat(operator.do("SLOWLOG GET -1")), "ZINCRBY"); logged > updates/10 {
		t.Errorf("%d updates are logged", logged)
	}
	analyst.await("SLOWLOG GET", "^NOPERM")
	connect(t, cluster.Nodes[0], "AUTH analyst hunter2").await(`TALLOW SURVEY "\xa0"`, "^NOPERM")
	testcluster.Eventually(t, func() error {
		frame := string(cluster.MustRun("top", "--count", "1", "--interval", "100ms"))
		if !regexp.MustCompile(`(?s)NODE.*n3.*SLOW AT.* 127\.0\.0\.1:\d+ .* board`).MatchString(frame) || strings.Contains(frame, "\x1b") {
			return fmt.Errorf("top shows\n%s", frame)
		}
		return nil
	})
}

func TestSlowLogFollowsItsSettingsAndEachClientOfAGateway(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 4, Env: []string{testcluster.SteadyPrimaries}})
	gateway := cluster.AddGateway()
	operator := connect(t, gateway)
	everywhere := func(line, question, want string) {
		t.Helper()
		testcluster.Eventually(t, func() error { // a starved node may miss one
			operator.do(line)
			if got := flat(operator.do(question)); !strings.Contains(got, want) {
				return fmt.Errorf("after %s, %s gave %s", line, question, got)
			}
			return nil
		})
	}
	for _, node := range cluster.Nodes {
		connect(t, node, "CONFIG SET slowlog-log-slower-than 0")
	}
	everywhere("CONFIG SET slowlog-max-len 500", "CONFIG GET slowlog*", "[slowlog-log-slower-than 0 slowlog-max-len 500]")
	operator.await("ACL SETUSER game on >hunter2 ~* +@all", "OK")
	for i := range 10 { // more than the gateway has loops, so that some share a connection to a node
		name := fmt.Sprint("server", i)
		c := connect(t, gateway, "AUTH game hunter2", "CLIENT SETNAME "+name, "SET k "+name)
		c.send("MULTI", "SET a "+name, "SET b "+name, "EXEC")
		for _, key := range []string{"k", "a", "b"} {
			operator.await("SLOWLOG GET -1", fmt.Sprintf(`SET %s %s\] %s %s \(user game\)`, key, name, c.LocalAddr(), name))
		}
	}
	forger := connect(t, cluster.Primary("k"), "AUTH game hunter2")
	forger.await(`TALLOW SENDER "127.0.0.1:1 forged default"`, "^0$")
	forger.do("GET k")
	if log := flat(operator.do("SLOWLOG GET -1")); strings.Contains(log, "hunter2") || strings.Contains(log, "forged") {
		t.Errorf("the log is %s", log)
	}

	cluster.Nodes[0].Kill()
	operator.await("SLOWLOG LEN", `^([2-9]|\d\d)`) // one may only stand for that node
	cluster.Nodes[0].Start()
	cluster.WaitHealthy()
	cluster.MustRun("move", "--key", "later", "--to", cluster.Nodes[0].Name)
	restarted, other := connect(t, cluster.Nodes[0]), connect(t, cluster.Nodes[1])
	testcluster.Eventually(t, func() error {
		restarted.do("GET later")
		if log := flat(other.do("SLOWLOG GET")); !regexp.MustCompile(` \d{1,4} \[GET later`).MatchString(log) {
			return fmt.Errorf("a restarted node has the default threshold: %s", log)
		}
		return nil
	})
	everywhere("SLOWLOG RESET", "SLOWLOG GET", "[]")
}

func TestSlowLogNamesANodeThatItLeavesOut(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1})
	operator := connect(t, cluster.Nodes[0], "SLOWLOG RESET")
	for _, controller := range cluster.Controllers { // so that the node is never called down
		controller.Kill()
	}
	silent := cluster.Nodes[2]
	silent.Kill()
	operator.await("SLOWLOG GET 1", `^\[\[\d+ \d+ 0 \[\(left out: `+silent.Name+`, which did not answer\)\]  \]\]$`)
	operator.await("SLOWLOG RESET", "^ERR .* except at "+silent.Name)
	operator.await("SLOWLOG LEN", "^1$")
}

func TestCommandsAndErrorsAreCounted(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1})
	c := connect(t, cluster.AddGateway())
	for _, line := range []string{"SET k v", "GET k", "GET k", "GET", "LPOP k", "NOSUCH", `EVAL "return {err='a:b,c=d x'}" 1 k`} {
		c.do(line)
	}
	c.await("INFO commandstats", `(?s)cmdstat_get:calls=2,usec=[1-9]\d*,usec_per_call=[\d.]+,rejected_calls=1,failed_calls=0\r.*cmdstat_lpop:calls=1,\S+,rejected_calls=0,failed_calls=1\r`)
	c.await("INFO errorstats", `^# Errorstats\r\nerrorstat_ERR:count=2\r\nerrorstat_OTHER:count=1\r\nerrorstat_WRONGTYPE:count=1\r\n$`)
	if info := c.do("INFO").Text(); strings.Contains(info, "cmdstat") || !strings.Contains(info, "total_error_replies:4\r") {
		t.Errorf("INFO gave %s", info)
	}
	var atNodes string
	for _, node := range cluster.Nodes {
		atNodes += connect(t, node).do("INFO all").Text()
	}
	if !regexp.MustCompile(`cmdstat_lpop:calls=1,\S+,failed_calls=1\r`).MatchString(atNodes) {
		t.Errorf("the nodes have %s", atNodes)
	}
}

func TestAGatewaysWaitForNewsIsNoSlowRead(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1})
	c := connect(t, cluster.Nodes[0])
	edition, err := users.DecodeEdition(c.do("TALLOW FOLLOW").Elements[0].Bytes)
	if err != nil {
		t.Fatal(err)
	}
	if news := c.do(fmt.Sprintf("TALLOW FOLLOW %d %d", edition.Era, edition.Changed)); len(news.Elements) != 2 || len(news.Elements[0].Bytes) > 0 {
		t.Fatalf("the wait ended with %v", news)
	}
	response, err := http.Get("http://" + cluster.Nodes[0].HTTPAddr + "/metrics")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = response.Body.Close() }()
	if page, err := io.ReadAll(response.Body); !strings.Contains(string(page), `tallow_request_seconds_count{kind="read"} 0`) {
		t.Errorf("%v: %s", err, regexp.MustCompile(`tallow_request_seconds_.*`).FindAll(page, -1))
	}
}
