package dev

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"lanternfall.example/tallow/internal/repl/peer"
	"lanternfall.example/tallow/internal/sys/child"
)

// PortCount is how many ports a cluster takes, from the gateway's up: then come
// the controllers', and the nodes' for clients, for peers and for HTTP.
func PortCount(controllerCount, nodes int) int { return 1 + controllerCount + 3*nodes }

// apartFlag makes each folder a cluster of its own, though its copies run on the same ports.
const apartFlag = "--marks-apart"

// member is one process of the cluster.
type member struct {
	name        string
	address     string
	httpAddress string
	note        string
	arguments   []string
	env         []string
	logPath     string
	process     *child.Process
}

// layout is the whole cluster.
type layout struct {
	gateway     *member
	controllers []*member
	nodes       []*member
}

const loopbackHost = "127.0.0.1"

func loopback(port int) string { return net.JoinHostPort(loopbackHost, strconv.Itoa(port)) }

func (c Config) gatewayAddress() string {
	return net.JoinHostPort(cmp.Or(c.Host, loopbackHost), strconv.Itoa(c.Port))
}

func newLayout(config Config, controllerCount, nodes int) *layout {
	newMember := func(name string, port int) *member {
		return &member{name: name, address: loopback(port), logPath: filepath.Join(config.Dir, name+".log")}
	}
	l := &layout{gateway: newMember("gateway", config.Port)}
	for i := 1; i <= controllerCount; i++ {
		l.controllers = append(l.controllers, newMember(fmt.Sprint("c", i), config.Port+i))
	}
	controllers := addresses(l.controllers)
	for _, m := range l.controllers {
		m.note = "controller"
		m.arguments = []string{"controller", "--dir", filepath.Join(config.Dir, m.name), "--listen", m.address, "--controllers", controllers, apartFlag}
	}
	for i := 1; i <= nodes; i++ {
		port := config.Port + controllerCount + i
		m := newMember(fmt.Sprint("n", i), port)
		peers := loopback(port + nodes)
		m.httpAddress = loopback(port + 2*nodes)
		m.note = fmt.Sprintf("node: peers on %s, HTTP on %s", peers, m.httpAddress)
		m.arguments = []string{
			"node", "--name", m.name, "--machine", m.name, "--dir", filepath.Join(config.Dir, m.name),
			"--listen", m.address, "--peer-listen", peers, "--controllers", controllers, apartFlag,
		}
		l.nodes = append(l.nodes, m)
	}
	l.gateway.address, l.gateway.note = config.gatewayAddress(), "for any Redis client"
	l.gateway.arguments = []string{"gateway", "--listen", l.gateway.address, "--seeds", addresses(l.nodes)}
	return l
}

func addresses(members []*member) string {
	var all []string
	for _, m := range members {
		all = append(all, m.address)
	}
	return strings.Join(all, ",")
}

// checkPorts fails early, and by name, where a child would fail obscurely.
func checkPorts(config Config, count int) error {
	last := config.Port + count - 1
	for port := config.Port; port <= last; port++ {
		address := loopback(port)
		if port == config.Port {
			address = config.gatewayAddress()
		}
		listener, err := peer.ListenGuarded(address, config.HasPassword, "TALLOW_PASSWORD")
		if errors.Is(err, syscall.EADDRINUSE) || errors.Is(err, syscall.EACCES) {
			return fmt.Errorf("the cluster needs ports %d to %d, so free port %d or choose another --port: %w", config.Port, last, port, err)
		} else if err != nil {
			return fmt.Errorf("--listen: %w", err)
		}
		_ = listener.Close()
	}
	return nil
}
