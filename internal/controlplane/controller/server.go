package controller

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/repl/peer"
	"lanternfall.example/tallow/internal/sys/host"
	"lanternfall.example/tallow/internal/sys/marks"
	"lanternfall.example/tallow/internal/sys/openfiles"
)

// eventBacklog bounds the events that wait for the core. Beyond it, readers stop reading.
const eventBacklog = 4096

// Config describes a controller process.
type Config struct {
	Dir    string
	Listen string
	// Advertise is this controller's host as Controllers has it. It is needed only if that is unclear.
	Advertise   string
	Controllers []string
	Credentials peer.Credentials
	// Host is the machine that the process runs on.
	Host host.Identity
	Zone string
	// Marks is where the log's mark is kept, outside Dir.
	Marks  marks.Places
	Policy failover.Policy
	// OpenPeer returns a client of another cluster's controllers. Without it the cluster can't be a standby.
	OpenPeer func(controllers []string) Peer
	Logger   *slog.Logger
}

// server gives a Core its network. One goroutine runs the Core; the links'
// readers decode on their own, and post events to it.
type server struct {
	config     Config
	addresses  []string
	seat       Seat
	core       *Core
	shown      *showingNote
	events     chan func(now time.Time)
	done       <-chan struct{}
	lastLink   atomic.Uint64
	complaints rate.Sometimes

	// These belong to the Core's goroutine.
	members []*peer.Queue
	nodes   map[LinkID]*peer.Queue
	admins  map[LinkID]chan<- *AdminReply
	liaison liaison
}

// Serve runs a controller until ctx ends or its disk fails.
func Serve(ctx context.Context, config Config) (err error) {
	addresses, seat, err := seating(ctx, config)
	if err != nil {
		return err
	}
	files, err := openfiles.Divide(openfiles.ForController)
	if err != nil {
		return err
	}
	listener, err := peer.Listen(config.Listen, config.Credentials, files)
	if err != nil {
		return err
	}
	defer listener.Close()
	disk, stored, err := openDisk(config.Dir, config.Logger)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, disk.close()) }()
	site, err := config.Host.Locate(filepath.Join(config.Dir, lockFile))
	if err != nil {
		return err
	}
	mark, err := config.Marks.Open(site.Path, 0, config.Logger)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, mark.Close()) }()
	reached := max(mark.Found, config.Marks.LeftAt(stored.Seating.Site.Path, 0))
	if err := noteMove(config, mark, site.Path, stored.Seating, addresses); err != nil {
		return err
	}

	s := &server{
		config: config, addresses: addresses, seat: seat, shown: openShowingNote(config.Dir, config.Logger),
		events: make(chan func(time.Time), eventBacklog), complaints: rate.Sometimes{Interval: 5 * time.Second},
		members: make([]*peer.Queue, len(addresses)),
		nodes:   make(map[LinkID]*peer.Queue), admins: make(map[LinkID]chan<- *AdminReply),
	}
	cluster, recoveries := mark.Recoveries()
	s.core, err = NewCore(CoreConfig{
		Recoveries:     clustermap.Recoveries{Cluster: clustermap.ClusterID(cluster), Count: recoveries},
		NoteRecoveries: func(r clustermap.Recoveries) { mark.NoteRecoveries(uint64(r.Cluster), r.Count, config.Logger) },
		Addresses:      addresses, Seat: seat, Stored: stored, Site: site, Reached: reached, Disk: &markedDisk{disk, stored, mark}, Network: s,
		Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), Logger: config.Logger, Policy: config.Policy,
		Background: func(work func()) { go work() }, Zone: config.Zone, CertificateExpires: config.Credentials.Current().Expires,
	}, time.Now())
	if err != nil {
		return fmt.Errorf("%q: %w", config.Dir, err)
	}
	config.Logger.Info("controller started", "address", addresses[seat], "controllers", addresses)
	return s.run(ctx, listener)
}

func (s *server) run(ctx context.Context, listener *peer.Listener) error {
	var links sync.WaitGroup
	defer links.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.done = ctx.Done()
	links.Go(func() { listener.Serve(ctx, func() peer.Hello { return peer.Hello{} }, s.serveLink) })
	for seat := range Seat(len(s.addresses)) {
		if seat != s.seat {
			links.Go(func() { s.dialMember(ctx, seat) })
		}
	}
	ticker := time.NewTicker(TickInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
			s.core.config.CertificateExpires = s.config.Credentials.Current().Expires
		case event := <-s.events:
			event(time.Now())
		}
		waiting := len(s.events)
		now := time.Now() // no event may seem to come before it did, or the clock of its node would look ahead
		for range waiting {
			(<-s.events)(now)
		}
		if err := s.core.Advance(now); err != nil {
			return err
		}
		s.keepLiaison(ctx, &links)
	}
}

func (s *server) post(event func(now time.Time)) {
	select {
	case s.events <- event:
	case <-s.done:
	}
}

// introduction is how a seat names itself to another. It is recognised only if both have the same list.
func (s *server) introduction(seat Seat) string {
	return s.addresses[seat] + " of " + strings.Join(s.addresses, ",")
}

// dialMember keeps the link on which this controller sends to another. Each direction has its own.
func (s *server) dialMember(ctx context.Context, seat Seat) {
	redialer{
		address: s.addresses[seat], credentials: s.config.Credentials,
		hello: peer.Hello{Purpose: purposeMember, Sender: s.introduction(s.seat)},
		use: func(conn *peer.Conn) {
			queue := peer.NewQueue(conn, sendQueueLimit)
			s.post(func(time.Time) { s.members[seat] = queue })
			receiveAll(conn, func(*Message) {})
			s.post(func(time.Time) { s.members[seat] = nil })
		},
		failed: func(err error) {
			if Hopeless(err) {
				s.complain("cannot talk to a controller", "error", err)
			}
		},
	}.run(ctx)
}

func (s *server) serveLink(conn *peer.Conn) {
	switch remote := conn.Remote(); {
	case remote.Purpose == purposeAdmin: // which gets any refusal with each reply
		s.serveAdmin(conn)
	case remote.Level < clustermap.OldestLevel:
		s.refuseOldRelease(conn)
	case remote.Purpose == purposeMember:
		s.serveMember(conn)
	case remote.Purpose == purposeNode:
		s.serveNode(conn)
	default:
		s.complain("refused a link that was not meant for a controller", "from", conn.RemoteAddr())
	}
}

// refuseOldRelease keeps a controller or a node out. A node shows the reason, and exits with it unless it is serving already.
func (s *server) refuseOldRelease(conn *peer.Conn) {
	s.complain("refused a process of an old release", "from", conn.RemoteAddr(), "it_is", conn.Remote().Sender, "error", clustermap.ErrOldRelease)
	if conn.Remote().Purpose == purposeNode {
		_ = conn.WriteFrame(encode(Notice{Refusal: refusalOf(clustermap.ErrOldRelease)}))
		receiveAll(conn, func(*NodeMessage) {}) // closing with its messages unread could discard the refusal
	}
}

func (s *server) serveMember(conn *peer.Conn) {
	for seat := range Seat(len(s.addresses)) {
		if seat != s.seat && conn.Remote().Sender == s.introduction(seat) {
			defer keepOpen(peer.NewQueue(conn, sendQueueLimit))()
			receiveAll(conn, func(m *Message) { s.post(func(now time.Time) { s.core.FromMember(now, m) }) })
			s.post(func(now time.Time) { s.core.MemberHungUp(now, seat) })
			return
		}
	}
	s.complain("refused a controller with a different --controllers list", "it_is", conn.Remote().Sender, "this_is", s.introduction(s.seat))
}

func (s *server) serveNode(conn *peer.Conn) {
	id, queue := LinkID(s.lastLink.Add(1)), peer.NewQueue(conn, sendQueueLimit)
	defer keepOpen(queue)()
	_ = queue.Send(encode(Notice{Greeting: &Seating{Controllers: s.addresses, Seat: s.seat}})) // after a failure the next read fails too
	s.post(func(now time.Time) {
		s.nodes[id] = queue
		s.core.NodeConnected(now, id)
	})
	receiveAll(conn, func(m *NodeMessage) { s.post(func(now time.Time) { s.core.FromNode(now, id, m) }) })
	s.post(func(time.Time) {
		delete(s.nodes, id)
		s.core.NodeHungUp(id)
	})
}

// adminIdleLimit ends an admin command's link that has been silent. So an order that the network has held
// up is dropped, and does not take effect long after its command has ended. A command that is alive dials again.
const adminIdleLimit = 5 * time.Second

// serveAdmin encodes its replies itself, since a whole map would hold up the Core.
func (s *server) serveAdmin(conn *peer.Conn) {
	for {
		_ = conn.SetReadDeadline(time.Now().Add(adminIdleLimit)) // the read fails too
		request, err := receive[AdminRequest](conn)
		if err != nil {
			return
		}
		id, replies := LinkID(s.lastLink.Add(1)), make(chan *AdminReply, 1)
		s.post(func(now time.Time) {
			if refusal := s.core.refuseOlderTool(request); refusal != nil {
				request.Shown = nil
				replies <- refusal
				return
			}
			s.admins[id] = replies
			s.core.FromAdmin(now, id, request)
		})
		select {
		case reply := <-replies:
			if request.Shown != nil {
				reply.Shown = s.shown.replace(*request.Shown)
			}
			_ = conn.WriteFrame(encode(reply)) // the next read fails too
		case <-s.done:
			return
		}
	}
}

// ToMember implements Network.
func (s *server) ToMember(seat Seat, m *Message) {
	if queue := s.members[seat]; queue != nil {
		_ = queue.Send(encode(m))
	}
}

// ToNodes implements Network. A node too slow for its queue loses its link, and starts afresh on a new one.
func (s *server) ToNodes(links []LinkID, notice *Notice) {
	frame := encode(notice)
	for _, id := range links {
		_ = s.nodes[id].Send(frame)
	}
}

// ToAdmin implements Network.
func (s *server) ToAdmin(id LinkID, reply *AdminReply) {
	s.admins[id] <- reply
	delete(s.admins, id)
}

func (s *server) complain(message string, attributes ...any) {
	s.complaints.Do(func() { s.config.Logger.Error(message, attributes...) })
}
