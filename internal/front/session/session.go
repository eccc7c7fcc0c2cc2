// Package session holds what a client's connection remembers, and answers the
// commands that need no data: the password, the protocol, MULTI blocks, and
// descriptions of the server. Nodes and the gateway share it. It does no I/O,
// and all its replies are protocol-neutral.
package session

import (
	"crypto/rand"
	"sync/atomic"
	"time"

	"lanternfall.example/tallow/internal/front/users"
	"lanternfall.example/tallow/internal/proto/acl"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// Config describes the process that serves the sessions.
type Config struct {
	// Password, if set, must be given before any other command.
	Password string
	// Users has those who may log in. Without it there is only the default user, with Password.
	Users *users.Directory
	// Cluster says that the process is a node, which answers CLUSTER by itself.
	// Otherwise it poses as one plain server.
	Cluster bool
	// IsStandby, if set, reports whether the cluster's role keeps it from serving clients.
	IsStandby func() bool
	// HasSlowLog says that the server answers CONFIG where that concerns the slow log.
	HasSlowLog bool
	// Version is Tallow's own version.
	Version string
	// Port is the TCP port that clients use.
	Port int
	// Info, if set, returns INFO's sections beyond those that every host has. A
	// section with a name already taken adds its fields to that one.
	Info func() []Section
}

// A Host is what a process's sessions have in common. It is safe for concurrent use.
type Host struct {
	config  Config
	started time.Time
	runID   [20]byte

	lastID   atomic.Uint64
	sessions atomic.Int64
}

// NewHost returns a host without sessions.
func NewHost(config Config) *Host {
	if config.Users == nil {
		config.Users = users.NewDirectory(config.Password)
	}
	h := &Host{config: config, started: time.Now()}
	rand.Read(h.runID[:])
	return h
}

// A Session is the state of one connection, for use by one goroutine at a time.
type Session struct {
	// Transaction is the connection's MULTI and WATCH state, which RESET clears.
	Transaction Transaction
	// Connection, if set, adds to the Listing.
	Connection interface{ Activity() Activity }
	latest     latestCommand

	host                  *Host
	id                    uint64
	remoteAddr, localAddr string
	opened                time.Time
	quit                  bool
	shared, readOnly      bool
	refused               refusedSettings
	sender                string // empty until it is needed again

	// user is from users, and nil for a stranger. If it may do anything, trustedIn is that snapshot too.
	user             *acl.User
	users, trustedIn *users.Snapshot
	login            acl.Login
	// loginInDoubt says that the login has been checked only against users that were in doubt.
	loginInDoubt bool
	// isStillMember is set if the client is another node, which has logged in with a ticket as a user who is in no table.
	isStillMember func() bool

	protocol                      resp.Protocol
	name, library, libraryVersion string
	userName                      string
}

// Open starts the session of a new connection. The caller must close it.
func (h *Host) Open(remoteAddr, localAddr string) *Session {
	s := &Session{
		host: h, remoteAddr: remoteAddr, localAddr: localAddr, opened: time.Now(),
		userName: acl.Default, protocol: resp.RESP2,
	}
	s.Transaction.session = s
	s.logOut()
	s.id = h.lastID.Add(1)
	h.sessions.Add(1)
	return s
}

// Close forgets the session.
func (s *Session) Close() { s.host.sessions.Add(-1) }

// relabel changes the client's name, user or library.
func (s *Session) relabel(label *string, text string) { *label, s.sender = text, "" }

// ID returns a number that no other session of the host has had.
func (s *Session) ID() uint64 { return s.id }

// Protocol returns the protocol in which to render the latest command's reply.
func (s *Session) Protocol() resp.Protocol { return s.protocol }

// Authenticated reports whether the client has given the password, or needs none.
func (s *Session) Authenticated() bool { return s.user != nil }

// Quit reports whether the connection must read no more, and close after its replies.
func (s *Session) Quit() bool { return s.quit }

// Limits returns the limits on the connection's next request.
func (s *Session) Limits() *resp.Limits {
	if s.Authenticated() {
		return &resp.DefaultLimits
	}
	return &resp.StrangerLimits
}

// A handler appends the reply to a command whose arity has been checked. It returns nil to leave the command to the server.
type handler func(s *Session, dst []byte, args [][]byte) []byte

var handlers = map[string]handler{
	"auth":      (*Session).auth,
	"hello":     (*Session).hello,
	"reset":     (*Session).reset,
	"quit":      (*Session).leave,
	"client":    (*Session).client,
	"cluster":   (*Session).cluster,
	"command":   (*Session).command,
	"config":    (*Session).config,
	"ping":      (*Session).ping,
	"echo":      (*Session).echo,
	"select":    (*Session).selectDatabase,
	"time":      (*Session).time,
	"oncekey":   (*Session).onceKeyAlone,
	"role":      (*Session).role,
	"wait":      (*Session).wait,
	"waitaof":   (*Session).wait,
	"readonly":  (*Session).chooseReplicas,
	"readwrite": (*Session).chooseReplicas,
	"asking":    (*Session).acceptInCluster,
}

// Handle appends the reply to a request that the session can answer by itself,
// which before authentication is every request. It leaves the rest, and all that
// concerns MULTI, to the caller: while a block is open, only requests for which
// [Transaction.Queues] is false belong here.
func (s *Session) Handle(dst []byte, args [][]byte) (reply []byte, handled bool) {
	spec := command.Lookup(args[0])
	reply, handled = s.answer(dst, spec, args)
	if handled && resp.IsError(reply[len(dst):]) {
		s.NoteRefusal(spec, args)
	}
	return reply, handled
}

func (s *Session) answer(dst []byte, spec *command.Spec, args [][]byte) (reply []byte, handled bool) {
	switch {
	case spec == nil && looksLikeHTTP(args[0]):
		s.quit = true
		return resp.AppendError(dst, "ERR this port speaks the Redis protocol, not HTTP"), true
	case !s.Authenticated() && !allowedToStrangers(spec):
		return resp.AppendError(dst, "NOAUTH Authentication required."), true
	case spec == nil || !spec.Is(command.Local):
		return dst, false
	}
	handle := handlers[spec.Name]
	switch {
	case handle == nil:
		return dst, false
	case !spec.AcceptsCount(len(args)):
		return wrongArity(dst, spec.Name), true
	}
	if reply = handle(s, dst, args); reply == nil {
		return dst, false
	}
	return reply, true
}

func (s *Session) cluster(dst []byte, _ [][]byte) []byte {
	if s.host.config.Cluster {
		return nil
	}
	return resp.AppendError(dst, errNoCluster)
}

// looksLikeHTTP spots a web page that has made a browser post to this port.
// The lines of its body would otherwise run as inline commands.
func looksLikeHTTP(name []byte) bool {
	return command.IsWord(name, "post") || command.IsWord(name, "host:")
}

func allowedToStrangers(spec *command.Spec) bool {
	return spec != nil && spec.Is(command.BeforeAuth)
}

func (s *Session) reset(dst []byte, _ [][]byte) []byte {
	s.Transaction.Reset()
	s.readOnly = false
	s.refused = refusedSettings{}
	s.logOut()
	s.protocol = resp.RESP2
	s.relabel(&s.name, "")
	return resp.AppendStatus(dst, "RESET")
}

func (s *Session) leave(dst []byte, _ [][]byte) []byte {
	s.quit = true
	return resp.AppendOK(dst)
}
