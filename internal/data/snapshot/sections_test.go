package snapshot

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/data/values"
)

// A transcript is a SectionVisitor that notes each call.
type transcript []string

func (t *transcript) note(format string, args ...any) error {
	*t = append(*t, fmt.Sprintf(format, args...))
	return nil
}

func (t *transcript) Begin(values.PartitionInfo) error    { return nil }
func (t *transcript) Key(key values.KeyInfo) error        { return t.note("key %+v", key) }
func (t *transcript) KeySection(part []byte) error        { return t.note("part %s", part) }
func (t *transcript) ElementSection(section []byte) error { return t.note("section %s", section) }
func (t *transcript) Element(e values.Element) error      { return t.note("%s=%s", e.Member, e.Value) }
func (t *transcript) RequestIDs(key, value []byte) error  { return t.note("IDs %s=%s", key, value) }

// feedSections passes on three keys: one with both kinds of section, one with no element, and a plain one.
func feedSections(v values.SectionVisitor) error {
	names := [][]byte{[]byte("a"), []byte("b"), []byte("c")}
	slices.SortFunc(names, values.CompareNames)
	field := func(name string) error { return v.Element(values.Element{Member: []byte(name), Value: []byte("v")}) }
	return errors.Join(
		v.Begin(values.PartitionInfo{}),
		v.Key(values.KeyInfo{Name: names[0], Type: values.TypeHash, Ordered: true, Elements: 4, SectionParts: 3, ElementSections: true}),
		v.KeySection([]byte("first")), v.KeySection(nil), v.KeySection([]byte(strings.Repeat("long", frameBytes))),
		field("plain"), v.ElementSection([]byte("one")), field("second"), v.ElementSection([]byte("two")), field("third"), field("last"),
		v.Key(values.KeyInfo{Name: names[1], Type: values.TypeList, SectionParts: 1}), v.KeySection([]byte("alone")),
		v.Key(values.KeyInfo{Name: names[2], Type: values.TypeHash, Elements: 1}), field("bare"),
		v.RequestIDs([]byte("k"), []byte("v")),
	)
}

func streamWithSections(t testing.TB) []byte {
	var stream bytes.Buffer
	w := NewWriter(&stream)
	if err := errors.Join(feedSections(w), w.Close()); err != nil {
		t.Fatal(err)
	}
	return stream.Bytes()
}

func TestSectionsSurviveTheStream(t *testing.T) {
	var want, got transcript
	if err := errors.Join(feedSections(&want), Read(bytes.NewReader(streamWithSections(t)), &got)); err != nil || !slices.Equal(got, want) {
		t.Errorf("got %.60q, %v\nwant %.60q", got, err, want)
	}
}

func TestAVisitorThatWouldDropASectionIsRefused(t *testing.T) {
	var got transcript
	err := Read(bytes.NewReader(streamWithSections(t)), struct{ values.Visitor }{&got})
	if !errors.Is(err, records.ErrFormat) || len(got) > 0 {
		t.Errorf("got %.60q, %v", got, err)
	}
}

func TestAKeyNeedsAnElementOrASection(t *testing.T) {
	for _, key := range []values.KeyInfo{{Type: values.TypeHash, ElementSections: true}, {Type: values.TypeString, SectionParts: 1}} {
		var stream bytes.Buffer
		w := NewWriter(&stream)
		err := errors.Join(w.Begin(values.PartitionInfo{}), w.Key(key), w.Close(), Read(&stream, new(transcript)))
		if !errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), "impossible") {
			t.Errorf("%+v: %v", key, err)
		}
	}
}
