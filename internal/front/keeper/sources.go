package keeper

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/copies"
	"lanternfall.example/tallow/internal/data/changes"
)

// This file finds a source for a fill.

// A turn is a link to a source that has admitted a filler of a key.
type turn struct {
	*link
	key, filler string
}

func (t *turn) ask(request changes.PageRequest) { t.askPage(t.key, request, t.filler) }

// end frees the source for another filler, if it hears of that.
func (t *turn) end() {
	t.unsent = nil
	t.askPage(t.key, probe, copies.Farewell(t.filler))
	_ = t.socket.SetDeadline(time.Now().Add(turnPause))
	_, _ = t.socket.Write(t.unsent)
	time.AfterFunc(turnPause, t.close) // with pages unread, that resets the connection
}

var probe = changes.PageRequest{Count: 1, Step: 1}

// A search is for a source with some number of members, or with all. It asks so many peers.
type search struct {
	members     int64
	peers       int
	except      string
	withPrimary bool
}

// findTurn asks other copies, and then the backups. If it finds none, it reports whether one of those is serving another filler.
func (c *Copy) findTurn(s search) (_ *turn, isBusy bool) {
	var peers []string
	if all := c.keeper.config.Peers; all != nil {
		peers = shuffled(all(c.Key))
	}
	replicas := c.keeper.cluster.Replicas(c.Key)
	if len(replicas) > 1 && !s.withPrimary {
		replicas = replicas[1:]
	}
	for _, address := range slices.Concat([]string{c.wish.Load().Source}, peers[:min(len(peers), s.peers)], shuffled(replicas)) {
		if address == "" || address == s.except {
			continue
		}
		isReplica := slices.Contains(replicas, address)
		found, err := c.askForTurn(address, isReplica, s.members)
		if err == nil {
			return found, false
		}
		isBusy = isBusy || isReplica && errors.Is(err, driver.Error(copies.ErrBusy))
	}
	return nil, isBusy
}

func shuffled(addresses []string) []string {
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	return addresses
}

func (c *Copy) askForTurn(address string, isReplica bool, members int64) (*turn, error) {
	greeting := greetSource
	if isReplica {
		greeting = greetReplica
	}
	source, err := c.dial(address, greeting)
	if err != nil {
		return nil, err
	}
	t := &turn{source, c.Key, copies.FillerName(rand.Uint64(), members)}
	t.ask(probe)
	if _, err := t.takePage(); err != nil {
		if errors.Is(err, driver.Error(copies.ErrBusy)) {
			t.close()
		} else {
			t.end()
		}
		return nil, err
	}
	return t, nil
}
