package importer

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSpoolGivesEveryByteBeforeItsError(t *testing.T) {
	s, data := newSpool(), make([]byte, 2*segmentBytes+3_000_000)
	defer s.close()
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	go func() {
		for piece := range slices.Chunk(data, 999_999) {
			_, _ = s.Write(piece)
		}
		s.end(errGap)
	}()
	if got, err := io.ReadAll(s); !bytes.Equal(got, data) || !errors.Is(err, errGap) || len(s.segments) != 1 {
		t.Errorf("%d of %d bytes and then %v, with %d files left", len(got), len(data), err, len(s.segments))
	}
}
