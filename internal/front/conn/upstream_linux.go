package conn

import (
	"io"
	"net"
	"time"
)

func (l *loop) Post(task func()) { l.worker.mailbox.post(task) }

func (l *loop) Attach(socket *net.TCPConn, readable func() (owed bool), writable func()) (io.ReadWriteCloser, error) {
	return l.upstreams.Attach(socket, readable, writable)
}

// readUpstreamsFirst keeps replies from waiting their turn behind thousands of clients' sockets.
func (l *loop) readUpstreamsFirst() {
	const noticeableWait = time.Millisecond
	if l.worker.sockets.wait >= noticeableWait {
		l.upstreams.ReadOwed()
	}
}
