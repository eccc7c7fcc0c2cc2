package bench

import (
	"net"
	"net/netip"
	"runtime"
)

// All stock clients of one host use one edge. Real game servers have a machine each, so simulated ones need an address each.

// loopbackSources belong to every Linux machine.
var loopbackSources = netip.MustParsePrefix("127.1.0.0/16")

// A sourceRange gives out its addresses in turn. The zero value leaves the choice to the system.
type sourceRange struct {
	netip.Prefix
	latest netip.Addr
}

func (s *Session) sources() *sourceRange {
	if !s.setup.Sources.IsValid() && s.target == TallowPlain && runtime.GOOS == "linux" {
		if seed, err := net.ResolveTCPAddr("tcp", s.options.Seeds[0]); err == nil && seed.IP.To4().IsLoopback() {
			return &sourceRange{Prefix: loopbackSources}
		}
	}
	return &sourceRange{Prefix: s.setup.Sources}
}

func (r *sourceRange) next() netip.Addr {
	if r.latest = r.latest.Next(); !r.Contains(r.latest) {
		r.latest = r.Masked().Addr()
	}
	return r.latest
}
