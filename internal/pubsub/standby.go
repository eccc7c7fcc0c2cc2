package pubsub

import (
	"slices"
	"strconv"
	"sync"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// standbyBytes bounds the messages that a Standby keeps whole, and also the older ones that it keeps without their payloads.
const standbyBytes = 4 << 20

// A Standby keeps the latest messages of the entries that a node has applied as a backup, since their primary may die before it sends them.
type Standby struct {
	whole, bare shelf
	// forgotten has the last message that each lane has lost from the bare shelf, and forgottenBefore those from before forgottenSince.
	forgotten, forgottenBefore map[lane]keptMessage
	forgottenSince             time.Time
}

// mostForgottenLanes bounds each of those generations, which otherwise last for forgottenTime.
const mostForgottenLanes, forgottenTime = 1 << 14, 3 * doubtTime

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
	Partition clustermap.PartitionID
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

// Keep takes a message, and makes room by the oldest.
func (s *Standby) Keep(message command.Message, origin Origin) {
	for s.whole.add(keptMessage{message, origin}); s.whole.bytes > standbyBytes; {
		m := s.whole.takeOldest()
		m.Payload = nil
		s.bare.add(m)
	}
	for s.bare.bytes > standbyBytes {
		s.forget(s.bare.takeOldest())
	}
}

func (s *Standby) forget(m keptMessage) {
	if len(s.forgotten) == mostForgottenLanes || time.Since(s.forgottenSince) > forgottenTime {
		s.forgotten, s.forgottenBefore, s.forgottenSince = map[lane]keptMessage{}, s.forgotten, time.Now()
	}
	slot := clustermap.SlotOf(m.Channel)
	m.Channel = "" // which may be long
	s.forgotten[lane{m.ID.Source, slot}] = m
}

// releaseForgotten has a slot's subscribers closed, unless its hubs have had the last message that was forgotten there.
func (s *Standby) releaseForgotten(r *Relay, leads func(clustermap.PartitionID) bool) {
	for _, generation := range []map[lane]keptMessage{s.forgottenBefore, s.forgotten} {
		for in, m := range generation {
			if leads(m.Partition) {
				delete(generation, in)
				m.Channel = channelsBySlot()[in.slot]
				r.postLogged(m.Message, slotNotice, m.AppliedAt, m.AppliedAt, func() {})
			}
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
	s.releaseForgotten(r, leads)
	local := time.Now()
	for _, from := range []*shelf{&s.bare, &s.whole} {
		from.kept = slices.DeleteFunc(from.kept, func(m keptMessage) bool {
			if !leads(m.Partition) {
				return false
			}
			from.bytes -= bytesOf(m.Message)
			age, role := max(now.Sub(time.UnixMilli(m.Time)), local.Sub(m.AppliedAt)), repeat
			if from == &s.bare || age > doubtTime {
				m.Payload, role = nil, notice
			}
			r.postLogged(m.Message, role, local.Add(-age), m.AppliedAt, func() {})
			return true
		})
	}
}
