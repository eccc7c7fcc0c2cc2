package failover

import (
	"strings"
	"unicode"

	"lanternfall.example/tallow/internal/proto/control"
)

// otherSpelling returns the name of the node for which a new name is probably meant, or "".
func (s *State) otherSpelling(name string) string {
	if s.Map.NodeNamed(name) != nil {
		return ""
	}
	for _, node := range s.Map.Nodes {
		if !node.Removed && foldName(node.Name) == foldName(name) {
			return node.Name
		}
	}
	return ""
}

// machineOf returns the name under which the other nodes know the machine of a registration. To take
// two machines for one costs at worst a place for replicas, but to take one for two can lose writes.
func (s *State) machineOf(r control.Registration) string {
	machine := r.Machine
	if takesNamesAsGiven(r.Level) {
		return machine
	}
	for _, node := range s.Map.Nodes {
		switch {
		case node.Removed || node.Name == r.Name:
		case node.Machine == r.Machine:
			return r.Machine
		case sameHost(node.Machine, r.Machine):
			machine = node.Machine
		}
	}
	return machine
}

// sameHost reports whether two names differ only in their spelling, or as store1 and store1.example.com do.
func sameHost(a, b string) bool {
	a, b = foldName(a), foldName(b)
	return a == b || isShortFor(a, b) || isShortFor(b, a)
}

func isShortFor(short, full string) bool {
	host, domain, _ := strings.Cut(full, ".")
	return host == short && strings.ContainsFunc(domain, unicode.IsLetter)
}

func foldName(name string) string {
	return strings.TrimSuffix(strings.ToLower(strings.TrimSpace(name)), ".")
}
