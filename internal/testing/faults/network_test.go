package faults

import (
	"bytes"
	"errors"
	"net"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"lanternfall.example/tallow/internal/testing/testcluster"
)

const (
	// controllers stands for all of them, as one end of a route. The other ends are processes' names.
	controllers = "controllers"
	// standbyNodes stands for all those of a standby, which call this cluster's.
	standbyNodes = "standby"
	// publicHost is what nodes advertise. Their peer ports there belong to the proxies.
	publicHost = "127.0.0.2"
)

// network relays every link between two nodes, or a node and a controller. A cut route is
// silent as a real one is: neither bytes nor a hang-up get through, until it heals.
type network struct {
	t       testing.TB
	mutex   sync.Mutex
	changed sync.Cond
	cuts    map[route]bool
	links   map[*link]bool
	ports   map[route]net.Listener
	// cutsEdges has the client ports go through proxies too, since edges call those.
	cutsEdges bool
}

type route struct{ from, to string }

type link struct {
	route            // from the caller, who is unknown until a peer has said hello
	caller, answerer net.Conn
}

func newNetwork(t testing.TB) *network {
	n := &network{t: t, cuts: map[route]bool{}, links: map[*link]bool{}, ports: map[route]net.Listener{}}
	n.changed.L = &n.mutex
	t.Cleanup(n.reset)
	return n
}

// attach makes a node that has not started go through the proxies.
func (n *network) attach(node *testcluster.Process, seats []*testcluster.Process) {
	public := func(address string) string { return strings.Replace(address, "127.0.0.1", publicHost, 1) }
	var proxies []string
	for _, seat := range seats {
		proxies = append(proxies, n.listen(testcluster.Address(n.t), seat.Addr, route{node.Name, seat.Name}))
	}
	if n.cutsEdges {
		n.listen(public(node.Addr), node.Addr, route{to: node.Name})
	} else {
		node.Args[slices.Index(node.Args, "--listen")+1] = public(node.Addr)
	}
	n.listen(public(node.PeerAddr), node.PeerAddr, route{to: node.Name})
	node.Addr = public(node.Addr)
	node.Args[slices.Index(node.Args, "--controllers")+1] = strings.Join(proxies, ",")
	node.Args = append(node.Args, "--advertise", publicHost)
}

func (n *network) listen(address, target string, r route) string {
	listener, err := net.Listen("tcp", address)
	if errors.Is(err, syscall.EADDRNOTAVAIL) {
		testcluster.Missing(n.t, "the loopback address "+address)
	} else if err != nil {
		n.t.Fatal(err)
	}
	n.t.Cleanup(func() { _ = listener.Close() })
	n.change(func() { n.ports[r] = listener })
	go func() {
		for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
			go n.relay(caller, target, r)
		}
	}()
	return address
}

func (n *network) relay(caller net.Conn, target string, r route) {
	defer caller.Close()
	answerer, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	defer answerer.Close()
	l := &link{route: r, caller: caller, answerer: answerer}
	n.change(func() { n.links[l] = true })
	defer n.change(func() { delete(n.links, l) })

	ended := make(chan struct{}, 2)
	go func() { n.pump(l, caller, answerer); ended <- struct{}{} }()
	go func() { n.pump(l, answerer, caller); ended <- struct{}{} }()
	<-ended
}

// hello finds a caller's number in its handshake, or in its ticket. A rig starts its nodes in order, so node i is n<i>.
var hello = regexp.MustCompile(`(?:"sender":"|\r\n)node(\d+)/`)

func (n *network) pump(l *link, from, to net.Conn) {
	buffer := make([]byte, 64<<10)
	for {
		count, err := from.Read(buffer)
		if !n.admit(l, from == l.caller, buffer[:count]) || err != nil {
			return
		}
		if _, err := to.Write(buffer[:count]); err != nil {
			return
		}
	}
}

// admit waits while the data's direction is cut, and reports whether the link still stands.
func (n *network) admit(l *link, fromCaller bool, data []byte) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if l.from == "" && fromCaller {
		if match := hello.FindSubmatch(data); match != nil {
			l.from = "n" + string(match[1])
		} else if bytes.Contains(data, []byte(`"sender":"standby `)) {
			l.from = standbyNodes
		}
	}
	direction := l.route
	if !fromCaller {
		direction = route{l.to, l.from}
	}
	for n.isCut(direction) && n.links[l] {
		n.changed.Wait()
	}
	return n.links[l]
}

func (n *network) isCut(r route) bool {
	widen := func(end string) string {
		if strings.HasPrefix(end, "c") {
			return controllers
		}
		return end
	}
	return n.cuts[r] || n.cuts[route{widen(r.from), widen(r.to)}]
}

func (n *network) change(edit func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	edit()
	n.changed.Broadcast()
}

// cutOneWay holds back all that each of from sends to each of to.
func (n *network) cutOneWay(from, to []string) {
	n.change(func() {
		for _, sender := range from {
			for _, receiver := range to {
				n.cuts[route{sender, receiver}] = true
			}
		}
	})
}

// cut parts one party from others, both ways.
func (n *network) cut(one string, others ...string) {
	n.cutOneWay([]string{one}, others)
	n.cutOneWay(others, []string{one})
}

// rejectCallsTo has a node's peer port refuse connections, for good.
func (n *network) rejectCallsTo(node string) {
	n.change(func() { _ = n.ports[route{to: node}].Close() })
}

// heal ends all cuts, and delivers what they held back, late.
func (n *network) heal() { n.change(func() { clear(n.cuts) }) }

// reset ends all cuts, and breaks the links that they touched. What they held back is lost,
// so a backup that missed updates cannot get them from a dead primary's socket buffers.
func (n *network) reset() {
	n.change(func() {
		for l := range n.links {
			if n.isCut(l.route) || n.isCut(route{l.to, l.from}) {
				_, _ = l.caller.Close(), l.answerer.Close()
				delete(n.links, l)
			}
		}
		clear(n.cuts)
	})
}
