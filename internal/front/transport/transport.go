// Package transport moves bytes between clients' sockets and the code that serves them. It accepts
// connections, keeps their number within a limit, and does TLS. It knows nothing of commands.
//
// Three types divide the work:
//
//	Socket  one connection's I/O, which never blocks       made here
//	Client  what becomes of that connection's bytes        made by the caller
//	Worker  runs a set of Clients, one at a time           made by the caller
//
// A Worker, its Clients and their Sockets are used by one goroutine at a time, so none of them needs a lock.
// Other goroutines reach them only through [Worker.Post].
//
// Work is done in turns. The transport waits until sockets are ready or the Worker is woken, and then calls:
//
//  1. Worker.BeginInput, once.
//  2. Client.Receive and its kin, for each ready socket. A Client only parses here, and sends nothing.
//  3. Worker.EndInput, once. The Worker passes on all that was parsed as one batch.
//  4. Worker.Turn, in which Clients send their replies, each in one piece.
//
// So a request costs one read and one write, and shares the wait and the wake-up with all the others of its turn.
//
// There is no queue between a socket and its Client. One that wants no more input says so with [Socket.Await],
// and TCP then holds its peer back. Likewise [Socket.Send] takes only what fits, and the Client keeps the rest.
//
// On Linux a few event loops share all sockets, with one Worker each (loop_linux.go). A goroutine for each
// connection was slower: see journal/network.md. That is still how other systems are served (portable.go).
package transport

import (
	"io"
	"net"
	"time"
)

// WriteSize is how much output is worth gathering for one write.
const WriteSize = 64 << 10

// A Socket is the transport's end of one connection. No method blocks.
type Socket interface {
	// Send takes as much of data as it can, perhaps nothing.
	Send(data []byte) (int, error)
	// Flush hands the kernel what Send has put off, as far as it can.
	Flush() error
	// Drained reports whether nothing that Send took is waiting for room. After Flush, that means that the kernel has it all.
	Drained() bool
	// UnreadBytes counts the input that has arrived, and that the Client has not been given. Under TLS it is ciphertext.
	UnreadBytes() int
	// UnsentBytes counts what the kernel has yet to send, as when the peer does not read.
	UnsentBytes() int
	// LookForHangUp calls Client.HangUp if the kernel knows of one that has yet to be reported.
	LookForHangUp()
	// Await says whether the Client wants more input, and whether it has more to send.
	Await(input, output bool)
	// CloseWrite tells the peer that nothing follows. The socket must be flushed and drained.
	CloseWrite()
	// Close frees the connection's place. It must be called exactly once.
	Close()
}

// A Pollable socket can be read at any time, even while it awaits no input.
type Pollable interface {
	// Read gives the Client what one read brings, and reports whether there may be more.
	Read() (more bool)
	// SpareAcks says whether a reply is due, which can carry the acknowledgements. Each read then takes two system calls.
	// It may hold back input, so the Client must end it without waiting for any.
	SpareAcks(spares bool)
}

// A Client is told what happens to its Socket.
type Client interface {
	// Receive takes input, and must not keep the slice.
	Receive(data []byte)
	// HangUp says that the peer has closed its side, perhaps behind input that is still unread.
	HangUp(HangUp)
	// EndInput says that all input has been received. The peer may still read.
	EndInput()
	// Disconnect says that the socket has failed.
	Disconnect()
	// Writable says that the socket may take more output. With progress, the peer has read some that was waiting.
	Writable(progress bool)
	// SafeUntil returns the earliest time, by Config.Clock, at which the connection may lose its place to a new one.
	SafeUntil() time.Duration
	// Evict has the Client close its socket at once, for a reason that is worth logging. Abort is for the server's end.
	Evict(reason string)
	Abort()
}

// A HangUp tells when a peer closed its side. Zero means just now, and no more is known.
type HangUp struct {
	Ago time.Duration
	// Silence is the time between the peer's last bytes and its end.
	Silence time.Duration
}

// A Worker runs the Clients of one [Thread]. The package's comment describes its turns.
type Worker interface {
	// Open returns the Client of a new connection.
	Open(socket Socket, remote, local net.Addr) Client
	// BeginInput returns the time by Config.Clock, which the Worker may keep for the whole turn.
	BeginInput() time.Duration
	// NoteQueue tells the Worker how far behind its sockets it is. Only event loops know that.
	NoteQueue(Queue)
	EndInput()
	// Turn reports whether work is left for another turn, which follows after a look for new input.
	Turn() (busy bool)
	// Post has the Worker run a task in its next turn. Any goroutine may call it.
	Post(task func())
}

// A Thread is what runs a Worker.
type Thread struct {
	// Index counts the event loops from 0. Workers that have no loop all get 0.
	Index int
	// Loop is nil if the Worker has just one connection, and a goroutine of its own.
	Loop Loop
	// Wake causes a turn. Any goroutine may call it.
	Wake func()
	// AllowNaps goes with Loop. It says that input can wait for a millisecond, for the next few turns. Only a turn may call it.
	AllowNaps func()
	// ScratchBytes is the largest buffer that the Worker should keep between turns.
	ScratchBytes int
}

// A Loop is the event loop of some connections. It can watch sockets to other servers too, for a Client that passes requests on.
type Loop interface {
	// Post has the loop run a task in its next turn. Any goroutine may call it.
	Post(task func())
	// Attach takes over a connection, whose reads and writes then belong on the loop and never block. From the first
	// write on, the loop calls readable when there is input or an error, and writable when there is room after a short write.
	// While readable reports that replies are owed, the loop may call it without cause.
	Attach(socket *net.TCPConn, readable func() (owed bool), writable func()) (io.ReadWriteCloser, error)
	// IsInline reports whether the loop is at present run by Config.Host's own goroutine.
	IsInline() bool
}

// A Queue describes the readable sockets that wait for a Worker.
type Queue struct {
	Wait    time.Duration
	Sockets int
}
