package replica

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// An XREAD of $ that begins while its partition has no primary may reach the next one after an XADD that was sent later.
// So a new primary notes where each stream ended before it first added to it, and starts older readers from there.

const (
	// streamEndsTime is how long a new primary takes such notes, which is longer than a request waits for it. They are kept for streamEndsLife.
	streamEndsTime, streamEndsLife = 5 * time.Second, time.Minute
	// mostStreamEndBytes bounds those of a node, and streamEndBytes is what one takes beside its key.
	mostStreamEndBytes, streamEndBytes = 4 << 20, 128
)

type streamEnds struct {
	byStream map[streamInEpoch]streamEnd
	bytes    int
	notedAt  time.Duration
}

type streamInEpoch struct {
	key   string
	epoch clustermap.Epoch
}

func (s *streamEnds) expire(now time.Duration) {
	if now-s.notedAt > streamEndsLife {
		*s = streamEnds{}
	}
}

// A streamEnd is a stream's newest ID at some time. The ID is empty if only the disk could tell.
type streamEnd struct {
	id string
	at time.Duration
}

// noteStreamEnds is told of each request that is logged.
func (a *admission) noteStreamEnds(p *pending) {
	r, ends := a.replica, &a.replica.host.streamEnds
	if !r.hasJustTakenOver(streamEndsTime) || !p.Call.MayGrow || !isCommand(p.Call) {
		return
	}
	for i := range p.Call.Commands {
		cmd := &p.Call.Commands[i]
		if !cmd.Spec.Is(command.AddsEntry | command.RunsScript) {
			continue
		}
		if ends.byStream == nil {
			ends.byStream = map[streamInEpoch]streamEnd{}
		}
		for key := range cmd.Keys() {
			stream := streamInEpoch{string(key), r.config.Epoch}
			if _, isNoted := ends.byStream[stream]; !isNoted && ends.bytes < mostStreamEndBytes {
				ends.bytes, ends.notedAt = ends.bytes+len(key)+streamEndBytes, r.host.now
				ends.byStream[stream] = streamEnd{r.host.Machine.Stock(r.id, key).End, r.host.now}
			}
		}
	}
}

// pinToStreamEnds replaces each $ of a waiting read whose stream has been added to since the wait began.
func (a *admission) pinToStreamEnds(p *pending) {
	h, ends := a.replica.host, a.replica.host.streamEnds.byStream
	if len(ends) == 0 || p.Write || h.callOf(p.Request).Decode() != nil {
		return
	}
	cmd, began := &p.Call.Commands[0], p.Wait.Began
	if !slices.ContainsFunc(cmd.StreamIDs(), command.IsFromNow) {
		return
	}
	p.Payload = cmd.Pinned(func(key []byte) []byte {
		if end := ends[streamInEpoch{string(key), a.replica.config.Epoch}]; end.id != "" && began < end.at {
			return []byte(end.id)
		}
		return []byte("$")
	}).AppendPayload(nil)
	h.closeCall(p.Request)
}
