package main

import (
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/front/users"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

func (c usersCluster) servers() []*testcluster.Process {
	return append(slices.Clone(c.Nodes), c.Gateway)
}

// freeze pauses a process and waits until it has stopped. It runs on while the thread that has the signal waits for a processor or a disk.
func freeze(t *testing.T, process *testcluster.Process) {
	process.Pause()
	testcluster.Eventually(t, func() error {
		if state, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", process.PID())); err == nil && !strings.Contains(string(state), ") T ") {
			return fmt.Errorf("%s still runs", process.Name)
		}
		return nil
	})
}

func TestChangeNamesAPausedNodeAndIsNotUndoneByIt(t *testing.T) {
	c := startWithUsers(t)
	c.setUser(t, "first")
	var editors []visitor
	var names []string
	for i := range 12 {
		editors, names = append(editors, visit(t, c.Gateway, testPassword)), append(names, fmt.Sprint("guest", i))
	}
	freeze(t, c.Nodes[2])
	for i, editor := range editors {
		editor.send("ACL SETUSER " + names[i] + " on >pw")
	}
	for _, editor := range editors {
		if reply := editor.read(); !strings.HasPrefix(reply, "-") {
			t.Errorf("a change that a node lacks got %s", reply)
		}
	}
	visit(t, c.Nodes[0], testPassword).want("ACL DELUSER "+strings.Join(names, " "), "-UNCONFIRMED the change is saved, but may not be enforced yet at n3,")
	c.Nodes[2].Resume()
	c.WaitHealthy()
	visit(t, c.Nodes[2], testPassword).want("ACL SETUSER last", "+OK")
	for _, server := range c.servers() {
		visit(t, server, testPassword).want("ACL USERS", `*["default" "first" "last"]`)
	}
}

func TestChangeThatWaitedAtAPausedServerDoesNotOutliveItsClient(t *testing.T) {
	c := startWithUsers(t)
	c.setUser(t, "game on >old")
	for _, server := range []*testcluster.Process{c.Gateway, c.Nodes[2]} {
		editor := visit(t, server, testPassword)
		editor.want("PING", "+PONG")
		freeze(t, server)
		editor.send("SCRIPT FLUSH\r\nACL SETUSER guest on >pw\r\nACL SETUSER game >new\r\nACL SETUSER game <old")
		if err := editor.socket.(*net.TCPConn).CloseWrite(); err != nil {
			t.Fatal(err)
		}
		time.Sleep(call.LateWrite)
		server.Resume()
		for range 4 {
			wantText(t, "a change whose client has left", editor.read(), "-TRYAGAIN")
		}
		visit(t, c.Nodes[0], testPassword).want("ACL USERS", `*["default" "game"]`, "AUTH game old", "+OK")
	}
}

func TestDelayedChangeFailsAfterADeletionThatFoundNobody(t *testing.T) {
	admin := visit(t, startWithUsers(t).Nodes[0], testPassword)
	admin.want("ACL SETUSER first", "+OK")
	admin.send("TALLOW FOLLOW")
	reply, err := admin.replies.ReadValue()
	if err != nil || len(reply.Elements) == 0 {
		t.Fatal(reply, err)
	}
	base, err := users.DecodeEdition(reply.Elements[0].Bytes)
	if err != nil {
		t.Fatal(err)
	}
	admin.want("ACL DELUSER guest", ":0", fmt.Sprintf("TALLOW IFUSERS %d %d ACL SETUSER guest on >pw", base.Era, base.Changed), "-TRYAGAIN", "AUTH guest pw", "-WRONGPASS")
}

func TestPausedGatewayGrantsNothingThatWasRevokedMeanwhile(t *testing.T) {
	c := startWithUsers(t)
	admin := visit(t, c.Nodes[0], testPassword)
	for _, name := range []string{"remade", "narrowed", "kept"} {
		c.setUser(t, name+" on >leaked ~* &* +@all")
	}
	remade, narrowed, kept := visit(t, c.Gateway, "remade leaked"), visit(t, c.Gateway, "narrowed leaked"), visit(t, c.Gateway, "kept leaked")
	stranger := visit(t, c.Gateway, "")
	spy := visit(t, c.Gateway, "remade leaked")
	spy.want("SUBSCRIBE news", "subscribe")
	freeze(t, c.Gateway)
	admin.want("ACL DELUSER remade", ":1", "ACL SETUSER remade on >leaked ~* +@all", "+OK", "ACL SETUSER narrowed -set <leaked", "+OK")
	stranger.send("AUTH narrowed leaked")
	for _, v := range []visitor{remade, narrowed} {
		v.send("SET vault taken")
	}
	admin.want("PUBLISH news secret", ":")
	c.Gateway.Resume()
	wantText(t, "the deleted user's subscription", spy.read(), "closed")
	for name, v := range map[string]visitor{"deleted user": remade, "narrowed user": narrowed, "revoked password": stranger} {
		if reply := v.read(); reply != "closed" && !strings.HasPrefix(reply, "-") {
			t.Errorf("the %s got %s", name, reply)
		}
	}
	kept.await("EXISTS elsewhere", ":0")
	kept.want("EXISTS vault", ":0")
	remade.want("PING", "closed")
}

func TestGatewayGrantsNothingBeforeItHasReadTheUsers(t *testing.T) {
	c := startWithUsers(t)
	c.setUser(t, "default -client|list")
	c.Gateway.Kill()
	c.KillAll()
	c.Gateway.Start()
	early := visit(t, c.Gateway, testPassword)
	early.want("PING", "+PONG", "CLIENT LIST", "-CLUSTERDOWN")
	c.StartAll()
	early.await("CLIENT LIST", "-NOPERM")
}

func TestLoginsNeedAControllerOrAPeer(t *testing.T) {
	c := startWithUsers(t)
	c.setUser(t, "game on >pw")
	for _, controller := range c.Controllers {
		controller.Kill()
	}
	time.Sleep(users.Lease + users.LongestPoll)
	for _, server := range c.servers() {
		visit(t, server, "game pw")
	}
	c.Nodes[1].Pause()
	c.Nodes[2].Pause()
	atLoneNode := visit(t, c.Nodes[0], "")
	atLoneNode.await("AUTH game pw", "-CLUSTERDOWN")
	c.Nodes[1].Resume()
	c.Nodes[2].Resume()
	atLoneNode.await("AUTH game pw", "+OK")
}

func TestUsersChangeUnderALeaderThatTheNodeDoesNotList(t *testing.T) {
	c := testcluster.New(t, testcluster.Options{})
	for i, node := range c.Nodes {
		node.Args = append(node.Args, "--controllers", c.Controllers[i].Addr)
	}
	c.StartAll()
	c.Init()
	c.WaitHealthy()
	for _, node := range c.Nodes {
		visit(t, node, "").want("ACL SETUSER "+node.Name, "+OK")
	}
}

// saveDisks copies the folders of processes that are down, and returns what puts the copies back.
func saveDisks(processes []*testcluster.Process) (rollBack func()) {
	var steps []func()
	for _, process := range processes {
		steps = append(steps, process.SaveDisk())
	}
	return func() {
		for _, step := range steps {
			step()
		}
	}
}

func TestGatewayFollowsUsersThroughARollback(t *testing.T) {
	c := startWithUsers(t)
	c.setUser(t, "game on >leaked")
	members := slices.Concat(c.Controllers, c.Nodes)
	c.KillAll()
	rollBack := saveDisks(members)
	c.StartAll()
	c.WaitHealthy()
	for i := range 60 { // so that the version is above any that the recovery reaches
		c.setUser(t, fmt.Sprint("analyst resetpass >", i))
	}
	c.KillAll()
	rollBack()
	c.StartAll()
	admin := visit(t, c.Gateway, "")
	admin.await("AUTH "+testPassword, "+OK")
	admin.await("ACL USERS", `*["default" "game"]`)
	admin.await("ACL SETUSER game resetpass >fresh", "+OK")
	admin.want("AUTH game leaked", "-WRONGPASS", "AUTH game fresh", "+OK")
}

func TestRebuildKeepsTheRevocationsOfBothHistories(t *testing.T) {
	c := startWithUsers(t)
	for _, name := range []string{"early", "late", "kept"} {
		c.setUser(t, name+" on >pw")
	}
	c.KillAll()
	rollBack := saveDisks(c.Controllers)
	// Each history is known to its own nodes alone, and the first has the higher version.
	startWith := func(nodes ...*testcluster.Process) (admin visitor) {
		for _, process := range slices.Concat(c.Controllers, nodes) {
			process.Start()
		}
		for _, node := range nodes {
			testcluster.Eventually(t, func() error {
				if admin = visit(t, node, ""); admin.ask("AUTH "+testPassword) != "+OK" {
					return fmt.Errorf("%s does not serve", node.Name)
				}
				return nil
			})
		}
		return admin
	}
	admin := startWith(c.Nodes[0])
	for range 60 {
		admin.want("ACL SETUSER kept", "+OK")
	}
	admin.want("ACL DELUSER early", ":1")
	c.KillAll()
	rollBack()
	startWith(c.Nodes[1:]...).want("ACL DELUSER late", ":1")
	c.StartAll()
	c.WaitHealthy()
	c.setUser(t, "kept")
	for _, node := range c.Nodes {
		visit(t, node, testPassword).want("ACL USERS", `*["default" "kept"]`)
	}
}

func TestPausedGatewayAdmitsNoStrangerAfterTheFirstPassword(t *testing.T) {
	c := usersCluster{testcluster.Start(t, testcluster.Options{Gateway: true})}
	for range 16 { // so that each of its loops has a connection that needs no login
		visit(t, c.Gateway, "").await("SET vault kept", "+OK")
	}
	admin, regular := visit(t, c.Nodes[0], ""), visit(t, c.Gateway, "")
	regular.want("PING", "+PONG")
	freeze(t, c.Gateway)
	time.Sleep(2 * users.LongestPoll) // so that no open question brings it the change
	admin.want("ACL SETUSER default >secret", "+OK")
	stranger := visit(t, c.Gateway, "")
	stranger.send("SET vault taken")
	c.Gateway.Resume()
	if reply := stranger.read(); reply != "closed" && !strings.HasPrefix(reply, "-") {
		t.Errorf("the stranger got %s", reply)
	}
	regular.want("ACL WHOAMI", `"default"`)
}

func TestWaitsOfAPausedGatewayGetNothingForARevokedUser(t *testing.T) {
	c := startWithUsers(t)
	waiters := map[string]visitor{}
	for name, wait := range map[string]string{
		"deleted": "BLPOP {q}a 0", "mover": "BLMOVE {q}b {q}taken LEFT LEFT 0", "reader": "XREAD BLOCK 0 STREAMS {q}log 0", "kept": "BLPOP {q}c 0",
	} {
		c.setUser(t, name+" on >pw ~* +@all")
		waiters[name] = visit(t, c.Gateway, name+" pw")
		waiters[name].send(wait)
	}
	admin := visit(t, c.Primary("{q}"), testPassword)
	admin.await("INFO clients", fmt.Sprint("blocked_clients:", len(waiters)))
	producer := c.dialAs(t, "kept")
	freeze(t, c.Gateway)
	admin.want("ACL DELUSER deleted", ":1", "ACL SETUSER mover resetkeys", "+OK", "ACL SETUSER reader resetkeys", "+OK")
	for _, push := range [][]any{{"RPUSH", "{q}a", "job"}, {"RPUSH", "{q}b", "job"}, {"RPUSH", "{q}c", "job"}, {"XADD", "{q}log", "*", "new", "job"}} {
		if _, err := producer.Do(t.Context(), push...); err != nil {
			t.Fatal(err)
		}
	}
	c.Gateway.Resume()
	for name, reply := range map[string]string{"deleted": "closed", "mover": "-NOPERM", "reader": "-NOPERM", "kept": `"job"`} {
		wantText(t, name, waiters[name].read(), reply)
	}
	waiters["kept"].await("EXISTS {q}a {q}b", ":2")
}
