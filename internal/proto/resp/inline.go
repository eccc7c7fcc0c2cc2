package resp

import (
	"bytes"
	"encoding/hex"
	"strings"
)

const (
	inlineSpaces        = " \t\r\n\v\f"
	inlineQuotes        = `"'`
	errUnbalancedQuotes = ProtocolError("unbalanced quotes in request")
)

// parseInline reads a request typed as one line, with Redis's quoting rules.
func (p *Parser) parseInline(input []byte, args [][]byte, limits *Limits) ([][]byte, int, error) {
	limit := min(MaxInlineBytes, limits.RequestBytes)
	window := input[:min(len(input), limit)]
	newline := bytes.IndexByte(window[p.checked:], '\n')
	if newline < 0 {
		if len(window) == limit {
			return args, 0, overLimit("too big inline request: its size in bytes", limit)
		}
		p.checked = len(window)
		return args, 0, nil
	}
	size := p.checked + newline + 1
	*p = Parser{}

	line := input[:size]
	for {
		if line = bytes.TrimLeft(line, inlineSpaces); len(line) == 0 {
			return args, size, nil
		}
		word, rest, err := cutWord(line)
		if err != nil {
			return args[:0], 0, err
		}
		args, line = append(args, word), rest
	}
}

// cutWord splits off the first word of a line that ends with a newline. Any parts of the word may be quoted.
func cutWord(line []byte) (word, rest []byte, err error) {
	end := bytes.IndexAny(line, inlineSpaces+inlineQuotes)
	// The word has no spare capacity, so appending copies it and input stays intact.
	word, rest = line[:end:end], line[end:]
	for strings.IndexByte(inlineQuotes, rest[0]) >= 0 {
		quote := rest[0]
		for rest = rest[1:]; len(rest) > 1 && rest[0] != quote; {
			b, size := unescape(rest, quote)
			word, rest = append(word, b), rest[size:]
		}
		if len(rest) <= 1 {
			return nil, nil, errUnbalancedQuotes
		}
		rest = rest[1:]
		end = bytes.IndexAny(rest, inlineSpaces+inlineQuotes)
		word, rest = append(word, rest[:end]...), rest[end:]
	}
	return word, rest, nil
}

// unescape decodes one byte of quoted text that is at least two bytes long.
func unescape(text []byte, quote byte) (b byte, size int) {
	if text[0] != '\\' || (quote == '\'' && text[1] != '\'') {
		return text[0], 1
	}
	if text[1] == 'x' && len(text) >= 4 {
		var decoded [1]byte
		if _, err := hex.Decode(decoded[:], text[2:4]); err == nil {
			return decoded[0], 4
		}
	}
	if i := bytes.IndexByte([]byte("nrtba"), text[1]); i >= 0 {
		return "\n\r\t\b\a"[i], 2
	}
	return text[1], 2
}
