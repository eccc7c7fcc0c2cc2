package engine_test

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/script"
)

func init() {
	// Comments stand for spaces in these.
	eachKey := func(command string) string {
		return strings.ReplaceAll("for _,key in ipairs(KEYS) do redis.call('"+command+"',key) end", " ", "--[[]]") + " SIZE KEYS"
	}
	const anyDigest = "0000000000000000000000000000000000000000"
	addCostliest(map[string]string{
		"eval":        eachKey("incr") + " | return(ARGV) 1 {t}text NAMES | return(cjson.encode(redis.call('hgetall',KEYS[1]))) 1 {t}hash",
		"eval_ro":     eachKey("get") + " | return(redis.call('smembers',KEYS[1])) 1 {t}set",
		"evalsha":     anyDigest + " SIZE KEYS",
		"evalsha_ro":  anyDigest + " SIZE KEYS",
		"shelve":      "{t}text CLEAR",
		"fcall":       "f SIZE KEYS",
		"fcall_ro":    "f SIZE KEYS",
		"catalog":     "{t}text " + anyDigest,
		"swapcatalog": "scripts:0 CATALOG",
		"shelved":     "{t}text " + anyDigest,
	})
}

func (n *node) expectOf(want string, args ...string) {
	n.t.Helper()
	if got := n.call(args...).String(); !strings.HasPrefix(got, want) {
		n.t.Errorf("%.200q\n got %.200s\nwant %s", args, got, want)
	}
}

// Each script stores a digest of all that it has seen, so the replicas' digests differ if any reply does.
func TestReplicasAgreeOnScripts(t *testing.T) {
	t.Parallel()
	const source = `redis.setresp(math.random(2,3)) local reply=redis.pcall(unpack(ARGV))
		redis.call('set','{t}seen',redis.sha1hex(cmsgpack.pack(reply,redis.call('get','{t}seen'),redis.call('time'),math.random(),os.clock(),tostring({}))))
		return reply`
	checkReplicasAgree(t, func(args []string) []string { return append([]string{"eval", source, "1", "{t}"}, args...) })
}

func TestReplicasChargeScriptsAlike(t *testing.T) {
	t.Parallel()
	primary, backup := newNode(t, engine.Options{}), newNode(t, engine.Options{Packing: values.Packing{Elements: 2}})
	g := newGenerator(*seedFlag, 120, func(*command.Spec) bool { return true })
	calls := callMaker{g: g, node: primary, wrap: func(args []string) []string {
		return append([]string{"eval", "return redis.call(unpack(ARGV))", "1", "{t}"}, args...)
	}}
	for range *stepsFlag {
		entry := primary.nextEntry(calls.next())
		primary.apply(entry, new(call.Reply))
		backup.apply(entry, nil)
		if a, b := primary.engine.Stats().Charged, backup.engine.Stats().Charged; a != b {
			t.Fatalf("%.300q: the meters read %d and %d", calls.last, a, b)
		}
	}
}

func TestScriptsSeeRepliesAsInValkey(t *testing.T) {
	n, v := newNode(t, engine.Options{}), startValkey(t, resp.RESP3)
	for _, protocol := range []string{"2", "3"} {
		for _, args := range splitBlock(`del {t}s {t}h {t}e {t}z {t}l; set {t}s 1; get {t}s; get {t}none; incr {t}s; type {t}s; incrbyfloat {t}s 0.5; mget {t}s {t}none;
			hset {t}h a 1; hgetall {t}h; hrandfield {t}h 1 withvalues; sadd {t}e a; smembers {t}e; zadd {t}z 1.5 a 2 b; zscore {t}z a; zmscore {t}z a c;
			zrange {t}z 0 -1 withscores; zrank {t}z b withscore; zpopmin {t}z; zmpop 1 {t}z min; lpop {t}l 2; lrange {t}l 0 -1; lpush {t}s x; ping; select 0;
			sadd {t}e d c b e; sort {t}e by nosort`) {
			args = slices.Concat([]string{"eval", "redis.setresp(" + protocol + ") local r=redis.pcall(unpack(ARGV)) return {type(r)=='table' and r.err or cjson.encode(r),r}", "1", "{t}"}, args)
			if got, want := n.call(args...).String(), v.call(args...).String(); got != want {
				t.Errorf("%q\n got %s\nwant %s", args, got, want)
			}
		}
	}
}

func TestScriptsOwnErrorKeepsItsWritesAndALimitDoesNot(t *testing.T) {
	t.Parallel()
	n := newNode(t, engine.Options{})
	n.changeSettings(func(s *clustermap.Settings) { s.CallBytes = 8 << 20 })
	for i, c := range []struct{ ending, reply, count string }{
		{"error('mine')", "-ERR user_script:1: mine", `"1"`},
		{"return redis.error_reply('MOVED 1 elsewhere:1')", "-ERR the script failed with: MOVED", `"1"`},
		{"return {err='ERR max number of clients reached'}", "-ERR the script failed with: ERR max", `"1"`},
		{"return {err='TRYAGAIN'}", "-ERR the script failed with: TRYAGAIN", `"1"`},
		{"error({err='NOSCRIPT\\nforged'})", "-ERR the script failed with: NOSCRIPT", `"1"`},
		{"return redis.call('get','{other}key')", "-ERR Script attempted to access keys that do not hash", `"1"`},
		{"return redis.call('mget',KEYS[1],'{other}key')", "-ERR Script attempted to access keys that do not hash", `"1"`},
		{"return redis.call('flushall')", "-ERR This Valkey command is not allowed", `"1"`},
		{"return redis.call('eval','return 1',0)", "-ERR This Valkey command is not allowed", `"1"`},
		{"return redis.call('once','1-a','incr',KEYS[1])", "-ERR This Valkey command is not allowed", `"1"`},
		{"pcall(function() while true do end end)", "-OOM a script may run", "_"},
		{"pcall(string.rep,'x',1e8)", "-OOM one command or block may change and build", "_"},
		{"for i=1,1e6 do redis.pcall('set','{t}'..i,i) end", "-OOM one command or block may change and build", "_"},
	} {
		n.do("DEL {t}count")
		args := []string{"ONCE", fmt.Sprint(n.now, "-", i), "EVAL", "redis.call('incr',KEYS[1]) " + c.ending, "1", "{t}count"}
		n.expectOf(c.reply, args...)
		if c.count != "_" {
			n.expectOf(c.reply, args...)
		}
		n.expect("GET {t}count", c.count)
	}
	n.expect("DBSIZE", ":0")
	n.expectOf("-ERR Write commands are not allowed", "EVAL_RO", "return redis.call('incr',KEYS[1])", "1", "{t}count")
	n.expectOf("-ERR Script attempted to access a key, but declares none", "EVAL", "return redis.call('incr','{t}count')", "0")
}

// pack does what a node does to a command whose script it knows.
func pack(cmd *command.Command, source string) {
	cmd.SetScript(script.NewSource([]byte(source)).Packed, true)
}

func TestRetryOfAScriptMayTakeAnyForm(t *testing.T) {
	n := newNode(t, engine.Options{})
	source := "return redis.call('incrby',KEYS[1],ARGV[1]) --" + strings.Repeat("long", 100)
	digest, id := fmt.Sprintf("%s", command.DigestOf([]byte(source))), fmt.Sprint(n.now, "-a")
	n.expectOf("-NOSCRIPT", "ONCE", id, "EVALSHA", digest, "1", "{t}n", "5")
	n.expectOf(":5", "ONCE", id, "EVAL", source, "1", "{t}n", "5")
	n.expectOf(":5", "ONCE", id, "EVALSHA", strings.ToUpper(digest), "1", "{t}n", "5")
	cmd, err := parse([]string{"ONCE", id, "EVALSHA", digest, "1", "{t}n", "5"})
	n.check(err)
	pack(&cmd, source)
	if got := n.finish(n.submit(cmd.AppendPayload(nil), true)); got.Int != 5 {
		t.Errorf("the packed form got %v", got)
	}
	n.expectOf("-IDREUSED", "ONCE", id, "EVAL", source, "1", "{t}n", "6")
	n.expectOf("-IDREUSED", "ONCE", id, "EVAL", source+"!", "1", "{t}n", "5")
	// An entry without its script must not run from the cache, which another replica may lack.
	n.expectOf("-NOSCRIPT", "EVALSHA", digest, "1", "{t}n", "5")
	n.expect("GET {t}n", `"5"`)
}

func TestShelfKeepsLoadedScriptsWithinItsBounds(t *testing.T) {
	n, key := newNode(t, engine.Options{}), string(command.ShelfKey(0))
	next := func() *script.Source {
		var text []byte
		for len(text) < 30_000 || string(command.DigestOf(text).ShelfKey()) != key {
			text = append(text, rand.Text()...)
		}
		return script.NewSource(text)
	}
	has := func(n *node, s *script.Source) bool {
		return n.call("SHELVED", key, string(s.Digest[:])).Text() == string(s.Packed)
	}
	loaded, run := next(), next()
	n.expectOf(":1", "SHELVE", key, "CACHE", string(loaded.Packed))
	n.expectOf(":1", "SHELVE", key, "KEEP", string(loaded.Packed))
	n.expectOf(":0", "SHELVE", key, "CACHE", string(loaded.Packed))
	n.expectOf(":1", "SHELVE", key, "CACHE", string(run.Packed))
	n.expectOf("-ERR this is no packed script", "SHELVE", key, "KEEP", string(run.Digest[:])+string(loaded.Packed[len(run.Digest):]))
	for range 10 {
		n.expectOf(":1", "SHELVE", key, "CACHE", string(next().Packed))
	}
	count := 0
	for ; count < 100 && n.call("SHELVE", key, "KEEP", string(next().Packed)).Kind != resp.Error; count++ {
	}
	if count < 12 || count > 30 {
		t.Errorf("the shelf took %d scripts of 30 KB", count)
	}
	n.do("FLUSHALL")
	n.reopen()
	copied := newNode(t, engine.Options{})
	copied.installFrom(n)
	if !has(n, loaded) || !has(copied, loaded) || has(n, run) {
		t.Errorf("loaded: %v, in the copy: %v, only run long ago: %v", has(n, loaded), has(copied, loaded), has(n, run))
	}
	if n.call("SHELVE", key, "CLEAR"); has(n, loaded) {
		t.Error("the shelf was not cleared")
	}
}
