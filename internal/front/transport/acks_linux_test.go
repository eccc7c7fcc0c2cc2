package transport

import (
	"errors"
	"io"
	"net"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"lanternfall.example/tallow/internal/sys/wait"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// sparingSocket returns one that spares acknowledgements, and its peer.
func sparingSocket(t *testing.T) (*loopSocket, *net.TCPConn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer func() { _ = listener.Close() }()
	peer, err := net.Dial("tcp", listener.Addr().String())
	must(t, err)
	accepted, err := listener.Accept()
	must(t, err)
	s := new(loopSocket)
	s.fd, err = wait.TakeDescriptor(accepted, 0)
	must(t, err)
	t.Cleanup(func() { _, _ = peer.Close(), unix.Close(int(s.fd)) })
	s.SpareAcks(true)
	return s, peer.(*net.TCPConn)
}

func (s *loopSocket) isReadable(withinMillis int) bool {
	for {
		count, err := unix.Poll([]unix.PollFd{{Fd: s.fd, Events: unix.POLLIN}}, withinMillis)
		if !errors.Is(err, unix.EINTR) {
			return count > 0
		}
	}
}

// next waits for input, and reads it.
func (s *loopSocket) next(t *testing.T) (string, error) {
	t.Helper()
	if !s.isReadable(60_000) {
		t.Fatal("the poller reports nothing")
	}
	input, _, err := s.receive(make([]byte, readSize))
	return string(input), err
}

func (s *loopSocket) expect(t *testing.T, want string) {
	t.Helper()
	var got string
	for len(got) < len(want) {
		input, err := s.next(t)
		must(t, err)
		got += input
	}
	if got != want {
		t.Fatalf("got %q, want %q", got, want)
	}
}

func TestASocketThatSparesAcksIsNeverEmptiedAndGivesEachByteOnce(t *testing.T) {
	s, peer := sparingSocket(t)
	for size := 1; size <= 26; size++ {
		for _, findsNothing := range []bool{false, true} {
			request := "abcdefghijklmnopqrstuvwxyz"[26-size:]
			_, err := io.WriteString(peer, request)
			must(t, err)
			s.expect(t, request)
			if inKernel, _ := unix.IoctlGetInt(int(s.fd), countUnread); inKernel != 1 || s.UnreadBytes() != 0 || s.isReadable(0) {
				t.Fatalf("after %q the kernel has %d bytes, of which %d count as unread; readable: %v", request, inKernel, s.UnreadBytes(), s.isReadable(0))
			}
			if !findsNothing {
				continue
			}
			if input, _, err := s.receive(make([]byte, readSize)); len(input) > 0 || !errors.Is(err, unix.EAGAIN) {
				t.Fatalf("a read without input gave %q, %v", input, err)
			}
		}
	}
}

func TestNoByteIsLeftOnceNoReplyIsDueOrBehindLongInput(t *testing.T) {
	for _, next := range []string{"", strings.Repeat("x", longestSpared)} {
		s, peer := sparingSocket(t)
		_, err := io.WriteString(peer, "PING")
		must(t, err)
		if s.expect(t, "PING"); next == "" {
			s.SpareAcks(false)
		}
		_, err = io.WriteString(peer, next) // loopback carries it in one packet
		must(t, err)
		s.expect(t, next)
		if inKernel, _ := unix.IoctlGetInt(int(s.fd), countUnread); inKernel != 0 {
			t.Errorf("after %d more bytes the kernel keeps %d", len(next), inKernel)
		}
		_, err = io.WriteString(peer, "!")
		must(t, err)
		s.expect(t, "!")
	}
}

func TestTheLeftByteHidesNoEndAndNoReset(t *testing.T) {
	for _, resets := range []bool{false, true} {
		s, peer := sparingSocket(t)
		_, err := io.WriteString(peer, "PING")
		must(t, err)
		if s.expect(t, "PING"); resets {
			must(t, peer.SetLinger(0))
		}
		must(t, peer.Close())
		if input, err := s.next(t); input != "" || resets != errors.Is(err, unix.ECONNRESET) || !resets && err != nil {
			t.Errorf("with a reset: %v, the last read gave %q, %v", resets, input, err)
		}
	}
}

// A reset would cost the peer the replies that it has yet to be sent.
func TestTheLeftByteTurnsNoCloseIntoAReset(t *testing.T) {
	s, peer := sparingSocket(t)
	poller, err := wait.NewPoller()
	must(t, err)
	defer poller.Close()
	s.server, s.loop = new(Server), &loop{poller: poller}
	_, err = io.WriteString(peer, "PING")
	must(t, err)
	s.expect(t, "PING")
	s.Close()
	s.fd = -1
	if _, err := peer.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("the peer's read ended with %v", err)
	}
}
