package node

import (
	"context"
	"errors"
	"sync"
	"time"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/controlplane/controller"
	"lanternfall.example/tallow/internal/front/users"
	"lanternfall.example/tallow/internal/proto/acl"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/repl/peer"
)

// A node that has changed the users sends them to every other in one frame, which is answered once they have settled there.
const purposeUsers peer.Purpose = "users"

const (
	// Together these end before a gateway gives the request up.
	userChangePatience = 2500 * time.Millisecond
	userSettlePatience = time.Second
)

// userStore implements users.Store.
type userStore struct {
	*Node
	// changing keeps the node's own changes from racing each other.
	changing sync.Mutex
}

func (n *Node) openUsers(first *clustermap.Map) *users.Directory {
	n.users = users.NewDirectory(n.config.Server.Password)
	n.users.Store = &userStore{Node: n}
	n.OnCore(func() { n.engine.OnDenial = n.users.Log.AddFromScript })
	n.adoptUsers(&first.Users)
	return n.users
}

// adoptUsers takes nil if they have not changed.
func (n *Node) adoptUsers(changed *clustermap.Users) {
	if changed == nil {
		return
	}
	if err := n.users.Adopt(*changed); err != nil {
		n.fail(err)
	}
}

func (s *userStore) InTouch() bool {
	updatedAt := s.updatedAt.Load()
	return updatedAt != nil && time.Since(*updatedAt) <= staleMap
}

func (s *userStore) Change(ctx context.Context, edit func(acl.Table) error) error {
	committed, err := s.commit(ctx, edit)
	switch _, isReply := errors.AsType[command.Error](err); {
	case err == nil:
		s.announce(committed)
		return nil
	case isReply:
		return err
	case errors.Is(err, controller.ErrNoLeader):
		return command.Error("CLUSTERDOWN " + err.Error())
	case errors.Is(err, controller.ErrChangeInDoubt):
		return command.Error("UNKNOWN " + err.Error())
	}
	return command.Error("ERR " + err.Error())
}

func (s *userStore) commit(ctx context.Context, edit func(acl.Table) error) (clustermap.Users, error) {
	ctx, cancel := context.WithTimeout(ctx, userChangePatience)
	defer cancel()
	s.changing.Lock()
	defer s.changing.Unlock()
	editor := controller.UserEditor{Controllers: s.config.Controllers, Credentials: s.config.Credentials, Known: s.users.Current().Table}
	return editor.Change(ctx, edit)
}

// announce returns once the users hold wherever they can be brought in time. The map brings them to the rest.
func (s *userStore) announce(committed clustermap.Users) {
	ctx, cancel := context.WithTimeout(s.life, userSettlePatience)
	defer cancel()
	frame := wire.AppendBytes(wire.AppendUint(nil, uint64(committed.Changed)), committed.Table)
	var told sync.WaitGroup
	for _, other := range s.Map().Nodes {
		if !other.Down && !other.Removed && other.ID != s.self.Node {
			told.Go(func() { s.tell(ctx, other.Member(), frame) })
		}
	}
	_ = s.settleUsers(ctx, committed) // this node has just encoded them
	told.Wait()
}

func (s *userStore) tell(ctx context.Context, member clustermap.Member, frame []byte) {
	conn, err := s.dial(ctx, member, purposeUsers)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	if conn.WriteFrame(frame) == nil {
		_, _ = conn.ReadFrame()
	}
}

// settleUsers waits until the node's gateways have the users, and so has its saved map, from which controllers that lose their folders would take them.
func (n *Node) settleUsers(ctx context.Context, committed clustermap.Users) error {
	err := n.users.Settle(ctx, committed)
	for n.Map().Users.Changed < committed.Changed && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	return err
}

func (n *Node) receiveUsers(conn *peer.Conn) error {
	frame, err := conn.ReadFrame()
	in := wire.NewReader(frame)
	committed := clustermap.Users{Changed: clustermap.Version(in.Uint()), Table: in.Bytes()}
	if err := errors.Join(err, in.Err()); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(n.life, userSettlePatience)
	defer cancel()
	return errors.Join(n.settleUsers(ctx, committed), conn.WriteFrame([]byte{0}))
}
