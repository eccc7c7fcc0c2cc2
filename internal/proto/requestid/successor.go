package requestid

import (
	"bytes"
	"fmt"
)

// Successor returns an ID under which a request can go on in another slot, given its valid ID and a fresh generated one
// for that slot. It has the request's date, and names an era only if the request's does, so the two are remembered alike.
func Successor(text, fresh []byte) []byte {
	id, _ := Parse(text)
	if _, isGenerated := id.Era(); isGenerated {
		_, fresh, _ = bytes.Cut(fresh, []byte("-"))
	}
	return id.Renamed(fresh)
}

// Renamed returns the text of another ID that is remembered for as long as this one.
func (id ID) Renamed(name []byte) []byte {
	if id.Keep > 0 {
		return Kept(name, id.Keep)
	}
	return fmt.Appendf(nil, "%d-%s", id.Time, name)
}
