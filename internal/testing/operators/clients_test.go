package operators

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/internal/testing/testcluster"
)

// clientsTranscript opens connections in several states, and returns what an operator sees of them.
func clientsTranscript(t *testing.T, server *testcluster.Process) (lines []string) {
	open := func(name string) *client {
		return connect(t, server, "CLIENT SETINFO LIB-NAME test", "CLIENT SETNAME "+name)
	}
	operator := open("operator")
	operator.await("ACL SETUSER ann on >pw ~* &* +@all", "OK")
	plain, subscriber, waiter, inBlock, ann := open("plain"), open("subscriber"), open("waiter"), open("inblock"), open("ann")
	names := strings.NewReplacer("$id", flat(plain.do("CLIENT ID")), "$addr", inBlock.LocalAddr().String(), "$laddr", server.Addr)
	plain.do("GET k")
	subscriber.do("SUBSCRIBE news")
	subscriber.do("PSUBSCRIBE n*")
	waiter.send("BLPOP k 0")
	inBlock.do("MULTI")
	inBlock.do("SET k lost")
	ann.await("AUTH ann pw", "OK")
	operator.await("CLIENT LIST NAME waiter", "flags=b")

	comparable := regexp.MustCompile(` (name|flags|db|p?sub|multi|cmd|user|resp)=\S*`)
	for _, filter := range []string{
		"", "ID $id 99999", "NOT-ID $id", "TYPE pubsub", "type NORMAL", "NOT-TYPE normal", "TYPE replica", "USER ann", "NOT-USER ann", "ADDR $addr",
		"LADDR $laddr SKIPME yes", "NOT-LADDR $laddr", "IP 127.0.0.1", "NOT-IP 127.0.0.1", "NAME ann NAME plain", `NAME ""`, "NOT-NAME ann", "LIB-VER 1", "FLAGS x", "FLAGS N",
		"NOT-FLAGS b", "DB 0", "DB 1", "CAPA r", "MAXAGE 9999", "IDLE 9999",
		"ID x", "ID 0", "TYPE foo", "USER nobody", "SKIPME maybe", "MAXAGE x", "IDLE 0", "NOT-IDLE 1", "FLAGS Q", "CAPA z", "DB x", "foo bar",
	} {
		reply := flat(operator.do("CLIENT LIST LIB-NAME test " + names.Replace(filter)))
		if !strings.HasPrefix(reply, "ERR") {
			var rows []string
			for row := range strings.Lines(reply) {
				rows = append(rows, strings.Join(comparable.FindAllString(row, -1), ""))
			}
			slices.Sort(rows) // Valkey rotates its list
			reply = strings.Join(rows, "\n")
		}
		lines = append(lines, fmt.Sprint("LIST ", filter, ": ", reply))
	}
	for _, filter := range []string{
		"", "ID x", "ID $id USER ann", "ID $id", "ID $id", "$addr", "$addr", "TYPE pubsub", "FLAGS b LIB-NAME test", "USER ann", "LIB-NAME test",
	} {
		lines = append(lines, fmt.Sprint("KILL ", filter, ": ", flat(operator.do("CLIENT KILL "+names.Replace(filter)))))
	}
	operator.await("RPUSH k job", "^1$")
	operator.await("LPOP k", "^job$") // the dead waiter keeps nothing
	lines = append(lines, flat(operator.do("CLIENT KILL NAME operator SKIPME no")))
	for i, c := range []*client{operator, plain, subscriber, waiter, inBlock, ann} {
		if reply, err := c.replies.ReadValue(); err == nil || strings.Contains(err.Error(), "timeout") {
			t.Errorf("%s has not closed connection %d: %v, %v", server.Name, i, reply, err)
		}
	}
	return lines
}

func TestClientsAreListedAndKilledAsInValkey(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1, Env: []string{testcluster.SteadyPrimaries}})
	valkey := cluster.NewProcess("valkey")
	host, port, _ := strings.Cut(valkey.Addr, ":")
	valkey.Binary, valkey.Args = testcluster.Program(t, "valkey-server"), []string{"--bind", host, "--port", port, "--dir", t.TempDir()}
	valkey.Start()
	want := clientsTranscript(t, valkey)
	for _, server := range []*testcluster.Process{cluster.Primary("k"), cluster.AddGateway()} {
		for i, got := range clientsTranscript(t, server) {
			if got != want[i] {
				t.Errorf("%s gave\n%s\nwant\n%s", server.Name, got, want[i])
			}
		}
	}
}

func TestALeakedConnectionIsFoundByItsIdleTime(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1, Gateway: true})
	operator := connect(t, cluster.Gateway)
	connect(t, cluster.Gateway, "CLIENT SETNAME leaked")
	operator.await("CLIENT LIST IDLE 2", `name=leaked age=\d+ idle=([2-9]|\d\d+) .* cmd=client\|setname .* tot-net-in=23 tot-net-out=5 tot-cmds=1\n`)
	operator.await("CLIENT KILL IDLE 2 SKIPME no", "^1$")

	stock := redis.NewClient(&redis.Options{Addr: cluster.Gateway.Addr, ReadTimeout: testcluster.Patience})
	defer stock.Close()
	if info, err := stock.ClientInfo(t.Context()).Result(); err != nil || info.LastCmd != "client|info" {
		t.Errorf("go-redis read %+v, %v", info, err)
	}
}

func TestAGatewayTellsTheSizesOfTheClusterAndOfKeys(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 4, Env: []string{"TALLOW_MEMORY=256MiB"}})
	c := connect(t, cluster.AddGateway(), "MSET a 1 b 2 c 3 d "+strings.Repeat("v", 1000))
	for _, field := range []string{
		`db0:keys=4\b`, `maxmemory:805306368\r`, `maxmemory_policy:noeviction`, `used_memory:[1-9]`, `run_id:[0-9a-f]{40}\r`,
		`used_cpu_user:\d+\.\d{6}\r`, `instantaneous_ops_per_sec:[1-9]`, `server_mode:standalone`,
	} {
		c.await("INFO", field)
	}
	c.do("RPUSH list" + strings.Repeat(" 0123456789", 1000))
	for line, want := range map[string]string{
		"MEMORY USAGE d": "1049", "MEMORY USAGE list SAMPLES 0": "26052", "MEMORY USAGE none": "",
		`EVAL "return redis.call('memory', 'usage', KEYS[1])" 1 d`: "1049",
		"MEMORY USAGE d SAMPLES":                                   "ERR syntax error", "MEMORY USAGE none SAMPLES -1": "ERR syntax error",
		"MEMORY USAGE d SAMPLES x": "ERR value is not an integer or out of range",
	} {
		if got := flat(c.do(line)); got != want {
			t.Errorf("%s gave %q, want %q", line, got, want)
		}
	}
}
