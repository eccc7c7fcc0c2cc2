package command

import (
	"bytes"

	"lanternfall.example/tallow/internal/base/wire"
)

// mostLikeBytes is the longest payload that is like another.
const mostLikeBytes = 512

// A Likeness recognises, without decoding them, the payloads of one command that adds scores to one key. They differ only in their
// request IDs and in the arguments behind the key, which for such a command decide nothing before it runs. The zero Likeness matches none.
type Likeness struct {
	flags payloadFlags
	// start runs from the opcode to the end of the key.
	start, key []byte
}

// LikenessOf returns that of a call which has been decoded from a payload, and points into that. Most calls have none.
func (c *Call) LikenessOf(payload []byte) (_ Likeness, ok bool) {
	const allowed = flagWrites | flagMayGrow | flagRequestID
	flags := payloadFlags(payload[1])
	if payload[0] != payloadVersion || flags&^allowed != 0 || len(payload) > mostLikeBytes || !c.Commands[0].Spec.Is(AddsScores) {
		return Likeness{}, false
	}
	in := wire.NewReader(c.Identity)
	new(Command).decodeStart(&in)
	key := in.Bytes()
	return Likeness{flags, c.Identity[:len(c.Identity)-in.Len()], key}, true
}

// Matches reports whether a payload that this release has encoded is like the others, and returns its request ID if they have one.
func (l *Likeness) Matches(payload []byte) (requestID []byte, ok bool) {
	if len(payload) < 2 || len(payload) > mostLikeBytes || payload[0] != payloadVersion || payloadFlags(payload[1]) != l.flags || l.start == nil {
		return nil, false
	}
	body := payload[2:]
	if l.flags&flagRequestID != 0 {
		requestID, body = wire.SplitBytes(body)
	}
	return requestID, bytes.HasPrefix(body, l.start)
}

// SuitsMark reports whether a payload is short, and has a request ID and nothing else around its command. The others must have IDs too.
func (l *Likeness) SuitsMark(payload []byte) bool {
	return l.flags&flagRequestID != 0 && len(payload) >= 2 && len(payload) <= mostLikeBytes &&
		payload[0] == payloadVersion && payloadFlags(payload[1]) == flagWrites|flagRequestID
}

// HasKey reports whether a key is that of the others.
func (l *Likeness) HasKey(key []byte) bool { return bytes.Equal(key, l.key) }

// ScoredMember returns the key and the last argument of a short payload that has one command which adds scores.
// It is a guess for prefetching, and takes any bytes.
func ScoredMember(payload []byte) (key, member []byte, ok bool) {
	var in wire.Reader
	flags, _, _, ok := decodeHeader(payload, &in)
	if !ok || len(payload) > mostLikeBytes || flags&(flagBlock|flagStep) != 0 {
		return nil, nil, false
	}
	var cmd Command
	count := cmd.decodeStart(&in)
	if in.Err() != nil || !cmd.Spec.Is(AddsScores) {
		return nil, nil, false
	}
	for key = in.Bytes(); count > 1 && in.Err() == nil; count-- {
		member = in.Bytes()
	}
	return key, member, in.Err() == nil
}
