package resp

import "slices"

// ExtendBulk appends a neutral bulk string, with more text at its end.
func ExtendBulk(dst, bulk []byte, tail [][]byte) []byte {
	text, _, _ := cutText(bulk[1:])
	return appendWithTail(StartBulk(dst, len(text)+TailBytes(tail)), text, tail)
}

// RenderExtended is Render for the result of ExtendBulk, but copies the tail only once.
func RenderExtended(dst, bulk []byte, tail [][]byte) []byte {
	text, _, _ := cutText(bulk[1:])
	return append(appendWithTail(appendNumberLine(dst, '$', int64(len(text)+TailBytes(tail))), text, tail), '\r', '\n')
}

// TailBytes returns the length of all of a tail's pieces.
func TailBytes(tail [][]byte) (bytes int) {
	for _, piece := range tail {
		bytes += len(piece)
	}
	return bytes
}

func appendWithTail(dst, text []byte, tail [][]byte) []byte {
	dst = append(slices.Grow(dst, len(text)+TailBytes(tail)+len("\r\n")), text...)
	for _, piece := range tail {
		dst = append(dst, piece...)
	}
	return dst
}
