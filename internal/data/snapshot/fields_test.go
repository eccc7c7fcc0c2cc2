package snapshot

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/data/values"
)

// A transcript is a Visitor that notes each call.
type transcript []string

func (t *transcript) note(format string, args ...any) error {
	*t = append(*t, fmt.Sprintf(format, args...))
	return nil
}

func (t *transcript) Begin(values.PartitionInfo) error { return nil }
func (t *transcript) Key(key values.KeyInfo) error     { return t.note("key %+v", key) }
func (t *transcript) Element(e values.Element) error {
	return t.note("%s=%s@%d", e.Member, e.Value, e.ExpiresAt)
}
func (t *transcript) Outbox(piece []byte) error          { return t.note("outbox %q", piece) }
func (t *transcript) RequestIDs(key, value []byte) error { return t.note("IDs %s=%s", key, value) }

// feedExpiries passes on a hash with expiries, and a plain one.
func feedExpiries(v values.Visitor) error {
	names := [][]byte{[]byte("a"), []byte("b")}
	slices.SortFunc(names, values.CompareNames)
	field := func(name string, expiry int64) error {
		return v.Element(values.Element{Member: []byte(name), Value: []byte("v"), ExpiresAt: expiry})
	}
	return errors.Join(
		v.Begin(values.PartitionInfo{}),
		v.Key(values.KeyInfo{Name: names[0], Type: values.TypeHash, Ordered: true, Elements: 3, FieldsExpire: true}),
		field("first", 0), field("second", 1<<50), field("last", 0),
		v.Key(values.KeyInfo{Name: names[1], Type: values.TypeHash, Elements: 1}), field("bare", 0),
		v.RequestIDs([]byte("k"), []byte("v")),
	)
}

func streamWithExpiries(t testing.TB) []byte {
	var stream bytes.Buffer
	w := NewWriter(&stream)
	if err := errors.Join(feedExpiries(w), w.Close()); err != nil {
		t.Fatal(err)
	}
	return stream.Bytes()
}

func TestExpiriesOfFieldsSurviveTheStream(t *testing.T) {
	var want, got transcript
	if err := errors.Join(feedExpiries(&want), Read(bytes.NewReader(streamWithExpiries(t)), &got)); err != nil || !slices.Equal(got, want) {
		t.Errorf("got %.60q, %v\nwant %.60q", got, err, want)
	}
}

func TestOnlyTheFieldsOfAHashMayExpire(t *testing.T) {
	for _, key := range []values.KeyInfo{{Type: values.TypeHash, FieldsExpire: true}, {Type: values.TypeSet, Elements: 1, FieldsExpire: true}} {
		var stream bytes.Buffer
		w := NewWriter(&stream)
		err := errors.Join(w.Begin(values.PartitionInfo{}), w.Key(key), w.Close(), Read(&stream, new(transcript)))
		if !errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), "impossible") {
			t.Errorf("%+v: %v", key, err)
		}
	}
}
