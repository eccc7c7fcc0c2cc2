package pubsub

import (
	"encoding/binary"
	"time"

	"lanternfall.example/tallow/internal/proto/command"
)

// A stamp travels with each copy of a message.
type stamp struct {
	id command.MessageID
	// at is when the message was published, by the clock of the process that has the stamp. On the wire it is by the hub's.
	at instant
	// doubt is how much later that may have been. A subscription from that span can neither get the message nor do without it.
	doubt time.Duration
	// slack is how much the conversions between clocks may have added to at.
	slack time.Duration
	role  role
}

// A role says what a subscriber's relay is to do with a message that it has not had.
type role uint8

const (
	original role = iota
	// A repeat comes from a new primary, in case the last one had not sent it.
	repeat
	// A notice stands for a message whose payload is gone. Those who should have had it are closed.
	notice
	// A slotNotice stands for any number of a slot's messages, of which even the channels are gone.
	slotNotice
)

// repeatSlack allows for the error of the cluster's time, by which a repeat is dated.
const repeatSlack = 250 * time.Millisecond

const stampBytes = 41

func (s stamp) encode() []byte {
	wire := make([]byte, 0, stampBytes)
	for _, word := range [...]uint64{s.id.Source, s.id.Number, uint64(s.at), uint64(s.doubt), uint64(s.slack)} {
		wire = binary.LittleEndian.AppendUint64(wire, word)
	}
	return append(wire, byte(s.role))
}

func decodeStamp(wire []byte) (s stamp, ok bool) {
	if len(wire) != stampBytes {
		return s, false
	}
	word := binary.LittleEndian.Uint64
	s.id, s.at = command.MessageID{Source: word(wire), Number: word(wire[8:])}, instant(word(wire[16:]))
	s.doubt, s.slack, s.role = time.Duration(word(wire[24:])), time.Duration(word(wire[32:])), role(wire[40])
	return s, s.role <= slotNotice
}
