package keeper

import (
	"context"
	"errors"
	"net"
	"strconv"
	"time"

	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/data/changes"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// linkPatience is how long a connection or a page may take.
const linkPatience = 2 * time.Second

// A node must be told to answer as a backup, or from its copy. A gateway needs neither.
var greetReplica, greetSource = []string{"READONLY"}, []string{"TALLOW", "EDGE"}

// A link is a plain connection to a replica, or to another copy's holder.
type link struct {
	address string
	socket  net.Conn
	replies *resp.Reader
	unsent  []byte
	close   func()
}

// dial returns a link that lasts until it is closed, or the copy ends.
func (c *Copy) dial(address string, greeting []string) (*link, error) {
	dialing, cancel := context.WithTimeout(c.life, linkPatience)
	defer cancel()
	socket, err := c.keeper.cluster.DialNode(dialing, address)
	if err != nil {
		return nil, err
	}
	life, end := context.WithCancel(c.life)
	context.AfterFunc(life, func() { _ = socket.Close() })
	l := &link{address: address, socket: socket, replies: resp.NewReaderSize(socket, 512<<10), close: end}
	l.send(greeting...)
	if _, err := l.receive(linkPatience); err != nil && !errors.As(err, new(driver.Error)) {
		l.close()
		return nil, err
	}
	return l, nil
}

// send has a command leave with the next receive.
func (l *link) send(args ...string) { l.unsent = resp.AppendCommand(l.unsent, args...) }

// receive returns the next reply, which is valid until the next call. An error reply becomes a driver.Error.
func (l *link) receive(patience time.Duration) (driver.Reply, error) {
	_ = l.socket.SetDeadline(time.Now().Add(patience)) // if this fails, so does the read
	if len(l.unsent) > 0 {
		if _, err := l.socket.Write(l.unsent); err != nil {
			return nil, err
		}
		l.unsent = l.unsent[:0]
	}
	return l.read()
}

// read is receive without sending, or a deadline of its own.
func (l *link) read() (driver.Reply, error) {
	reply, err := l.replies.ReadRaw()
	if err != nil {
		return nil, err
	}
	return reply, driver.Reply(reply).Err()
}

func (l *link) askPage(key string, r changes.PageRequest, filler string) {
	l.send(command.ZPage.Name, key, string(r.After), string(r.Through), filler, strconv.Itoa(r.Count), strconv.Itoa(r.Step))
}

func (l *link) takePage() (changes.Page, error) {
	reply, err := l.receive(linkPatience)
	if err != nil {
		return changes.Page{}, err
	}
	encoded, err := reply.Bytes()
	if err != nil {
		return changes.Page{}, err
	}
	return changes.ParsePage(encoded)
}
