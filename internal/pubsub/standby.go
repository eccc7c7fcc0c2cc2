package pubsub

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

const (
	// standbyTime outlasts a failover.
	standbyTime  = 10 * time.Second
	standbyBytes = 4 << 20
)

// A Standby keeps the latest messages of the entries that a node has applied as a backup, since their primary may die before it sends them.
type Standby struct {
	kept  []keptMessage
	bytes int
}

type keptMessage struct {
	*letter
	partition clustermap.PartitionID
}

// Keep takes a message that was published at some time, and drops the oldest if need be.
func (s *Standby) Keep(partition clustermap.PartitionID, message command.Message, published time.Time) {
	m := keptMessage{repeatOf(message, published), partition}
	s.kept, s.bytes = append(s.kept, m), s.bytes+m.bytes()
	for s.bytes > standbyBytes {
		s.bytes -= s.kept[0].bytes()
		s.kept[0], s.kept = keptMessage{}, s.kept[1:]
	}
}

// Release repeats the messages of the partitions that the node now leads.
func (s *Standby) Release(r *Relay, leads func(clustermap.PartitionID) bool) {
	s.kept = slices.DeleteFunc(s.kept, func(m keptMessage) bool {
		if !leads(m.partition) {
			return false
		}
		s.bytes -= m.bytes()
		r.Repeat(m.Message, m.postedAt)
		return true
	})
}

// Repeat sends a message that another relay may have sent at some time, unless that is long ago.
func (r *Relay) Repeat(message command.Message, published time.Time) {
	if time.Since(published) < standbyTime {
		r.post(repeatOf(message, published))
	}
}

func repeatOf(message command.Message, published time.Time) *letter {
	return &letter{Message: message, postedAt: published, mayBeSent: true, done: func(int64, error) {}}
}
