package values

import (
	"slices"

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

// ExpireAtOnce deletes a key that has been given an expiry which has passed.
func (k *Key) ExpireAtOnce() {
	if k.lastValue = nil; k.isToldWithValue() && k.tx.partition.Events() != nil && k.records.Settings.Level >= sinceEarlyExpiriesKeepValues {
		k.lastValue = append([]byte{}, k.packed...)
	}
	k.Delete()
	k.Note(ExpiredAtOnce)
}

// EarlyExpiry describes the last ExpireAtOnce. It has no time.
func (k *Key) EarlyExpiry() Expiry { return Expiry{Value: k.lastValue, HasValue: k.lastValue != nil} }

// told is what an entry has told so far. A feed or a notification must not change what a call may do, so neither is charged to it.
// Each has an allowance as large as the call's own instead, beyond which readers learn only that they have missed something.
type told struct {
	outboxBytes, notifiedBytes int64
	// notifications counts those among the Messages.
	notifications int
	// gapped has the feeds, and lost the channels and slots, whose readers have been told of a loss.
	gapped []uint64
	lost   map[lostTopic]bool
}

type lostTopic struct {
	channel string
	slot    clustermap.Slot
}

// fitsAllowance counts some bytes toward one. Once that has been passed, nothing fits.
func (tx *Tx) fitsAllowance(used *int64, bytes int) bool {
	settings := &tx.records.Settings
	if *used += int64(bytes); *used > settings.CallBytes && settings.CallBytes != 0 && settings.Level >= sinceTellingIsBounded {
		return false
	}
	tx.Hold(int64(bytes))
	return true
}

// ReserveInOutbox precedes the making of a change, and reports whether the entry may add it.
func (tx *Tx) ReserveInOutbox(bytes int) bool { return tx.fitsAllowance(&tx.told.outboxBytes, bytes) }

// NoteGap reports whether this is the entry's first for a feed. A reader reloads once the entry has committed, so it needs no other.
func (tx *Tx) NoteGap(feedID uint64) (isFirst bool) {
	if isFirst = !slices.Contains(tx.told.gapped, feedID); isFirst {
		tx.told.gapped = append(tx.told.gapped, feedID)
	}
	return isFirst
}

const (
	// mostMessages keeps an entry's messages, with a loss for each slot, within what their IDs can count.
	mostMessages = 1 << 19
	messageBytes = 256
)

// Notify adds a keyspace notification to the call's Messages, or has its subscribers closed.
func (tx *Tx) Notify(channel string, payload []byte) {
	tx.MustBeAlone() // a message leaves as its entry ends
	hasID := len(tx.Messages) < mostMessages
	switch {
	case tx.records.Settings.Level < sinceTellingIsBounded && (!hasID || len(channel) > command.MaxChannelBytes):
	case !hasID:
		tx.notifyLoss(lostTopic{slot: clustermap.SlotOf(channel)}, command.Message{Channel: channel, Loss: command.SlotLost})
	case tx.fitsAllowance(&tx.told.notifiedBytes, messageBytes+len(channel)+len(payload)):
		tx.addNotification(command.Message{Channel: channel, Payload: tx.Clone(payload)})
	default:
		tx.notifyLoss(lostTopic{channel: channel}, command.Message{Channel: channel, Loss: command.ChannelLost})
	}
}

// notifyLoss needs no limit: a key has one channel of its own, and the call has been charged more than this for the key.
func (tx *Tx) notifyLoss(topic lostTopic, notice command.Message) {
	if tx.told.lost[topic] {
		return
	}
	if tx.told.lost == nil {
		tx.told.lost = map[lostTopic]bool{}
	}
	tx.told.lost[topic] = true
	tx.Hold(int64(messageBytes + len(notice.Channel)))
	tx.addNotification(notice)
}

func (tx *Tx) addNotification(message command.Message) {
	tx.Messages = append(tx.Messages, message)
	tx.told.notifications++
}

// HasPublished reports whether the call has any Messages of its own.
func (tx *Tx) HasPublished() bool { return len(tx.Messages) > tx.told.notifications }
