package pubsub

import (
	"slices"
	"strconv"
	"sync"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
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
	// own is the relay of the same node.
	own *Relay
	clock
	// proposals has the node's latest control.SetChange for each partition.
	proposals sync.Map
	// reviewing lets all links' reviews together take one core at most. It is taken before mu.
	reviewing sync.Mutex

	mu        sync.Mutex
	freeBytes int64
	// audiences has, by kind and name, how many subscribers each link stands for.
	audiences map[Kind]map[string]map[*Link]int64
	followers map[groupID]*followers
	taken     ledger
}

// followers are the links that must hear when a group's view changes.
type followers struct {
	view   view
	topics map[*Link]int
}

// NewHub returns the hub of a node, whose subscriptions may take some memory.
func NewHub(self clustermap.NodeID, currentMap func() *clustermap.Map, own *Relay, bytes int64) *Hub {
	return &Hub{
		self: self, currentMap: currentMap, own: own, clock: newClock(), freeBytes: bytes,
		audiences: map[Kind]map[string]map[*Link]int64{Channel: {}, Pattern: {}, Shard: {}},
		followers: map[groupID]*followers{},
	}
}

// Check returns the reason why the hub takes no links yet, if there is one.
func (h *Hub) Check() error {
	if m := h.currentMap(); m == nil || !m.Created() {
		return command.Error("CLUSTERDOWN the cluster is not initialised, or this node has not joined it yet")
	}
	return nil
}

// NoteMap tells the relays of the groups whose views have changed. It may take milliseconds.
func (h *Hub) NoteMap() {
	h.mu.Lock()
	defer h.mu.Unlock()
	m := h.currentMap()
	for group, f := range h.followers {
		h.updateView(m, group, f)
	}
	if err := refusalIn(m); err != nil {
		for _, f := range h.followers {
			for l := range f.topics {
				for topic := range l.topics {
					h.revoke(l, topic, err)
				}
			}
		}
	}
}

// refusalIn returns why a cluster carries no messages, if another one serves in its place. Its subscribers would wait in vain.
// One that is yielding still has its last writes' messages to deliver.
func refusalIn(m *clustermap.Map) error {
	if refusal := m.Standby.Role.Refusal(); clustermap.IsForAnotherCluster(refusal) {
		return command.Error(refusal)
	}
	return nil
}

func (h *Hub) updateView(m *clustermap.Map, group groupID, f *followers) {
	v := viewIn(m, h.self, group)
	if slices.Equal(v.hubs, f.view.hubs) && slices.EqualFunc(v.sets, f.view.sets, slices.Equal) {
		return
	}
	f.view = v
	for l := range f.topics {
		l.tell(group, v)
	}
}

func (l *Link) tell(group groupID, v view) {
	l.out.put(pushOf(append([]string{viewWord, strconv.Itoa(int(group))}, v.words()...)...))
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
		h.updateView(m, group, f)
		l.tell(group, f.view)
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

// revoke ends a link's subscription, and says why.
func (h *Hub) revoke(l *Link, topic Topic, cause error) {
	h.unsubscribe(l, topic)
	l.out.put(pushOf(revokedWord, string(topic.Kind), topic.Name, cause.Error()))
}

// reach returns the links that want a topic's messages, each with its patterns that match. It revokes those that take too long.
func (h *Hub) reach(topic Topic) (patterns map[*Link][]string, subscribers int64) {
	patterns = map[*Link][]string{}
	for l, count := range h.audiences[topic.Kind][topic.Name] {
		patterns[l], subscribers = nil, subscribers+count
	}
	if topic.Kind != Channel {
		return patterns, subscribers
	}
	m, channel := new(matcher), []byte(topic.Name)
	for pattern, audience := range h.audiences[Pattern] {
		matches, err := m.match([]byte(pattern), channel)
		if !matches && err == nil {
			continue
		}
		for l, count := range audience {
			if err != nil {
				h.revoke(l, Topic{Pattern, pattern}, err)
			} else {
				patterns[l], subscribers = append(patterns[l], pattern), subscribers+count
			}
		}
	}
	return patterns, subscribers
}

// publish sends a message once to each link that wants it, or else to none, and then returns what to wait for.
func (h *Hub) publish(topic Topic, payload []byte, s stamp) (subscribers int64, wait func()) {
	patterns, subscribers := h.reach(topic)
	for _, group := range []groupID{topic.group(), allPatterns} {
		if s.role == slotNotice && h.followers[group] != nil {
			for l := range h.followers[group].topics {
				patterns[l] = nil
			}
		}
	}
	for l := range patterns {
		if obstacle := l.obstacle(); obstacle != nil {
			wait = obstacle
		}
	}
	if wait != nil || len(patterns) == 0 {
		return 0, wait
	}
	body, wire := messageBody([]byte(topic.Name), payload), s.encode()
	for l, matched := range patterns {
		l.out.put(Frame{deliveryHead(topic.Kind, wire, matched), body, len(patterns)})
	}
	return subscribers, nil
}

func (h *Hub) count(topic Topic) (subscribers int64) {
	for _, count := range h.audiences[topic.Kind][topic.Name] {
		subscribers += count
	}
	return subscribers
}

// Shares returns the node's part of each topic's subscribers. Cluster clients add those of all nodes up.
// So a node counts its own clients, and a slot's owner also those of gateways and Go clients.
func (h *Hub) Shares(topics []Topic) (counts []int64) {
	for _, topic := range topics {
		counts = append(counts, h.own.audienceSize(topic)+h.countGuests(topic))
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

func (h *Hub) names(kind Kind, pattern []byte) (names []string, err error) {
	m := new(matcher)
	for name := range h.audiences[kind] {
		if matches, err := m.match(pattern, []byte(name)); err != nil {
			return nil, err
		} else if matches && !(Topic{kind, name}).isArrivals() {
			names = append(names, name)
		}
	}
	return names, nil
}
