// Package proxy stands between a stock client and its servers, to lose or change what the servers reply.
package proxy

import (
	"bytes"
	"cmp"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// A Set has a proxy for each server.
type Set struct {
	// Addresses has each server's proxy.
	Addresses map[string]string
	// Redirects counts the MOVED replies, and Spoiled the times that a fault has struck.
	Redirects, Spoiled atomic.Int64

	mu       sync.Mutex
	fault    Fault
	requests bytes.Buffer
	clients  []net.Conn
	held     []heldRequest
}

type heldRequest struct {
	server string
	bytes  []byte
}

// A Fault strikes requests that hold its marker. They reach the server, but the client gets Reply
// in place of the server's. Without a Reply, its connection is cut when the server has replied and paused.
type Fault struct {
	Marker string
	Reply  string
	// Holds keeps the request from the server until Release. The client gets Reply, or is cut, at once.
	Holds bool
	// Mutes drops all the replies from then on, and leaves the connection open.
	Mutes bool
	// Garbles changes the marker on its way, so that the server refuses that command and runs the others.
	Garbles bool
	// Stalls stops the reading of that connection for so long, and does nothing else.
	Stalls time.Duration
	// Until, if set, prolongs a stall until it is closed.
	Until <-chan struct{}
	// Times is how many requests it strikes.
	Times int
	// Next then takes its place.
	Next *Fault
}

// Start starts the proxies, which last as long as the test.
func Start(t *testing.T, servers []string) *Set {
	s := &Set{Addresses: map[string]string{}}
	for _, server := range servers {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = listener.Close() })
		s.Addresses[server] = listener.Addr().String()
		go func() {
			for {
				client, err := listener.Accept()
				if err != nil {
					return
				}
				go s.relay(client, server)
			}
		}()
	}
	return s
}

// Dialer returns a dialer that reaches each server through its proxy in addresses, if it has one.
func Dialer(addresses map[string]string) func(ctx context.Context, network, address string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, cmp.Or(addresses[address], address))
	}
}

// Inject replaces the fault.
func (s *Set) Inject(fault Fault) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.fault = fault
}

// TakeRequests returns what the client has sent since the last call.
func (s *Set) TakeRequests() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer s.requests.Reset()
	return s.requests.String()
}

// Cut closes the client's connections.
func (s *Set) Cut() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, client := range s.clients {
		_ = client.Close()
	}
	s.clients = nil
}

// Release delivers the requests that are held, as a slow network would, and waits for the start of each reply.
func (s *Set) Release(t *testing.T) {
	s.mu.Lock()
	held := s.held
	s.held = nil
	s.mu.Unlock()
	for _, request := range held {
		server, err := net.Dial("tcp", request.server)
		if err != nil {
			t.Fatal(err)
		}
		if _, err = server.Write(request.bytes); err == nil {
			_, err = server.Read(make([]byte, 1))
		}
		if err := cmp.Or(err, server.Close()); err != nil {
			t.Fatal(err)
		}
	}
}

// note records a request, and returns the fault that strikes it, or nil.
func (s *Set) note(request []byte, server string) *Fault {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.requests.Write(request)
	if s.fault.Times == 0 || !bytes.Contains(request, []byte(s.fault.Marker)) {
		return nil
	}
	s.fault.Times--
	s.Spoiled.Add(1)
	if s.fault.Holds {
		s.held = append(s.held, heldRequest{server, bytes.Clone(request)})
	}
	struck := s.fault
	if struck.Times == 0 && struck.Next != nil {
		s.fault = *struck.Next
	}
	return &struck
}

func (s *Set) relay(client net.Conn, address string) {
	defer client.Close()
	server, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	s.mu.Lock()
	s.clients = append(s.clients, client)
	s.mu.Unlock()
	var struck atomic.Pointer[Fault]
	go forward(server, client, func(request []byte) []byte {
		if struck.Load() == nil {
			struck.Store(s.note(request, address))
		}
		fault := struck.Load()
		if fault != nil && fault.Stalls > 0 {
			if time.Sleep(fault.Stalls); fault.Until != nil {
				<-fault.Until
			}
			struck.Store(nil)
		}
		if fault != nil && fault.Garbles {
			return bytes.ReplaceAll(request, []byte(fault.Marker), bytes.Repeat([]byte("?"), len(fault.Marker)))
		}
		if fault != nil && fault.Holds {
			if _, err := client.Write([]byte(fault.Reply)); err != nil || fault.Reply == "" {
				_ = client.Close()
			} else {
				struck.Store(nil)
			}
			return nil
		}
		return request
	})
	forward(client, server, func(reply []byte) []byte {
		s.Redirects.Add(int64(bytes.Count(reply, []byte("-MOVED "))))
		switch fault := struck.Load(); {
		case fault == nil || fault.Stalls > 0:
			return reply
		case fault.Mutes:
			return nil
		case fault.Reply != "":
			struck.Store(nil)
			return []byte(fault.Reply)
		}
		_ = server.SetReadDeadline(time.Now().Add(50 * time.Millisecond)) // it fails only once the connection has
		return nil
	})
}

// forward copies bytes through a filter, and then closes the destination.
func forward(to, from net.Conn, filter func([]byte) []byte) {
	defer to.Close()
	buffer := make([]byte, 64<<10)
	for {
		size, err := from.Read(buffer)
		if err != nil {
			return
		}
		if _, err := to.Write(filter(buffer[:size])); err != nil {
			return
		}
	}
}
