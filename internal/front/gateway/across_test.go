package gateway

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// In these, @ stands for a key, # for a small number and ? for an end of a list.
var (
	withinASlot = []string{
		"SET @ #", "INCR @", "RPUSH @ # #", "SADD @ # #", "ZADD @ #.5 # -inf #", "HSET @ # #", "DEL @", "DEL @", "LPOP @", "GET @",
		"PEXPIREAT @ 9999999999999#", "FREEZE @", "THAW @", "THAW @", "THAW @",
	}
	acrossSlots = []string{
		"MSET @ # @ #", "MSET @ # @ # @", "MGET @ @ @", "DEL @ @", "UNLINK @ @ @", "EXISTS @ @ @", "TOUCH @ @",
		"MSETNX @ # @ #", "MSETEX 2 @ # @ # XX", "MSETEX 2 @ # @ # NX PXAT 9999999999999#",
		"RENAME @ @", "RENAMENX @ @", "COPY @ @", "COPY @ @ REPLACE", "COPY @ @ NOW",
		"LMOVE @ @ ? ?", "LMOVE @ @ UP ?", "RPOPLPUSH @ @", "SMOVE @ @ #", "LMPOP 3 @ @ @ ? COUNT 2", "ZMPOP 2 @ @ MAX",
		"SUNION @ @ @", "SINTER @ @", "SDIFF @ @", "SINTERCARD 2 @ @", "SUNIONSTORE @ @ @", "SINTERSTORE @ @ @", "SDIFFSTORE @ @ @",
		"ZUNION 2 @ @ WITHSCORES", "ZINTER 2 @ @", "ZDIFF 2 @ @", "ZINTERCARD 2 @ @", "ZUNIONSTORE @ 2 @ @ WEIGHTS # #",
		"ZINTERSTORE @ 2 @ @ AGGREGATE MAX", "ZDIFFSTORE @ 2 @ @", "ZRANGESTORE @ @ 0 #", "LCS @ @",
		"EVAL return{redis.call('incr',KEYS[1]),redis.pcall('rpoplpush',KEYS[2],KEYS[3]),redis.call('set',KEYS[3],redis.call('get',KEYS[1]))} 3 @ @ @",
	}
	placeholder = regexp.MustCompile(`[@#?]`)
)

const keysInTrial = 5

// randomCommand gives each key the prefix @.
func randomCommand(random *rand.Rand, forms []string) string {
	return placeholder.ReplaceAllStringFunc(forms[random.IntN(len(forms))], func(mark string) string {
		switch mark {
		case "@":
			return fmt.Sprint("@", random.IntN(keysInTrial))
		case "#":
			return fmt.Sprint(random.IntN(4))
		}
		return []string{"LEFT", "RIGHT"}[random.IntN(2)]
	})
}

// randomCall returns a block, or one command that is atomic by itself.
func randomCall(random *rand.Rand) []string {
	if random.IntN(3) == 0 {
		return []string{"STRICT " + randomCommand(random, acrossSlots)}
	}
	block := []string{"MULTI"}
	for range 1 + random.IntN(5) {
		wrappers := []string{"STRICT ", "IFVERSION 0 ", "PING", 15: ""}
		line := wrappers[random.IntN(len(wrappers))]
		if line != "PING" {
			line += randomCommand(random, [][]string{withinASlot, withinASlot, acrossSlots}[random.IntN(3)])
		}
		block = append(block, line)
	}
	return append(block, "EXEC")
}

// unordered sorts the sets in a reply.
func unordered(value resp.Value) resp.Value {
	for i, element := range value.Elements {
		value.Elements[i] = unordered(element)
	}
	if value.Kind == resp.Set {
		slices.SortFunc(value.Elements, func(a, b resp.Value) int { return strings.Compare(a.String(), b.String()) })
	}
	return value
}

// last sends commands as one pipeline, and returns the last reply.
func (u *user) last(commands ...string) (reply resp.Value) {
	u.t.Helper()
	u.send(commands...)
	for range commands {
		reply = u.read()
	}
	return reply
}

func inBlock(commands ...string) []string {
	return slices.Concat([]string{"MULTI"}, commands, []string{"EXEC"})
}

func TestAcrossSlots(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	address := start(t, Config{Cluster: driver.Options{Seeds: cluster.Seeds(), Timeout: testcluster.Patience}})
	for name, test := range map[string]func(*testing.T, *user){
		"hashing changes no outcome": testHashingChangesNoOutcome,
		"request IDs":                testRequestIDsAcrossSlots,
		"order":                      testOrderAroundBlocks,
		"scripts":                    testScriptsAcrossSlots,
		"endless rounds": func(t *testing.T, u *user) {
			testScriptOfEndlessRounds(t, u, connect(t, startWithDefaults(t, cluster)))
		},
		"limits":                 testLimitsAcrossSlots,
		"writes behind a limit":  testLimitAcrossSlotsHoldsBackLaterWrites,
		"cures":                  testCureOfAShareThatIsAlwaysLocked,
		"random picks":           testRandomPicksHoldInLaterRounds,
		"final versions":         testScriptSeesOnlyFinalVersions,
		"commands without a key": testScriptLeavesThePivotUnlocked,
		"versions in a share":    testScriptInAShareSeesOnlyFinalVersions,
		"undeclared keys":        testScriptInAShareUsesUndeclaredKeys,
		"publish":                testShareThatOnlyPublishes,
		"contended pivot":        testContendedPivotKeepsItsRights,
	} {
		t.Run(name, func(t *testing.T) {
			u := connect(t, address)
			u.script("FLUSHALL => +OK")
			test(t, u)
		})
	}
}

func testHashingChangesNoOutcome(t *testing.T, u *user) {
	var contents []string
	for key := range keysInTrial {
		for _, read := range []string{"GET %s", "LRANGE %s 0 -1", "SMEMBERS %s", "ZRANGE %s 0 -1 WITHSCORES", "HMGET %s 0 1 2 3", "PEXPIRETIME %s", "FROZEN %s"} {
			contents = append(contents, fmt.Sprintf(read, fmt.Sprint("@", key)))
		}
	}
	withPrefix := func(prefix string, commands []string) string {
		reply := u.last(strings.Split(strings.ReplaceAll(strings.Join(commands, ";"), "@", prefix), ";")...)
		return strings.ReplaceAll(unordered(reply).String(), prefix, "@")
	}
	u.script("HELLO 3 => %...")
	seed := rand.Uint64()
	random := rand.New(rand.NewPCG(seed, 0))
	for range 400 {
		call := randomCall(random)
		for _, commands := range [][]string{call, inBlock(contents...)} {
			if got, want := withPrefix("spread:", commands), withPrefix("{one}", commands); got != want {
				t.Fatalf("seed %d, at %q:\nacross slots %s\nin one slot  %s", seed, call, got, want)
			}
		}
	}
	if keys := u.last("KEYS tallow-scratch:*").Elements; len(keys) > 0 {
		t.Errorf("scratch keys remain: %v", keys)
	}
}

func testRequestIDsAcrossSlots(t *testing.T, u *user) {
	once := func(name string) string { return "ONCE " + client.NewRequestID(time.Now(), name) + " " }
	expect := func(want string, commands ...string) {
		t.Helper()
		if got := u.last(inBlock(commands...)...).String(); !strings.HasPrefix(got, want) {
			t.Errorf("%q: got %s, want %s", commands, got, want)
		}
	}
	match, frozen, move := once("match"), once("frozen"), once("move")
	expect("*[:1 :1]", match+"INCR a", "IFVERSION 0 INCR b")
	expect("*[:1 :1]", match+"INCR a", "IFVERSION 0 INCR b")
	u.script("WATCH c => +OK", "SET c 1 => +OK")
	expect("*[:1 :1]", match+"INCR a", "IFVERSION 0 INCR b")
	expect("-IDREUSED", match+"INCR a", "INCR b")
	expect("-IDREUSED", match+"INCR b", "INCR a")

	u.script("FREEZE b => :1")
	expect("-FROZEN", frozen+"INCR a", "STRICT INCR b")
	u.script("THAW b => :1")
	expect("-FROZEN", frozen+"INCR a", "STRICT INCR b")

	u.script(`MGET a b => *["1" "1"]`, "RPUSH from x y => :2", move+`RPOPLPUSH from to => "y"`, move+`RPOPLPUSH from to => "y"`,
		move+"RPOPLPUSH from other => -IDREUSED...", "LLEN from => :1", "LLEN to => :1", "LLEN other => :0")
}

// An empty comment stands for a space in these scripts.
func testScriptsAcrossSlots(t *testing.T, u *user) {
	const text = "if(redis.call('get',KEYS[1])-ARGV[1]<0)then--[[]]return(0);end;redis.call('decrby',KEYS[1],ARGV[1]);return(redis.call('incrby',KEYS[2],ARGV[1]))"
	digest, once := u.last("SCRIPT LOAD "+text).Bytes, "ONCE "+client.NewRequestID(time.Now(), "pay")+" "
	byDigest := fmt.Sprintf("EVALSHA %s 2 alice bob ", digest)
	u.script("SET alice 10 => +OK", byDigest+"4 => :4", once+"EVAL "+text+" 2 alice bob 4 => :8", once+byDigest+"4 => :8", byDigest+"4 => :0",
		"SCRIPT FLUSH => +OK", once+byDigest+"4 => :8", byDigest+"1 => -NOSCRIPT...",
		"EVAL redis.call('incr','undeclared');error('no') 2 alice bob => -ERR...", `GET undeclared => "1"`,
		"STRICT EVAL redis.call('incr',KEYS[2]);error('no') 2 alice bob => -ERR...",
		"EVAL_RO return(redis.call('incr',KEYS[2])) 2 alice bob => -ERR Write commands...",
		"EVAL redis.setresp(3);return{true} 2 alice bob => *[:1]",
		"EVAL redis.call('incr',KEYS[2]);repeat--[[]]until(false) 2 alice bob => -CROSSSLOT a script whose keys span slots may take...", "",
		`MGET alice bob => *["2" "8"]`,
	)
}

// Each round takes a commit, so the speed of the disks decides which of its two limits the script meets. A timeout must have run in full.
func testScriptOfEndlessRounds(t *testing.T, u, onDefaults *user) {
	u.script("MSET alice 2 bob 8 => +OK")
	versions := u.last(inBlock("VERSION alice", "VERSION bob")...).String()
	began := time.Now()
	got := onDefaults.last(endlessRounds).String()
	isRight := strings.HasPrefix(got, "-CROSSSLOT a script or block may take 256")
	for refusal, timeout := range map[string]time.Duration{
		"-CLUSTERDOWN no node served the request before its client might resend it":                          conn.DefaultPlainWriteTimeout,
		"-CLUSTERDOWN the block's partitions did not serve it, or other blocks kept its keys locked, for 4s": DefaultRequestTimeout,
	} {
		isRight = isRight || got == refusal && time.Since(began) >= timeout
	}
	if t.Logf("after %v it got %s, at the versions %s", time.Since(began), got, versions); !isRight {
		t.Error("that is neither of its limits")
	}
	if after := u.last(inBlock("VERSION alice", "VERSION bob")...).String(); after != versions {
		t.Errorf("the versions went from %s to %s", versions, after)
	}
	u.script(`MGET alice bob => *["2" "8"]`, "DBSIZE => :2", "INCR alice => :3", "INCR bob => :9")
}

const endlessRounds = "EVAL repeat--[[]]pcall(redis.call,'incr',KEYS[2])until(false) 2 alice bob"

// TestAcrossSlots runs this script on default settings, where its time may end first.
func TestLimitOfRoundsHoldsUnderALongTimeout(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	connect(t, cluster.AddGateway("--request-timeout", "90s").Addr).script("MSET alice 2 bob 8 => +OK",
		endlessRounds+" => -CROSSSLOT a script or block may take 256...", "", `MGET alice bob => *["2" "8"]`)
}

func testOrderAroundBlocks(_ *testing.T, u *user) {
	var lines []string
	for i := range 50 {
		lines = append(lines, fmt.Sprintf("INCR b => :%d", 2*i+1), "MULTI => +OK", "INCR a => +QUEUED", "INCR b => +QUEUED", fmt.Sprintf("SET new%d x => +QUEUED", i),
			fmt.Sprintf("EXEC => *[:%d :%d +OK]", i+1, 2*i+2), fmt.Sprintf(`GET b => "%d"`, 2*i+2), fmt.Sprintf("DBSIZE => :%d", i+3))
	}
	u.script(lines...)
}

func testLimitsAcrossSlots(t *testing.T, u *user) {
	var sets, members []string
	for i := range 2000 {
		sets = append(sets, fmt.Sprintf("SET key%d x", i))
	}
	for i := range 50_001 {
		members = append(members, fmt.Sprint(i))
	}
	if got := u.last(inBlock(sets...)...).String(); !strings.Contains(got, "1024 slots at most") {
		t.Errorf("too many slots: got %.200s", got)
	}
	u.script("DBSIZE => :0")
	if got := u.last(inBlock(sets[:1000]...)...); len(got.Elements) != 1000 {
		t.Errorf("a wide block: got %.200s", got)
	}
	if got := u.last(inBlock(slices.Repeat([]string{"MGET key1 key2"}, 2000)...)...); len(got.Elements) != 2000 {
		t.Errorf("many split commands: got %.200s", got)
	}
	u.script("DBSIZE => :1000", "SADD large "+strings.Join(members, " ")+" => :50001", "SADD small 7 x => :2",
		"RENAME large other => -CROSSSLOT a command may take 50000 elements...", "SINTER small large => -CROSSSLOT a command may take...", "",
		`SINTER large small => *["7"]`, "SMOVE large small 8 => :1", "SCARD large => :50000")
	if got := u.last(inBlock("SET key1 y", "SET key2 "+strings.Repeat("y", 5<<20))...).String(); !strings.Contains(got, "put a command on that slot first") {
		t.Errorf("a large share: got %.200s", got)
	}
	u.script(`MGET key1 key2 => *["x" "x"]`)
}
