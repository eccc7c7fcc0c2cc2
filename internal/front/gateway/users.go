package gateway

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"sync"
	"time"

	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/front/users"
	"lanternfall.example/tallow/internal/proto/acl"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// The gateway checks its clients itself, and reaches the nodes as one user of its own. While it may not read
// the users it admits only that one, which is safe since the nodes check what that one does.

// followPause is the wait after every node has been tried.
const followPause = 250 * time.Millisecond

var (
	errNotAskedYet = errors.New("no node has answered yet")
	errOutOfTouch  = errors.New("the node does not hear the controllers")
)

// A userFollower keeps the gateway's directory level with a node's.
type userFollower struct {
	gateway   *gateway
	directory *users.Directory
	logger    *slog.Logger
	// tried is closed by noteTried, once the users are known or every node has been asked.
	tried     chan struct{}
	noteTried func()
	// hasLoggedIn says that the gateway may have connections that outlast its password.
	hasLoggedIn bool
	// refusal is why the directory has only the gateway's own user, and password is the one that this has.
	refusal, password string
}

func newUserFollower(g *gateway, config Config) (*userFollower, error) {
	f := &userFollower{
		gateway: g, directory: users.NewDirectory(config.Clients.Password), logger: cmp.Or(config.Clients.Logger, slog.Default()), tried: make(chan struct{}),
	}
	f.noteTried, f.directory.Forward = sync.OnceFunc(func() { close(f.tried) }), f.forward
	return f, f.keepOwnUser(errNotAskedYet, "on", config.Clients.Password)
}

func (f *userFollower) keepOwnUser(cause error, state, password string) error {
	name, _ := f.gateway.model.Login()
	own, err := acl.Superuser(cmp.Or(name, acl.Default))
	if err == nil {
		own, err = own.GuardedBy(password).With(state)
	}
	if err == nil {
		f.directory.KeepOnly(own, command.Error(string(driver.ErrUnavailable)+" the gateway cannot read the cluster's users: "+cause.Error()))
	}
	return err
}

func (f *userFollower) forward(ctx context.Context, args []string) ([]byte, error) {
	reply, err := f.gateway.model.Do(ctx, args)
	if err != nil && asReply(err).Refusal() == command.Unavailable { // the driver takes the command for a read
		return nil, command.Error(string(driver.ErrUnknown) + " the users may or may not have changed: " + err.Error())
	} else if err != nil {
		return nil, asReply(err)
	}
	if count, err := reply.Int(); err == nil {
		return resp.AppendInt(nil, count), nil
	}
	return resp.AppendOK(nil), nil
}

// awaitFirstTry keeps a gateway that has just started from refusing its first clients.
func (f *userFollower) awaitFirstTry() {
	select {
	case <-f.tried:
	case <-time.After(users.FollowerPatience + users.LongestPoll):
	}
}

// run follows one node after another until ctx ends.
func (f *userFollower) run(ctx context.Context) {
	defer f.noteTried()
	for ctx.Err() == nil {
		f.tryEachNode(ctx)
		f.noteTried()
		select {
		case <-ctx.Done():
		case <-time.After(followPause):
		}
	}
}

// tryEachNode believes a refused login only if no node takes it, since one node may be set up wrongly.
func (f *userFollower) tryEachNode(ctx context.Context) {
	var refusedLogin error
	admitted := false
	for _, address := range f.addresses() {
		dialing, cancel := context.WithTimeout(ctx, users.FollowerPatience)
		socket, err := f.gateway.model.DialNode(dialing, address)
		cancel()
		if errors.Is(err, driver.ErrWrongPassword) || errors.Is(err, driver.ErrNoAuth) {
			refusedLogin = err
		}
		if err != nil {
			continue
		}
		admitted, f.hasLoggedIn = true, true
		switch err := f.follow(ctx, socket); {
		case errors.Is(err, driver.ErrNoPermission):
			f.noteRefusal(err, "on")
			return
		case errors.Is(err, driver.Error("ERR")): // a cluster with a node of release 0.2 has no users
			return
		}
	}
	if refusedLogin != nil && !admitted && f.hasLoggedIn {
		f.noteRefusal(refusedLogin, "off")
	}
}

func (f *userFollower) addresses() []string {
	all := f.gateway.model.Addresses()
	for c := range f.gateway.clients {
		all = append(all, c.Addresses()...)
	}
	all = slices.Compact(slices.Sorted(slices.Values(all)))
	rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return all
}

func (f *userFollower) noteRefusal(cause error, state string) {
	if _, password := f.gateway.model.Login(); f.refusal != cause.Error() || f.password != password {
		f.refusal, f.password = cause.Error(), password
		f.logger.Error("cannot read the cluster's users, so no user but the gateway's own is served; give it one with all permissions",
			"error", errors.Join(cause, f.keepOwnUser(cause, state, password)))
	}
}

func (f *userFollower) follow(ctx context.Context, socket net.Conn) error {
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	replies := resp.NewReader(socket)
	for question := []string{"TALLOW", "USERS"}; ; {
		_ = socket.SetDeadline(time.Now().Add(users.FollowerPatience)) // if this fails, so does the write
		if _, err := socket.Write(resp.AppendCommand(nil, question...)); err != nil {
			return err
		}
		reply, err := replies.ReadValue()
		if err == nil {
			err = f.take(ctx, reply)
		}
		// Leaving only after a wait keeps the gateway from racing around the nodes while the controllers are down.
		if isFirst := len(question) == 2; err != nil && (!isFirst || !errors.Is(err, errOutOfTouch)) {
			return err
		}
		question = append(question[:2], strconv.FormatUint(uint64(f.directory.Current().Version), 10))
	}
}

func (f *userFollower) take(ctx context.Context, reply resp.Value) error {
	if len(reply.Elements) != 3 {
		return driver.Error(reply.Text())
	}
	version, table, inTouch := reply.Elements[0].Int, reply.Elements[1].Bytes, reply.Elements[2].Int == 1
	if len(table) > 0 {
		before := f.directory.Current()
		if err := f.directory.Adopt(clustermap.Users{Changed: clustermap.Version(version), Table: table}); err != nil {
			return err
		}
		if f.directory.Current() != before {
			enforcing, cancel := context.WithTimeout(ctx, users.LongestPoll)
			defer cancel()
			f.directory.Enforce(enforcing)
		}
		f.refusal = ""
		f.noteTried()
	}
	if !inTouch {
		return errOutOfTouch
	}
	return nil
}
