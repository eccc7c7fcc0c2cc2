package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/front/users"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/repl/peer"
	"lanternfall.example/tallow/internal/sys/host"
)

// Whoever has changed the users sends them to every node in one frame, which is answered once they have settled there.
// The answer says for how many milliseconds a peer may yet go by older users that the node has vouched for.
const purposeUsers peer.Purpose = "users"

// A UserAnnouncer brings committed changes of the users to the nodes.
type UserAnnouncer struct {
	Credentials peer.Credentials

	// node is nil in an admin command.
	node *Node
	// outages has the latest outage of each clustermap.NodeID.
	outages sync.Map
	// ends has, by clustermap.Member, the time.Time at which a process was first seen to have ended.
	ends sync.Map
}

// An outage is a version of a node's record that calls it down, and when that was first seen.
type outage struct {
	version clustermap.Version
	seenAt  time.Time
}

// A usersReceipt is the outcome of announcing a change to one node.
type usersReceipt struct {
	isConfirmed bool
	// vouchedUntil is when the leases that the node has given its peers will have run out.
	vouchedUntil time.Time
	// seemsStopped says that the node's port is closed, and that any lease from the controllers has run out.
	seemsStopped bool
	// hasEnded says that its process is gone too, with the leases that it gave to gateways.
	hasEnded bool
}

// Announce returns nil once the map's users hold everywhere, or else a reply that names the nodes where they may not.
// A node that the controllers call down may only be cut off or paused, so it is asked like any other.
//
// A firewall can make a running node seem stopped. One such node is waited out, since all who could renew
// its lease have the change. Two could renew each other's, and below level 5 each renews its own.
// Those whose processes are seen to have ended don't count.
func (a *UserAnnouncer) Announce(ctx context.Context, committed *clustermap.Map) error {
	ctx, cancel := context.WithTimeout(ctx, users.SettlePatience)
	defer cancel()
	receipts := make([]usersReceipt, len(committed.Nodes))
	var told sync.WaitGroup
	for i, node := range committed.Nodes {
		if !node.Removed {
			told.Go(func() { receipts[i] = a.announceTo(ctx, committed, node.ID) })
		}
	}
	told.Wait()
	var silent []string
	var seemsStopped bool
	var vouchedFor time.Duration
	for i, node := range committed.Nodes {
		if receipts[i].isConfirmed {
			vouchedFor = max(vouchedFor, time.Until(receipts[i].vouchedUntil))
		} else if !node.Removed && !receipts[i].hasEnded {
			silent, seemsStopped = append(silent, node.Name), receipts[i].seemsStopped
		}
	}
	if len(silent) == 0 {
		return nil
	}
	if len(silent) == 1 && seemsStopped {
		select {
		case <-time.After(vouchedFor):
			return nil
		case <-ctx.Done():
		}
	}
	return command.Error("UNCONFIRMED the change is saved, but may not be enforced yet at " + strings.Join(silent, ", ") +
		", or at a gateway that reaches no other node")
}

// seesEnded reports whether a node's process ran on this machine, and is gone.
func (a *UserAnnouncer) seesEnded(node *clustermap.Node) bool {
	return a.node != nil && slices.ContainsFunc(node.Processes, func(p clustermap.Process) bool {
		return p.Incarnation == node.Incarnation && a.node.saved.process.See(p.Boot, p.PIDSpace, p.PID, p.Started) == host.Ended
	})
}

// noteEnd returns for how long a node's process has been seen to be gone.
func (a *UserAnnouncer) noteEnd(node *clustermap.Node) (endedFor time.Duration, hasEnded bool) {
	if !a.seesEnded(node) {
		return 0, false
	}
	since, _ := a.ends.LoadOrStore(node.Member(), time.Now())
	return time.Since(since.(time.Time)), true
}

func (a *UserAnnouncer) announceTo(ctx context.Context, committed *clustermap.Map, id clustermap.NodeID) usersReceipt {
	if a.node != nil && a.node.self.Node == id {
		err := a.node.settleUsers(ctx, users.EditionOf(committed))
		return usersReceipt{isConfirmed: err == nil, vouchedUntil: time.Now().Add(a.node.users.VouchedFor())}
	}
	for pause := minRedial; ctx.Err() == nil; pause = min(2*pause, maxRedial) {
		node := a.latest(committed).Node(id)
		downFor := a.noteState(node)
		endedFor, hasEnded := a.noteEnd(node)
		switch vouchedFor, err := a.tell(ctx, committed, node); {
		case err == nil:
			return usersReceipt{isConfirmed: true, vouchedUntil: time.Now().Add(vouchedFor)}
		case hasEnded && endedFor < users.Lease: // it may have served gateways to its end, long after it was called down
		case downFor >= users.LeaseWithGateways && errors.Is(err, syscall.ECONNREFUSED):
			return usersReceipt{seemsStopped: true, hasEnded: hasEnded}
		case node.Down && errors.Is(err, context.DeadlineExceeded):
			return usersReceipt{}
		}
		time.Sleep(pause)
	}
	return usersReceipt{}
}

// latest returns the newest map at hand that follows from the committed one.
func (a *UserAnnouncer) latest(committed *clustermap.Map) *clustermap.Map {
	if a.node != nil {
		if m := a.node.Map(); m.History().Contains(committed.Stamp()) && len(m.Nodes) >= len(committed.Nodes) {
			return m
		}
	}
	return committed
}

// noteState returns for how long a node has been called down.
func (a *UserAnnouncer) noteState(node *clustermap.Node) time.Duration {
	if !node.Down {
		return 0
	}
	if last, found := a.outages.Load(node.ID); found && last.(outage).version == node.Changed {
		return time.Since(last.(outage).seenAt)
	}
	a.outages.Store(node.ID, outage{node.Changed, time.Now()})
	return 0
}

func (a *UserAnnouncer) tell(ctx context.Context, committed *clustermap.Map, node *clustermap.Node) (vouchedFor time.Duration, err error) {
	hello := peer.Hello{Purpose: purposeUsers, Cluster: fmt.Sprintf("%016x", uint64(committed.Cluster))}
	if a.node != nil {
		hello = a.node.hello(purposeUsers)
	}
	hello.Receiver = node.Member().String()
	dialing, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, err := peer.Dial(dialing, node.PeerAddr, a.Credentials, hello)
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	if err := conn.WriteFrame(users.EditionOf(committed).Encode()); err != nil {
		return 0, err
	}
	answer, err := conn.ReadFrame()
	in := wire.NewReader(answer)
	return time.Duration(in.Uint()) * time.Millisecond, err
}
