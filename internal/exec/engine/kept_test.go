package engine_test

import (
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/exec/engine"
)

func TestKeptIDIsRememberedForItsSeconds(t *testing.T) {
	n := newNode(t, engine.Options{})
	receipt := strings.Repeat("MIIT", 5000)
	buy := func(text, seconds string) string {
		return "ONCEKEY gems " + text + " KEEP " + seconds + "; INCRBY gems 5"
	}
	n.expect(buy(receipt, "2592000"), "*[+OK :5]")
	n.expect(buy(receipt+"2", "60"), "*[+OK :10]")
	n.expect("FLUSHALL", "+OK")
	n.now += (30*24*time.Hour - time.Second).Milliseconds()
	n.tickIfDue(true)
	n.reopen()
	n.expect(buy(receipt, "7"), "*[+OK :5]")
	n.expect(buy(receipt, "2592000")+"0", "-IDREUSED")
	n.expect("EXISTS gems", ":0")
	n.now += 1000
	n.expect("SET gems 100", "+OK")
	n.expect(buy(receipt, "60"), "*[+OK :105]")
	n.expect(buy(receipt, "60"), "*[+OK :105]")
	n.expectSameOnBackup()
}

// A gateway, the Go client or an adapter may retry after a failover that has outlasted a short KEEP.
func TestShortKeepLastsAsLongAsADatedID(t *testing.T) {
	n := newNode(t, engine.Options{})
	const buy = "ONCEKEY {t}gems receipt KEEP 1; INCR {t}gems; INCR {t}sales"
	n.expect(buy, "*[+OK :1 :1]")
	n.now += (engine.DefaultIDRetention - time.Second).Milliseconds()
	n.reopen()
	n.expect(buy, "*[+OK :1 :1]")
	n.expect("ONCEKEY {t}sales receipt KEEP 1; INCR {t}sales; INCR {t}gems", "-IDREUSED")
	n.now += 1000
	n.expect(buy, "*[+OK :2 :2]")
	n.expectSameOnBackup()
}

func TestOnceKeyWithoutKeepFollowsTheRulesOfOnce(t *testing.T) {
	n := newNode(t, engine.Options{})
	id := strings.Fields(once("a", ""))[1]
	for range 2 {
		n.expect("ONCEKEY {t}a "+id+"; INCR {t}a; INCR {t}b", "*[+OK :1 :1]")
	}
	n.expect(once("a", "INCR {t}a; INCR {t}b"), "-IDREUSED")
	n.expect("ONCEKEY {t}b "+id+"; INCR {t}b; INCR {t}a", "-IDREUSED")
	n.now += time.Hour.Milliseconds()
	n.expect("ONCEKEY {t}a "+id+"; INCR {t}a; INCR {t}b", "-IDEXPIRED")
}

func TestReplyTooLongToKeepChangesNothing(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.expect("RPUSH jobs "+strings.Repeat("x", 64<<10)+" short", ":2")
	n.expect("ONCEKEY jobs r KEEP 60; LPOP jobs", "-OOM the reply under a kept request ID")
	n.expect("LLEN jobs", ":2")
	n.expect("ONCEKEY jobs r KEEP 60; RPOP jobs", `*[+OK "short"]`)
	n.expectSameOnBackup()
}
