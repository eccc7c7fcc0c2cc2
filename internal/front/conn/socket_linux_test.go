package conn

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestHangUpHasItsTimeHoweverLongTheTurnHasLasted(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	accepted, err := listener.AcceptTCP()
	if err != nil {
		t.Fatal(err)
	}
	defer accepted.Close()
	file, err := accepted.File()
	if err := errors.Join(err, client.Close()); err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if _, err := io.ReadAll(accepted); err != nil {
		t.Fatal(err)
	}

	c := &Conn{worker: &worker{server: &Server{started: time.Now().Add(-time.Hour)}}} // its turn began then
	socket := loopSocket{conn: c, fd: int32(file.Fd())}
	if at := c.hungUpAt(socket.timeHangUp(unix.EPOLLRDHUP)); at.Round(time.Hour) != time.Hour {
		t.Errorf("a hang-up after an hour is dated at %v", at)
	}
}
