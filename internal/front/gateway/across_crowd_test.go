package gateway

import (
	"fmt"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

const crowdSize, crowdRounds = 24, 4

// Blocks that want the same keys may run together. With one loop they all meet in one line.
func TestCrowdsAcrossSlots(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	address := start(t, Config{Cluster: driver.Options{Seeds: cluster.Seeds(), Timeout: time.Minute}, Clients: conn.Config{Loops: 1}})
	t.Run("errors", func(t *testing.T) { testCrowdKeepsErrorsApart(t, connect(t, address)) })
	t.Run("values", func(t *testing.T) { testCrowdSeesEachValueOnce(connect(t, address)) })
	t.Run("large replies", func(t *testing.T) { testCrowdOutgrowsOneVote(connect(t, address)) })
}

// asCrowd has many users send their calls at once, round after round, and passes on the last reply to each.
func (u *user) asCrowd(callOf func(member int) []string, check func(member int, reply resp.Value)) {
	crowd := make([]*user, crowdSize)
	for i := range crowd {
		crowd[i] = connect(u.t, u.socket.RemoteAddr().String())
	}
	for range crowdRounds {
		for i, member := range crowd {
			member.send(callOf(i)...)
		}
		for i, member := range crowd {
			var reply resp.Value
			for range callOf(i) {
				reply = member.read()
			}
			check(i, reply)
		}
	}
}

func testCrowdSeesEachValueOnce(u *user) {
	const count = "redis.call('set',KEYS[2],redis.call('get',KEYS[2])+1)"
	for _, call := range [][]string{
		inBlock("SET alice 1", "INCR bob"),
		inBlock("SET alice 1", "INCR bob", "RPOPLPUSH jobs taken"),
		{"EVAL redis.call('incr',KEYS[1])return(redis.call('incr',KEYS[2])) 2 alice bob"},
		{"EVAL " + count + "return(redis.call('get',KEYS[2])) 2 alice bob"},
		{"EVAL " + count + "return(redis.call('rpoplpush','jobs','taken')) 2 alice bob"},
		{"EVAL " + count + "return(redis.call('spop','deck')) 2 alice bob"},
	} {
		u.script("FLUSHALL => +OK", "SET bob 0 => +OK")
		var numbers string
		for i := range crowdSize * crowdRounds {
			numbers += fmt.Sprint(" ", i)
		}
		u.last("RPUSH jobs"+numbers, "SADD deck"+numbers)
		u.expectDistinct(call)
		u.script(fmt.Sprintf(`GET bob => "%d"`, crowdSize*crowdRounds))
	}
	u.expectDistinct(inBlock("SET alice 1", "SET bob 1", "VERSION bob"))
}

func (u *user) expectDistinct(call []string) {
	seen := map[string]bool{}
	u.asCrowd(func(int) []string { return call }, func(_ int, reply resp.Value) {
		if reply.Kind == resp.Error || seen[reply.String()] {
			u.t.Fatalf("%q: got the error or repeated reply %s", call, reply)
		}
		seen[reply.String()] = true
	})
}

func testCrowdKeepsErrorsApart(t *testing.T, u *user) {
	u.script("RPUSH {bob}list 1 => :1")
	blocks := [][]string{inBlock("INCR alice", "INCR bob"), inBlock("INCR alice", "INCR bob", "SORT {bob}list BY {bob}*")}
	u.asCrowd(func(member int) []string { return blocks[member%2] }, func(member int, reply resp.Value) {
		if isRefused := member%2 == 1; (reply.Kind == resp.Error) != isRefused {
			t.Fatalf("%q: got %s", blocks[member%2], reply)
		}
	})
	u.script(fmt.Sprintf(`MGET alice bob => *["%d" "%[1]d"]`, crowdSize*crowdRounds/2))
}

func testCrowdOutgrowsOneVote(u *user) {
	const size = twophase.MaxVoteBytes / 8
	u.script("FLUSHALL => +OK", fmt.Sprintf("SETRANGE {bob}large %d x => :%d", size-1, size))
	seen := map[int64]bool{}
	u.asCrowd(func(int) []string { return inBlock("INCR alice", "INCR bob", "GET {bob}large") }, func(_ int, reply resp.Value) {
		if got := reply.Elements; len(got) != 3 || got[0].Int != got[1].Int || seen[got[0].Int] || len(got[2].Bytes) != size {
			u.t.Fatalf("got %.200s", reply)
		}
		seen[reply.Elements[0].Int] = true
	})
	u.script(fmt.Sprintf(`MGET alice bob => *["%d" "%[1]d"]`, crowdSize*crowdRounds))
}
