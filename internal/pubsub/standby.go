package pubsub

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// standbyBytes bounds the messages that a Standby keeps whole, and also the older ones that it keeps without their payloads.
const standbyBytes = 4 << 20

// A Standby keeps the latest messages of the entries that a node has applied as a backup, since their primary may die before it sends them.
type Standby struct{ whole, bare shelf }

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
		s.bare.takeOldest()
	}
}

// Release repeats the messages of the partitions that the node now leads. Now is the cluster's time, which must be known.
func (s *Standby) Release(r *Relay, now time.Time, leads func(clustermap.PartitionID) bool) {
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
