package faults

import (
	"context"
	"errors"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/front/users"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/tools/admin"
)

// A userRegister keeps a number in the key pattern of one user. One writer raises it, at each server in turn.
// A read anywhere must give at least the last number confirmed before it, and at most the last begun.
type userRegister struct {
	t                *testing.T
	servers          []string
	begun, confirmed atomic.Int64
	// seen has each server's latest number.
	seen []atomic.Int64
}

const registerPassword = "the-password"

var registerPattern = regexp.MustCompile(`~number-(\d+)`)

// askAsDefault returns "" if the server gives no reply.
func askAsDefault(address string, args ...string) string {
	socket, err := net.Dial("tcp", address)
	if err != nil {
		return ""
	}
	defer socket.Close()
	_ = socket.SetDeadline(time.Now().Add(testcluster.Patience))
	_, _ = socket.Write(resp.AppendCommand(resp.AppendCommand(nil, "AUTH", registerPassword), args...))
	replies := resp.NewReader(socket)
	_, _ = replies.ReadValue()
	reply, err := replies.ReadValue()
	if err != nil {
		return ""
	}
	return reply.String()
}

func (r *userRegister) write(server string) error {
	number := r.begun.Add(1)
	if reply := askAsDefault(server, "ACL", "SETUSER", "register", "reset", fmt.Sprint("~number-", number)); reply != "+OK" {
		return fmt.Errorf("change %d at %s got %q", number, server, reply)
	}
	r.confirmed.Store(number)
	return nil
}

func (r *userRegister) read(server int) {
	least := r.confirmed.Load()
	reply := askAsDefault(r.servers[server], "ACL", "GETUSER", "register")
	if reply == "" || reply[0] == '-' {
		return
	}
	var number int64
	if match := registerPattern.FindStringSubmatch(reply); match != nil {
		number, _ = strconv.ParseInt(match[1], 10, 64)
	}
	if most := r.begun.Load(); number < least || number > most {
		r.t.Errorf("%s has change %d of the users, though %d was confirmed and %d is the last", r.servers[server], number, least, most)
	}
	r.seen[server].Store(number)
}

// writeEverywhere has each server confirm a change, and waits until all have been read since.
func (r *userRegister) writeEverywhere() {
	for _, server := range r.servers {
		testcluster.Eventually(r.t, func() error { return r.write(server) })
	}
	for server := range r.servers {
		testcluster.Eventually(r.t, func() error {
			if r.seen[server].Load() != r.confirmed.Load() {
				return errors.New("no read gives the last change at " + r.servers[server])
			}
			return nil
		})
	}
}

func TestUsersBehaveAsARegisterUnderFaults(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Gateway: true, Env: []string{"TALLOW_PASSWORD=" + registerPassword}, DefaultTimeouts: true})
	r := &userRegister{t: t, servers: append(c.Seeds(), c.Gateway.Addr), seen: make([]atomic.Int64, len(c.Nodes)+1)}
	var clients sync.WaitGroup
	defer clients.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	clients.Go(func() { // reads overlap, so that a paused server finds some that began after a change
		for turn := 0; ctx.Err() == nil; turn++ {
			clients.Go(func() { r.read(turn % len(r.servers)) })
			time.Sleep(10 * time.Millisecond)
		}
	})
	for _, fault := range []struct {
		begin, end func()
		writeAt    *testcluster.Process
	}{
		{c.Nodes[0].Pause, c.Nodes[0].Resume, c.Nodes[1]},
		{c.Gateway.Pause, c.Gateway.Resume, c.Nodes[2]},
		{c.Nodes[1].Kill, c.StartAll, c.Gateway},
		{func() {
			for _, process := range slices.Concat(c.Controllers, c.Nodes[2:]) {
				process.Kill()
			}
			for _, controller := range c.Controllers {
				controller.Wipe()
			}
		}, c.StartAll, c.Gateway},
	} {
		r.writeEverywhere()
		var writer sync.WaitGroup
		writer.Go(func() { _ = r.write(fault.writeAt.Addr) })
		fault.begin()
		writer.Wait()
		_ = r.write(fault.writeAt.Addr)
		for server := range r.servers {
			clients.Go(func() { r.read(server) })
		}
		time.Sleep(100 * time.Millisecond)
		fault.end()
	}
	r.writeEverywhere()
}

func TestNodeBehindARejectingFirewallAdmitsNobodyAfterTheFirstPassword(t *testing.T) {
	r := startRig(t, testcluster.Options{})
	hidden := r.Nodes[2]
	r.isolate(hidden)
	r.network.rejectCallsTo(hidden.Name)
	testcluster.Eventually(t, func() error { // until the controllers have called it down
		if reply := askAsDefault(r.Nodes[0].Addr, "ACL", "SETUSER", "default", ">"+registerPassword); reply != "+OK" {
			return fmt.Errorf("beside one node that seems stopped, a change got %q", reply)
		}
		return nil
	})
	if reply := askAsDefault(hidden.Addr, "ACL", "WHOAMI"); !strings.HasPrefix(reply, "-CLUSTERDOWN") {
		t.Errorf("a node that lacks the confirmed password answered %q", reply)
	}
}

func TestNodesBehindOneRejectingFirewallAreNamed(t *testing.T) {
	r := startRig(t, testcluster.Options{})
	hidden := r.Nodes[1:]
	for _, node := range hidden {
		r.network.cut(node.Name, r.Nodes[0].Name, controllers)
		r.network.rejectCallsTo(node.Name)
	}
	reply := askAsDefault(r.Nodes[0].Addr, "ACL", "SETUSER", "default", ">"+registerPassword)
	for _, node := range hidden {
		if !strings.HasPrefix(reply, "-UNCONFIRMED") || !strings.Contains(reply, node.Name) {
			t.Errorf("%s lacks a change that got %q", node.Name, reply)
		}
	}
}

func TestChangeOfUsersOutlastsTheLeasesThatAnEndedNodeGave(t *testing.T) {
	r := startRig(t, testcluster.Options{})
	ended := r.Nodes[2]
	r.network.cut(ended.Name, controllers)
	r.awaitStatus("with the node down", func(s *admin.Status) bool {
		return slices.ContainsFunc(s.Nodes, func(n admin.NodeStatus) bool { return n.Name == ended.Name && n.State == "down" })
	})
	time.Sleep(users.LeaseWithGateways) // from then on it has its lease from its peers
	var leasedAt time.Time
	testcluster.Eventually(t, func() error {
		leasedAt = time.Now()
		if reply := askAsDefault(ended.Addr, "TALLOW", "FOLLOW"); !strings.HasPrefix(reply, "*") {
			return fmt.Errorf("a gateway's request for a lease got %q", reply)
		}
		return nil
	})
	ended.Kill()
	r.network.rejectCallsTo(ended.Name) // or its proxy would accept them
	reply := askAsDefault(r.Nodes[0].Addr, "ACL", "SETUSER", "default", ">"+registerPassword)
	if age := time.Since(leasedAt); reply != "+OK" || age < users.Lease {
		t.Errorf("a change got %q when a gateway's lease was %v old", reply, age)
	}
}
