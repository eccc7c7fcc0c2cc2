package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/proto/survey"
	"lanternfall.example/tallow/internal/repl/peer"
)

const purposeReplicate peer.Purpose = "replicate"

const (
	dialTimeout = 2 * time.Second
	minRedial   = 10 * time.Millisecond
	maxRedial   = 250 * time.Millisecond
)

func (n *Node) hello(purpose peer.Purpose) peer.Hello {
	return peer.Hello{
		Purpose: purpose,
		Cluster: fmt.Sprintf("%016x", uint64(n.Map().Cluster)),
		Sender:  n.self.String(),
		Era:     uint64(n.admitted.Era),
		Version: uint64(n.admitted.Version),
	}
}

var errOtherHistory = errors.New("other controllers than this node's have admitted it, as in a copy of the cluster")

// awaitCommonHistory refuses a peer from a fork of the cluster, where the same incarnations
// name other processes. It first waits, since this node's map may only be behind.
func (n *Node) awaitCommonHistory(ctx context.Context, conn *peer.Conn) error {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	admitted := clustermap.Stamp{Era: clustermap.EraID(conn.Remote().Era), Version: clustermap.Version(conn.Remote().Version)}
	member, _ := remoteMember(conn) // no map has the zero Member
	for !n.Map().Admits(member, admitted) {
		select {
		case <-ctx.Done():
			return errOtherHistory
		case <-time.After(minRedial):
		}
	}
	return nil
}

// remoteMember returns the incarnation at the other end of conn.
func remoteMember(conn *peer.Conn) (member clustermap.Member, err error) {
	if _, err := fmt.Sscanf(conn.Remote().Sender, "node%d/%d", &member.Node, &member.Incarnation); err != nil {
		return member, fmt.Errorf("%q is not a node", conn.Remote().Sender)
	}
	return member, nil
}

// dial connects to one incarnation of a node, and to no other.
func (n *Node) dial(ctx context.Context, member clustermap.Member, purpose peer.Purpose) (*peer.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	hello := n.hello(purpose)
	hello.Receiver = member.String()
	conn, err := peer.Dial(ctx, n.Map().Node(member.Node).PeerAddr, n.config.Credentials, hello)
	if err != nil {
		return nil, err
	}
	if err := n.awaitCommonHistory(ctx, conn); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return conn, nil
}

// servePeer handles a connection to the peer port.
func (n *Node) servePeer(conn *peer.Conn) {
	from, err := remoteMember(conn)
	if err == nil {
		err = n.awaitCommonHistory(n.life, conn)
	}
	switch purpose := conn.Remote().Purpose; {
	case purpose == transfer.Purpose:
		err = unlessHungUp(n.serveTransfers(conn))
	case conn.Remote().Level < clustermap.OldestLevel:
		err = clustermap.ErrOldRelease
	case purpose == control.CutPurpose:
		err = unlessHungUp(n.serveCuts(conn))
	case purpose == control.FencePurpose:
		err = unlessHungUp(n.takeFence(conn))
	case purpose == survey.Purpose:
		err = survey.Serve(conn, n.answerSurvey)
	case purpose == purposeUsers && !errors.Is(err, errOtherHistory): // an admin command may call too
		err = n.receiveUsers(conn)
	case err != nil, purpose == purposeProbe:
	case purpose == purposeSweep:
		err = n.serveExchanges(conn, n.newErrandDesk().exchange)
	case purpose == purposeScan:
		err = n.serveExchanges(conn, n.answerScan)
	case purpose == purposeSweepDetour:
		err = n.serveDetour(conn)
	case purpose == purposeReplicate:
		n.runLink(from, conn)
	case purpose == purposeSnapshot:
		err = n.receiveSnapshot(from, conn)
	case purpose == purposeScripts:
		err = n.librarian.serve(conn)
	case purpose == purposeUsersCheck:
		err = n.answerUsersCheck(conn)
	case purpose == purposeTicket:
		err = n.grantTicket(conn)
	case purpose == purposeRelay:
		n.messenger.hub.Serve(n.life, conn)
	case purpose == purposeDigest:
		err = n.auditor.receive(from, conn)
	case purpose == purposeRecount:
		err = n.auditor.receiveRecount(conn)
	default:
		err = fmt.Errorf("unknown purpose %q", purpose)
	}
	if err != nil && !errors.Is(err, errUnexpectedSnapshot) {
		n.logger.Warn("a peer connection failed", "from", conn.Remote().Sender, "address", conn.RemoteAddr(), "error", err)
	}
}

// unlessHungUp is for a reader from outside the cluster, which may leave in the middle of an answer.
func unlessHungUp(err error) error {
	if errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE) {
		return nil
	}
	return err
}

// updateDialers keeps a link to each of the Host's peers. Of any two nodes, the
// one with the lower ID dials.
func (n *Node) updateDialers() {
	peers := n.host.Peers()
	for member, stop := range n.dialers {
		if !slices.Contains(peers, member) {
			stop()
			delete(n.dialers, member)
		}
	}
	for _, member := range peers {
		if member.Node > n.self.Node && n.dialers[member] == nil && n.life.Err() == nil {
			ctx, stop := context.WithCancel(n.life)
			n.dialers[member] = stop
			n.tasks.Go(func() { n.keepLink(ctx, member) })
		}
	}
}

func (n *Node) keepLink(ctx context.Context, member clustermap.Member) {
	for pause := minRedial; ; pause = min(2*pause, maxRedial) {
		if conn, err := n.dial(ctx, member, purposeReplicate); err != nil {
			n.logger.Debug("cannot reach a peer", "peer", member, "error", err)
		} else {
			stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
			n.runLink(member, conn)
			stop()
			pause = minRedial
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
		}
	}
}

// runLink passes frames to the Host until conn fails, and then closes it.
func (n *Node) runLink(member clustermap.Member, conn *peer.Conn) {
	defer func() { _ = conn.Close() }()
	backlog := 4*n.config.Tuning.WindowBytes + peer.MaxFrameSize // the window lets one entry of any size through
	l := &link{member: member, conn: conn, heardAt: time.Now()}
	err := peer.Follow(n.loop, conn, backlog, func(queue *peer.Queue) {
		l.queue = queue
		n.OnCore(func() { n.adoptLink(l) })
	}, func(frames []byte) {
		n.Post(func() { n.receive(l, frames) })
	})
	n.OnCore(func() {
		if n.links[member.Node] == l {
			delete(n.links, member.Node)
			n.publishLinks()
			n.host.LinkDown(member)
			n.copier.noteLink(member, false)
			n.logger.Debug("lost a peer link", "peer", member, "error", err)
		}
	})
}

func (n *Node) adoptLink(l *link) {
	old := n.links[l.member.Node]
	if old != nil && old.member.Incarnation > l.member.Incarnation {
		_ = l.conn.Close()
		return
	}
	if old != nil {
		_ = old.conn.Close()
	}
	n.links[l.member.Node] = l
	n.publishLinks()
	n.host.LinkUp(l.member)
	n.copier.noteLink(l.member, true)
}

// receive takes Host frames, each behind its length.
func (n *Node) receive(l *link, frames []byte) {
	l.delivered = true
	for in := wire.NewReader(frames); in.Len() > 0; {
		if err := n.host.Receive(l.member, in.Bytes()); err != nil {
			n.logger.Warn("a peer sent a bad frame", "peer", l.member, "error", err)
			_ = l.conn.Close()
			return
		}
	}
}
