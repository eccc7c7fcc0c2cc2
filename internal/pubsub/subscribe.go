package pubsub

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strconv"
	"time"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// A group is a relay's topics that have the same hubs. The hubs themselves say which those are.
type group struct {
	id        groupID
	audiences map[Topic]*audience
	hubs      []string // nil until one has said
	// version is that of the map which the informant went by.
	version   uint64
	informant *uplink
	// uplinks has those to which all of its topics have been sent.
	uplinks map[string]*uplink
	// resigned has those of them that have themselves said that they are no hub of it.
	resigned map[*uplink]bool
}

type audience struct {
	inboxes map[*Inbox]time.Time // with when each subscribed
	refusal error                // by a hub, of the latest change
}

var errUnsettled = errors.New("the topic's hubs have changed")

// Subscribe has the messages of some topics put in an inbox, which must have none of them yet.
// When it returns, that holds for all that are published from then on, or else it has changed nothing.
func (r *Relay) Subscribe(ctx context.Context, inbox *Inbox, topics []Topic) error {
	if slices.ContainsFunc(topics, func(t Topic) bool { return len(t.Name) > command.MaxChannelBytes }) {
		return command.ErrChannelTooLong
	}
	for _, topic := range topics {
		r.join(inbox, topic)
	}
	err := r.Sync(ctx, topics)
	if err != nil {
		for _, topic := range topics {
			r.Unsubscribe(inbox, topic)
		}
	}
	return err
}

func (r *Relay) join(inbox *Inbox, topic Topic) {
	r.mu.Lock()
	defer r.mu.Unlock()
	g := r.groups[topic.group()]
	if g == nil {
		g = &group{id: topic.group(), audiences: map[Topic]*audience{}, uplinks: map[string]*uplink{}, resigned: map[*uplink]bool{}}
		r.groups[g.id] = g
	}
	if g.audiences[topic] == nil {
		g.audiences[topic] = &audience{inboxes: map[*Inbox]time.Time{}}
	}
	a := g.audiences[topic]
	a.inboxes[inbox], a.refusal = time.Now(), nil
	for _, l := range g.uplinks {
		r.announce(l, topic, a)
	}
}

// Unsubscribe ends a subscription, if there is one. No more of its messages are put in the inbox.
func (r *Relay) Unsubscribe(inbox *Inbox, topic Topic) {
	r.mu.Lock()
	defer r.mu.Unlock()
	g := r.groups[topic.group()]
	if g == nil || g.audiences[topic] == nil {
		return
	}
	a := g.audiences[topic]
	if delete(a.inboxes, inbox); len(a.inboxes) == 0 {
		delete(g.audiences, topic)
	}
	for _, l := range g.uplinks {
		r.announce(l, topic, a)
	}
	if len(g.audiences) == 0 {
		for _, l := range g.uplinks {
			r.detach(g, l)
		}
		delete(r.groups, g.id)
		delete(r.incomplete, g)
	}
}

func (r *Relay) audienceSize(topic Topic) int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return int64(len(r.inboxesOf(topic)))
}

func (r *Relay) inboxesOf(topic Topic) map[*Inbox]time.Time {
	if g := r.groups[topic.group()]; g != nil && g.audiences[topic] != nil {
		return g.audiences[topic].inboxes
	}
	return nil
}

// announce tells a hub the size of an audience.
func (r *Relay) announce(l *uplink, topic Topic, a *audience) {
	l.Send(request(askSubscribe, topic, strconv.AppendInt(nil, int64(len(a.inboxes)), 10)), func(reply []byte, lost error) {
		if _, refusal := valueOf(reply, lost); lost == nil && refusal != nil {
			r.mu.Lock()
			defer r.mu.Unlock()
			a.refusal = refusal
			time.AfterFunc(patience, func() { r.announceAgain(l, topic) })
		}
	})
}

// announceAgain follows a refusal, for the sake of subscribers that had been accepted.
func (r *Relay) announceAgain(l *uplink, topic Topic) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if g := r.groups[topic.group()]; l.groups[g] && g.audiences[topic] != nil {
		r.announce(l, topic, g.audiences[topic])
	}
}

// Sync returns once the hubs to which the topics' messages go know of all changes to their subscriptions so far.
func (r *Relay) Sync(ctx context.Context, topics []Topic) error {
	return r.persist(ctx, topics, func(ctx context.Context) error {
		synced := map[*uplink]bool{}
		const mostRounds = 4 // the first may only learn the hubs
		for range mostRounds {
			needed, err := r.connectAll(topics)
			maps.DeleteFunc(needed, func(l *uplink, isVital bool) bool {
				wasVital, wasAsked := synced[l]
				return wasVital || wasAsked && !isVital
			})
			if err != nil || len(needed) == 0 {
				return err
			}
			if err := r.pingAll(ctx, needed); err != nil {
				return err
			}
			maps.Copy(synced, needed)
		}
		return errUnsettled
	})
}

// pingAll waits for the vital links, and briefly for the others. Only a publisher with old routes uses those.
func (r *Relay) pingAll(ctx context.Context, links map[*uplink]bool) (failure error) {
	briefly, cancel := context.WithTimeout(ctx, 250*time.Millisecond)
	defer cancel()
	outcomes := map[*uplink]chan error{}
	for l := range links {
		outcome := make(chan error, 1)
		outcomes[l] = outcome
		l.Send(resp.AppendCommand(nil, "PING"), func(_ []byte, err error) { outcome <- err })
	}
	for l, isVital := range links {
		wait := briefly
		if isVital {
			wait = ctx
		}
		select {
		case failure = <-outcomes[l]:
		case <-wait.Done():
			failure = wait.Err()
		}
		if failure != nil && isVital {
			return failure
		}
	}
	return nil
}

// connectAll connects the groups of some topics, and returns the links on which their messages may come, with whether each is vital.
func (r *Relay) connectAll(topics []Topic) (map[*uplink]bool, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	needed := map[*uplink]bool{}
	for _, topic := range topics {
		g := r.groups[topic.group()]
		if g == nil { // its last subscriber has left
			for address, l := range r.uplinks {
				if _, isListed := needed[l]; !isListed && (topic.Kind == Pattern || address == r.cluster.Owner(topic.slot())) {
					needed[l] = false
				}
			}
			continue
		}
		if a := g.audiences[topic]; a != nil && a.refusal != nil {
			return nil, a.refusal
		}
		for i, hub := range r.connect(g) {
			l := g.uplinks[hub]
			needed[l] = needed[l] || i == 0 || topic.Kind == Pattern
		}
	}
	return needed, nil
}

func (g *group) anyTopic() (topic Topic) {
	if g.id != allPatterns {
		for topic = range g.audiences {
			break
		}
	}
	return topic
}

// guessHubs serves until a hub has said which they are. It has the backups too, since a failover may be under way.
func (r *Relay) guessHubs(g *group) []string {
	slot := g.anyTopic().slot()
	hubs := []string{r.cluster.Owner(slot)}
	for _, address := range r.cluster.Replicas(slot) {
		if g.id != allPatterns && address != "" && address != hubs[0] {
			hubs = append(hubs, address)
		}
	}
	return hubs
}

// connect subscribes a group at each of its hubs, and returns those. It leaves a former one only on that one's own word,
// since a node with an old map still takes messages.
func (r *Relay) connect(g *group) []string {
	hubs := g.hubs
	if len(hubs) == 0 {
		hubs = r.guessHubs(g)
	}
	for address, l := range g.uplinks {
		if l.Life().Err() != nil || g.resigned[l] && !slices.Contains(hubs, address) {
			r.detach(g, l)
		}
	}
	for _, address := range hubs {
		if g.uplinks[address] != nil {
			continue
		}
		l := r.uplinkTo(address)
		g.uplinks[address], l.groups[g] = l, true
		for topic, a := range g.audiences {
			r.announce(l, topic, a)
		}
	}
	return hubs
}

func (r *Relay) detach(g *group, l *uplink) {
	delete(g.uplinks, l.address)
	delete(g.resigned, l)
	if delete(l.groups, g); l.Life().Err() != nil {
		return
	}
	for topic := range g.audiences {
		r.announce(l, topic, new(audience))
	}
}

// lose is told of a link that has ended.
func (r *Relay) lose(l *uplink) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.uplinks[l.address] == l {
		delete(r.uplinks, l.address)
	}
	for g := range l.groups {
		if r.detach(g, l); len(g.uplinks) == 0 { // nobody is left to say where it has gone
			g.hubs, g.version = nil, 0
		}
		r.incomplete[g] = true
	}
	if len(r.incomplete) > 0 && !r.isRepairing {
		r.isRepairing = true
		go r.repair()
	}
}

func (r *Relay) repair() {
	for r.life.Err() == nil {
		time.Sleep(redialPause)
		stray, isDone := r.reconnect()
		if isDone {
			return
		}
		if stray != nil {
			ctx, cancel := context.WithTimeout(r.life, 5*redialPause)
			r.cluster.Locate(ctx, stray.Name)
			cancel()
		}
	}
}

// reconnect connects the incomplete groups, and returns a topic whose hubs are not known, if there is one.
func (r *Relay) reconnect() (stray *Topic, isDone bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.isRepairing = len(r.incomplete) > 0
	for g := range r.incomplete {
		if r.connect(g); g.hubs == nil {
			stray = new(g.anyTopic())
		}
	}
	clear(r.incomplete)
	return stray, !r.isRepairing
}

// receive takes what a hub has pushed.
func (r *Relay) receive(from *uplink, frame []byte) {
	value, _ := resp.ParseValue(frame) // a damaged one has no elements
	switch parts := value.Elements; {
	case len(parts) < 4:
	case string(parts[0].Bytes) == deliveryWord && len(parts) >= 5 && len(parts[2].Bytes) == stampBytes:
		last := len(parts) - 1
		r.deliver(Kind(parts[1].Bytes), decodeStamp(parts[2].Bytes), parts[3:last-1], parts[last-1].Bytes, parts[last].Bytes)
	case string(parts[0].Bytes) == newsWord:
		r.takeNews(from, texts(parts))
	}
}

// deliver gives all subscribers the same copy of a message. A repeat goes only to those that its first attempt would have found.
func (r *Relay) deliver(kind Kind, s stamp, patterns []resp.Value, channel, payload []byte) {
	frame, topics := Frame{Body: messageBody(channel, payload)}, []Topic{{kind, string(channel)}}
	for _, pattern := range patterns {
		topics = append(topics, Topic{Pattern, pattern.Text()})
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.order.admit(s, channel) || !r.delivered.admit(s) {
		return
	}
	for _, topic := range topics {
		frame.Sharers += len(r.inboxesOf(topic))
	}
	for _, topic := range topics {
		frame.Head = messageHead(topic)
		for inbox, since := range r.inboxesOf(topic) {
			if !s.isRepeat() || time.Since(since) >= s.age {
				inbox.put(frame)
			}
		}
	}
}

func (r *Relay) takeNews(from *uplink, words []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	id, _ := strconv.Atoi(words[1])
	version, _ := strconv.ParseUint(words[2], 10, 64)
	g, hubs := r.groups[groupID(id)], words[3:]
	if !from.groups[g] {
		return
	}
	if delete(g.resigned, from); !slices.Contains(hubs, from.address) {
		g.resigned[from] = true
	}
	if version >= g.version || from == g.informant {
		g.hubs, g.version, g.informant = hubs, version, from
	}
	r.connect(g)
}
