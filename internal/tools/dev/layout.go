package dev

import (
	"fmt"
	"net"
	"path/filepath"
	"strconv"
	"strings"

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

func loopback(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }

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
	l.gateway.note = "for any Redis client"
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
func checkPorts(first, count int) error {
	for port := first; port < first+count; port++ {
		listener, err := net.Listen("tcp", loopback(port))
		if err != nil {
			return fmt.Errorf("the cluster needs ports %d to %d, so free port %d or choose another --port: %w", first, first+count-1, port, err)
		}
		_ = listener.Close()
	}
	return nil
}
