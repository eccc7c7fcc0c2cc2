package controller

import (
	"maps"
	"net"
	"slices"
)

// Machine names the controller's machine, by its host. One on loopback counts as a machine of its own, as a node of `tallow dev` does.
func (s SeatStatus) Machine() string {
	if host, _, _ := net.SplitHostPort(s.Address); !IsLoopback(host) {
		return host
	}
	return s.Address
}

// Votes reports whether the controller counts towards a majority.
func (s SeatStatus) Votes() bool { return s.Role == Voter || s.Role == Leader }

// IsLoopback reports whether host is this machine, wherever it is looked up.
func IsLoopback(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }

// LossesBorne returns how many machines can be lost, whichever they are, before the controllers lack a majority.
func LossesBorne(seats []SeatStatus) (machines int) {
	spareVotes, votes := -(len(seats)/2 + 1), make(map[string]int)
	for _, seat := range seats {
		if seat.Votes() {
			spareVotes++
			votes[seat.Machine()]++
		}
	}
	for _, lost := range slices.Backward(slices.Sorted(maps.Values(votes))) {
		if spareVotes -= lost; spareVotes < 0 {
			break
		}
		machines++
	}
	return machines
}

func (c *Core) seatStatuses() []SeatStatus {
	statuses := make([]SeatStatus, len(c.seats))
	for seat := range statuses {
		statuses[seat] = c.statusOf(Seat(seat))
	}
	return statuses
}
