package fleet

import (
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/zeebo/xxh3"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/resp"
)

const (
	// A client asks for CLUSTER SLOTS again when so many slots have moved, as redis-py does, but not within reloadEvery.
	reloadAfter = 5
	reloadEvery = time.Second
	// mostTables bounds the replies to CLUSTER SLOTS that a fleet remembers.
	mostTables = 256
)

var errBadSlots = errors.New("the reply to CLUSTER SLOTS is malformed, or does not cover every slot")

// A table is one reply to CLUSTER SLOTS. The clients that got the same bytes share it.
type table struct {
	primaries []string
	bySlot    [clustermap.SlotCount]uint16 // one more than the index in primaries
}

// routes are what one client believes.
type routes struct {
	gateway string
	table   *table
	// moved has what the client has learned since.
	moved    map[clustermap.Slot]string
	reloadAt time.Duration
}

// Address returns where a slot's requests go. It is empty until the client has routes.
func (r *routes) Address(slot clustermap.Slot) string {
	if r.table == nil {
		return r.gateway
	}
	if address, found := r.moved[slot]; found {
		return address
	}
	return r.table.primaries[r.table.bySlot[slot]-1]
}

func (r *routes) inUse() []string {
	if r.table == nil {
		return []string{r.gateway}
	}
	return r.table.primaries
}

func (c *Client) redirect(slot clustermap.Slot, address string) {
	if c.table == nil {
		return
	}
	c.moved[slot] = address
	if len(c.moved) >= reloadAfter && c.fleet.now >= c.reloadAt {
		c.loadRoutes(func(error) {}) // redirects work meanwhile, and the next one tries again
	}
}

// avoid sends a slot's requests elsewhere if they go to an address that has failed.
func (c *Client) avoid(slot clustermap.Slot, failed string) {
	switch {
	case c.Address(slot) != failed:
	case c.table == nil:
		c.gateway = anyBut(failed, c.fleet.options.Gateways)
	default:
		c.moved[slot] = anyBut(failed, c.table.primaries)
	}
}

// anyBut returns the address itself only if there is no other.
func anyBut(address string, all []string) string {
	i := rand.N(len(all))
	if all[i] == address {
		i = (i + 1) % len(all)
	}
	return all[i]
}

func (c *Client) loadRoutes(done func(error)) {
	if c.gateway != "" {
		done(nil)
		return
	}
	c.reloadAt = c.fleet.now + reloadEvery
	nodes := c.fleet.options.Seeds
	if c.table != nil {
		nodes = c.table.primaries
	}
	c.askForSlots(nodes, rand.N(len(nodes)), len(nodes), done)
}

// askForSlots tries so many of the nodes in turn.
func (c *Client) askForSlots(nodes []string, next, tries int, done func(error)) {
	asked := nodes[next%len(nodes)]
	c.connTo(asked).ask(resp.AppendCommand(nil, "CLUSTER", "SLOTS"), func(reply client.Reply, err error) {
		var fresh *table
		if err == nil {
			fresh, err = c.fleet.tableOf(reply, asked)
		}
		switch {
		case err == nil:
			c.table, c.moved = fresh, map[clustermap.Slot]string{}
		case tries > 1 && !c.closed:
			c.askForSlots(nodes, next+1, tries-1, done)
			return
		}
		done(err)
	})
}

func (f *Fleet) tableOf(reply client.Reply, asked string) (_ *table, err error) {
	hash := xxh3.HashSeed(reply, xxh3.HashString(asked))
	if f.tables[hash] == nil {
		if len(f.tables) == mostTables {
			clear(f.tables)
		}
		f.tables[hash], err = parseSlots(reply, asked)
	}
	return f.tables[hash], err
}

// parseSlots takes an empty host to mean that of the node asked.
func parseSlots(reply client.Reply, asked string) (*table, error) {
	ranges, err := resp.ParseValue(reply)
	if err != nil {
		return nil, err
	}
	t := new(table)
	for _, slots := range ranges.Elements {
		fields := slots.Elements
		if len(fields) < 3 || len(fields[2].Elements) < 2 || fields[0].Int < 0 || fields[1].Int >= clustermap.SlotCount {
			return nil, errBadSlots
		}
		host, port := fields[2].Elements[0].Text(), fields[2].Elements[1].Int
		if host == "" {
			host, _, _ = net.SplitHostPort(asked) // it has been dialled
		}
		address := net.JoinHostPort(host, strconv.FormatInt(port, 10))
		index := slices.Index(t.primaries, address)
		if index < 0 {
			index, t.primaries = len(t.primaries), append(t.primaries, address)
		}
		for slot := fields[0].Int; slot <= fields[1].Int; slot++ {
			t.bySlot[slot] = uint16(index + 1)
		}
	}
	if slices.Contains(t.bySlot[:], 0) {
		return nil, errBadSlots
	}
	return t, nil
}
