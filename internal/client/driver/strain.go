package driver

import (
	"time"

	"lanternfall.example/tallow/internal/proto/command"
)

// An overload can starve a node until it falls silent, or loses its partitions. That looks like a fault, in which a gateway
// answers at its timeout. But while the cluster shows that it works and is overloaded, a gateway waits rather than say UNKNOWN.

const (
	// strainMemory outlasts a round of timeouts, each of which brings new refusals.
	strainMemory = 10 * time.Second
	// shedMemory is how soon a success must follow a refusal. A primary that has lost its backups refuses too, and serves nothing.
	shedMemory = time.Second
)

// A strain follows the signs of such an overload. It is guarded by Client.mu.
type strain struct {
	until instant
	// shedIn is the partition of the latest refusal, which counts until shedUntil.
	shedIn    int
	shedUntil instant
}

func (s *strain) noteShed(partition int, refusal Error, now instant) {
	if s.shedIn, s.shedUntil = partition, now+shedMemory; command.Error(refusal) == command.ErrBusy {
		s.until = now + strainMemory
	}
}

func (s *strain) noteServed(partition int, now instant) {
	if now < s.shedUntil && partition == s.shedIn {
		s.until = now + strainMemory
	}
}

// spares reports whether a request may outlast its timeout for the overload. One that has expired might be resent unrecognised.
func (s *strain) spares(r *request, now instant) bool {
	return now < s.until && r.takesTurns && !r.expired && now-r.submitted < longestInsistence
}

// outwaitsStrain is for a request that would otherwise end in UNKNOWN.
func (q *partitionQueue) outwaitsStrain(r *request, now instant) bool {
	return q.client.strain.spares(r, now) && (r.doubtful || r.turn.IsInsisted())
}
