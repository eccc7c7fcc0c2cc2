package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// A visitor is a plain connection that sends inline commands.
type visitor struct {
	t       *testing.T
	socket  net.Conn
	replies *resp.Reader
}

// visit logs in, unless login is empty.
func visit(t *testing.T, process *testcluster.Process, login string) visitor {
	t.Helper()
	socket, err := net.Dial("tcp", process.Addr)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = socket.Close() })
	v := visitor{t, socket, resp.NewReader(socket)}
	if login != "" {
		v.want("AUTH "+login, "+OK")
	}
	return v
}

func (v visitor) send(line string) {
	_ = v.socket.SetDeadline(time.Now().Add(testcluster.Patience))
	_, _ = io.WriteString(v.socket, line+"\r\n") // the read tells
}

func (v visitor) read() string {
	reply, err := v.replies.ReadValue()
	if errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) {
		return "closed"
	} else if err != nil {
		return "failed: " + err.Error()
	}
	return reply.String()
}

func (v visitor) ask(line string) string {
	v.send(line)
	return v.read()
}

// want takes commands, each followed by a part of its reply.
func (v visitor) want(script ...string) {
	v.t.Helper()
	for step := range slices.Chunk(script, 2) {
		wantText(v.t, step[0], v.ask(step[0]), step[1])
	}
}

func (v visitor) await(line, want string) {
	v.t.Helper()
	testcluster.Eventually(v.t, func() error {
		if got := v.ask(line); !strings.Contains(got, want) {
			return fmt.Errorf("%s: %s", line, got)
		}
		return nil
	})
}

type usersCluster struct{ *testcluster.Cluster }

func startWithUsers(t *testing.T, env ...string) usersCluster {
	env = append(env, "TALLOW_PASSWORD="+testPassword, "TALLOW_CLUSTER_SECRET="+testSecret)
	return usersCluster{testcluster.Start(t, testcluster.Options{Gateway: true, Env: env})}
}

func (c usersCluster) setUser(t *testing.T, rules string) {
	t.Helper()
	visit(t, c.Nodes[0], testPassword).want("ACL SETUSER "+rules, "+OK")
}

func (c usersCluster) dialAs(t *testing.T, user string) *client.Client {
	store, err := client.Dial(t.Context(), client.Options{Seeds: c.Seeds(), User: user, Password: "pw", Timeout: testcluster.Patience})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = store.Close() })
	return store
}

func TestUsers(t *testing.T) {
	c := startWithUsers(t, testcluster.SteadyPrimaries)
	t.Run("changes", c.checkChangesHoldEverywhere)
	for name, check := range map[string]func(*testing.T, *testcluster.Process){
		"commands": c.checkCommandsOfUsers, "scripts": c.checkScriptsOfUsers, "open connections": c.checkOpenConnections,
		"resent blocks": c.checkAbortedBlockKeepsItsWatch,
	} {
		t.Run(name+" at a node", func(t *testing.T) { check(t, c.Primary("{k}")) })
		t.Run(name+" at the gateway", func(t *testing.T) { check(t, c.Gateway) })
	}
	t.Run("backups", c.checkUsersAtBackups)
	t.Run("across slots", c.checkUsersAcrossSlots)
	t.Run("Go client", c.checkUsersOfGoClient)
	t.Run("stored replies", c.checkOnlyWritersDropReplies)
	t.Run("listed rules", c.checkListedRulesRecreateUsers)
	t.Run("restricted gateway", c.checkGatewayThatMayNotReadUsers)
}

func (c usersCluster) checkChangesHoldEverywhere(t *testing.T) {
	servers := append(slices.Clone(c.Nodes), c.Gateway)
	var editors sync.WaitGroup
	for i, server := range servers {
		admin := visit(t, server, testPassword)
		editors.Go(func() {
			for j := range 3 {
				admin.want(fmt.Sprintf("ACL SETUSER shared on >pw-%d-%d +acl|whoami", i, j), "+OK")
			}
		})
	}
	editors.Wait()
	for _, server := range servers {
		for i := range 3 * len(servers) {
			visit(t, server, fmt.Sprintf("shared pw-%d-%d", i/3, i%3)).want("ACL WHOAMI", `"shared"`)
		}
	}
}

func (c usersCluster) checkCommandsOfUsers(t *testing.T, server *testcluster.Process) {
	const noKey, noSet = "-NOPERM No permissions to access a key", "-NOPERM User ann has no permissions to run the 'set' command"
	c.setUser(t, "ann reset on >pw %R~{k}r* ~{k}w* &news +@read +@transaction +@pubsub +incr +client|info")
	admin, once := visit(t, server, testPassword), fmt.Sprintf("ONCE %d-%d ", time.Now().UnixMilli(), server.PID())
	admin.want("MSET {k}r 7 {k}w 0 {k}x 9", "+OK", "ACL LOG RESET", "+OK")
	visit(t, server, "ann pw").want(
		"GET {k}r", `"7"`, "GET {k}x", noKey, "MGET {k}r elsewhere", noKey, "INCR {k}r", noKey, "INCR {k}w", ":1", "CLIENT INFO", "user=ann",
		"FLUSHALL", "-NOPERM", "ACL SETUSER ann +@all", "'acl|setuser'", "CLIENT LIST", "-NOPERM",
		"TALLOW PARTITION 0 FLUSHALL", "'flushall'", "TALLOW PARK POP 0 1 BLPOP {k}w 0", "'blpop'", "SHELVE {k}w CLEAR", "-NOPERM",
		"TALLOW PARK POP 0 0 XREAD STREAMS {k}x elsewhere 0 $", noKey, once+"EXISTS {k}x", noKey,
		once+"SET {k}w 5", noSet, "STRICT SET {k}w 5", noSet, "IFVERSION 1 INCR {k}x", noKey, once+"INCR {k}w", ":2",
		"SORT_RO {k}w GET {k}x*", "denied", "PUBLISH news m", ":0", "PUBLISH other m", "-NOPERM", "PSUBSCRIBE *", "-NOPERM",
		"MULTI", "+OK", "INCR {k}w", "+QUEUED", "SET {k}w 5", noSet, "EXEC", "-EXECABORT",
		"HELLO 2 AUTH ann wrong", "-WRONGPASS", "GET {k}w", `"2"`, "RESET", "+RESET", "GET {k}w", "-NOAUTH")
	admin.want("ACL LOG 2", `"reason" "command" "context" "multi" "object" "set" "username" "ann"`, "ACL LOG 1", `"reason" "auth"`,
		"ACL DRYRUN ann GET {k}x", "access the '{k}x' key", "ACL DRYRUN ann GET {k}r", "+OK", "INFO stats", "acl_access_denied_channel:")
}

func (c usersCluster) checkScriptsOfUsers(t *testing.T, server *testcluster.Process) {
	const run, failure = `EVAL "return redis.call(unpack(ARGV))" `, "ACL failure in script"
	c.setUser(t, "lua reset on >pw ~{k}w* +@scripting +@transaction +get +incr +publish")
	admin, lua := visit(t, server, testPassword), visit(t, server, "lua pw")
	once := fmt.Sprintf("ONCE %d-s%d ", time.Now().UnixMilli(), server.PID())
	admin.want("MSET {k}w 0 {k}x 9", "+OK", run+"1 {k}w GET {k}x", `"9"`)
	digest := strings.Trim(lua.ask(`SCRIPT LOAD "return redis.call(unpack(ARGV))"`), `"`)
	lua.want(
		once+run+"1 {k}w INCR {k}w", ":1", run+"0 GET {k}w", `"1"`, run+"1 {k}x GET {k}w", "-NOPERM",
		run+"1 {k}w GET {k}x", failure, run+"0 GET {k}x", failure, run+"0 PUBLISH news m", failure, "EVALSHA "+digest+" 1 {k}w DEL {k}w", failure,
		"EVALSHA_RO "+digest+" 1 {k}w GET {k}x", failure, `EVAL "return {redis.acl_check_cmd('get', '{k}w'), redis.acl_check_cmd('get', 'x')}" 1 {k}w`, "*[:1 _]",
		"MULTI", "+OK", run+"1 {k}w DEL {k}w", "+QUEUED", "EXEC", failure,
		"MULTI", "+OK", run+"1 {k}w INCR {k}w", "+QUEUED")
	c.setUser(t, "lua -incr")
	lua.want("EXEC", "-EXECABORT", once+run+"1 {k}w INCR {k}w", ":1", run+"1 {k}w INCR {k}w", failure)
	visit(t, c.Primary("{k}"), testPassword).want("ACL LOG 1", `"context" "lua" "object" "incr" "username" "lua"`)
	for _, backup := range c.Locate("{k}").Backups {
		visit(t, c.Node(backup), testPassword).want("READONLY", "+OK", "GET {k}w", `"1"`)
	}
}

func (c usersCluster) checkAbortedBlockKeepsItsWatch(t *testing.T, server *testcluster.Process) {
	const spend = `EVAL "return redis.call('DECRBY', KEYS[1], 100)" 1 {k}wallet`
	c.setUser(t, "shop reset on >pw ~{k}* +@all -eval")
	shop := visit(t, server, "shop pw")
	shop.want("WATCH {k}wallet", "+OK", "MULTI", "+OK", spend, "-NOPERM", "EXEC", "-EXECABORT", "MULTI", "+OK", "SET {k}wallet 0", "+QUEUED", "EXEC", "+OK")
	c.setUser(t, "shop +eval ~other")
	shop.want("MULTI", "+OK", spend, "+QUEUED", "EXEC", "_", "GET {k}wallet", `"0"`)
}

func (c usersCluster) checkOpenConnections(t *testing.T, server *testcluster.Process) {
	c.setUser(t, "bob reset on >pw ~{k}* &a &b +@all")
	admin := visit(t, server, testPassword)
	open := func() visitor { return visit(t, server, "bob pw") }
	idle, inBlock, losingWaiter, waiter, losingListener, listener := open(), open(), open(), open(), open(), open()
	inBlock.want("MULTI", "+OK", "RPUSH {k}lost x", "+QUEUED")
	losingListener.want("SUBSCRIBE a", "subscribe")
	listener.want("SUBSCRIBE b", "subscribe")
	losingWaiter.send("BLPOP {k}lost 0")
	waiter.send("BLPOP {k}kept 0")
	losingReader := open()
	losingReader.send("XREAD BLOCK 0 STREAMS {k}stream $")
	admin.await("INFO clients", "blocked_clients:3")

	c.setUser(t, "bob resetkeys ~{k}kept resetchannels &b resetpass off")
	admin.want("RPUSH {k}lost 1", ":1", "RPUSH {k}kept 2", ":1", "PUBLISH a m", ":", "PUBLISH b m", ":1")
	wantText(t, "the waiter that lost its key", losingWaiter.read(), "-NOPERM")
	wantText(t, "the reader that lost its stream", losingReader.read(), "-NOPERM")
	wantText(t, "the other", waiter.read(), `"2"`)
	wantText(t, "the subscriber that lost its channel", losingListener.read(), "closed")
	wantText(t, "the other", listener.read(), `"message"`)
	inBlock.want("EXEC", "NOPERM")
	idle.want("LLEN {k}lost", "-NOPERM", "LLEN {k}kept", ":0")
	visit(t, server, "").want("AUTH bob pw", "-WRONGPASS")

	waiter.send("BLPOP {k}kept 0")
	admin.await("INFO clients", "blocked_clients:1")
	idle.want("ACL DELUSER bob nobody", ":1")
	for _, v := range []visitor{idle, inBlock, waiter, listener} {
		wantText(t, "a deleted user's connection", v.read(), "closed")
	}
	admin.want("LPOP {k}lost", `"1"`)
}

func (c usersCluster) checkUsersAtBackups(t *testing.T) {
	c.setUser(t, "reader reset on >pw ~{k}r +@read +readonly")
	visit(t, c.Gateway, testPassword).want("MSET {k}r 7 {k}x 9", "+OK")
	visit(t, c.Node(c.Locate("{k}").Backups[0]), "reader pw").want("READONLY", "+OK", "GET {k}r", `"7"`, "GET {k}x", "-NOPERM")
}

func (c usersCluster) checkUsersAcrossSlots(t *testing.T) {
	const run = `EVAL "return redis.call(unpack(ARGV))" `
	c.setUser(t, "wide reset on >pw ~own* +@all -del")
	visit(t, c.Gateway, "wide pw").want(
		"MSET own1 1 own2 2", "+OK", "MSET own1 5 other 5", "-NOPERM", "RENAME own2 own3", "+OK", "RENAME own3 other", "-NOPERM",
		run+"2 own1 own3 INCR own3", ":3", run+"2 own1 own3 DEL own3", "ACL failure", run+"2 own1 own3 GET other", "ACL failure",
		"MULTI", "+OK", "INCR own3", "+QUEUED", run+"1 own1 DEL own1", "+QUEUED", "EXEC", "ACL failure", "MGET own1 own3", `*["1" "4"]`)
}

func (c usersCluster) checkUsersOfGoClient(t *testing.T) {
	c.setUser(t, "game reset on >pw ~game:* &game +incr +eval +blpop +rpush +publish +subscribe")
	game, ctx := c.dialAs(t, "game"), t.Context()
	expect := func(want string) func(client.Reply, error) {
		return func(reply client.Reply, err error) {
			t.Helper()
			wantText(t, "the Go client", fmt.Sprint(reply, err), want)
		}
	}
	first := client.Command{"INCR", "game:1"}
	expect(":1")(game.Do(ctx, first...))
	expect("*[:2 :1]")(game.Multi(ctx, first, client.Command{"INCR", "game:2"}))
	for _, forbidden := range []client.Command{{"INCR", "other"}, {"DEL", "game:2"}, {"DEL", "game:1"}} {
		if _, err := game.Multi(ctx, first, forbidden); !errors.Is(err, client.ErrNoPermission) {
			t.Errorf("a block with %v: %v", forbidden, err)
		}
		expect("NOPERM")(game.Multi(ctx, forbidden, first))
	}
	expect("ACL failure")(game.Multi(ctx, first, client.Command{"EVAL", "return redis.call('DEL', KEYS[1])", 1, "game:2"}))
	expect("*[:4 :2]")(game.Multi(ctx, first, client.Command{"EVAL", "return redis.call('INCR', KEYS[1])", 1, "game:2"}))
	if err := game.FlushAll(ctx); !errors.Is(err, client.ErrNoPermission) {
		t.Errorf("FlushAll: %v", err)
	}
	if count, err := game.DBSize(ctx); !errors.Is(err, client.ErrNoPermission) {
		t.Errorf("DBSize: %d, %v", count, err)
	}
	expect(":1")(game.Do(ctx, "RPUSH", "game:list", "x"))
	expect(`"x"`)(game.Do(ctx, "BLPOP", "game:list", 0))
	expect("NOPERM")(game.Do(ctx, "BLPOP", "list", 0))
	expect("NOPERM")(game.Do(ctx, "PUBLISH", "other", "m"))
	expect("*[:0 :5]")(game.Multi(ctx, client.Command{"PUBLISH", "game", "m"}, first))

	relay := visit(t, c.Primary("game"), "game pw")
	relay.want("TALLOW RELAY", "+OK", "clock", ":0")
	relay.read()
	relay.want(`sub "" other 1`, ":1")
	wantText(t, "a relay's subscription", relay.read(), "-NOPERM")
	relay.want(`post "" other m`, ":2")
	wantText(t, "a relay's message", relay.read(), "-NOPERM")
	relay.want(`sub "" game 1`, "view")
	c.setUser(t, "game resetchannels")
	wantText(t, "a relay that lost its channel", relay.read()+relay.read()+relay.read(), `"revoked" "" "game" "NOPERM`)
	c.setUser(t, "game &game")
	expect(":0")(game.Do(ctx, "PUBLISH", "game", "m"))
}

func (c usersCluster) checkOnlyWritersDropReplies(t *testing.T) {
	id, node := fmt.Sprintf("%d-pop", time.Now().UnixMilli()), c.Primary("jobs")
	pop, drop := "ONCE "+id+" LPOP jobs", "DROPREPLY jobs "+id
	c.setUser(t, "worker on >pw ~jobs +lpop +rpush")
	worker := visit(t, node, "worker pw")
	worker.want("RPUSH jobs job", ":1", pop, `"job"`)
	for _, rules := range []string{"~* +@read", "%R~* +@all", "%R~* +@read (~other +@all)"} {
		c.setUser(t, "onlooker reset on >pw "+rules)
		visit(t, node, "onlooker pw").want(drop, "-NOPERM")
	}
	worker.want(pop, `"job"`)
	if reply := worker.ask(drop); strings.HasPrefix(reply, "-") {
		t.Errorf("the worker's own %s: %s", drop, reply)
	}
}

func (c usersCluster) checkListedRulesRecreateUsers(t *testing.T) {
	c.setUser(t, "root on >pw ~* &* +@all")
	root := visit(t, c.Nodes[0], "root pw")
	for _, rules := range []string{"~player:* +@all -@dangerous >" + testPassword, "+@read >another"} {
		root.want("ACL SETUSER default reset on "+rules, "+OK")
		list := root.ask("ACL LIST")
		_, line, _ := strings.Cut(list, `"user default `)
		line, _, _ = strings.Cut(line, `"`)
		c.MustRun("reset-default-user")
		root.want("ACL SETUSER default reset "+line, "+OK", "ACL LIST", list)
	}
	c.MustRun("reset-default-user")
}

func (c usersCluster) checkGatewayThatMayNotReadUsers(t *testing.T) {
	c.setUser(t, "eve reset on >pw +ping")
	eve := visit(t, c.Gateway, "eve pw")
	c.setUser(t, "default -acl|list")
	wantText(t, "a user whom the gateway can no longer follow", eve.read(), "closed")
	visit(t, c.Gateway, "").want("AUTH eve pw", "cannot read the cluster's users: NOPERM", "AUTH "+testPassword, "+OK", "SET k v", "+OK")
	c.setUser(t, "default -keys -client|list >second")
	visit(t, c.Gateway, testPassword).want("KEYS *", "-NOPERM", "CLIENT LIST", "-NOPERM", "GET k", `"v"`)
	c.setUser(t, "default <"+testPassword)
	visit(t, c.Gateway, "").want("AUTH "+testPassword, "-WRONGPASS")
	visit(t, c.Nodes[0], "second").want("ACL SETUSER default off", "+OK")
	c.MustRun("reset-default-user")
	visit(t, c.Gateway, "").want("AUTH eve pw", "+OK")
}

func TestUsersOutliveEveryProcessAndTheControllersFolders(t *testing.T) {
	const password = "the-analysts-password"
	c := startWithUsers(t)
	c.Nodes[2].Kill()
	c.setUser(t, "analyst on >"+password+" ~* +@read")
	c.Gateway.Kill()
	c.KillAll()
	for _, process := range slices.Concat(c.Controllers, c.Nodes) {
		if err := filepath.WalkDir(process.Dir, func(path string, _ fs.DirEntry, err error) error {
			if data, _ := os.ReadFile(path); bytes.Contains(data, []byte(password)) || strings.Contains(process.Log(), password) {
				t.Errorf("the password is in %s or its log", path)
			}
			return err
		}); err != nil {
			t.Fatal(err)
		}
	}
	for _, controller := range c.Controllers {
		controller.Wipe()
	}
	c.StartAll()
	c.WaitHealthy()
	c.Gateway.Start()
	for _, server := range append(slices.Clone(c.Nodes), c.Gateway) {
		visit(t, server, "analyst "+password).want("SET k v", "-NOPERM", "RANDOMKEY", "_")
	}
}
