package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/front/users"
	"lanternfall.example/tallow/internal/proto/acl"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/resp"
)

// The gateway checks its clients itself, and reaches the nodes as one user of its own. It follows
// the users at every node, so that its lease lasts for as long as any one of them answers.

// followPause is the wait before a node is asked again, after a failure or an answer of no use.
const followPause = 250 * time.Millisecond

var errOddReply = errors.New("a node's reply about the users is malformed")

// A userFollower keeps the gateway's directory level with the nodes'.
type userFollower struct {
	gateway   *gateway
	directory *users.Directory
	logger    *slog.Logger
	// tried is closed by noteTried, once the users are known or every seed has been asked.
	tried     chan struct{}
	noteTried func()

	// mu is held from taking an edition until it is enforced, so that no node is told of it sooner.
	mu sync.Mutex
	// lastInTouch is the address of the node that last said that it hears the controllers.
	lastInTouch string
	// turn is full while one of the gateway's changes is being saved.
	turn chan struct{}
	// unreached has the addresses at which no link is open, as keys.
	unreached sync.Map
}

func newUserFollower(g *gateway, config Config) (*userFollower, error) {
	f := &userFollower{
		gateway: g, directory: users.NewDirectory(config.Clients.Password), logger: cmp.Or(config.Clients.Logger, slog.Default()),
		tried: make(chan struct{}), turn: make(chan struct{}, 1),
	}
	f.noteTried, f.directory.Forward = sync.OnceFunc(func() { close(f.tried) }), f.forward
	name, _ := g.model.Login()
	return f, f.directory.Presume(cmp.Or(name, acl.Default))
}

// awaitFirstTry keeps a gateway that has just started from refusing its first clients.
func (f *userFollower) awaitFirstTry() {
	select {
	case <-f.tried:
	case <-time.After(users.Lease):
	}
}

// run follows each node for as long as its address is known, until ctx ends.
func (f *userFollower) run(ctx context.Context) {
	defer f.noteTried()
	followed := map[string]context.CancelFunc{}
	for isFirst := true; ctx.Err() == nil; isFirst = false {
		addresses, untried := f.addresses(), new(sync.WaitGroup)
		for address, stop := range followed {
			if !slices.Contains(addresses, address) {
				stop()
				delete(followed, address)
			}
		}
		for _, address := range addresses {
			if followed[address] == nil {
				following, stop := context.WithCancel(ctx)
				followed[address] = stop
				untried.Add(1)
				go f.keepFollowing(following, address, sync.OnceFunc(untried.Done))
				go f.gateway.followFlushes(following, address)
			}
		}
		if isFirst {
			go func() {
				untried.Wait()
				f.noteTried()
			}()
		}
		pause(ctx)
	}
}

func pause(ctx context.Context) {
	select {
	case <-ctx.Done():
	case <-time.After(followPause):
	}
}

func (f *userFollower) addresses() []string {
	all := f.gateway.model.Addresses()
	for c := range f.gateway.clients {
		all = append(all, c.Addresses()...)
	}
	return slices.Compact(slices.Sorted(slices.Values(all)))
}

func (f *userFollower) keepFollowing(ctx context.Context, address string, failed func()) {
	defer failed()
	defer f.unreached.Delete(address)
	for ctx.Err() == nil {
		f.unreached.Store(address, true)
		node, err := dialNode(ctx, f.gateway.model, address, users.Lease)
		if err == nil {
			f.unreached.Delete(address)
			err = f.follow(ctx, node)
			node.close()
		}
		if err != nil {
			f.directory.Explain(users.DoubtError("the gateway cannot use the cluster: " + err.Error()))
		}
		failed()
		pause(ctx)
	}
}

// follow returns nil if the gateway must log in again. A node tells it only of the password by which it did, unless it may list the users.
func (f *userFollower) follow(ctx context.Context, node *nodeLink) error {
	for have := (*clustermap.Stamp)(nil); ; {
		if err := f.reportUnreached(node); err != nil {
			return err
		}
		askedAt := time.Now()
		news, err := node.askForUsers(have)
		if err != nil {
			return err
		}
		now, renewed, err := f.take(ctx, node.address, news, askedAt)
		if _, password := f.gateway.model.Login(); err != nil || now.Partial && password != node.password {
			return err
		}
		if wasOfNoUse := !renewed || have != nil && *have == now.Stamp(); news.edition != nil && wasOfNoUse {
			pause(ctx)
		}
		have = new(now.Stamp())
	}
}

// reportUnreached keeps a node that is asked to stop from handing its partitions to one that the gateway cannot reach yet.
func (f *userFollower) reportUnreached(to *nodeLink) error {
	var addresses []string
	for address := range f.unreached.Range {
		addresses = append(addresses, fmt.Sprint(address))
	}
	if len(addresses) == 0 {
		return nil
	}
	_, err := to.ask(users.Lease, append([]string{"TALLOW", "UNREACHED"}, addresses...)...)
	return err
}

// take acts on a node's answer, and returns the edition that the gateway then enforces.
func (f *userFollower) take(ctx context.Context, from string, news usersNews, askedAt time.Time) (now users.Edition, renewed bool, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	before := f.directory.Current().Edition
	if news.inTouch {
		f.lastInTouch = from
	}
	if news.edition != nil {
		if has, err := f.directory.Adopt(*news.edition, news.inTouch); !has {
			return before, false, err
		}
	}
	f.directory.Renew(askedAt)
	f.noteTried()
	if now = f.directory.Current().Edition; now.Stamp() != before.Stamp() {
		enforcing, cancel := context.WithTimeout(ctx, users.Lease/3) // the lease is not renewed meanwhile
		defer cancel()
		f.directory.Enforce(enforcing)
	}
	if now.Partial && !before.Partial {
		f.logger.Error("cannot read the cluster's users, so no user but the gateway's own is served; give it one with all permissions")
	}
	return now, true, nil
}

// A nodeLink is a plain connection to one node. Nothing that is sent on it is sent again.
type nodeLink struct {
	address, password string
	socket            net.Conn
	replies           *resp.Reader
	close             func()
}

// dialNode returns a link that lasts until it is closed, or ctx ends.
func dialNode(ctx context.Context, cluster *driver.Client, address string, patience time.Duration) (*nodeLink, error) {
	dialing, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	_, password := cluster.Login()
	socket, err := cluster.DialNode(dialing, address)
	if err != nil {
		return nil, err
	}
	life, end := context.WithCancel(ctx)
	context.AfterFunc(life, func() { _ = socket.Close() })
	return &nodeLink{address, password, socket, resp.NewReader(socket), end}, nil
}

// ask returns an error reply as a driver.Error, or as clustermap.ErrOldRelease.
func (l *nodeLink) ask(patience time.Duration, args ...string) (resp.Value, error) {
	_ = l.socket.SetDeadline(time.Now().Add(patience)) // if this fails, so does the write
	if _, err := l.socket.Write(resp.AppendCommand(nil, args...)); err != nil {
		return resp.Value{}, err
	}
	switch reply, err := l.replies.ReadValue(); {
	case err != nil || reply.Kind != resp.Error:
		return reply, err
	case strings.HasPrefix(reply.Text(), "ERR unknown subcommand"): // released nodes have no other way to say so
		return reply, clustermap.ErrOldRelease
	default:
		return reply, driver.Error(reply.Text())
	}
}

// usersNews is a node's answer about the users.
type usersNews struct {
	// edition is nil if the gateway lacks nothing that the node has.
	edition *users.Edition
	inTouch bool
}

func stampWords(stamp *clustermap.Stamp) []string {
	if stamp == nil {
		return nil
	}
	return []string{strconv.FormatUint(uint64(stamp.Era), 10), strconv.FormatUint(uint64(stamp.Version), 10)}
}

func (l *nodeLink) askForUsers(have *clustermap.Stamp) (news usersNews, err error) {
	reply, err := l.ask(users.Lease, append([]string{"TALLOW", "FOLLOW"}, stampWords(have)...)...)
	if err != nil || len(reply.Elements) != 2 {
		return news, cmp.Or(err, errOddReply)
	}
	if encoded := reply.Elements[0].Bytes; len(encoded) > 0 {
		news.edition = new(users.Edition)
		*news.edition, err = users.DecodeEdition(encoded)
	}
	news.inTouch = reply.Elements[1].Int == 1
	return news, err
}
