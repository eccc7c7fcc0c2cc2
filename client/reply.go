package client

import (
	"iter"
	"strconv"

	"lanternfall.example/tallow/internal/client/driver"
)

// Reply is one reply, in RESP2 or RESP3, as the server encoded it. Its methods
// decode on demand, so a reply that is only passed on or counted costs nothing.
type Reply []byte

// Clone returns a copy that outlives a Callback.
func (r Reply) Clone() Reply { return Reply(driver.Reply(r).Clone()) }

// IsNull reports whether the reply says that there is no value.
func (r Reply) IsNull() bool { return driver.Reply(r).IsNull() }

// Err returns the reply's Error, or nil if it is not an error reply.
func (r Reply) Err() error { return driver.Reply(r).Err() }

// Bytes returns the text of a string or a number, without copying it.
func (r Reply) Bytes() ([]byte, error) { return driver.Reply(r).Bytes() }

// Text returns the text of a string or a number.
func (r Reply) Text() (string, error) {
	text, err := r.Bytes()
	return string(text), err
}

// Int returns an integer, or a string that holds one.
func (r Reply) Int() (int64, error) { return driver.Reply(r).Int() }

// Float returns a number, or a string that holds one, such as a score.
func (r Reply) Float() (float64, error) {
	text, err := r.Bytes()
	if err != nil {
		return 0, err
	}
	return strconv.ParseFloat(string(text), 64)
}

// Len returns the number of elements of an array, a set or a map, and 0 for
// any other reply. A map's keys and values both count.
func (r Reply) Len() int { return driver.Reply(r).Len() }

// All iterates over the elements that Len counts, without copying them.
func (r Reply) All() iter.Seq2[int, Reply] {
	return func(yield func(int, Reply) bool) {
		for i, element := range driver.Reply(r).All() {
			if !yield(i, Reply(element)) {
				return
			}
		}
	}
}

// Elements returns the elements that Len counts.
func (r Reply) Elements() ([]Reply, error) {
	if !r.isAggregate() {
		return nil, r.mismatch("an array")
	}
	elements := make([]Reply, 0, r.Len())
	for _, element := range r.All() {
		elements = append(elements, element)
	}
	return elements, nil
}

// Strings returns the texts of the elements. Nested arrays are flattened, so
// pairs read the same in RESP2 and RESP3. A null element becomes "".
func (r Reply) Strings() ([]string, error) {
	elements, err := r.Elements()
	texts := make([]string, 0, len(elements))
	for _, element := range elements {
		switch {
		case element.IsNull():
			texts = append(texts, "")
		case element.isAggregate():
			var nested []string
			nested, err = element.Strings()
			texts = append(texts, nested...)
		default:
			var text string
			text, err = element.Text()
			texts = append(texts, text)
		}
		if err != nil {
			break
		}
	}
	return texts, err
}

// String shows the reply on one line, with its strings quoted: +OK, :1, "text", *[:1 :2].
func (r Reply) String() string { return driver.Reply(r).String() }

func (r Reply) isAggregate() bool { return driver.Reply(r).IsAggregate() }

func (r Reply) mismatch(wanted string) error { return driver.Reply(r).Mismatch(wanted) }
