package snapshot

import (
	"bytes"
	"io"
	"testing"

	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/data/values"
)

// rewrite copies a stream through the reader and the writer.
func rewrite(stream []byte) ([]byte, error) {
	var copied bytes.Buffer
	writer := NewWriter(&copied)
	if err := Read(bytes.NewReader(stream), writer); err != nil {
		return nil, err
	}
	err := writer.Close()
	return copied.Bytes(), err
}

// The input is tried both as a stream and, so that it gets past the checksums, as a payload.
func FuzzReadSnapshot(f *testing.F) {
	for kind := values.TypeString; kind <= values.TypeSortedSet; kind++ {
		w := NewWriter(io.Discard)
		_ = w.Begin(values.PartitionInfo{Applied: records.Position{Epoch: 1, Seq: 2}, Time: 3, VersionBase: 7, Metadata: []byte("note")})
		_ = w.Key(values.KeyInfo{Name: []byte("key"), Type: kind, Version: 2, ExpiresAt: 9, Elements: 1})
		_ = w.Element(values.Element{Member: []byte("member"), Value: []byte("value"), Score: 1.5})
		_ = w.RequestIDs([]byte{1}, []byte{2})
		f.Add(append(w.frames.payload, itemEnd))
	}
	f.Add(streamWithExpiries(f))
	f.Fuzz(func(t *testing.T, input []byte) {
		var framed bytes.Buffer
		frames := newFrameWriter(&framed)
		frames.payload = input
		if err := frames.finish(); err != nil {
			t.Fatal(err)
		}
		for _, stream := range [][]byte{input, framed.Bytes()} {
			once, err := rewrite(stream)
			if err != nil {
				continue
			}
			if twice, err := rewrite(once); err != nil || !bytes.Equal(once, twice) {
				t.Fatalf("an accepted stream does not survive rewriting: %v", err)
			}
		}
	})
}
