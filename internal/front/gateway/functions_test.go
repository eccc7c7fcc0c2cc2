package gateway

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// ask sends one command whose arguments may have spaces.
func (u *user) ask(args ...string) string {
	u.t.Helper()
	if _, err := u.socket.Write(resp.AppendCommand(nil, args...)); err != nil {
		u.t.Fatal(err)
	}
	raw, err := u.replies.ReadRaw()
	if err != nil {
		u.t.Fatal(err)
	}
	return string(raw)
}

// deploy loads a library whose functions show its version.
func (u *user) deploy(version int) {
	u.t.Helper()
	code := fmt.Sprintf(`#!lua name=game
		local version = %d
		redis.register_function('add', function(keys) for i = 2, #keys do redis.call('INCR', keys[i]) end return redis.call('INCRBY', keys[1], version) end)
		redis.register_function('undeclared', function(_, args) return redis.call('INCRBY', args[1], version) end)
		redis.register_function{function_name = 'version', callback = function() return version end, flags = {'no-writes'}}`, version)
	if reply := u.ask("FUNCTION", "LOAD", "REPLACE", code); reply != "$4\r\ngame\r\n" {
		u.t.Fatal(reply)
	}
}

func TestFunctionsMatchValkey(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	ours, theirs := connect(t, start(t, Config{Cluster: driver.Options{Seeds: cluster.Seeds()}})), newUser(t, testcluster.Valkey(t))
	const head, load = "#!lua name=lib\n", "FUNCTION|LOAD|REPLACE|#!lua name=lib\n"
	lines := []string{
		"FUNCTION|LIST", "FCALL|f|0", "FCALL|no such|1|k", "FUNCTION|DELETE|lib", "FUNCTION|KILL", "FUNCTION|nope", "FUNCTION|FLUSH|now", "FUNCTION|DELETE",
		"FUNCTION|LOAD|return 1", "FUNCTION|LOAD|#!lua", "FUNCTION|LOAD|#!lua\n", "FUNCTION|LOAD|#!js name=a\n", "FUNCTION|LOAD|#!lua name=a-b\n",
		"FUNCTION|LOAD|#!lua name=a name=b\n", "FUNCTION|LOAD|#!lua a=b\n", "FUNCTION|LOAD|AGAIN|" + head, load + "return 1",
		"FUNCTION|LOAD|" + head + "redis.register_function('f', function(keys, args) return {keys, args, redis.call('INCR', keys[1])} end)",
		"FUNCTION|LOAD|" + head + "redis.register_function('g', function() end)",
		"FUNCTION|LOAD|#!lua name=other\nredis.register_function('f', function() end)",
		"FCALL|f|1|k|a|b", "FCALL|F|2|k|j", "FCALL_RO|f|1|k", "FUNCTION|STATS", "FUNCTION|LIST|WITHCODE",
		"MULTI", "FCALL|f|1|k", "FCALL|missing|1|k", "FCALL|f|1|j", "EXEC",
		load + "server.register_function{function_name='r', description='reads', flags={'allow-stale', 'no-writes'}, callback=function(k, a) return redis.call(a[1], k[1]) end}",
		"FCALL|f|1|k", "FCALL_RO|r|1|k|GET", "FCALL|r|1|k|INCR", "FCALL|r|1|k|LLEN", "FUNCTION|LIST|LIBRARYNAME|L*", "FUNCTION|LIST|LIBRARYNAME|x*",
		"FUNCTION|LIST|LIBRARYNAME", "FUNCTION|LIST|what", "FUNCTION|RESTORE|x|how", "SCRIPT|FLUSH", "FLUSHALL", "FCALL|r|1|k|GET",
		load + "redis.register_function('f', function() return KEYS end)", "FCALL|f|0",
		load + "redis.register_function('f', function() error('oops') end)", "FCALL|f|0",
		load + "redis.register_function('f', function() x = 1 end)", "FCALL|f|0",
	}
	for _, arguments := range []string{
		"()", "(1, 2, 3)", "('f')", "({}, function() end)", "('f', 1)", "('a b', function() end)", "{}", "{function_name='f'}", "{function_name={}}", "{callback=1}",
		"{description={}}", "{other=1}", "{flags=1}", "{flags={'fast'}}", "('f', function() end) redis.register_function('f', function() end)",
	} {
		lines = append(lines, load+"redis.register_function"+arguments)
	}
	for _, protocol := range []string{"2", "3"} {
		ours.ask("HELLO", protocol)
		theirs.ask("HELLO", protocol)
		for _, line := range append(lines, "FUNCTION|DELETE|lib", "FUNCTION|FLUSH|SYNC", "FLUSHALL") {
			args := strings.Split(line, "|")
			got, want := ours.ask(args...), theirs.ask(args...)
			if len(args) > 1 { // Valkey also names the function that failed
				want = strings.Replace(want, "script: "+args[1]+", on", "script: on", 1)
			}
			if got != want {
				t.Errorf("%q\n got %q\nwant %q", line, got, want)
			}
		}
	}
}

func TestNoLaterCallRunsAReplacedLibrary(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Env: []string{testcluster.SteadyPrimaries}})
	gateway := start(t, Config{Cluster: driver.Options{Seeds: cluster.Seeds()}})
	u, node, deployer := connect(t, gateway), connect(t, cluster.Primary("k").Addr), connect(t, cluster.Nodes[0].Addr)
	for version := 1; version <= 20; version++ {
		deployer.deploy(version)
		want := fmt.Sprint(" => :", version)
		node.script("FCALL_RO version 1 k"+want, "FCALL version 0"+want, "DEL k => :...", "FCALL undeclared 0 k"+want)
		u.script("DEL a k => :...", "FCALL add 2 a b"+want, "FCALL undeclared 0 k"+want, "FCALL_RO version 0"+want)
	}
	for i, caller := range []*user{u, node} {
		caller.script("SET k 0 => +OK", "MULTI => +OK", "FCALL add 1 k => +QUEUED")
		deployer.deploy(100 + i)
		caller.script("EXEC => -TRYAGAIN a library has changed...")
		caller.script("MULTI => +OK", "FCALL add 1 k => +QUEUED", fmt.Sprintf("EXEC => *[:%d]", 100+i))
	}
	u.script("FCALL version 0 => :101", "FUNCTION DELETE game => +OK", "FCALL version 0 => -ERR Function not found")
	node.script("FCALL version 1 k => -ERR Function not found")
}

func TestRetryOfAFunctionOutlastsItsLibrary(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Env: []string{testcluster.SteadyPrimaries}})
	u, node := connect(t, start(t, Config{Cluster: driver.Options{Seeds: cluster.Seeds()}})), connect(t, cluster.Primary("k").Addr)
	retry := func() {
		t.Helper()
		u.script("ONCE keep-600-a FCALL add 1 k => :5", "ONCE keep-600-b FCALL add 2 a b => :5", "MULTI => +OK", "ONCE keep-600-c FCALL add 1 k => +QUEUED", "EXEC => *[:10]")
		u.script("MULTI => +OK", "ONCE keep-600-d INCR {j}1 => +QUEUED", "FCALL undeclared 0 {j}2 => +QUEUED", "EXEC => *[:1 :5]")
		node.script("ONCE keep-600-a FCALL ADD 1 k => :5", "INCRBY k 0 => :10")
	}
	u.deploy(5)
	retry()
	u.deploy(7)
	retry()
	u.script("ONCE keep-600-a FCALL version 1 k => -IDREUSED...")
	dump := u.last("FUNCTION DUMP").Text()
	u.script("FUNCTION FLUSH => +OK")
	retry()
	if reply := u.ask("FUNCTION", "RESTORE", dump) + u.ask("FUNCTION", "RESTORE", dump); reply != "+OK\r\n-ERR Library 'game' already exists\r\n" {
		t.Error(reply)
	}
	u.script("FCALL version 0 => :7")
}

// The replies are those of Valkey nodes, which each have their own libraries.
func TestChangeOfALibraryMayBeSentToEveryNode(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	var nodes []*user
	for _, node := range cluster.Nodes {
		nodes = append(nodes, connect(t, node.Addr))
	}
	expect := func(at []*user, want string, args ...string) {
		t.Helper()
		for i, node := range at {
			if got := node.ask(append([]string{"FUNCTION"}, args...)...); got != want {
				t.Fatalf("%s at node %d: got %q, want %q", args[0], i, got, want)
			}
		}
	}
	const code = "#!lua name=lib\nredis.register_function('f', function() end)"
	const ok, loaded, exists, missing = "+OK\r\n", "$3\r\nlib\r\n", "-ERR Library 'lib' already exists\r\n", "-ERR Library not found\r\n"
	expect(nodes, missing, "DELETE", "lib")
	expect(nodes, loaded, "LOAD", code)
	expect(nodes, exists, "LOAD", code)
	dump := nodes[0].last("FUNCTION DUMP").Text()
	expect(nodes, ok, "DELETE", "lib")
	expect(nodes, missing, "DELETE", "lib")
	expect(nodes[:2], ok, "RESTORE", dump)
	expect(nodes, exists, "LOAD", code+" -- other code")
}

func TestLibrariesOutlastRestartsAndConcurrentLoads(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	var loaders []*user
	for i := range 12 {
		loaders = append(loaders, connect(t, cluster.Nodes[i%len(cluster.Nodes)].Addr))
	}
	for i, loader := range loaders {
		code := fmt.Sprintf("#!lua name=l%[1]d\nredis.register_function('f%[1]d', function() return %[1]d end)", i)
		if _, err := loader.socket.Write(resp.AppendCommand(nil, "FUNCTION", "LOAD", code)); err != nil {
			t.Fatal(err)
		}
	}
	for i, loader := range loaders {
		if reply := loader.read(); reply.Text() != fmt.Sprint("l", i) {
			t.Fatal(reply)
		}
	}
	for _, node := range cluster.Nodes {
		node.Kill()
	}
	for _, node := range cluster.Nodes {
		node.Launch()
	}
	u := connect(t, start(t, Config{Cluster: driver.Options{Seeds: cluster.Seeds()}}))
	for i := range loaders {
		testcluster.Eventually(t, func() error {
			if reply := u.ask("FCALL", fmt.Sprint("f", i), "1", "k"); reply != fmt.Sprintf(":%d\r\n", i) {
				return fmt.Errorf("f%d gave %q", i, reply)
			}
			return nil
		})
	}
}

func TestFunctionsFollowTheirCallersPermissions(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Env: []string{testcluster.SteadyPrimaries}})
	gateway := start(t, Config{Cluster: driver.Options{Seeds: cluster.Seeds()}})
	admin := connect(t, gateway)
	admin.deploy(1)
	admin.script("ACL SETUSER player on >secret ~k +fcall +incrby +multi +exec +function|list => +OK")
	for _, address := range []string{gateway, cluster.Primary("k").Addr} {
		admin.script("DEL k => :...")
		connect(t, address).script("AUTH player secret => +OK", "FCALL add 1 k => :1", "FCALL undeclared 0 k => :2", "FUNCTION LIST LIBRARYNAME x => *[]",
			"FCALL add 2 k k => -ERR ACL failure...", "FCALL add 1 j => -NOPERM...", "FCALL_RO version 0 => -NOPERM...", "EVAL return(1) 0 => -NOPERM...",
			"FUNCTION FLUSH => -NOPERM...")
	}
	player := connect(t, gateway)
	player.script("AUTH player secret => +OK", "MULTI => +OK", "FCALL add 1 k => +QUEUED")
	admin.script("ACL SETUSER player >rotated => +OK")
	player.script("EXEC => *[:3]", "MULTI => +OK", "FCALL add 1 k => +QUEUED")
	admin.script("ACL SETUSER player -fcall +eval => +OK")
	player.script("EXEC => -EXECABORT...")
	admin.script("ACL SETUSER player +fcall|add => +OK")
	player.script("MULTI => +OK", "FCALL add 1 k => +QUEUED")
	admin.script("ACL SETUSER player -fcall => +OK")
	player.script("EXEC => -EXECABORT...")
}

func TestEmptyPayloadRestoresNothing(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Env: []string{testcluster.SteadyPrimaries}})
	u := connect(t, cluster.Primary("k").Addr)
	dumpOfNone := u.last("FUNCTION DUMP").Text()
	u.deploy(1)
	if reply := u.ask("FUNCTION", "RESTORE", "", "FLUSH"); !strings.HasPrefix(reply, "-ERR payload") {
		t.Errorf("an empty payload gave %q", reply)
	}
	u.script("FCALL version 1 k => :1")
	if reply := u.ask("FUNCTION", "RESTORE", dumpOfNone, "FLUSH"); reply != "+OK\r\n" {
		t.Errorf("the dump of no libraries gave %q", reply)
	}
	u.script("FCALL version 1 k => -ERR Function not found")
}

func TestPausedKeeperOfTheLibrariesReadsNoOldCode(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	keeper := cluster.Primary(string(command.CatalogKey()))
	u, late := connect(t, start(t, Config{Cluster: driver.Options{Seeds: cluster.Seeds()}})), connect(t, keeper.Addr)
	u.deploy(1)
	late.script("FCALL_RO version 0 => :1")
	keeper.Pause()
	testcluster.Eventually(t, func() error {
		if reply := u.ask("FUNCTION", "FLUSH"); reply != "+OK\r\n" {
			return errors.New(reply)
		}
		return nil
	})
	late.send("FUNCTION LIST") // which reads the libraries as FCALL does, but can't get MOVED
	keeper.Resume()
	testcluster.Eventually(t, func() error {
		reply := late.read()
		if reply.Kind == resp.Error {
			late.send("FUNCTION LIST")
			return errors.New(reply.Text())
		} else if reply.String() != "*[]" {
			t.Fatalf("the node still has %s", reply)
		}
		return nil
	})
}
