package resp

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"
)

// Kind is the type of a reply, named by its first byte in RESP3.
type Kind byte

// The kinds of reply. Both RESP2 nulls read as Null, a verbatim string or a big number as Bulk,
// and a boolean as Int.
const (
	Null   Kind = '_'
	Status Kind = '+'
	Error  Kind = '-'
	Int    Kind = ':'
	Double Kind = ','
	Bulk   Kind = '$'
	Array  Kind = '*'
	Set    Kind = '~'
	Map    Kind = '%'
	Push   Kind = '>'
)

// maxDepth bounds the nesting of a reply, and with it the parser's stack.
const maxDepth = 64

const errMalformedReply = ProtocolError("malformed reply")

// A Value is a reply as a client sees it.
type Value struct {
	Kind     Kind
	Int      int64   // of Int
	Bytes    []byte  // the text of Status, Error, Bulk and Double
	Elements []Value // of Array, Set and Push; of Map, keys and values in turn
}

// Text returns the value's bytes as a string.
func (v Value) Text() string { return string(v.Bytes) }

// Float returns the number in a Double, an Int, or the Bulk that stands for a double in RESP2.
func (v Value) Float() (float64, error) {
	if v.Kind == Int {
		return float64(v.Int), nil
	}
	return strconv.ParseFloat(string(v.Bytes), 64)
}

// String shows the value on one line, for logs and tests: +OK, :1, "bulk", ,1.5, _, *[:1 :2].
func (v Value) String() string {
	switch v.Kind {
	case Int:
		return fmt.Sprintf(":%d", v.Int)
	case Bulk:
		return strconv.Quote(v.Text())
	case Array, Set, Map, Push:
		parts := make([]string, len(v.Elements))
		for i, element := range v.Elements {
			parts[i] = element.String()
		}
		return fmt.Sprintf("%c[%s]", v.Kind, strings.Join(parts, " "))
	default:
		return fmt.Sprintf("%c%s", v.Kind, v.Bytes)
	}
}

// ParseValue decodes exactly one whole reply in wire form, as a [Framer] or
// [Reader.ReadRaw] delimits it. The value points into raw.
func ParseValue(raw []byte) (Value, error) {
	var v Value
	rest, ok := v.parse(raw, 0)
	if !ok || len(rest) > 0 {
		return Value{}, errMalformedReply
	}
	return v, nil
}

// Decode returns what a client of the given protocol would read for a neutral reply.
func Decode(reply []byte, protocol Protocol) (Value, error) {
	return ParseValue(Render(nil, reply, protocol))
}

func (v *Value) parse(raw []byte, depth int) (rest []byte, ok bool) {
	item, err := ParseItem(raw)
	if err != nil || item.Size == 0 || depth > maxDepth {
		return nil, false
	}
	*v = Value{Kind: item.Kind, Bytes: item.Bytes, Int: item.Int}
	rest = raw[item.Size:]
	if item.Children > len(rest)/len("_\r\n") {
		return nil, false
	}
	if item.Children > 0 {
		v.Elements = make([]Value, item.Children)
	}
	for i := range v.Elements {
		if rest, ok = v.Elements[i].parse(rest, depth+1); !ok {
			return nil, false
		}
	}
	return rest, true
}

// An Item is a scalar reply or the header of an aggregate. Walking a reply item
// by item allocates nothing.
type Item struct {
	Kind     Kind
	Int      int64
	Bytes    []byte
	Children int // values that follow a header: twice the count for a Map
	Size     int // bytes that the item takes, or zero if it is unfinished
}

// ParseItem decodes the item at the start of input, which is in wire form.
func ParseItem(input []byte) (Item, error) {
	if len(input) == 0 {
		return Item{}, nil
	}
	switch input[0] {
	case '$', '=', '!', '*', '~', '%', '>':
		return parseCountedItem(input)
	case '+', '-', ':', ',', '_', '#', '(':
		return parseLineItem(input)
	}
	return Item{}, errMalformedReply
}

// ShortBulk returns the text and the wire size of a whole bulk string of under 100 bytes at the start of input.
// For anything else the size is zero. Most items are such strings, and this costs a fraction of ParseItem.
func ShortBulk(input []byte) (text []byte, size int) {
	if len(input) < len("$0\r\n\r\n") || input[0] != '$' || input[1]-'0' > 9 {
		return nil, 0
	}
	length, start := int(input[1]-'0'), len("$0\r\n")
	if digit := input[2] - '0'; digit <= 9 {
		length, start = length*10+int(digit), start+1
	}
	end := start + length
	if end+2 > len(input) || string(input[start-2:start]) != "\r\n" || string(input[end:end+2]) != "\r\n" {
		return nil, 0
	}
	return input[start:end:end], end + 2
}

func parseCountedItem(input []byte) (Item, error) {
	count, next, ok := parseLength(input, 1)
	kind := Kind(input[0])
	switch {
	case !ok || count < -1:
		return Item{}, errMalformedReply
	case next == 0:
		return Item{}, nil
	case count == -1:
		return Item{Kind: Null, Size: next}, nil
	case kind == Map:
		return Item{Kind: kind, Children: 2 * count, Size: next}, nil
	case kind == Array || kind == Set || kind == Push:
		return Item{Kind: kind, Children: count, Size: next}, nil
	}
	end := next + count
	if end+2 > len(input) {
		return Item{}, nil
	}
	if input[end] != '\r' || input[end+1] != '\n' {
		return Item{}, errMalformedReply
	}
	item := Item{Kind: Bulk, Bytes: input[next:end:end], Size: end + 2}
	switch kind {
	case '!':
		item.Kind = Error
	case '=':
		item.Bytes = item.Bytes[min(count, len("txt:")):]
	}
	return item, nil
}

func parseLineItem(input []byte) (Item, error) {
	newline := bytes.IndexByte(input, '\n')
	if newline < 0 {
		return Item{}, nil
	}
	if input[newline-1] != '\r' {
		return Item{}, errMalformedReply
	}
	item := Item{Kind: Kind(input[0]), Size: newline + 1}
	text := input[1 : newline-1 : newline-1]
	switch input[0] {
	case ':':
		var ok bool
		if item.Int, ok = parseInt(text); !ok {
			return Item{}, errMalformedReply
		}
	case '#':
		item.Kind = Int
		if string(text) == "t" {
			item.Int = 1
		}
	case '(':
		item.Kind, item.Bytes = Bulk, text
	case '+', '-', ',':
		item.Bytes = text
	}
	return item, nil
}

// Field returns the value under a name in a map, or in the array that stands for one. It is the zero Value if there is none.
func (v Value) Field(name string) Value {
	for i := 0; i+1 < len(v.Elements); i += 2 {
		if string(v.Elements[i].Bytes) == name {
			return v.Elements[i+1]
		}
	}
	return Value{}
}
