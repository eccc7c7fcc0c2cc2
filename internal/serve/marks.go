package serve

import (
	"bytes"
	"time"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// A mark is a pull under a request ID. Its sender's writes follow it into the log, although earlier reads have yet to be answered
// from the set as it is at the mark (F10 in package copies). No copy could have that state if an entry before the mark replaced
// the set. So such a mark is refused while the writes behind it still can be. This file looks for those entries, once at each.

const (
	// mostLookouts bounds the keys for which a partition remembers what it has looked at.
	mostLookouts = 16
	// longestScreened is the longest payload that is decoded for that. A longer one may have more changes than a ring takes.
	longestScreened = 64 << 10
	// shareTime is how long a step may wait for its Finish, which names no commands.
	shareTime = 5 * time.Second
)

// A lookout is for one key.
type lookout struct {
	// seen is the last request that has been looked at, and threat the last that may replace the key.
	seen, threat clustermap.Position
	// threatenedUntil is for one that was a step.
	threatenedUntil time.Duration
	// harmless is like the last update that has been decoded.
	harmless command.Likeness
}

// isMarkBehindPrecedent is the end of followsPrecedent for a request that is no update. Edges send a mark with each few of those.
func (a *admission) isMarkBehindPrecedent(p *pending) bool {
	r, h := a.replica, a.replica.host
	if !p.Write || !h.precedent.likeness.SuitsMark(p.Payload) {
		return false
	}
	c := h.callOf(p.Request)
	if c.Decode() != nil || !c.IsMark() || c.IDWatch != 0 || !h.precedent.likeness.HasKey(c.Commands[0].Key) || c.Level > r.LoggedLevel() {
		return false
	}
	a.screenMark(c)
	return h.Machine.AdmitsMark(r.id, c, h.Now()) && (p.Allowance == nil || p.ReserveReply(1))
}

// screenMark sets a write's MayMeetNewValue, if it is a mark.
func (a *admission) screenMark(c *call.Call) {
	if !isCommand(c) || !c.IsMark() {
		return
	}
	r, key := a.replica, c.Commands[0].Key
	l := a.lookouts[string(key)]
	if l == nil {
		if a.lookouts == nil || len(a.lookouts) == mostLookouts {
			a.lookouts = map[string]*lookout{}
		}
		l = new(lookout)
		a.lookouts[string(key)] = l
	}
	writes := r.inflight.writes.Items()
	first := len(writes)
	for first > 0 && writes[first-1].at.Compare(l.seen) > 0 {
		first--
	}
	for i := first; i < len(writes); i++ {
		if l.seen = writes[i].at; writes[i].Write && !writes[i].isHarmless {
			l.look(r.host, writes[i].Payload, key)
		}
	}
	c.MayMeetNewValue = l.threat.Epoch == r.Epoch() && l.threat.Seq > r.Applied() || r.host.now < l.threatenedUntil
}

func (l *lookout) look(h *Host, payload, key []byte) {
	if _, isLike := l.harmless.Matches(payload); isLike {
		return
	}
	c := h.calls.Open(payload)
	defer h.calls.Release(c)
	switch {
	case c.Kind != call.Command, len(payload) > longestScreened && bytes.Contains(payload, key):
		l.threat = l.seen
	case len(payload) > longestScreened || c.Decode() != nil || len(c.Commands) == 0:
	case !c.MayReplace(key):
		if likeness, ok := c.LikenessOf(payload); ok {
			l.harmless = likeness
		}
	case c.Step != nil:
		l.threatenedUntil = h.now + shareTime
	default:
		l.threat = l.seen
	}
}
