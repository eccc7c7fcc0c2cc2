package pubsub

import (
	"hash/maphash"
	"math"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A relay remembers between one and two generations of messages, and of lanes.
const messageGeneration, laneGeneration = 1 << 15, 1 << 16

// A lane's messages are numbered and sent in order.
type lane struct {
	source uint64
	slot   clustermap.Slot
}

// A duplicateFilter lets each message pass once for each topic. Where it has forgotten, it drops.
type duplicateFilter struct {
	seed          maphash.Seed
	recent, older map[sighting]bool
	// What those have forgotten is summed up by lane, and what these have forgotten is older than horizon.
	lanes, olderLanes     map[topicLane]progress
	horizon, lanesBeganAt instant
}

type topicLane struct {
	lane
	topic uint64 // a hash
}

type sighting struct {
	topicLane
	number uint64
}

// progress has the highest numbers of a lane's messages.
type progress struct{ seen, forgotten uint64 }

func newDuplicateFilter() duplicateFilter {
	return duplicateFilter{
		seed: maphash.MakeSeed(), recent: map[sighting]bool{}, lanes: map[topicLane]progress{},
		horizon: math.MinInt64, lanesBeganAt: math.MinInt64,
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
	l := topicLane{lane{s.id.Source, slot}, maphash.Comparable(f.seed, topic)}
	p, key := f.progressOf(l), sighting{l, s.id.Number}
	switch {
	case f.recent[key] || f.older[key]:
		return duplicate
	case s.id.Number <= p.forgotten || s.at <= f.horizon:
		return tooLate
	}
	f.recent[key], f.lanes[l] = true, progress{max(p.seen, s.id.Number), p.forgotten}
	if s.id.Number < p.seen {
		return overtaken
	}
	return fresh
}

func (f *duplicateFilter) progressOf(l topicLane) progress {
	if p, isRecent := f.lanes[l]; isRecent {
		return p
	}
	return f.olderLanes[l]
}

func (f *duplicateFilter) trim(now instant) {
	if len(f.recent) < messageGeneration {
		return
	}
	for key := range f.older {
		p := f.progressOf(key.topicLane)
		f.lanes[key.topicLane] = progress{p.seen, max(p.forgotten, key.number)}
	}
	f.recent, f.older = map[sighting]bool{}, f.recent
	if len(f.lanes) >= laneGeneration {
		f.lanes, f.olderLanes, f.horizon, f.lanesBeganAt = map[topicLane]progress{}, f.lanes, f.lanesBeganAt, now
	}
}
