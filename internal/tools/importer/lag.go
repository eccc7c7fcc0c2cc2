package importer

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/redis/go-redis/v9"
)

const statusInterval = time.Second

// A lagMeter has the source's offsets that Tallow has yet to reach, and when each was first seen.
type lagMeter struct {
	mutex   sync.Mutex
	samples []offsetSample
	// heard is when the source last gave its offset.
	heard time.Time
}

type offsetSample struct {
	offset int64
	at     time.Time
}

func (m *lagMeter) note(offset int64, now time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.samples, m.heard = append(m.samples, offsetSample{offset, now}), now
}

// behind returns the age of the oldest write that Tallow may lack, and the bytes that it is known to lack.
func (m *lagMeter) behind(applied int64, now time.Time) (time.Duration, int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.samples = slices.DeleteFunc(m.samples, func(sample offsetSample) bool { return sample.offset <= applied })
	if len(m.samples) == 0 {
		return max(now.Sub(m.heard)-2*pollInterval, 0), 0
	}
	return now.Sub(m.samples[0].at), m.samples[len(m.samples)-1].offset - applied
}

// watch measures the lag and the clock, and fails if the shard's slots change. A source that does not answer is left to the link.
func (s *shard) watch(ctx context.Context) error {
	for ; ctx.Err() == nil; pause(ctx, pollInterval) {
		server, err := s.server(ctx)
		if err != nil {
			continue
		}
		if text, err := server.Info(ctx, "server", "replication").Result(); err == nil {
			info := parseInfo(text)
			if !s.source.isCluster {
				s.source.relatives.learn(info)
			}
			s.lag.note(info.offset(), time.Now())
			s.shuttingDown.Store(info["shutdown_in_milliseconds"] != "")
			_ = s.readClock(ctx, server) // the last reading stands
		}
		if !s.source.isCluster {
			continue
		}
		if slots := ownSlots(server.ClusterNodes(ctx).Val()); slots == "" { // it has failed, or become a replica
			s.source.refreshRoutes(ctx)
		} else if slots != s.slots {
			return errResharding
		}
	}
	return nil
}

// readClock measures clockLead. A slow answer says too little to replace an earlier one.
func (s *shard) readClock(ctx context.Context, server *redis.Client) error {
	asked, began := s.source.deadlines.now(), time.Now()
	sourceTime, err := server.Time(ctx).Result()
	if during := s.source.deadlines.since(asked); err == nil && (s.lead.Load() == nil || time.Since(began) < clockTolerance) {
		s.lead.Store(new(during.lead(sourceTime)))
	}
	return sourceError(err)
}

// clockLead is how far the source's clock is ahead of Tallow's, or 0 if they agree.
func (s *shard) clockLead() time.Duration { return *s.lead.Load() }

func pause(ctx context.Context, length time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(length):
	}
}

// showStatus writes a line every second.
func (f *follower) showStatus(ctx context.Context) {
	for writes, since := int64(0), time.Now(); ; {
		if pause(ctx, statusInterval); ctx.Err() != nil {
			return
		}
		total, now := f.writes(), time.Now()
		f.progress(f.status(int64(float64(total-writes) / now.Sub(since).Seconds())))
		writes, since = total, now
	}
}

func (f *follower) status(rate int64) string {
	counts := fmt.Sprintf("%s of about %s keys, %s elements", humanize.Comma(f.keys.Load()), humanize.Comma(f.expected), humanize.Comma(f.elements.Load()))
	state, remark := "following", "verified"
	var lag time.Duration
	var bytes int64
	for _, s := range f.shards {
		applied := s.applied.Load()
		if applied == loading {
			return "copying: " + counts
		}
		if s.down.Load() {
			state = "LINK DOWN"
		}
		if !s.audited.Load() {
			remark = fmt.Sprintf("verifying: %s elements", humanize.Comma(f.compared.Load()))
		}
		shardLag, shardBytes := s.lag.behind(applied, time.Now())
		lag, bytes = max(lag, shardLag), bytes+shardBytes
	}
	return fmt.Sprintf("%s: lag %.1f s, %s behind, %s writes/s; %s", state, lag.Seconds(), humanize.IBytes(uint64(bytes)), humanize.Comma(rate), remark)
}
