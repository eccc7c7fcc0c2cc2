package serve

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// An XREAD of $ that begins while its partition has no primary may reach the next one after an XADD that was sent later.
// So a new primary notes where each stream ended before it first added to it, and starts older readers from there.

const (
	// streamEndsTime is how long after a takeover a reader may still begin at the last primary. It may come here at any time.
	// The notes are kept until a takeover that follows the one before by streamEndsLife.
	streamEndsTime, streamEndsLife = 5 * time.Second, time.Minute
	// mostStreamEndBytes bounds those of a node, and streamEndBytes is what one takes beside its key.
	mostStreamEndBytes, streamEndBytes = 4 << 20, 128
)

type streamEnds struct {
	byStream   map[streamInEpoch]streamEnd
	bytes      int
	hasLate    bool
	takeoverAt time.Duration // the latest
}

type streamInEpoch struct {
	key   string
	epoch clustermap.Epoch
}

// makeRoomFor drops, once for each takeover, the notes that readers are least likely to need.
func (s *streamEnds) makeRoomFor(takeoverAt time.Duration) {
	switch {
	case s.byStream == nil, takeoverAt-s.takeoverAt > streamEndsLife:
		*s = streamEnds{byStream: map[streamInEpoch]streamEnd{}}
	case takeoverAt > s.takeoverAt && s.bytes >= mostStreamEndBytes && s.hasLate:
		for stream, end := range s.byStream {
			if end.isLate {
				s.drop(stream)
			}
		}
		s.hasLate = false
	}
	s.takeoverAt = max(s.takeoverAt, takeoverAt)
}

func (s *streamEnds) drop(stream streamInEpoch) {
	delete(s.byStream, stream)
	s.bytes -= len(stream.key) + streamEndBytes
}

// A streamEnd is a stream's newest ID, for the waits that began before some time. The ID is empty if only the disk could tell.
type streamEnd struct {
	id string
	at time.Duration
	// isLate says that it was noted over streamEndsTime after its takeover.
	isLate bool
}

// noteStreamEnds is told of each request that is logged.
func (a *admission) noteStreamEnds(p *pending) {
	r, ends := a.replica, &a.replica.host.streamEnds
	if !p.Call.MayGrow || !isCommand(p.Call) {
		return
	}
	for i := range p.Call.Commands {
		cmd := &p.Call.Commands[i]
		if !cmd.Spec.Is(command.AddsEntry | command.RunsScript) {
			continue
		}
		takeoverAt, hasTakenOver := r.latestTakeover()
		if !hasTakenOver {
			return
		}
		ends.makeRoomFor(takeoverAt)
		at := min(r.host.now, takeoverAt+streamEndsTime)
		isLate := at < r.host.now
		for key := range cmd.Keys() {
			stream := streamInEpoch{string(key), r.Epoch()}
			if end := ends.byStream[stream]; end.isLate && end.at < at { // it is from before a pause
				ends.drop(stream)
			}
			if _, isNoted := ends.byStream[stream]; !isNoted && ends.bytes < mostStreamEndBytes {
				ends.bytes, ends.hasLate = ends.bytes+len(key)+streamEndBytes, ends.hasLate || isLate
				ends.byStream[stream] = streamEnd{r.host.Machine.Stock(r.id, key).End, at, isLate}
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
		if end := ends[streamInEpoch{string(key), a.replica.Epoch()}]; end.id != "" && began < end.at {
			return []byte(end.id)
		}
		return []byte("$")
	}).AppendPayload(nil)
	h.closeCall(p.Request)
}
