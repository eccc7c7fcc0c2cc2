package node

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/base/sleep"
	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/front/users"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/repl/peer"
)

// An edge reaches other nodes at their client ports, as a gateway does, but has no password or authority of its own for those.
// So it first calls the peer port, which answers with one frame: a ticket, and the certificate that the client port shows, if any.
const purposeTicket peer.Purpose = "ticket"

var errOtherCertificate = errors.New("the client port shows another certificate than its node has named")

func (n *Node) grantTicket(conn *peer.Conn) error {
	var certificate []byte
	if config := n.config.Server.TLS; config != nil {
		shown, err := config.GetCertificate(new(tls.ClientHelloInfo))
		if err != nil {
			return err
		}
		certificate = shown.Certificate[0]
	}
	return conn.WriteFrame(wire.AppendBytes(wire.AppendBytes(nil, n.users.NewTicket(conn.Remote().Sender, conn.IsAdmitted)), certificate))
}

// reviewTickets has the logins by ticket checked again after each change of the node's secrets or authorities, until ctx ends.
func (n *Node) reviewTickets(ctx context.Context) {
	reviewed := n.config.Credentials
	for sleep.For(ctx, time.Second) {
		if now := n.config.Credentials.Current(); !slices.Equal(now.Secrets(), reviewed.Secrets()) || now.TLS != reviewed.TLS {
			reviewed = now
			n.users.Enforce(ctx)
		}
	}
}

func (n *Node) fetchTicket(ctx context.Context, address string) (ticket string, certificate []byte, err error) {
	nodes := n.Map().Nodes
	i := slices.IndexFunc(nodes, func(other *clustermap.Node) bool { return other.ClientAddr == address && !other.Removed && !other.Down })
	if i < 0 {
		return "", nil, fmt.Errorf("no node that is up has the address %s", address)
	}
	conn, err := n.dial(ctx, nodes[i].Member(), purposeTicket)
	if err != nil {
		return "", nil, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	frame, err := conn.ReadFrame()
	if err != nil {
		return "", nil, err
	}
	in := wire.NewReader(frame)
	ticket, certificate = string(in.Bytes()), bytes.Clone(in.Bytes())
	return ticket, certificate, in.Err()
}

// dialAsEdge returns a connection to a node's client port that has logged in.
func (n *Node) dialAsEdge(ctx context.Context, network, address string) (net.Conn, error) {
	ticket, certificate, err := n.fetchTicket(ctx, address)
	if err != nil {
		return nil, err
	}
	plain, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	socket := plain
	if len(certificate) > 0 {
		socket = tls.Client(plain, trustingOnly(certificate))
	}
	keep := context.AfterFunc(ctx, func() { _ = plain.Close() })
	if err := redeemTicket(socket, ticket); !keep() || err != nil {
		return nil, errors.Join(err, ctx.Err(), plain.Close())
	}
	return socket, nil
}

func trustingOnly(certificate []byte) *tls.Config {
	verify := func(state tls.ConnectionState) error {
		if !bytes.Equal(state.PeerCertificates[0].Raw, certificate) {
			return errOtherCertificate
		}
		return nil
	}
	return &tls.Config{InsecureSkipVerify: true, VerifyConnection: verify} // which is stricter than any authority
}

func redeemTicket(socket net.Conn, ticket string) error {
	if _, err := socket.Write(resp.AppendCommand(nil, "AUTH", users.TicketUser, ticket)); err != nil {
		return err
	}
	reply, err := resp.NewReaderSize(socket, 256).ReadValue()
	if err == nil && reply.Kind == resp.Error {
		return fmt.Errorf("the ticket was refused: %s", reply.Text())
	}
	return err
}
