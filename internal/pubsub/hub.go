package pubsub

import (
	"cmp"
	"slices"
	"strconv"
	"sync"
	"time"

	"lanternfall.example/tallow/internal/base/glob"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/topology"
)

// SubscriptionBytes is about the memory that a subscription takes beside its name.
const SubscriptionBytes = 384

// ErrTooManySubscriptions refuses a subscription for want of memory.
const ErrTooManySubscriptions command.Error = "OOM there is no memory for more subscriptions"

// A Hub is where a node meets the relays. It is safe for concurrent use.
type Hub struct {
	self       clustermap.NodeID
	currentMap func() *clustermap.Map

	mu        sync.Mutex
	freeBytes int64
	// audiences has, by kind and name, how many subscribers each link stands for.
	audiences map[Kind]map[string]map[*Link]int64
	followers map[groupID]*followers
	// The node last heard from its cluster at contactAt, and has done so steadily since returnedAt.
	contactAt, returnedAt time.Time
}

// followers are the links that must hear when a group's hubs change.
type followers struct {
	hubs   []string
	topics map[*Link]int
}

// NewHub returns the hub of a node, whose subscriptions may take some memory.
func NewHub(self clustermap.NodeID, currentMap func() *clustermap.Map, bytes int64) *Hub {
	return &Hub{
		self: self, currentMap: currentMap, freeBytes: bytes,
		audiences: map[Kind]map[string]map[*Link]int64{Channel: {}, Pattern: {}, Shard: {}},
		followers: map[groupID]*followers{},
	}
}

// Check returns the reason why the hub takes no links yet, if there is one.
func (h *Hub) Check() error {
	switch m := h.currentMap(); {
	case m == nil || !m.Created():
		return command.Error("CLUSTERDOWN the cluster is not initialised, or this node has not joined it yet")
	case m.Level < clustermap.Level4:
		return command.Error("ERR pub/sub needs feature level 4, which comes once every node and controller is upgraded")
	}
	return nil
}

func partitionOf(m *clustermap.Map, slot clustermap.Slot) *clustermap.Partition {
	return m.Partitions[slot.Partition(len(m.Partitions))]
}

// OwnerIn returns the address of the node to which a slot's messages should go.
func OwnerIn(m *clustermap.Map, slot clustermap.Slot) string {
	if m == nil || !m.Created() {
		return ""
	}
	return m.Node(topology.Owner(m, partitionOf(m, slot))).ClientAddr
}

// ReplicasIn returns the addresses of a slot's hubs.
func ReplicasIn(m *clustermap.Map, slot clustermap.Slot) []string {
	if m == nil || !m.Created() {
		return nil
	}
	return hubsIn(m, groupID(slot))
}

// hubsIn returns the addresses of a group's hubs, a slot's owner first. The target of a move is among them long before it takes messages.
func hubsIn(m *clustermap.Map, group groupID) (hubs []string) {
	add := func(node *clustermap.Node) {
		if !node.Down && !node.Removed && !slices.Contains(hubs, node.ClientAddr) {
			hubs = append(hubs, node.ClientAddr)
		}
	}
	if group == allPatterns {
		for _, node := range m.Nodes {
			add(node)
		}
		return hubs
	}
	hubs = append(hubs, OwnerIn(m, clustermap.Slot(group)))
	for _, replica := range partitionOf(m, clustermap.Slot(group)).Replicas {
		add(m.Node(replica.Node))
	}
	return hubs
}

// takesMessages reports whether the node knows the slot's subscribers. All of its set do, so that a publisher need not wait for a failover.
func (h *Hub) takesMessages(slot clustermap.Slot) bool {
	p := partitionOf(h.currentMap(), slot)
	isSelf := func(member clustermap.Member) bool { return member.Node == h.self }
	isInSet := isSelf(p.Leader) || isSelf(p.Primary()) || slices.ContainsFunc(p.Backups(), isSelf)
	return isInSet && !h.mayBeDeserted()
}

// NoteMap tells the relays of the groups whose hubs have changed. It may take milliseconds.
func (h *Hub) NoteMap() {
	h.mu.Lock()
	defer h.mu.Unlock()
	m := h.currentMap()
	for group, f := range h.followers {
		f.update(m, group)
	}
}

func (f *followers) update(m *clustermap.Map, group groupID) {
	if hubs := hubsIn(m, group); !slices.Equal(hubs, f.hubs) {
		f.hubs = hubs
		news := f.news(m, group)
		for l := range f.topics {
			l.out.put(news)
		}
	}
}

func (f *followers) news(m *clustermap.Map, group groupID) Frame {
	words := []string{newsWord, strconv.Itoa(int(group)), strconv.FormatUint(uint64(m.Version), 10)}
	wire := resp.AppendCommand(nil, append(words, f.hubs...)...)
	wire[0] = byte(resp.Push)
	return ownFrame(wire)
}

func (h *Hub) subscribe(l *Link, topic Topic, count int64) error {
	if !l.topics[topic] {
		if h.freeBytes <= 0 {
			return ErrTooManySubscriptions
		}
		h.freeBytes -= int64(SubscriptionBytes + len(topic.Name))
		l.topics[topic] = true
		h.follow(l, topic.group())
	}
	named := h.audiences[topic.Kind]
	if named[topic.Name] == nil {
		named[topic.Name] = map[*Link]int64{}
	}
	named[topic.Name][l] = count
	return nil
}

func (h *Hub) follow(l *Link, group groupID) {
	f := h.followers[group]
	if f == nil {
		f = &followers{topics: map[*Link]int{}}
		h.followers[group] = f
	}
	if f.topics[l] == 0 {
		m := h.currentMap()
		f.update(m, group)
		l.out.put(f.news(m, group))
	}
	f.topics[l]++
}

func (h *Hub) unsubscribe(l *Link, topic Topic) {
	if !l.topics[topic] {
		return
	}
	h.freeBytes += int64(SubscriptionBytes + len(topic.Name))
	delete(l.topics, topic)
	named, f := h.audiences[topic.Kind], h.followers[topic.group()]
	if delete(named[topic.Name], l); len(named[topic.Name]) == 0 {
		delete(named, topic.Name)
	}
	if f.topics[l]--; f.topics[l] == 0 {
		delete(f.topics, l)
	}
	if len(f.topics) == 0 {
		delete(h.followers, topic.group())
	}
}

// publish sends a message once to each link that wants it, or else to none, and then returns what to wait for.
func (h *Hub) publish(topic Topic, channel, payload, stamp []byte) (subscribers int64, obstacle *crowding) {
	patterns := map[*Link][]string{}
	for l, count := range h.audiences[topic.Kind][topic.Name] {
		patterns[l], subscribers = nil, subscribers+count
	}
	for pattern, audience := range h.audiences[Pattern] {
		if topic.Kind != Channel {
			break
		}
		if glob.Match([]byte(pattern), channel, nil) {
			for l, count := range audience {
				patterns[l], subscribers = append(patterns[l], pattern), subscribers+count
			}
		}
	}
	for l := range patterns {
		obstacle = cmp.Or(l.out.obstacle(), obstacle)
	}
	if obstacle != nil || subscribers == 0 {
		return 0, obstacle
	}
	body := messageBody(channel, payload)
	for l, matched := range patterns {
		l.out.put(Frame{deliveryHead(topic.Kind, stamp, matched), body, len(patterns)})
	}
	return subscribers, nil
}

func (h *Hub) count(topic Topic) (subscribers int64) {
	for _, count := range h.audiences[topic.Kind][topic.Name] {
		subscribers += count
	}
	return subscribers
}

// Shares returns the node's part of each topic's subscribers, given its own relay. Cluster clients add those of all nodes up.
// So a node counts its own clients, and a slot's owner also those of gateways and Go clients.
func (h *Hub) Shares(own *Relay, topics []Topic) (counts []int64) {
	for _, topic := range topics {
		counts = append(counts, own.audienceSize(topic)+h.countGuests(topic))
	}
	return counts
}

func (h *Hub) countGuests(topic Topic) (subscribers int64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for l, count := range h.audiences[topic.Kind][topic.Name] {
		if m := h.currentMap(); !l.isNodes && topology.Owner(m, partitionOf(m, topic.slot())) == h.self {
			subscribers += count
		}
	}
	return subscribers
}

func (h *Hub) names(kind Kind, pattern []byte) (names []string) {
	for name := range h.audiences[kind] {
		if glob.Match(pattern, []byte(name), nil) {
			names = append(names, name)
		}
	}
	return names
}
