package sim

import (
	"errors"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/repl/replica"
)

// source is a scripted cluster for a standby to follow. Its logs grow, change epochs and are trimmed.
type source struct {
	*world
	logs []sourceLog
	cuts []*clustermap.Cut
	// outages counts the faults that keep everybody from it, and cutOff those that keep one node.
	outages int
	cutOff  map[*instance]int
}

type sourceLog struct {
	epoch   clustermap.Epoch
	entries []call.Entry // from the first on
	digests []uint64     // after each
	// trimmed is how many of them a reader can no longer get.
	trimmed int
}

func (l *sourceLog) end() clustermap.Position { return l.entries[len(l.entries)-1].Position }

func (l *sourceLog) holds(at clustermap.Position) bool {
	return at.Seq == 0 || int(at.Seq) <= len(l.entries) && l.entries[at.Seq-1].Position == at
}

func (l *sourceLog) hasLedTo(data *partitionData) bool {
	return data.applied.Seq == 0 || l.holds(data.applied) && l.digests[data.applied.Seq-1] == data.digest
}

func (w *world) startSource() *source {
	s := &source{world: w, logs: make([]sourceLog, w.plan.partitions), cutOff: map[*instance]int{}}
	for p := range s.logs {
		s.logs[p].epoch = 1 // so that its positions are those of the standby's own entries
		s.write(&s.logs[p])
	}
	own := &process{turn: func(event func()) { event() }}
	// The slowest replicas read one entry from their logs in each sync's time, and must keep up.
	w.repeat(own, max(4*w.plan.syncTime, pick(w.random, 10*time.Millisecond, 100*time.Millisecond)), func() { s.write(&s.logs[w.random.IntN(len(s.logs))]) })
	w.repeat(own, pick(w.random, 50*time.Millisecond, 200*time.Millisecond), s.cut)
	return s
}

func (s *source) write(l *sourceLog) {
	entry := call.Entry{Position: clustermap.Position{Epoch: l.epoch, Seq: clustermap.Seq(len(l.entries) + 1)}, Seed: s.random.Uint32()}
	var digest uint64
	if len(l.digests) > 0 {
		digest = l.digests[len(l.digests)-1]
	}
	l.entries, l.digests = append(l.entries, entry), append(l.digests, mix(digest, uint64(entry.Epoch), 0, uint64(entry.Seed)))
}

func (s *source) summary() *failover.SourceMap {
	return &failover.SourceMap{
		Settings: &clustermap.Delta{
			Cluster: 2, To: 1, Level: clustermap.NewestLevel, IDRetention: 2 * time.Second, Users: &clustermap.Users{}, Standby: &clustermap.Standby{},
		},
		Routes: &clustermap.Source{Version: 1, Holders: make([][]clustermap.NodeID, len(s.logs))},
	}
}

var errSourceAway = errors.New("the source does not answer")

// cut does for each leading controller what its liaison does. Now and then an end is lost in a failover (C5).
func (s *source) cut() {
	cut := &clustermap.Cut{Time: s.wallClock().UnixMilli()}
	for p := range s.logs {
		l := &s.logs[p]
		cut.Ends = append(cut.Ends, l.end())
		if s.striking && s.chance(0.05) {
			cut.Ends[p].Seq += clustermap.Seq(s.random.IntN(5))
			l.epoch++
			s.write(l)
		}
	}
	var err error
	if s.outages > 0 {
		err = errSourceAway
	}
	s.cuts = append(s.cuts, cut)
	for _, seat := range s.seats {
		c := seat.member
		s.post(&c.process, s.upTo(40*time.Millisecond), func() {
			if d := c.core.Director(); d != nil && c.core.Map() != nil && c.core.Map().Standby.Role == clustermap.Follows {
				d.HearSource(s.summary(), err)
				now := c.core.Time()
				d.HearCut(cut, s.summary(), control.Period{From: now - time.Second.Milliseconds(), To: now}, err)
			}
		})
	}
}

// pull does for one node what its puller does. Answers may be late.
func (s *source) pull(n *node) {
	if s.outages+s.cutOff[n.instance] > 0 {
		return
	}
	for _, p := range s.partitionIDs() {
		r, l := n.host.Replica(p), &s.logs[p]
		if r == nil {
			continue
		}
		switch after := (clustermap.LogPosition{Partition: p, Position: r.End()}); {
		case r.Need() == replica.NeedsBase:
			base := snapshot{&transfer{receiver: n, partition: p}, partitionData{applied: l.end(), digest: l.digests[len(l.digests)-1]}}
			n.background(func() { n.host.TakeBase(p, base, func() {}) })
		case r.Need() != replica.NeedsEntries || after.Position == l.end():
		case !l.holds(after.Position) || int(after.Seq) < l.trimmed:
			n.background(func() { n.host.TakePulled(after, nil, func() {}) })
		default:
			entries := l.entries[after.Seq:]
			entries = slices.Clone(entries[:min(len(entries), pick(s.random, 2, 1000, 1000))])
			n.background(func() { n.host.TakePulled(after, entries, func() {}) })
		}
	}
}

// cutSource keeps one node from the source, or all, perhaps for longer than the source keeps its logs.
func (w *world) cutSource(inst *instance) func() {
	s, all, outlasts := w.source, w.chance(0.5), w.chance(0.6)
	count := func(change int) {
		if all {
			s.outages += change
		} else {
			s.cutOff[inst] += change
		}
	}
	count(1)
	return func() {
		for p := range s.logs {
			if outlasts {
				s.logs[p].trimmed = len(s.logs[p].entries)
			}
		}
		count(-1)
	}
}
