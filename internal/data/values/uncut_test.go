package values_test

import (
	"bytes"
	"testing"

	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/testing/storetest"
)

// The meter takes any long string with a new version to be in chunks.
func TestLongStringOfTheFirstReleaseIsCutWhenItGetsANewName(t *testing.T) {
	text := bytes.Repeat([]byte("0123456789"), 10_000)
	for _, change := range []func(from, to *values.Key){(*values.Key).CopyTo, (*values.Key).MoveTo} {
		core := storetest.Open(t, records.Options{})
		core.Do(func() {
			p := core.Store.Partition(1)
			tx := p.Apply(storetest.Position(1), 1)
			tx.Key([]byte("old")).SetUncut(text)
			change(tx.Key([]byte("old")), tx.Key([]byte("new")))
			tx.End()
			tx = p.Read()
			defer tx.End()
			if k := tx.Key([]byte("new")); k.Packed() || !bytes.Equal(k.Value(), text) {
				t.Errorf("the string is wrong, or still one record (%t)", k.Packed())
			}
		})
	}
}
