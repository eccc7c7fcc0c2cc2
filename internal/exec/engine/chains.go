package engine

import (
	"maps"

	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/handler"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// Below Level4 the log has no grants, so a write is judged by the sizes of its sources. A source may itself
// be a result that has yet to be stored or renamed into place. This file follows such chains.

// A comingKey is about how large an entry that has not been applied will make a key.
type comingKey struct {
	bytes int64
	at    clustermap.Position
}

// comingKeys has those of one partition, by name.
type comingKeys struct {
	keys map[string]comingKey
	// sweepAt is the entry after which those that have been applied are next dropped.
	sweepAt clustermap.Position
}

// destinationOf returns the key into which a command puts what its other keys hold, or -1.
func destinationOf(cmd *command.Command) int {
	switch {
	case cmd.KeyCount() < 2 || !cmd.MayStream() && !cmd.Spec.Is(command.Renames):
		return -1
	case replaces(cmd, 0):
		return 0
	}
	return 1
}

// followChains returns the disk space of a call's results, and the sizes of the keys that it makes from others.
func (l *ledger) followChains(p *values.Partition, c *call.Call) (written int64, made map[string]int64) {
	var origins int64 // all that has entered the call's chains, which no result exceeds
	for i := range c.Commands {
		cmd := &c.Commands[i]
		bytes, destination := handler.ForecastOf(p, cmd).Written.DiskBytes(), destinationOf(cmd)
		if destination < 0 {
			written += bytes
			continue
		}
		if made == nil {
			made = map[string]int64{}
		}
		if !cmd.MayStream() {
			renamed, _ := p.Summarize(cmd.Key)
			bytes = renamed.DiskBytes()
		}
		origins += bytes
		for k := range cmd.KeyCount() {
			source := string(cmd.KeyAt(k))
			if coming, found := l.coming[p].keys[source]; found && made[source] == 0 && !hasPassed(p, coming.at) {
				made[source], origins = coming.bytes, origins+coming.bytes
			}
			if k != destination {
				bytes = min(bytes+made[source], origins)
			}
		}
		if cmd.MayStream() {
			written += bytes
		}
		key := string(cmd.KeyAt(destination))
		made[key] = max(made[key], bytes) // the command may leave it as it was
	}
	return written, made
}

// noteChains records a write that will be logged at seq.
func (l *ledger) noteChains(p *values.Partition, c *call.Call, seq clustermap.Seq) {
	written, made := l.followChains(p, c)
	if written > 0 {
		l.noteGrant(p, seq, written)
	}
	if made == nil {
		return
	}
	if l.coming == nil {
		l.coming = map[*values.Partition]comingKeys{}
	}
	coming, at := l.coming[p], clustermap.Position{Epoch: p.Applied().Epoch, Seq: seq}
	if coming.keys == nil {
		coming.keys = map[string]comingKey{}
	}
	if hasPassed(p, coming.sweepAt) {
		maps.DeleteFunc(coming.keys, func(_ string, key comingKey) bool { return hasPassed(p, key.at) })
		coming.sweepAt = at
	}
	for key, bytes := range made {
		coming.keys[key] = comingKey{min(bytes, largestComingKey), at}
	}
	l.coming[p] = coming
}

// largestComingKey keeps the sums from overflowing.
const largestComingKey = 1 << 40
