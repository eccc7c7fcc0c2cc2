package transport

import (
	"errors"
	"io"

	"golang.org/x/sys/unix"

	"lanternfall.example/tallow/internal/sys/raw"
)

// Linux acknowledges two short packets in a row at once, in a packet of its own, if a read leaves the socket empty.
// Otherwise the acknowledgement waits for a reply to carry it. So a socket that spares them looks at its input, and then
// takes all of that but the last byte. The poller is told to report it only from two bytes on. journal/busy-edges.md has the gain.
//
// That byte keeps the kernel's buffer that it came in, which may be large enough to stop the peer from sending.
// So it is left only behind short input, and only while a reply is due that needs no more.

// longestSpared is the most input behind which a byte is left. Longer input is acknowledged at once anyway.
const longestSpared = 4 << 10

// SpareAcks implements Pollable.
func (s *loopSocket) SpareAcks(spares bool) {
	if s.sparesAcks = spares; !spares {
		_ = s.takeLeftByte() // the next read meets the error too
	}
}

// receive returns the socket's next input, which is empty at its end. IsFull says that there may be more.
func (s *loopSocket) receive(buffer []byte) (_ []byte, isFull bool, _ error) {
	if s.sparesAcks {
		left := s.leftBytes
		if n, _ := raw.Peek(uintptr(s.fd), buffer[:longestSpared]); left < n && n < longestSpared && s.passOver(1) {
			return buffer[left:n], false, s.discard(buffer[:n-1])
		}
	}
	if err := s.takeLeftByte(); err != nil { // it would also hide an end or an error
		return nil, false, err
	}
	n, err := raw.Receive(uintptr(s.fd), buffer)
	return buffer[:n], n == len(buffer), err
}

// passOver says how many bytes at the front of the socket's input are old. It reports whether the poller will ignore them.
func (s *loopSocket) passOver(count int) bool {
	if count != s.leftBytes && unix.SetsockoptInt(int(s.fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, count+1) != nil {
		return false
	}
	s.leftBytes = count
	return true
}

// discard reads again some input that has been looked at.
func (s *loopSocket) discard(seen []byte) error {
	if len(seen) == 0 {
		return nil
	}
	if n, _ := raw.Receive(uintptr(s.fd), seen); n != len(seen) {
		return io.ErrUnexpectedEOF
	}
	return nil
}

var errLowWater = errors.New("the socket refuses SO_RCVLOWAT")

// takeLeftByte makes the socket an ordinary one until its next input.
func (s *loopSocket) takeLeftByte() error {
	left := s.leftBytes
	if !s.passOver(0) {
		return errLowWater
	}
	return s.discard(make([]byte, 1)[:left])
}
