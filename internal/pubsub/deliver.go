package pubsub

import (
	"slices"
	"sort"
	"strconv"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// mostHeldBytes bounds the copies that all of a relay's mergers hold.
const mostHeldBytes = 8 << 20

// An arrival is one hub's copy of a message. Its time is by the relay's clock.
type arrival struct {
	stamp
	slot  clustermap.Slot
	frame Frame
}

func (c arrival) bytes() int { return 128 + len(c.frame.Body) }

func (c arrival) lane() lane { return lane{c.id.Source, c.slot} }

type heldCopy struct {
	arrival
	from *uplink
}

// A merger keeps the order of an audience's messages. Each hub sends them in order, so the first copies are in order too,
// unless a hub has joined in midstream and is ahead. So its copies wait until the others have had time to bring the earlier ones.
type merger struct {
	beganAt instant
	// lead is the hub that brought the first message, and so need not wait.
	lead *uplink
	held map[*uplink][]arrival
	// lanes has the held copies that have not been delivered, by number. A hub that need not wait
	// may still have missed some messages, so each copy is preceded by the earlier ones here.
	lanes map[lane][]heldCopy
}

// receive takes what the hub has pushed.
func (l *uplink) receive(frame []byte) {
	value, _ := resp.ParseValue(frame) // a damaged one has no elements
	r, parts := l.relay, value.Elements
	if len(parts) < 3 {
		return
	}
	if last := len(parts) - 1; string(parts[0].Bytes) == deliveryWord && len(parts) >= 5 {
		l.takeDelivery(Kind(parts[1].Bytes), parts[2].Bytes, parts[3:last-1], parts[last-1].Bytes, parts[last].Bytes)
		return
	}
	words := texts(parts)
	id, _ := strconv.Atoi(words[1])
	r.mu.Lock()
	defer r.mu.Unlock()
	switch words[0] {
	case viewWord:
		r.takeView(l, groupID(id), parseView(words[2:]))
	case revokedWord:
		if a := r.audienceOf(Topic{Kind(words[1]), words[2]}); a != nil {
			r.dissolve(a, command.Error(words[len(words)-1]))
		}
	}
}

// takeDelivery gives all subscribers the same copy of a message.
func (l *uplink) takeDelivery(kind Kind, wire []byte, patterns []resp.Value, channel, payload []byte) {
	r := l.relay
	s, ok := decodeStamp(wire)
	if !ok {
		return
	}
	c, topics := arrival{s, clustermap.SlotOf(channel), Frame{Body: messageBody(channel, payload)}}, []Topic{{kind, string(channel)}}
	for _, pattern := range patterns {
		topics = append(topics, Topic{Pattern, pattern.Text()})
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	c.stamp = l.offset.fromHub(c.stamp)
	if c.role == slotNotice {
		topics = r.topicsOf(groupID(c.slot), allPatterns)
	}
	var audiences []*audience
	for _, topic := range topics {
		if a := r.audienceOf(topic); a != nil {
			audiences, c.frame.Sharers = append(audiences, a), c.frame.Sharers+len(a.terms)
		}
	}
	r.delivered.trim(r.now())
	for _, a := range audiences {
		r.merge(a, l, c)
	}
}

func (r *Relay) topicsOf(groups ...groupID) (topics []Topic) {
	for _, id := range groups {
		if g := r.groups[id]; g != nil {
			for topic := range g.audiences {
				topics = append(topics, topic)
			}
		}
	}
	return topics
}

func (r *Relay) merge(a *audience, from *uplink, c arrival) {
	now, joinedAt := r.now(), a.beganAt
	if s := a.group.seats[from.address]; s != nil && s.link == from {
		joinedAt = max(joinedAt, min(s.takenAt, now))
	}
	if a.lead == nil {
		a.lead = from
	}
	held := a.held[from]
	if from == a.lead || now-joinedAt >= lateAfter || r.heldBytes > mostHeldBytes {
		r.release(a, from)
		r.catchUp(a, c)
		r.deliver(a, from, c)
		return
	}
	if held == nil {
		r.after(joinedAt+lateAfter-now, func() { r.release(a, from) })
	}
	if a.held == nil {
		a.held, a.lanes = map[*uplink][]arrival{}, map[lane][]heldCopy{}
	}
	a.held[from], r.heldBytes = append(held, c), r.heldBytes+c.bytes()
	line := a.lanes[c.lane()]
	a.lanes[c.lane()] = slices.Insert(line, countThrough(line, c), heldCopy{c, from})
}

func (r *Relay) release(a *audience, from *uplink) {
	for _, c := range a.held[from] {
		r.heldBytes -= c.bytes()
		r.catchUp(a, c)
	}
	delete(a.held, from)
}

// catchUp delivers the held copies of a message, and of those before it in its lane.
func (r *Relay) catchUp(a *audience, c arrival) {
	line := a.lanes[c.lane()]
	due := countThrough(line, c)
	for _, earlier := range line[:due] {
		r.deliver(a, earlier.from, earlier.arrival)
	}
	if clear(line[:due]); due < len(line) {
		a.lanes[c.lane()] = line[due:]
	} else {
		delete(a.lanes, c.lane())
	}
}

func countThrough(line []heldCopy, c arrival) int {
	return sort.Search(len(line), func(i int) bool { return line[i].id.Number > c.id.Number })
}

// deliver is the rule against repeats: only a message's first copy counts, and only for subscriptions that are older than it.
// One that was not confirmed by then is owed nothing, and gets only what comes in its turn.
func (r *Relay) deliver(a *audience, from *uplink, c arrival) {
	if len(a.terms) == 0 {
		return
	}
	novelty := r.delivered.admit(c.stamp, c.slot, a.topic)
	if novelty == tooLate && c.role == original {
		r.noteLag(a.group, from, c.at)
	}
	if novelty >= duplicate {
		return
	}
	isOvertaken := novelty == overtaken
	if isOvertaken { // some hub has not sent it, most likely for want of the subscription
		c.at, c.doubt = c.at-c.slack, 0
	}
	gets := func(t term) bool {
		return c.role < notice && t.confirmedAt <= c.at || c.role == original && t.askedAt <= c.at && !isOvertaken
	}
	c.frame.Head = messageHead(a.topic)
	for inbox, t := range a.terms {
		if gets(t) {
			inbox.put(c.frame)
		}
	}
	if c.role != original {
		r.expel(a, ErrMayHaveMissed, func(t term) bool { return !gets(t) && t.confirmedAt <= c.at+c.doubt })
	}
}
