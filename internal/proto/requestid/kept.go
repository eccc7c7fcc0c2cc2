package requestid

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strconv"
)

// A kept ID has no date. Its form is keep-<seconds>-<name>, and it is remembered for that long from when its write
// runs. Only the name identifies it, so a retry may give another number of seconds.
const keptPrefix = "keep-"

// MaxKeepSeconds is 366 days.
const MaxKeepSeconds = 366 * 24 * 60 * 60

// longestName leaves room for the prefix and the seconds within MaxLength.
const longestName = 100

// ErrBadKeep states the limits of a kept ID.
var ErrBadKeep = fmt.Errorf("invalid request ID: a kept one needs some text, and 1 to %d seconds", MaxKeepSeconds)

// Kept returns the kept ID for any text. A long text is replaced by its hash. Parse checks the result.
func Kept(text []byte, seconds int64) []byte {
	id := ID{Keep: seconds}.appendKeptPrefix(make([]byte, 0, MaxLength))
	if len(text) <= longestName {
		return append(id, text...)
	}
	hash := sha256.Sum256(text)
	return hex.AppendEncode(id, hash[:])
}

// IsKept reports whether a valid ID is a kept one, without parsing it.
func IsKept(text []byte) bool {
	return len(text) > len(keptPrefix) && string(text[:len(keptPrefix)]) == keptPrefix
}

func (id ID) appendKeptPrefix(dst []byte) []byte {
	return append(strconv.AppendInt(append(dst, keptPrefix...), id.Keep, 10), '-')
}

func cutKept(text []byte) (seconds, name []byte) {
	seconds, name, _ = bytes.Cut(text[len(keptPrefix):], []byte("-"))
	return seconds, name
}

func parseKept(text []byte) (ID, error) {
	digits, name := cutKept(text)
	seconds, err := strconv.ParseUint(string(digits), 10, 32)
	switch {
	case err != nil || seconds == 0 || seconds > MaxKeepSeconds || len(name) == 0:
		return ID{}, ErrBadKeep
	case len(name) > longestName:
		return ID{}, fmt.Errorf("invalid request ID: the name of a kept one has %d bytes at most; ONCEKEY takes any text", longestName)
	}
	return ID{Text: text, Keep: int64(seconds)}, nil
}
