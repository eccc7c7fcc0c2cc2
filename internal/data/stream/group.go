package stream

import "bytes"

const (
	// MaxNameBytes bounds the name of a group or a consumer.
	MaxNameBytes = 4096
	// Unknown stands for a count that can't be told, or a time that has not come.
	Unknown = -1
)

// A Group is a copy of a consumer group's state. After any change to it or its consumers, it must be saved.
type Group struct {
	Name []byte
	// Last is the ID that it was last given, and Read counts the entries up to that, if that is known.
	Last ID
	Read int64

	stream             *Stream
	pending, consumers tree
}

// A Consumer is a copy of one member's state, and must be saved likewise.
type Consumer struct {
	Name []byte
	// SeenAt is when it last tried to read or claim, and ActiveAt when it last got something.
	SeenAt, ActiveAt int64

	group   *Group
	pending tree // has only IDs
}

// A Delivery is an entry that a consumer has been given, and has not acknowledged.
type Delivery struct {
	ID          ID
	Time, Count int64
	// Owner is valid until the stream next changes.
	Owner []byte
}

func (s *Stream) treeAt(stored []byte, i int) tree {
	return tree{&s.pager, numberAt(stored, i), int(numberAt(stored, i+1))}
}

func (s *Stream) parseGroup(name, stored []byte) *Group {
	return &Group{name, idAt(stored, 0), int64(numberAt(stored, 2)), s, s.treeAt(stored, 3), s.treeAt(stored, 5)}
}

// Save stores the group.
func (g *Group) Save() {
	g.stream.groups.put(g.Name, g.stream.numbers(g.Last.Time, g.Last.Seq, uint64(g.Read),
		g.pending.root, uint64(g.pending.count), g.consumers.root, uint64(g.consumers.count)))
}

// GroupCount counts the groups.
func (s *Stream) GroupCount() int { return s.groups.count }

// Group returns nil if there is none of that name, or if the stream is nil.
func (s *Stream) Group(name []byte) *Group {
	if s == nil {
		return nil
	}
	if stored, found := s.groups.get(name); found {
		return s.parseGroup(name, stored)
	}
	return nil
}

// NewGroup returns a group whose name is not in use. It exists once it is saved.
func (s *Stream) NewGroup(name []byte) *Group {
	return &Group{Name: name, Read: Unknown, stream: s, pending: tree{pager: &s.pager}, consumers: tree{pager: &s.pager}}
}

// Groups yields them in the order of their names.
func (s *Stream) Groups(yield func(*Group) bool) {
	s.groups.walk(&walk{visit: func(name, stored []byte) bool { return yield(s.parseGroup(name, stored)) }})
}

// Destroy removes the group, with its consumers and pending list.
func (g *Group) Destroy() {
	g.pending.destroy(nil)
	g.consumers.destroy(func(stored []byte) { g.parseConsumer(nil, stored).pending.destroy(nil) })
	g.stream.groups.remove(g.Name)
}

func (g *Group) parseConsumer(name, stored []byte) *Consumer {
	return &Consumer{name, int64(numberAt(stored, 0)), int64(numberAt(stored, 1)), g, g.stream.treeAt(stored, 2)}
}

// Save stores the consumer, and not its group.
func (c *Consumer) Save() {
	c.group.consumers.put(c.Name, c.group.stream.numbers(uint64(c.SeenAt), uint64(c.ActiveAt), c.pending.root, uint64(c.pending.count)))
}

// ConsumerCount counts the consumers.
func (g *Group) ConsumerCount() int { return g.consumers.count }

// Consumer returns the one of that name, or else a new one, which exists once it is saved.
func (g *Group) Consumer(name []byte) (_ *Consumer, exists bool) {
	if stored, found := g.consumers.get(name); found {
		return g.parseConsumer(name, stored), true
	}
	return &Consumer{Name: name, ActiveAt: Unknown, group: g, pending: tree{pager: &g.stream.pager}}, false
}

// Consumers yields them in the order of their names.
func (g *Group) Consumers(yield func(*Consumer) bool) {
	g.consumers.walk(&walk{visit: func(name, stored []byte) bool { return yield(g.parseConsumer(name, stored)) }})
}

// Remove deletes a consumer that exists, and its deliveries.
func (c *Consumer) Remove() {
	const batchSize = 256
	for ids := make([]ID, 0, batchSize); c.pending.count > 0; ids = ids[:0] {
		c.PendingIDs(All, func(id ID) bool {
			ids = append(ids, id)
			return len(ids) < batchSize
		})
		for _, id := range ids {
			c.group.pending.remove(id.name())
		}
		c.pending.removeFirst(len(ids), nil)
	}
	c.pending.destroy(nil)
	c.group.consumers.remove(c.Name)
}

// PendingCount counts the group's deliveries.
func (g *Group) PendingCount() int { return g.pending.count }

// PendingCount counts the consumer's deliveries.
func (c *Consumer) PendingCount() int { return c.pending.count }

func parseDelivery(id ID, stored []byte) Delivery {
	return Delivery{id, int64(numberAt(stored, 0)), int64(numberAt(stored, 1)), stored[16:]}
}

// Delivery finds one.
func (g *Group) Delivery(id ID) (_ Delivery, found bool) {
	if stored, found := g.pending.get(id.name()); found {
		return parseDelivery(id, stored), true
	}
	return Delivery{}, false
}

// FirstPending returns the first ID of a range that is pending, or else zero.
func (g *Group) FirstPending(r Range) ID { return g.pending.firstID(r) }

// Pending visits a range of deliveries until visit returns false. The stream must not change meanwhile.
func (g *Group) Pending(r Range, visit func(Delivery) bool) {
	g.pending.walk(r.walk(func(name, stored []byte) bool { return visit(parseDelivery(idAt(name, 0), stored)) }))
}

// Pending is Group.Pending for one consumer.
func (c *Consumer) Pending(r Range, visit func(Delivery) bool) {
	c.PendingIDs(r, func(id ID) bool {
		delivery, _ := c.group.Delivery(id)
		return visit(delivery)
	})
}

// PendingIDs is Pending for a caller that needs only the IDs.
func (c *Consumer) PendingIDs(r Range, visit func(ID) bool) {
	c.pending.walk(r.walk(func(name, _ []byte) bool { return visit(idAt(name, 0)) }))
}

// Take records a delivery to the consumer, in place of any other of that entry.
func (c *Consumer) Take(id ID, time, count int64) {
	g := c.group
	if earlier, found := g.Delivery(id); !found || !bytes.Equal(earlier.Owner, c.Name) {
		if found {
			g.disown(earlier)
		}
		c.pending.put(id.name(), nil)
	}
	g.stream.scratch = append(g.stream.numbers(uint64(time), uint64(count)), c.Name...)
	g.pending.put(id.name(), g.stream.scratch)
}

// Acknowledge ends a delivery, and reports whether there was one. It outdates any copy of its owner.
func (g *Group) Acknowledge(id ID) bool {
	delivery, found := g.Delivery(id)
	if found {
		g.disown(delivery)
		g.pending.remove(id.name())
	}
	return found
}

// Acknowledge is Group.Acknowledge that keeps this copy up to date, whoever the owner is.
func (c *Consumer) Acknowledge(id ID) {
	c.Save()
	c.group.Acknowledge(id)
	current, _ := c.group.Consumer(c.Name)
	*c = *current
}

func (g *Group) disown(delivery Delivery) {
	owner, _ := g.Consumer(bytes.Clone(delivery.Owner))
	owner.pending.remove(delivery.ID.name())
	owner.Save()
}
