package pubsub

import (
	"hash/maphash"
	"math"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A relay remembers between one and two generations of messages, and of lanes.
const (
	// messageGeneration is about how far one hub can be ahead of the others with no fault: as many
	// short messages as fit in a publisher's mostUnsentBytes, a link's crowdedBytes and its sockets.
	messageGeneration = 400_000
	// Outside a burst that would waste memory, so a generation of quietGeneration ends once it is generationTime old.
	quietGeneration, generationTime = 1 << 15, 30 * time.Second

	laneGeneration = 1 << 16
)

// A lane's messages are numbered and sent in order.
type lane struct {
	source uint64
	slot   clustermap.Slot
}

// A duplicateFilter lets each message pass once for each topic. Where it has forgotten, it drops.
type duplicateFilter struct {
	seed          maphash.Seed
	recent, older generation
	// What those have forgotten is summed up by lane, and what these have forgotten had come by horizon.
	forgotten, longForgotten summary
	horizon                  instant
}

type topicLane struct {
	lane
	topic uint64 // a hash
}

// A summary has the highest number in each lane, among some messages that had all come by endedAt.
type summary struct {
	highest map[topicLane]uint64
	endedAt instant
}

func newSummary() summary { return summary{map[topicLane]uint64{}, math.MinInt64} }

// A generation has a bit for each message and topic, so that many patterns take little more room than one.
type generation struct {
	// topics are numbered as they appear, which puts those of one message side by side.
	topics  map[uint64]uint32
	passed  map[sighting]uint64
	beganAt instant
	summary
	// lacksLanes says that they were too many for its summary.
	lacksLanes bool
}

// A sighting stands for one message and 64 topics.
type sighting struct {
	source, number uint64
	slot           clustermap.Slot
	topics         uint32
}

func newGeneration() generation {
	return generation{topics: map[uint64]uint32{}, passed: map[sighting]uint64{}, summary: newSummary()}
}

func bitOf(l lane, number uint64, topic uint32) (sighting, uint64) {
	return sighting{l.source, number, l.slot, topic / 64}, 1 << (topic % 64)
}

func (g *generation) has(l topicLane, number uint64) bool {
	topic, isKnown := g.topics[l.topic]
	key, bit := bitOf(l.lane, number, topic)
	return isKnown && g.passed[key]&bit != 0
}

func (g *generation) add(l topicLane, number uint64) {
	topic, isKnown := g.topics[l.topic]
	if !isKnown {
		topic = uint32(len(g.topics))
		g.topics[l.topic] = topic
	}
	key, bit := bitOf(l.lane, number, topic)
	g.passed[key] |= bit
	if len(g.highest) == laneGeneration {
		clear(g.highest)
		g.lacksLanes = true
	}
	g.highest[l] = max(g.highest[l], number)
}

func newDuplicateFilter() duplicateFilter {
	return duplicateFilter{
		seed: maphash.MakeSeed(), recent: newGeneration(), older: newGeneration(),
		forgotten: newSummary(), longForgotten: newSummary(), horizon: math.MinInt64,
	}
}

// A novelty is what a duplicateFilter knows of a message and a topic.
type novelty int

const (
	fresh novelty = iota
	// An overtaken message is new too, but a later one of its lane has come first.
	overtaken
	duplicate
	// A message that is tooLate may or may not have passed before.
	tooLate
)

func (f *duplicateFilter) admit(s stamp, slot clustermap.Slot, topic Topic) novelty {
	l, number := topicLane{lane{s.id.Source, slot}, maphash.Comparable(f.seed, topic)}, s.id.Number
	switch {
	case f.recent.has(l, number) || f.older.has(l, number):
		return duplicate
	case number <= max(f.forgotten.highest[l], f.longForgotten.highest[l]) || s.at-s.slack <= f.horizon:
		return tooLate
	}
	seen := max(f.recent.highest[l], f.older.highest[l])
	if f.recent.add(l, number); number < seen {
		return overtaken
	}
	return fresh
}

func (f *duplicateFilter) trim(now instant) {
	size := len(f.recent.passed)
	if size == 0 {
		f.recent.beganAt = now
	}
	if size < quietGeneration || size < messageGeneration && now < f.recent.beganAt+generationTime {
		return
	}
	f.forget(f.older)
	f.recent.endedAt = now
	f.recent, f.older = newGeneration(), f.recent
}

func (f *duplicateFilter) forget(g generation) {
	if len(f.forgotten.highest) >= laneGeneration {
		f.forgotten, f.longForgotten, f.horizon = newSummary(), f.forgotten, max(f.horizon, f.longForgotten.endedAt)
	}
	if g.lacksLanes {
		f.horizon = g.endedAt
		return
	}
	for l, number := range g.highest {
		f.forgotten.highest[l] = max(f.forgotten.highest[l], number)
	}
	f.forgotten.endedAt = g.endedAt
}
