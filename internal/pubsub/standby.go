package pubsub

import (
	"maps"
	"slices"
	"strconv"
	"sync"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// standbyBytes bounds the messages that a Standby keeps whole, and also the older ones that it keeps without their payloads.
const standbyBytes = 4 << 20

// A Standby keeps the messages of the entries that a node has applied as a backup, since their primary may die before it sends them.
// It lets go of one only when the primary has published it, or when its subscribers have been closed.
// If room runs out first, it keeps less of the oldest: first no payload, and then only the last ID of each lane.
type Standby struct {
	whole, bare shelf
	// forgotten has the last message that each lane has lost from the bare shelf, or that the node has skipped.
	forgotten map[lane]keptMessage
}

// mostForgottenLanes bounds those. Beyond it their subscribers are closed at once, unless the hubs have had the messages.
const mostForgottenLanes = 1 << 15

// ReviewInterval is how often [Standby.Review] must be called while it has more to do.
const ReviewInterval = 100 * time.Millisecond

type shelf struct {
	kept  []keptMessage
	bytes int
}

type keptMessage struct {
	command.Message
	Origin
}

// An Origin is the entry that has published a message.
type Origin struct {
	// Time is the entry's, in the cluster's Unix milliseconds.
	Time      int64
	AppliedAt time.Time
}

func (s *shelf) add(m keptMessage) { s.kept, s.bytes = append(s.kept, m), s.bytes+bytesOf(m.Message) }

func (s *shelf) takeOldest() keptMessage {
	m := s.kept[0]
	s.kept[0], s.kept, s.bytes = keptMessage{}, s.kept[1:], s.bytes-bytesOf(m.Message)
	return m
}

func (s *shelf) remove(isGone func(keptMessage) bool) {
	s.kept = slices.DeleteFunc(s.kept, func(m keptMessage) bool {
		if !isGone(m) {
			return false
		}
		s.bytes -= bytesOf(m.Message)
		return true
	})
}

// Keep takes a message, and makes room by the oldest.
func (s *Standby) Keep(message command.Message, origin Origin) {
	for s.whole.add(keptMessage{message, origin}); s.whole.bytes > standbyBytes; {
		m := s.whole.takeOldest()
		m.Payload = nil
		s.bare.add(m)
	}
	for s.bare.bytes > standbyBytes {
		m := s.bare.takeOldest()
		s.forget(m, clustermap.SlotOf(m.Channel))
	}
}

func (s *Standby) forget(m keptMessage, slot clustermap.Slot) {
	if s.forgotten == nil {
		s.forgotten = map[lane]keptMessage{}
	}
	m.Channel = "" // which may be long
	if in := (lane{m.ID.Source, slot}); m.ID.Number > s.forgotten[in].ID.Number {
		s.forgotten[in] = m
	}
}

// Review drops what the primaries have published, and asks them about the rest. It reports whether any is left.
func (s *Standby) Review(r *Relay, m *clustermap.Map, self clustermap.NodeID) (hasMore bool) {
	floors, open := s.takeAnswers(r)
	isSettled := func(kept keptMessage) bool {
		id := kept.ID.Partition()
		_, isReplica := m.Partitions[id].Replica(self)
		if !isReplica || m.Partitions[id].Leader.Node != self && compareIDs(kept.ID, floors[id]) < 0 {
			return true
		}
		open[id] = true
		return false
	}
	s.whole.remove(isSettled)
	s.bare.remove(isSettled)
	maps.DeleteFunc(s.forgotten, func(_ lane, kept keptMessage) bool { return isSettled(kept) })
	if len(s.forgotten) > mostForgottenLanes {
		s.releaseForgotten(r, func(clustermap.PartitionID) bool { return true })
	}
	if m.Level >= clustermap.Level6 {
		r.askPrimaries(m, self, open)
	}
	return len(open) > 0
}

// takeAnswers returns the floor of each partition, and those for which a list is awaited.
func (s *Standby) takeAnswers(r *Relay) (floors map[clustermap.PartitionID]command.MessageID, awaited map[clustermap.PartitionID]bool) {
	floors, awaited = map[clustermap.PartitionID]command.MessageID{}, map[clustermap.PartitionID]bool{}
	r.mu.Lock()
	defer r.mu.Unlock()
	for id, b := range r.backlogs {
		if floors[id] = b.floor; b.needsList || b.isAsking {
			awaited[id] = true
		}
		for _, unsent := range b.listed {
			s.forget(keptMessage{command.Message{ID: unsent.id}, Origin{AppliedAt: time.Now()}}, unsent.slot)
		}
		b.listed = nil
	}
	return floors, awaited
}

func (r *Relay) askPrimaries(m *clustermap.Map, self clustermap.NodeID, partitions map[clustermap.PartitionID]bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	byPrimary := map[string][]clustermap.PartitionID{}
	for id := range partitions {
		p, b := m.Partitions[id], r.backlogOf(id)
		switch _, isReplica := p.Replica(self); {
		case !isReplica || p.Leader.Node == self:
			b.needsList = false
		case p.Phase == clustermap.Active && !b.isAsking:
			address := m.Node(p.Leader.Node).ClientAddr
			byPrimary[address] = append(byPrimary[address], id)
		}
	}
	for address, ids := range byPrimary {
		r.askForBacklogs(address, ids)
	}
}

// releaseForgotten has a slot's subscribers closed, unless its hubs have had the last message that was forgotten there.
func (s *Standby) releaseForgotten(r *Relay, leads func(clustermap.PartitionID) bool) {
	for in, m := range s.forgotten {
		if leads(m.ID.Partition()) {
			delete(s.forgotten, in)
			m.Channel = channelsBySlot()[in.slot]
			r.postLogged(m.Message, slotNotice, m.AppliedAt, m.AppliedAt, func() {})
		}
	}
}

// channelsBySlot has a name in each slot.
var channelsBySlot = sync.OnceValue(func() []string {
	names := make([]string, clustermap.SlotCount)
	for number, left := 0, len(names); left > 0; number++ {
		if name := strconv.Itoa(number); names[clustermap.SlotOf(name)] == "" {
			names[clustermap.SlotOf(name)], left = name, left-1
		}
	}
	return names
})

// Release repeats the messages of the partitions that the node now leads. Now is the cluster's time, which must be known.
func (s *Standby) Release(r *Relay, now time.Time, leads func(clustermap.PartitionID) bool) {
	s.takeAnswers(r)
	s.releaseForgotten(r, leads)
	local := time.Now()
	for _, from := range []*shelf{&s.bare, &s.whole} {
		from.remove(func(m keptMessage) bool {
			if !leads(m.ID.Partition()) {
				return false
			}
			age, role := max(now.Sub(time.UnixMilli(m.Time)), local.Sub(m.AppliedAt)), repeat
			if from == &s.bare || age > doubtTime {
				m.Payload, role = nil, notice
			}
			r.postLogged(m.Message, role, local.Add(-age), m.AppliedAt, func() {})
			return true
		})
	}
}
