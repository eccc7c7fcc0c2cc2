package values

import (
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// This file has what the engine needs in order to tell of changes.

// unpackedEvents spares each write the decoding of its partition's.
type unpackedEvents struct {
	from clustermap.PackedEvents
	*clustermap.Events
}

// Events returns the committed ones, or nil if there have never been any. A share follows these too, and not its lock's settings.
func (p *Partition) Events() *clustermap.Events {
	packed := p.State().Settings.Events
	if packed == "" {
		return nil
	}
	if packed != p.events.from {
		events, _ := packed.Unpack() // they were checked as they were parsed
		p.events = unpackedEvents{packed, events}
	}
	return p.events.Events
}

// OwnTime is the partition time on its own line, which never falls.
func (tx *Tx) OwnTime() int64 { return tx.records.OwnTime }

// Effects says what has been done to a key.
type Effects uint8

// Any change notes the first, and handlers the others.
const (
	Changed Effects = 1 << iota
	GivenExpiry
	Persisted
	// ExpiredAtOnce is for an expiry that had passed when it was given.
	ExpiredAtOnce
	CopiedTo
)

// Note adds to the key's effects.
func (k *Key) Note(effects Effects) { k.effects |= effects }

// TakeEffects returns them, and starts afresh.
func (k *Key) TakeEffects() (effects Effects) {
	effects, k.effects = k.effects, 0
	return effects
}

// ChangeVersion is Version just after a change, or the entry's if the key is gone.
func (k *Key) ChangeVersion() uint64 {
	if !k.exists() {
		return k.tx.Version()
	}
	return k.currentVersion()
}

// mostMessages keeps an entry's messages within what their IDs can count.
const mostMessages = 1 << 19

// Notify adds a keyspace notification to the call's Messages. It charges nothing, since the setting must not change what a call may do.
func (tx *Tx) Notify(channel string, payload []byte) {
	const messageBytes = 256
	tx.MustBeAlone() // a message leaves as its entry ends
	if len(tx.Messages) < mostMessages && len(channel) <= command.MaxChannelBytes {
		tx.Hold(int64(messageBytes + len(channel) + len(payload)))
		tx.Messages = append(tx.Messages, command.Message{Channel: channel, Payload: tx.Clone(payload)})
		tx.notifications++
	}
}

// HasPublished reports whether the call has any Messages of its own.
func (tx *Tx) HasPublished() bool { return len(tx.Messages) > tx.notifications }
