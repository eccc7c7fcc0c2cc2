package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

func TestAsOnePlainServer(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	address := start(t, Config{Cluster: driver.Options{Seeds: cluster.Seeds()}})
	once := "ONCE " + client.NewRequestID(time.Now(), "event") + " "
	for name, script := range map[string][]string{
		"order": {"SET a 1 => +OK", "GET a => \"1\"", "PING => +PONG", "INCR a => :2", "NOSUCH => -ERR unknown...", "GET a => \"2\""},
		"protocols": {
			"ZADD z 1.5 m => :1", `ZRANGE z 0 0 WITHSCORES => *["m" "1.5"]`, "HELLO 3 => %...",
			`ZRANGE z 0 0 WITHSCORES => *[*["m" ,1.5]]`, "MGET a b => *[_ _]", "RESET => +RESET", `ZSCORE z m => "1.5"`,
		},
		"splits": {
			"MSET a 1 b 2 c 3 a 4 => +OK", `MGET c none a b a => *["3" _ "4" "2" "4"]`, "EXISTS a b none a => :3",
			"DEL a b none a => :2", "UNLINK b c => :1", "MSET a 1 b => -ERR wrong number...", "SORT a STORE b => -CROSSSLOT...",
			"IFVERSION 9 MSET a 1 b 2 => -CONFLICT...", "DBSIZE => :0",
		},
		"request IDs": {
			once + "INCR n => :1", once + "INCR n => :1", once + "DECR n => -IDREUSED...", "ONCE soon INCR n => -ERR...",
			"MSET x 1 y 2 => +OK", once + "DEL x y => :2", "SET x 3 => +OK", once + "DEL x y => :2", `GET x => "3"`,
			once + "MSET n 5 other 6 => -IDREUSED...", "EXISTS other => :0",
			"MSET y 4 z 5 => +OK", once + "DEL x y z => -IDREUSED...", once + "DEL z y => :2", once + "INCR y => :1",
			once + "MGET other y => *[_ \"1\"]", "SET other 1 => +OK", once + "MGET other y => *[_ \"1\"]",
			"FREEZE y => :1", once + "MSET fresh 1 y 2 => -UNKNOWN...", "SET fresh 2 => -TRYAGAIN...", "",
			once + "MSET fresh 1 y 2 => -UNKNOWN...", "",
		},
		"blocks": {
			"MULTI => +OK", once + "INCR {t}a => +QUEUED", "PING => +QUEUED", "HLEN {t}a => +QUEUED", "EXEC => *[:1 +PONG -WRONGTYPE...",
			"MULTI => +OK", once + "INCR {t}a => +QUEUED", "PING => +QUEUED", "HLEN {t}a => +QUEUED", "EXEC => *[:1 +PONG -WRONGTYPE...",
			"MULTI => +OK", "INCR {t}c => +QUEUED", "IFVERSION 9 INCR {t}b => +QUEUED", "EXEC => -CONFLICT...",
			"MULTI => +OK", "INCR a => +QUEUED", "SORT a STORE b => -CROSSSLOT...", "EXEC => -EXECABORT...",
			"MULTI => +OK", "MGET a b => +QUEUED", "DISCARD => +OK", "EXEC => -ERR...",
			"MULTI => +OK", "EXEC => *[]", "DBSIZE => :1",
		},
		"watches": {
			"WATCH w => +OK", "SET w 1 => +OK", "MULTI => +OK", "INCR w => +QUEUED", "EXEC => _",
			"WATCH w => +OK", "MULTI => +OK", "INCR w => +QUEUED", "EXEC => *[:2]",
			"WATCH w => +OK", "SET w 5 => +OK", "UNWATCH => +OK", "MULTI => +OK", "INCR w => +QUEUED", "EXEC => *[:6]",
			"WATCH w => +OK", "WATCH v => +OK", "MULTI => +OK", "INCR w => +QUEUED", "EXEC => *[:7]",
			"WATCH w v => +OK", "SET v 1 => +OK", "MULTI => +OK", "INCR w => +QUEUED", "EXEC => _",
		},
		"keyspace": {
			"RANDOMKEY => _", `SCAN 0 => *["0" *[]]`, "SET k1 v => +OK", `RANDOMKEY => "k1"`, "MSET k2 v k3 v other v => +OK", "DBSIZE => :4",
			`KEYS k* => *["k1" "k2" "k3"]`, "SCAN x => -ERR invalid cursor", "SCAN 18446744073709551615 => -ERR invalid cursor",
			"SCAN 0 COUNT => -ERR...", "FLUSHALL NOW => -ERR syntax error", "FLUSHDB ASYNC => +OK", "DBSIZE => :0",
		},
		"not a cluster": {"CLUSTER SLOTS => -ERR...", "TALLOW TAGGED => -ERR...", "CLIENT TRACKING ON => -ERR..."},
	} {
		t.Run(name, func(t *testing.T) { connect(t, address).script(append([]string{"FLUSHALL => +OK"}, script...)...) })
	}
}

func TestClientThatIsSeededWithAGatewaySaysSo(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	address := start(t, Config{Cluster: driver.Options{Seeds: cluster.Seeds()}})
	testcluster.Eventually(t, func() error { // a slow machine may let the time pass with no answer
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := client.Dial(ctx, client.Options{Seeds: []string{address}})
		if !errors.Is(err, context.DeadlineExceeded) || !strings.Contains(err.Error(), "this is a gateway") {
			return fmt.Errorf("got %w", err)
		}
		return nil
	})
}

func TestPipelineAcrossAFailover(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{DefaultTimeouts: true})
	u := connect(t, startWithDefaults(t, cluster))
	u.script("WATCH watched => +OK", "MSET a 0 b 0 c 0 => +OK")
	var lines []string
	for i := range 300 {
		for _, key := range []string{"a", "b", "c"} {
			lines = append(lines, fmt.Sprintf(`GET %s => "%d"`, key, i), fmt.Sprintf("INCR %s => :%d", key, i+1))
		}
	}
	cluster.Primary("a").Pause()
	u.script(lines...)
	u.script("MULTI => +OK", "INCR watched => +QUEUED", "EXEC => *[:1]")
}

// Writes are in flight behind reads when the primary dies, and no read may see one of them.
func TestReadsAndWritesInTurnWhileThePrimaryDies(t *testing.T) {
	const rounds = 4000
	cluster := testcluster.Start(t, testcluster.Options{})
	u := connect(t, start(t, Config{Cluster: driver.Options{Seeds: cluster.Seeds()}}))
	u.script("HSET h n 0 => :1")
	primary := cluster.Primary("h")
	u.send(slices.Repeat([]string{"HGET h n", "HVALS h", "HINCRBY h n 1"}, rounds)...)
	for i := range rounds {
		if i == rounds/8 {
			primary.Kill()
		}
		got := fmt.Sprint(u.read(), u.read(), u.read())
		if want := fmt.Sprintf(`"%d" *["%d"] :%d`, i, i, i+1); got != want {
			t.Fatalf("got %s, want %s", got, want)
		}
	}
}

// The request fills the socket to the node, so the loop must go on writing when there is room.
func TestRequestLargerThanASocketsBuffer(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	value := strings.Repeat("0123456789abcdef", 1<<20)
	connect(t, start(t, Config{Cluster: driver.Options{Seeds: cluster.Seeds()}})).script(
		"SET big "+value+" => +OK", "APPEND big x => :16777217", `GET big => "`+value+`x"`)
}

func TestMemoryIsBounded(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	options := driver.Options{Seeds: cluster.Seeds()}
	value := strings.Repeat("x", 256<<10)
	connect(t, start(t, Config{Cluster: options})).script("SET big " + value + " => +OK")
	gets := strings.Split(strings.Repeat("GET big,", 1000)+"QUIT", ",")

	t.Run("a reader gets everything", func(t *testing.T) {
		u := connect(t, start(t, Config{Cluster: options, Clients: conn.Config{BufferBytes: 64 << 20}}))
		if u.send(gets...); u.drain() != len(gets) {
			t.Error("some replies are missing")
		}
	})
	t.Run("only a read's reply becomes an error past the limit", func(t *testing.T) {
		connect(t, start(t, Config{Cluster: options, Clients: conn.Config{BufferBytes: 128 << 10}})).script(
			"GET big => -OOM...", "DEL big => -TRYAGAIN...", "", "MGET other big => -OOM...", "DEL big => -TRYAGAIN...", "", "COPY big {big}2 => :1",
			`GETDEL {big}2 => "`+value+`"`, "EXISTS {big}2 => :0")
	})
	t.Run("one that stalls is closed", func(t *testing.T) {
		address, stats := startObserved(t, Config{Cluster: options, Clients: conn.Config{StallTimeout: 200 * time.Millisecond}})
		stalled := connect(t, address)
		stalled.script("PING => +PONG")
		stalled.send(gets...)
		testcluster.Eventually(t, func() error {
			if now := stats(); now.Connections != 0 || now.BufferedBytes != 0 {
				return fmt.Errorf("the connection or its memory remains: %+v", now)
			}
			return nil
		})
		if stalled.drain() == len(gets) {
			t.Error("every reply was kept for a client that did not read")
		}
	})
}
