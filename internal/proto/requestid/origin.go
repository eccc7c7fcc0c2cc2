package requestid

import "bytes"

// A gateway sends the parts of a command under an ID that it derives from its client's, which feeds must show all the same.
// So an ID may carry its origin, which is no part of its identity. That needs clustermap.Level7. No plain ID is so long:
//
//	| ID | zeros, up to MaxLength+1 bytes | origin |

// WithOrigin joins two valid IDs.
func WithOrigin(id, origin []byte) []byte {
	text := make([]byte, MaxLength+1, MaxLength+1+len(origin))
	copy(text, id)
	return append(text, origin...)
}

// CutOrigin undoes WithOrigin. It returns any other text as it is, and nil.
func CutOrigin(text []byte) (id, origin []byte) {
	if len(text) <= MaxLength+1 || len(text) > 2*MaxLength+1 || text[MaxLength] != 0 {
		return text, nil
	}
	return bytes.TrimRight(text[:MaxLength], "\x00"), text[MaxLength+1:]
}
