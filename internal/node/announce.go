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

	"lanternfall.example/tallow/internal/front/users"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/repl/peer"
)

// Whoever has changed the users sends them to every node in one frame, which is answered once they have settled there.
const purposeUsers peer.Purpose = "users"

// A UserAnnouncer brings committed changes of the users to the nodes.
type UserAnnouncer struct {
	Credentials peer.Credentials

	// node is nil in an admin command.
	node *Node
	// refusing has, by clustermap.Member, the time.Time since which a process's port has refused every call.
	refusing sync.Map
}

// Announce returns nil once the map's users hold everywhere, or else a reply that names the nodes where they may not.
// A node that the controllers call down may only be cut off or paused, so it is asked like any other.
func (a *UserAnnouncer) Announce(ctx context.Context, committed *clustermap.Map) error {
	ctx, cancel := context.WithTimeout(ctx, users.SettlePatience)
	defer cancel()
	silent := make([]string, len(committed.Nodes))
	var told sync.WaitGroup
	for i, node := range committed.Nodes {
		told.Go(func() {
			if !node.Removed && !a.holdsAt(ctx, committed, node.ID) {
				silent[i] = node.Name
			}
		})
	}
	told.Wait()
	if silent = slices.DeleteFunc(silent, func(name string) bool { return name == "" }); len(silent) == 0 {
		return nil
	}
	return command.Error("UNCONFIRMED the change is saved, but may not be enforced yet at " + strings.Join(silent, ", ") +
		", or at a gateway that reaches no other node")
}

func (a *UserAnnouncer) holdsAt(ctx context.Context, committed *clustermap.Map, id clustermap.NodeID) bool {
	if a.node != nil && a.node.self.Node == id {
		return a.node.settleUsers(ctx, users.EditionOf(committed)) == nil
	}
	for pause := minRedial; ctx.Err() == nil; pause = min(2*pause, maxRedial) {
		node := a.latest(committed).Node(id)
		err := a.tell(ctx, committed, node)
		switch closedFor := a.noteCall(node.Member(), err); {
		case err == nil:
			return true
		case node.Down && closedFor >= users.Lease: // it has ended, with the leases that it gave, and its next process starts from the map
			return true
		case node.Down && errors.Is(err, context.DeadlineExceeded):
			return false
		}
		time.Sleep(pause)
	}
	return false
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

// noteCall returns for how long a process's port has been closed.
func (a *UserAnnouncer) noteCall(member clustermap.Member, err error) time.Duration {
	if !errors.Is(err, syscall.ECONNREFUSED) {
		a.refusing.Delete(member)
		return 0
	}
	since, _ := a.refusing.LoadOrStore(member, time.Now())
	return time.Since(since.(time.Time))
}

func (a *UserAnnouncer) tell(ctx context.Context, committed *clustermap.Map, node *clustermap.Node) error {
	hello := peer.Hello{Purpose: purposeUsers, Cluster: fmt.Sprintf("%016x", uint64(committed.Cluster))}
	if a.node != nil {
		hello = a.node.hello(purposeUsers)
	}
	hello.Receiver = node.Member().String()
	dialing, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, err := peer.Dial(dialing, node.PeerAddr, a.Credentials, hello)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	if err := conn.WriteFrame(users.EditionOf(committed).Encode()); err != nil {
		return err
	}
	_, err = conn.ReadFrame()
	return err
}
