package resp

import "slices"

// ExtendBulk appends a neutral bulk string, with more text at its end.
func ExtendBulk(dst, bulk []byte, tail [][]byte) []byte {
	text, _, _ := cutText(bulk[1:])
	return appendWithTail(StartBulk(dst, lengthWithTail(text, tail)), text, tail)
}

// RenderExtended is Render for the result of ExtendBulk, but copies the tail only once.
func RenderExtended(dst, bulk []byte, tail [][]byte) []byte {
	text, _, _ := cutText(bulk[1:])
	return append(appendWithTail(appendNumberLine(dst, '$', int64(lengthWithTail(text, tail))), text, tail), '\r', '\n')
}

func lengthWithTail(text []byte, tail [][]byte) int {
	length := len(text)
	for _, piece := range tail {
		length += len(piece)
	}
	return length
}

func appendWithTail(dst, text []byte, tail [][]byte) []byte {
	dst = append(slices.Grow(dst, lengthWithTail(text, tail)+len("\r\n")), text...)
	for _, piece := range tail {
		dst = append(dst, piece...)
	}
	return dst
}
