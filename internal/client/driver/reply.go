package driver

import (
	"bytes"
	"fmt"
	"iter"
	"strconv"

	"lanternfall.example/tallow/internal/proto/resp"
)

// Reply is one reply, in RESP2 or RESP3, as the server encoded it. Its methods
// decode on demand, so a reply that is only passed on or counted costs nothing.
type Reply []byte

// Clone returns a copy that outlives a Callback.
func (r Reply) Clone() Reply { return bytes.Clone(r) }

// IsNull reports whether the reply says that there is no value.
func (r Reply) IsNull() bool { return r.item().Kind == resp.Null }

// Err returns the reply's Error, or nil if it is not an error reply.
func (r Reply) Err() error {
	if !r.isError() {
		return nil
	}
	return Error(r.item().Bytes)
}

// Bytes returns the text of a string or a number, without copying it.
func (r Reply) Bytes() ([]byte, error) {
	if text, size := resp.ShortBulk(r); size > 0 {
		return text, nil
	}
	switch item := r.item(); item.Kind {
	case resp.Bulk, resp.Status, resp.Double:
		return item.Bytes, nil
	case resp.Int:
		return r[len(":") : item.Size-len("\r\n")], nil
	default:
		return nil, r.Mismatch("a string or a number")
	}
}

// Int returns an integer, or a string that holds one.
func (r Reply) Int() (int64, error) {
	text, err := r.Bytes()
	if err != nil {
		return 0, err
	}
	return strconv.ParseInt(string(text), 10, 64)
}

// Len returns the number of elements of an array, a set or a map, and 0 for
// any other reply. A map's keys and values both count.
func (r Reply) Len() int { return r.item().Children }

// All iterates over the elements that Len counts, without copying them.
func (r Reply) All() iter.Seq2[int, Reply] {
	return func(yield func(int, Reply) bool) {
		header := r.item()
		rest := r[header.Size:]
		for i := range header.Children {
			var framer resp.Framer
			size, _ := framer.Frame(rest)
			if size == 0 || !yield(i, rest[:size:size]) {
				return
			}
			rest = rest[size:]
		}
	}
}

// String shows the reply on one line, with its strings quoted: +OK, :1, "text", *[:1 :2].
func (r Reply) String() string {
	value, err := resp.ParseValue(r)
	if err != nil {
		return "no reply"
	}
	return value.String()
}

// item decodes the reply, or its header. The zero Item stands for no reply at all.
func (r Reply) item() resp.Item {
	item, _ := resp.ParseItem(r)
	return item
}

func (r Reply) isError() bool { return len(r) > 0 && r[0] == byte(resp.Error) }

// IsAggregate reports whether the reply is an array, a set or a map.
func (r Reply) IsAggregate() bool {
	kind := r.item().Kind
	return kind == resp.Array || kind == resp.Set || kind == resp.Map
}

// Mismatch returns the error for a reply that is not what was wanted.
func (r Reply) Mismatch(wanted string) error {
	switch {
	case r.IsNull():
		return ErrNull
	case r.isError():
		return r.Err()
	}
	return fmt.Errorf("tallow: wanted %s, but the reply has type %q", wanted, r.item().Kind)
}
