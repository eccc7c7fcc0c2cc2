package controller

import (
	"context"
	"fmt"
	"net"
	"slices"
)

// seating sorts the controllers' addresses, so that all of them agree on the seats, and finds this one's.
func seating(ctx context.Context, config Config) ([]string, Seat, error) {
	addresses := slices.Sorted(slices.Values(config.Controllers))
	if len(addresses) > maxSeats || len(slices.Compact(slices.Clone(addresses))) < len(addresses) {
		return nil, 0, fmt.Errorf("--controllers must list at most %d addresses, each once", maxSeats)
	}
	host, port, err := net.SplitHostPort(config.Listen)
	if err != nil {
		return nil, 0, fmt.Errorf("--listen: %w", err)
	}
	if config.Advertise != "" {
		host = config.Advertise
	}
	mine := slices.DeleteFunc(slices.Clone(addresses), func(address string) bool {
		_, otherPort, _ := net.SplitHostPort(address)
		return otherPort != port
	})
	if exact := net.JoinHostPort(host, port); slices.Contains(addresses, exact) {
		mine = []string{exact}
	} else if len(mine) > 1 {
		mine = closest(mine, lookUp(ctx, host), func(address string) []net.IP {
			host, _, _ := net.SplitHostPort(address)
			return lookUp(ctx, host)
		})
	}
	if len(mine) != 1 {
		return nil, 0, fmt.Errorf("cannot tell which of --controllers %q is this one, on port %s; "+
			"list it there, and give its host as --advertise", config.Controllers, port)
	}
	return addresses, Seat(slices.Index(addresses, mine[0])), nil
}

// OwnHost returns the host by which others dial a controller with the given settings.
func OwnHost(ctx context.Context, config Config) (string, error) {
	addresses, seat, err := seating(ctx, config)
	if err != nil {
		return "", err
	}
	host, _, err := net.SplitHostPort(addresses[seat])
	return host, err
}

// lookUp returns nothing for a host that cannot be looked up.
func lookUp(ctx context.Context, host string) []net.IP {
	ips, _ := net.DefaultResolver.LookupIP(ctx, "ip", host)
	return ips
}

// closest returns the addresses that best fit this process. Those that resolve to an IP on which it
// listens come first, then those of this machine's interfaces, and then any loopback address:
// Debian maps a machine's own name to 127.0.1.1, which no interface has.
func closest(addresses []string, listening []net.IP, resolve func(address string) []net.IP) []string {
	var own []net.IP
	interfaces, _ := net.InterfaceAddrs()
	for _, a := range interfaces {
		if network, ok := a.(*net.IPNet); ok {
			own = append(own, network.IP)
		}
	}
	var listened, local, loopback []string
	for _, address := range addresses {
		ips := resolve(address)
		among := func(others []net.IP) bool {
			return slices.ContainsFunc(others, func(other net.IP) bool { return slices.ContainsFunc(ips, other.Equal) })
		}
		switch {
		case among(listening):
			listened = append(listened, address)
		case among(own):
			local = append(local, address)
		case slices.ContainsFunc(ips, net.IP.IsLoopback):
			loopback = append(loopback, address)
		}
	}
	for _, found := range [][]string{listened, local, loopback} {
		if len(found) > 0 {
			return found
		}
	}
	return nil
}
