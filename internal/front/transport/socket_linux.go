package transport

import (
	"errors"
	"io"
	"time"

	"golang.org/x/sys/unix"

	"lanternfall.example/tallow/internal/sys/wait"
)

// countUnread is the ioctl that counts a socket's input.
const countUnread = unix.SIOCINQ

// A loopSocket is a non-blocking descriptor in a loop, with TLS or without.
type loopSocket struct {
	place
	loop     *loop
	tls      *tlsLayer // nil without TLS
	outlet   wait.Outlet
	fd       int32
	interest uint32
	hungUp   bool // the client's FIN or reset has been seen, perhaps ahead of unread input
	// See acks_linux.go.
	sparesAcks bool
	leftBytes  int
}

func (s *loopSocket) noteHangUp(events uint32) {
	if events&unix.EPOLLRDHUP != 0 && !s.hungUp {
		s.hungUp = true
		s.client.HangUp(s.timeHangUp(events))
	}
}

func (s *loopSocket) handle(events uint32) {
	s.noteHangUp(events)
	if events&unix.EPOLLOUT != 0 && !s.resume(!s.Drained()) {
		return
	}
	if events&unix.EPOLLIN != 0 {
		s.Read()
	} else if events&(unix.EPOLLERR|unix.EPOLLHUP) != 0 {
		s.client.Disconnect()
	}
}

// resume sends what the socket has taken and the kernel has not. It reports whether the socket is still open.
func (s *loopSocket) resume(progress bool) bool {
	if s.closed {
		return false
	}
	s.client.Writable(progress)
	if s.Flush() != nil {
		s.client.Disconnect()
		return false
	}
	return true
}

// timeHangUp asks the kernel, which knows when packets came even if this process was paused.
func (s *loopSocket) timeHangUp(events uint32) HangUp {
	info, err := unix.GetsockoptTCPInfo(int(s.fd), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil || events&unix.EPOLLERR != 0 { // it records the time of a FIN, but not of a reset
		return HangUp{}
	}
	ago, dataAge := time.Duration(info.Last_ack_recv)*time.Millisecond, time.Duration(info.Last_data_recv)*time.Millisecond
	return HangUp{Ago: ago, Silence: dataAge - ago}
}

func (s *loopSocket) LookForHangUp() {
	polled := []unix.PollFd{{Fd: s.fd, Events: unix.POLLRDHUP}}
	if _, err := unix.Poll(polled, 0); err == nil {
		s.noteHangUp(uint32(polled[0].Revents)) // poll and epoll share their bits
	}
}

func (s *loopSocket) UnreadBytes() int {
	unread, _ := unix.IoctlGetInt(int(s.fd), countUnread) // zero for a socket that has failed
	return max(unread-s.leftBytes, 0)
}

func (s *loopSocket) UnsentBytes() int {
	unsent, _ := unix.IoctlGetInt(int(s.fd), unix.SIOCOUTQNSD) // zero for a socket that has failed
	return unsent
}

// Read reads once, and reports whether there may be more. If there is, the poller says so again.
func (s *loopSocket) Read() (more bool) {
	input, more, err := s.receive(s.loop.input)
	switch {
	case errors.Is(err, unix.EAGAIN):
	case err != nil:
		s.client.Disconnect()
	case len(input) == 0:
		s.client.EndInput()
	case s.tls != nil:
		s.decrypt(input)
	default:
		s.client.Receive(input)
	}
	return more
}

func (s *loopSocket) decrypt(ciphertext []byte) {
	if s.loop.plaintext == nil {
		s.loop.plaintext = make([]byte, maxRecordBytes)
	}
	err := s.tls.decrypt(ciphertext, s.loop.plaintext, s.client.Receive)
	if errors.Is(err, io.EOF) {
		s.client.EndInput()
	} else if err != nil {
		s.client.Disconnect()
	}
}

func (s *loopSocket) Send(data []byte) (int, error) {
	if s.tls == nil {
		return s.outlet.Write(data)
	}
	taken := 0
	for taken < len(data) && s.Drained() {
		piece := data[taken:min(taken+WriteSize, len(data))]
		if err := errors.Join(s.tls.encrypt(piece), s.sendCiphertext()); err != nil {
			return taken, err
		}
		taken += len(piece)
	}
	return taken, nil
}

func (s *loopSocket) sendCiphertext() error {
	if !s.hasCiphertext() {
		return nil
	}
	n, err := s.outlet.Write(s.tls.unsent)
	s.tls.consume(n)
	return err
}

func (s *loopSocket) hasCiphertext() bool { return s.tls != nil && len(s.tls.unsent) > 0 }

func (s *loopSocket) Flush() error { return errors.Join(s.sendCiphertext(), s.outlet.Flush()) }

func (s *loopSocket) Drained() bool { return !s.hasCiphertext() && !s.outlet.Behind() }

func (s *loopSocket) Await(input, output bool) {
	var interest uint32
	if input {
		interest |= unix.EPOLLIN
	}
	if !s.hungUp {
		interest |= unix.EPOLLRDHUP
	}
	if output || !s.Drained() {
		interest |= unix.EPOLLOUT
	}
	if interest != s.interest {
		s.interest = interest
		// Changing a registered descriptor allocates nothing, so it cannot fail.
		_ = s.loop.poller.Control(unix.EPOLL_CTL_MOD, s.fd, interest)
	}
}

// CloseWrite ignores errors, since the connection is ending anyway.
func (s *loopSocket) CloseWrite() {
	if s.tls != nil {
		_ = s.tls.secured.CloseWrite()
		_ = s.sendCiphertext()
		s.tls.unsent = nil
	}
	s.outlet.Close()
	_ = unix.Shutdown(int(s.fd), unix.SHUT_WR)
}

func (s *loopSocket) Close() {
	s.leave()
	_ = s.takeLeftByte() // or the peer would get a reset, and lose what it has yet to be sent
	s.outlet.Close()
	delete(s.loop.sockets, s.fd)
	s.loop.poller.CloseDescriptor(s.fd)
}
