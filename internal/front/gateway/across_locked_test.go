package gateway

import (
	"fmt"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/proto/resp"
)

// These are parts of TestAcrossSlots, for what must not change when a share runs under a lock.

func testRandomPicksHoldInLaterRounds(_ *testing.T, u *user) {
	for card := range 100 {
		u.script(fmt.Sprintf("SADD deck %d => :1", card))
	}
	deal := strings.Repeat("redis.call('sadd',KEYS[2],redis.call('spop',KEYS[1]))", 10)
	u.last("EVAL " + deal + " 2 deck hand")
	u.script("SCARD deck => :90", "SCARD hand => :10", "SINTERCARD 2 deck hand => :0")
}

func testShareThatOnlyPublishes(t *testing.T, u *user) {
	listener := connect(t, u.socket.RemoteAddr().String())
	listener.last("SUBSCRIBE news")
	for i, call := range [][]string{
		inBlock("MGET alice bob", "PUBLISH news 0"),
		{"EVAL redis.call('incr',KEYS[2])redis.call('publish','news',1)redis.call('get',KEYS[1]) 2 alice bob"},
		{"PUBLISH news 2"},
	} {
		u.last(call...)
		if got, want := listener.read().String(), fmt.Sprintf(`*["message" "news" "%d"]`, i); got != want {
			t.Fatalf("%q: got %s, want %s", call, got, want)
		}
	}
}

// Blocks that name two keys in both orders lock their pivots in turn.
func testContendedPivotKeepsItsRights(t *testing.T, u *user) {
	const rounds, pairs = 20, 4
	const script = "EVAL return(redis.call('incr','{'..KEYS[1]..'}undeclared')) 1 "
	u.script("RPUSH {alice}list 1 => :1")
	blocks := [][]string{
		inBlock("INCR alice", script+"alice", "INCR bob"), inBlock("INCR bob", script+"bob", "INCR alice"),
		inBlock("INCR alice", "SORT {alice}list BY {alice}*", "INCR bob"),
	}
	users := make([]*user, pairs*len(blocks))
	for i := range users {
		users[i] = connect(t, u.socket.RemoteAddr().String())
	}
	for range rounds {
		for i, other := range users {
			other.send(blocks[i%len(blocks)]...)
		}
		for i, other := range users {
			for range blocks[i%len(blocks)] {
				if reply := other.read(); reply.Kind == resp.Error {
					t.Fatal(reply)
				}
			}
		}
	}
	u.script(fmt.Sprintf(`GET {alice}undeclared => "%d"`, rounds*pairs))
}

func testScriptSeesOnlyFinalVersions(t *testing.T, u *user) {
	const write = "EVAL redis.call('incr',KEYS[2])"
	u.script("MSET alice 1 bob 1 => +OK",
		write+"redis.pcall('version',KEYS[2])redis.call('get','{bob}2') 2 alice bob => -CROSSSLOT a script whose keys span slots can't read...",
		`GET bob => "1"`)
	got := fmt.Sprint(u.last(write + "return(redis.call('version',KEYS[1])) 2 alice bob"))
	if want := fmt.Sprint(u.last("VERSION alice")); got != want {
		t.Errorf("an unchanged key's version: got %s, want %s", got, want)
	}
	got = fmt.Sprint(u.last(inBlock(write+"return(1) 2 alice bob", "VERSION bob")...))
	if want := fmt.Sprintf("*[:1 %v]", u.last("VERSION bob")); got != want {
		t.Errorf("the version after the script: got %s, want %s", got, want)
	}
}

// A share without a script may follow a pattern only if it is not locked.
func testScriptLeavesThePivotUnlocked(t *testing.T, u *user) {
	u.script("RPUSH {carol}list 1 => :1")
	got := u.last(inBlock("SORT {carol}list BY {carol}*", "EVAL return(#redis.call('time')) 2 alice bob")...)
	if want := `*[*["1"] :2]`; got.String() != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

// A script within one slot runs again for each vote and for the commit, and must do the same every time.
func testScriptInAShareSeesOnlyFinalVersions(t *testing.T, u *user) {
	const storeToken = "EVAL redis.call('set',KEYS[1],redis.call('watchtoken',KEYS[1])[1]) 1 "
	const storeVersion = "EVAL redis.call('set',KEYS[1],redis.call('version',KEYS[1])) 1 "
	for _, block := range [][]string{
		{"DEL bob", storeToken + "bob", "GET bob"},
		{"DEL bob", storeToken + "bob", "COPY bob carol", "GET carol"},
		{"SET bob 1", storeVersion + "bob", "GET bob"},
		{storeVersion + "bob", "COPY bob carol REPLACE", "GET carol"},
	} {
		replies := u.last(inBlock(append([]string{"INCR alice"}, block...)...)...)
		stored := u.last("GET bob").String()
		if !strings.HasSuffix(replies.String(), " "+stored+"]") {
			t.Errorf("%q replied %s, but stored %s", block, replies, stored)
		}
	}
	for _, script := range []string{storeToken, storeVersion} {
		reply := u.last(inBlock("INCR alice", "SET dave 1", script+"dave", "COPY dave erin")...)
		if !strings.HasPrefix(reply.String(), "-CROSSSLOT") {
			t.Errorf("%s: got %s for a version that a later round changes", script, reply)
		}
	}
	u.script(`GET alice => "4"`, "EXISTS dave erin => :0")
}

func testCureOfAShareThatIsAlwaysLocked(t *testing.T, u *user) {
	const reorder, split = "put a command on that slot first", "commands of one slot each"
	manyKeys := []string{"DEL"}
	for i := range 5000 {
		manyKeys = append(manyKeys, fmt.Sprint("{alice}", i))
	}
	u.script("RPUSH {alice}list 1 => :1")
	for _, refused := range []string{"SET alice " + strings.Repeat("y", 5<<20), strings.Join(manyKeys, " "), "SORT {alice}list BY {alice}*"} {
		for _, c := range []struct {
			block []string
			cure  string
		}{
			{inBlock("INCR bob", refused), reorder},
			{inBlock(refused, "MSET alice 1 bob 1"), split},
			{inBlock("INCR bob", refused, "RPOPLPUSH carol dave", "MSET alice 1 bob 1"), split},
		} {
			if got := u.last(c.block...).String(); !strings.Contains(got, c.cure) {
				t.Errorf("%.30q: got %.300s, want the cure %q", c.block, got, c.cure)
			}
		}
	}
	u.script("DBSIZE => :1")
}

func testScriptInAShareUsesUndeclaredKeys(t *testing.T, u *user) {
	const enqueue = "EVAL redis.call('set',KEYS[1]..redis.call('incr',KEYS[1]),'job')return(redis.call('rpush',KEYS[1]..'list',1)) 1 "
	for i, last := range []string{"EXISTS {b}1", "COPY {b}list copy"} {
		got := u.last(inBlock(enqueue+"{a}", enqueue+"{b}", last)...).String()
		if want := fmt.Sprintf("*[:%d :%[1]d :1]", i+1); got != want {
			t.Errorf("with %s: got %s, want %s", last, got, want)
		}
	}
	u.script("EXISTS {a}1 {a}2 {b}1 {b}2 => :4", "LLEN copy => :2")
}
