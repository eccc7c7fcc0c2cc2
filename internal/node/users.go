package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/controlplane/controller"
	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/front/users"
	"lanternfall.example/tallow/internal/proto/acl"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/repl/peer"
)

// A node that does not hear the controllers sends a few peers an edition with no users, to name its own.
// Each answers with its edition, likewise without the users unless they are news.
const purposeUsersCheck peer.Purpose = "users-check"

const peersAskedForUsers = 3

// userStore implements users.Store.
type userStore struct {
	*Node
	announcer UserAnnouncer
	// changing keeps the node's own changes from racing each other.
	changing sync.Mutex
}

func (n *Node) openUsers(first *clustermap.Map) *users.Directory {
	n.users = users.NewDirectory(n.config.Server.Password)
	n.users.Store = &userStore{Node: n, announcer: UserAnnouncer{Credentials: n.config.Credentials, node: n}}
	if first.Created() {
		n.users.NotePredecessor()
	}
	n.OnCore(func() { n.engine.OnDenial = n.users.Log.AddFromScript })
	n.adoptUsers(first)
	return n.users
}

// adoptUsers is given the map whenever the controllers have spoken.
func (n *Node) adoptUsers(m *clustermap.Map) {
	if _, err := n.users.Adopt(users.EditionOf(m), true); err != nil {
		n.fail(err)
	}
	n.users.Renew(time.Now())
	for _, node := range m.Nodes {
		n.users.Store.(*userStore).announcer.noteState(node)
	}
}

func (s *userStore) InTouch() bool { return s.heardControllersWithin(staleMap) }

func (n *Node) heardControllersWithin(span time.Duration) bool {
	updatedAt := n.updatedAt.Load()
	return updatedAt != nil && time.Since(*updatedAt) <= span
}

func (s *userStore) Change(ctx context.Context, base *clustermap.Stamp, edit func(acl.Table) error) error {
	committed, err := s.commit(ctx, base, edit)
	switch _, isReply := errors.AsType[command.Error](err); {
	case err == nil:
		return s.announcer.Announce(s.life, committed)
	case isReply:
		return err
	case errors.Is(err, failover.ErrUsersChanged):
		return users.ErrOutdated
	case errors.Is(err, controller.ErrNoLeader):
		return command.Error("CLUSTERDOWN " + err.Error())
	case errors.Is(err, controller.ErrChangeInDoubt):
		return command.Error("UNKNOWN " + err.Error())
	}
	return command.Error("ERR " + err.Error())
}

func (s *userStore) commit(ctx context.Context, base *clustermap.Stamp, edit func(acl.Table) error) (*clustermap.Map, error) {
	ctx, cancel := context.WithTimeout(ctx, users.CommitPatience)
	defer cancel()
	s.changing.Lock()
	defer s.changing.Unlock()
	editor := controller.UserEditor{Controllers: s.knownControllers(), Credentials: s.config.Credentials, Known: s.users.Current().Table, Base: base}
	return editor.Change(ctx, edit)
}

// settleUsers waits until an edition holds at the node and its gateways. While the node hears the controllers it also
// waits for its saved map to have it, from which controllers that lose their folders would take it.
func (n *Node) settleUsers(ctx context.Context, edition users.Edition) error {
	if _, err := n.users.Adopt(edition, false); err != nil {
		return err
	}
	for {
		isSaved, isAdopted := n.saved.latest().History().Contains(edition.Stamp()), !edition.IsNewsTo(n.users.Current().Edition.Stamp())
		if isSaved && n.Map().History().Contains(edition.Stamp()) || isAdopted && !n.heardControllersWithin(staleMap) {
			return n.users.Settle(ctx)
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(time.Millisecond):
		}
	}
}

func readEdition(conn *peer.Conn) (users.Edition, error) {
	frame, err := conn.ReadFrame()
	if err != nil {
		return users.Edition{}, err
	}
	return users.DecodeEdition(frame)
}

func (n *Node) receiveUsers(conn *peer.Conn) error {
	edition, err := readEdition(conn)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(n.life, users.SettlePatience)
	defer cancel()
	if err := n.settleUsers(ctx, edition); err != nil {
		return err
	}
	return conn.WriteFrame(wire.AppendUint(nil, uint64((n.users.VouchedFor()+time.Millisecond-1)/time.Millisecond)))
}

// keepUsersCurrent turns to the node's peers while the controllers are silent. So logins need no controller,
// and a node that has missed a change does not go on serving with peers that have it.
func (n *Node) keepUsersCurrent(ctx context.Context) {
	for ctx.Err() == nil {
		switch links := n.allLinks.Load(); {
		case n.heardControllersWithin(users.LongestPoll):
		case links != nil:
			for _, i := range rand.Perm(len(*links))[:min(len(*links), peersAskedForUsers)] {
				n.tasks.Go(func() { n.checkUsersWith(ctx, (*links)[i].member) })
			}
		}
		select {
		case <-ctx.Done():
		case <-time.After(users.LongestPoll):
		}
	}
}

func withoutUsers(e users.Edition) users.Edition {
	return users.Edition{Era: e.Era, Users: clustermap.Users{Changed: e.Changed}}
}

// checkUsersWith ignores failures, which only leave the lease to run on.
func (n *Node) checkUsersWith(ctx context.Context, member clustermap.Member) {
	ctx, cancel := context.WithTimeout(ctx, users.Lease)
	defer cancel()
	conn, err := n.dial(ctx, member, purposeUsersCheck)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	own, askedAt := n.users.Current().Edition, time.Now()
	_ = conn.WriteFrame(withoutUsers(own).Encode()) // if this fails, so does the read
	theirs, err := readEdition(conn)
	isCurrent := err == nil
	if isCurrent && theirs.IsNewsTo(own.Stamp()) {
		isCurrent, _ = n.users.Adopt(theirs, false)
	}
	if isCurrent {
		n.users.Renew(askedAt)
	}
}

func (n *Node) answerUsersCheck(conn *peer.Conn) error {
	theirs, err := readEdition(conn)
	if err != nil {
		return err
	}
	own := n.users.Vouch()
	if !own.IsNewsTo(theirs.Stamp()) {
		own = withoutUsers(own)
	}
	return conn.WriteFrame(own.Encode())
}
