package gateway

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/testing/knownbug"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

func TestRequestIDsGoByTheirUsersRights(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Env: []string{testcluster.SteadyPrimaries}})
	gateway := start(t, Config{Cluster: driver.Options{Seeds: cluster.Seeds()}})
	admin := connect(t, gateway)
	admin.deploy(5)
	admin.script(
		"ACL SETUSER reader on >pw %R~* &* +@read +@connection +@transaction +publish => +OK", "",
		"ACL SETUSER shop on >pw ~wallet %R~vault +@all => +OK", "",
		"ACL SETUSER guest on >pw ~wallet %R~vault +@all => +OK", "",
		"ACL SETUSER caller on >pw ~wallet +fcall|add +incrby => +OK", "",
		"SET vault secret => +OK",
	)
	logIn := func(address, name string) *user {
		u := connect(t, address)
		u.script("AUTH " + name + " pw => +OK")
		return u
	}
	client := func(name string) *driver.Client {
		c, err := driver.New(driver.Options{Seeds: cluster.Seeds(), User: name, Password: "pw", Timeout: testcluster.Patience})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = c.Close() })
		return c
	}
	for _, address := range []string{gateway, cluster.Primary("wallet").Addr} {
		logIn(address, "reader").script(
			"ONCE keep-600-a GET wallet => -NOPERM...", "ONCE keep-600-a EXISTS wallet => -NOPERM...",
			"MULTI => +OK", "ONCEKEY wallet a KEEP 600 => -NOPERM...", "EXEC => -EXECABORT...",
			"MULTI => +OK", "ONCE keep-600-a PUBLISH news 1 => +QUEUED", "GET wallet => +QUEUED", "EXEC => -EXECABORT...",
		)
		logIn(address, "shop").script("ONCE keep-600-a GET vault => -NOPERM...")
		logIn(address, "caller").script("ONCE keep-600-a FCALL add 1 wallet => :5")
		logIn(address, "guest").script("ONCE keep-600-a FCALL add 1 wallet => -IDREUSED...")
	}

	order := []driver.Command{{"INCR", "wallet"}, {"GET", "vault"}}
	if _, err := client("reader").Multi(t.Context(), driver.Command{"ONCE", "keep-600-b", "GET", "wallet"}, order[1]); !errors.Is(err, driver.Error("NOPERM")) {
		t.Errorf("the reader's steps got %v", err)
	}
	shop, guest := client("shop"), client("guest")
	byGateway := func(id, want string) {
		t.Helper()
		logIn(gateway, "shop").script("MULTI => +OK", "ONCE "+id+" INCR wallet => +QUEUED", "GET vault => +QUEUED", "EXEC => "+want)
	}
	byGateway("keep-600-b", `*[:6 "secret"]`)
	for _, id := range []string{"keep-600-b", "keep-600-c"} {
		if _, err := shop.Once(id).Multi(t.Context(), order...); err != nil {
			t.Errorf("%s: the shop's own client got %v", id, err)
		}
		if reply, err := guest.Once(id).Multi(t.Context(), order...); !errors.Is(err, driver.Error("IDREUSED")) {
			t.Errorf("%s: another user's steps got %q and %v", id, reply, err)
		}
	}
	byGateway("keep-600-c", `*[:7 "secret"]`)

	logIn(gateway, "caller").script("FLUSHIDS => -NOPERM...")
	admin.script("FLUSHIDS => +OK")
	byGateway("keep-600-c", `*[:8 "secret"]`)
}

func TestRetryOutlastsTheUndeclaredKeysOfItsBlock(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Env: []string{testcluster.SteadyPrimaries}})
	u, node := connect(t, start(t, Config{Cluster: driver.Options{Seeds: cluster.Seeds()}})), connect(t, cluster.Primary("k").Addr)
	inOneSlot := func(id, want string) []string {
		return []string{"MULTI => +OK", "ONCE keep-600-" + id + " INCR k => +QUEUED", "FCALL count 0 => +QUEUED", "EXEC => " + want}
	}
	for _, key := range []string{"{k}first", "{k}second", "elsewhere"} {
		u.ask("FUNCTION", "LOAD", "REPLACE", "#!lua name=stats\nredis.register_function('count', function() return redis.call('INCR', '"+key+"') end)")
		node.script(inOneSlot("a", "*[:1 :1]")...)
		u.script(inOneSlot("a", "*[:1 :1]")...)
		u.script("MULTI => +OK", "ONCE keep-600-match ZINCRBY {k}board 1 m => +QUEUED", "FCALL count 0 => +QUEUED", "INCR games => +QUEUED", `EXEC => *["1" :2 :1]`)
		u.script("MULTI => +OK", "ONCE keep-600-b PUBLISH news 1 => +QUEUED", "FCALL count 0 => +QUEUED", "INCR k => +QUEUED", "EXEC => -ERR a block under a request ID must name a key...")
	}
	node.script(inOneSlot("fresh", "-CROSSSLOT...")...)
	u.script(`MGET k games elsewhere => *["1" "1" _]`)
}

func TestOpenBugAReaderUsesUpADatedID(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	gateway := start(t, Config{Cluster: driver.Options{Seeds: cluster.Seeds()}})
	shop, reader := connect(t, gateway), connect(t, gateway)
	shop.script("ACL SETUSER reader on >pw %R~* +@read => +OK")
	once := fmt.Sprint("ONCE ", time.Now().UnixMilli(), "-order7 ")
	reader.script("AUTH reader pw => +OK")
	reader.last(once + "GET wallet")
	var symptom error
	if reply := shop.last(once + "INCR wallet").String(); strings.HasPrefix(reply, "-IDREUSED") {
		symptom = errors.New("the purchase got " + reply)
	}
	knownbug.Expect(t, "readers-keep-ids", symptom)
}
