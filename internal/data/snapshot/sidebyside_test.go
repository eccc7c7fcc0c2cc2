package snapshot_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"testing"

	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/testing/storetest"
)

type breakingWriter struct{ left int }

func (w *breakingWriter) Write(data []byte) (int, error) {
	if w.left -= len(data); w.left < 0 {
		return 0, io.ErrClosedPipe
	}
	return len(data), nil
}

func TestReadingSideBySideGivesTheSameStream(t *testing.T) {
	core := storetest.Open(t, records.Options{})
	for i := range 300 {
		size := 1 + i%7*i
		if i%61 == 0 {
			size = 20_000
		}
		storetest.Fill(core, 0, fmt.Sprint("collection", i), storetest.CollectionTypes[i%4], size)
		storetest.Write(core, 0, fmt.Sprint("text", i), func(k *values.Key) { k.SetValue(bytes.Repeat(storetest.MemberName(i), size)) })
	}
	want, source := storetest.StreamOf(t, core, 0), storetest.SnapshotOf(core, 0)
	defer source.Close()
	source.ReadSideBySide()
	var got bytes.Buffer
	if _, err := source.WriteTo(&got); err != nil || !bytes.Equal(got.Bytes(), want) {
		t.Errorf("%d bytes differ from the %d of one reader, with the error %v", got.Len(), len(want), err)
	}
	if _, err := source.WriteTo(&breakingWriter{len(want) / 2}); !errors.Is(err, io.ErrClosedPipe) {
		t.Errorf("a stream that breaks half way gives %v", err)
	}
}
