package buffers

// The runtime can't interrupt one copy, and a long one into fresh pages may take a fifth of a second. Meanwhile its
// processor's timers don't fire, and a collection can't end, which stops whoever allocates. So a node would seem dead.

// PieceBytes is the most that should be copied in one go.
const PieceBytes = 256 << 10

// Append is append for text that may be long, and copies in pieces.
func Append[T []byte | string](buffer []byte, text T) []byte {
	if need := len(buffer) + len(text); need > cap(buffer) {
		// Short appends that follow should find room, since they would copy all in one go.
		buffer = Append(make([]byte, 0, max(need+PieceBytes/4, cap(buffer)*5/4)), buffer)
	}
	for len(text) > 0 {
		count := min(len(text), PieceBytes)
		buffer, text = appendPiece(buffer, text[:count]), text[count:]
	}
	return buffer
}

// appendPiece is a call of its own, since that is where a goroutine gives way.
//
//go:noinline
func appendPiece[T []byte | string](buffer []byte, piece T) []byte { return append(buffer, piece...) }
