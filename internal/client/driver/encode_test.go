package driver

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/resp"
)

func TestArgumentsOfEveryKind(t *testing.T) {
	type playerID string
	f := newFakeCluster(t)
	send(t, f.client(Options{}).Once("1-a").IfVersion(7), "RPUSH", playerID("k"), []byte("b"), []string{"c", "d"},
		[][]byte{[]byte("e")}, -1, uint64(math.MaxUint64), int8(3), 0.1, float32(0.1), math.Inf(1), "line\r\nbreak")
	f.nodes[0].expect("ONCE 1-a IFVERSION 7 RPUSH k b c d e -1 18446744073709551615 3 0.1 0.1 inf line\r\nbreak")
}

func TestBadCommandsAreRefusedUnsent(t *testing.T) {
	c, err := New(Options{Seeds: []string{"127.0.0.1:0"}})
	if err != nil {
		t.Fatal(err)
	}
	for want, command := range map[string]Command{
		"ERR unknown command":        {},
		"ERR wrong number":           {"GET"},
		"CROSSSLOT":                  {"MGET", "a", "b"},
		"ERR 'multi' would change":   {"MULTI"},
		"ERR 'hello' would change":   {"HELLO", 3},
		"ERR 'flushall' spans":       {"FLUSHALL"},
		"ERR a command may have":     {"SADD", "k", make([][]byte, resp.MaxArguments)},
		"tallow: an argument must":   {"SET", "k", nil},
		"tallow: a time.Duration is": {"EXPIRE", "k", time.Second},
	} {
		_ = send(t, c.Caller, command...).wantError(t, want)
	}
	for want, block := range map[string][]Command{
		"CROSSSLOT":                 {{"SORT", "a", "STORE", "b"}},
		"ERR 'exec' is not allowed": {{"INCR", "a"}, {"EXEC"}},
	} {
		if _, err := c.Multi(t.Context(), block...); err == nil || !strings.HasPrefix(err.Error(), want) {
			t.Errorf("%v: got %v, want %s", block, err, want)
		}
	}
	if _, err := c.IfVersion(1).Multi(t.Context(), Command{"INCR", "a"}); !errors.Is(err, errVersionOnBlock) {
		t.Errorf("a block under IfVersion got %v", err)
	}
	if dials := c.Stats().Dials; dials != 0 {
		t.Errorf("dialled %d times", dials)
	}
}

func TestBadOptions(t *testing.T) {
	seeds := []string{"127.0.0.1:0"}
	for _, options := range []Options{{}, {Seeds: []string{"host"}}, {Seeds: seeds, Timeout: -1}, {Seeds: seeds, AfterWrites: Command{"WAIT", 1, 0}}} {
		if _, err := New(options); err == nil {
			t.Errorf("New accepted %+v", options)
		}
	}
}

func TestMovedAddressCanBeDialled(t *testing.T) {
	for reply, want := range map[Error]string{"MOVED 7 n1:6379": "n1:6379", "MOVED 7 ::1:6379": "[::1]:6379", "MOVED 7 [::1]:6379": "[::1]:6379"} {
		if got := reply.movedTo(); got != want {
			t.Errorf("%s leads to %s, want %s", reply, got, want)
		}
	}
}

func TestARefusedCommandIsToldTheLimitThatHolds(t *testing.T) {
	var most int
	refusal := checkLimits(make([][]byte, resp.MaxArguments))
	if _, err := fmt.Sscanf(fmt.Sprint(refusal), "ERR a command may have %d arguments", &most); err != nil {
		t.Fatal(refusal, err)
	}
	if at, past := checkLimits(make([][]byte, most)), checkLimits(make([][]byte, most+1)); at != nil || past == nil {
		t.Errorf("%d arguments got %v, and one more %v", most, at, past)
	}
}
