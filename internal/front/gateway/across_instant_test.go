package gateway

import (
	"fmt"
	"testing"

	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

func TestBlocksAcrossSlotsActAtOneInstant(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	address := start(t, Config{Cluster: driver.Options{Seeds: cluster.Seeds()}})
	for name, test := range map[string]func(*testing.T, *user){
		"own expiries":    testNothingExpiresWithinItsBlock,
		"one clock":       testAllSlotsReadOneTime,
		"common deadline": testKeysWithOneDeadlineExpireTogether,
	} {
		t.Run(name, func(t *testing.T) {
			u := connect(t, address)
			u.script("FLUSHALL => +OK")
			test(t, u)
		})
	}
}

func testNothingExpiresWithinItsBlock(t *testing.T, u *user) {
	const script = "EVAL redis.call('set',KEYS[1],'v','px',1)redis.call('rename',KEYS[1],'far')return(redis.call('getdel','far')) 2 a b"
	for want, block := range map[string][]string{
		`*[+OK +OK :1 "v"]`:      {"SET a v PX 1", "RENAME a b", "PERSIST b", "GETDEL b"},
		`*[:1 +OK *[:1] "v" :1]`: {"HSETEX a PX 1 FIELDS 1 f v", "RENAME a b", "HPTTL b FIELDS 1 f", "HGET b f", "DEL b"},
		`*[:1 :1 :1 :1 :2]`:      {"SADD a m", "PEXPIRE a 1", "COPY a b", "SINTERCARD 2 a b", "DEL a b"},
		`*["v"]`:                 {script},
	} {
		for range 5 {
			if got := u.last(inBlock(block...)...).String(); got != want {
				t.Fatalf("%q = %s, want %s", block, got, want)
			}
		}
	}
}

func testAllSlotsReadOneTime(t *testing.T, u *user) {
	for range 10 {
		u.last(inBlock("SET a v PX 900000", "SET b v PX 900000", "SET c v PX 900000")...)
		deadline := u.last("PEXPIRETIME a").Int
		for _, block := range [][]string{{"PTTL a", "PTTL b", "PTTL c"}, {"PTTL a", "PTTL b", "PTTL c", "TIME"}} {
			got := u.last(inBlock(block...)...).Elements
			if len(got) != len(block) || got[0].Int <= 0 || got[0].Int != got[1].Int || got[0].Int != got[2].Int {
				t.Fatalf("%q = %v", block, got)
			}
			now := deadline - got[0].Int
			if want := fmt.Sprintf(`*["%d" "%d"]`, now/1000, now%1000*1000); len(got) > 3 && got[3].String() != want {
				t.Fatalf("TIME = %v, want %s", got[3], want)
			}
		}
	}
}

func testKeysWithOneDeadlineExpireTogether(t *testing.T, u *user) {
	for _, call := range [][]string{
		inBlock("EXISTS a", "EXISTS b"),
		inBlock("EXISTS a", "EXISTS b", "INCR visits"),
		inBlock("EXISTS a", "HLEN c", "INCR visits"),
		inBlock("EXISTS a", "HEXISTS c f", "INCR visits"),
		{"EVAL return{redis.call('exists',KEYS[1]),redis.call('hlen','c')} 2 a b"},
	} {
		for life := range 10 {
			u.last(inBlock(fmt.Sprint("SET a v PX ", 10+life), fmt.Sprint("SET b v PX ", 10+life), fmt.Sprintf("HSETEX c PX %d FIELDS 1 f v", 10+life))...)
			for alive := true; alive; {
				reply := u.last(call...)
				if len(reply.Elements) < 2 || reply.Elements[0].Int != reply.Elements[1].Int {
					t.Fatalf("%q = %v", call, reply)
				}
				alive = reply.Elements[0].Int > 0
			}
		}
	}
}
