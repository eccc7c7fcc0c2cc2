// Package openfiles divides a process's limit on open files among the parts that open them.
//
// A part that runs out of descriptors fails badly: the store and the log end the process, and a
// listener shuts out members. So each part keeps to its [Shares], and a [Lobby] keeps connections
// that do nothing from holding a share for good.
package openfiles

import (
	"fmt"
	"math"
	"syscall"
)

const (
	// leastForMember and leastForGateway are the smallest limits under which every share is of use.
	leastForMember  = 1000
	leastForGateway = 256
	// unshared covers listeners, locks, pollers, name lookups, files that are open
	// for a moment, and the links to the controllers.
	unshared = 64
)

// Shares says how many descriptors each part may hold. A part that the process lacks gets none.
type Shares struct {
	Store      int // Pebble's files
	Log        int // the log's segments
	Links      int // connections to and from members and admin commands; a gateway's to the nodes
	Handshakes int // connections to the cluster port that have proved nothing yet
	HTTP       int // health checks and scrapes
	Clients    int // connections to the client port
}

// Limit returns how many files this process may open. Go has raised it to the hard limit by then.
func Limit() (int, error) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return 0, fmt.Errorf("read the limit on open files: %w", err)
	}
	return int(min(limit.Cur, math.MaxInt32)), nil
}

// ForNode divides a node's limit. Clients get what the rest leaves.
func ForNode(limit int) (Shares, error) {
	if limit < leastForMember {
		return Shares{}, tooSmall("node", limit, leastForMember)
	}
	s := Shares{
		Store:      min(limit/4, 8192),
		Log:        min(limit/8, 1024),
		Links:      nodeLinks(limit),
		Handshakes: min(limit/16, 1024),
		HTTP:       min(limit/32, 256),
	}
	s.Clients = limit - unshared - s.Store - s.Log - s.Links - s.Handshakes - s.HTTP
	return s, nil
}

func nodeLinks(limit int) int { return min(limit/4, 4096) }

// LowestForLinks returns the descriptor from which a node numbers its links to other nodes, so that they lie
// above its clients'. Linux closes a killed process's sockets from the highest down, and takes about
// 20 µs for each, so peers would otherwise hear of the death only after thousands of clients had.
func LowestForLinks() (int, error) {
	const most = 1 << 16 // the kernel's table takes 8 bytes for each number below the highest
	limit, err := Limit()
	return min(limit-nodeLinks(limit), most), err
}

// ForController divides a controller's limit. Links get what the rest leaves, since every node keeps one.
func ForController(limit int) (Shares, error) {
	if limit < leastForMember {
		return Shares{}, tooSmall("controller", limit, leastForMember)
	}
	s := Shares{Handshakes: min(limit/8, 1024), HTTP: min(limit/32, 256)}
	s.Links = limit - unshared - s.Handshakes - s.HTTP
	return s, nil
}

// ForGateway divides a gateway's limit. Clients get what the rest leaves.
func ForGateway(limit int) (Shares, error) {
	if limit < leastForGateway {
		return Shares{}, tooSmall("gateway", limit, leastForGateway)
	}
	s := Shares{Links: min(limit/4, 8192), HTTP: min(limit/64, 64)}
	s.Clients = limit - unshared - s.Links - s.HTTP
	return s, nil
}

// Divide applies one of the divisions above to this process's limit.
func Divide(division func(limit int) (Shares, error)) (Shares, error) {
	limit, err := Limit()
	if err != nil {
		return Shares{}, err
	}
	return division(limit)
}

func tooSmall(process string, limit, least int) error {
	return fmt.Errorf("the limit on open files is %d, and a %s needs at least %d; raise it with `ulimit -n`, or LimitNOFILE under systemd",
		limit, process, least)
}
