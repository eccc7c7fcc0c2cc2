package popcount

import (
	"bytes"
	"math/bits"
	"math/rand/v2"
	"testing"
)

func TestEveryLengthAndAlignmentIsCounted(t *testing.T) {
	random := make([]byte, 5*blockBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(random)
	for _, data := range [][]byte{random, bytes.Repeat([]byte{0xff}, len(random))} {
		for start := range blockBytes {
			want := 0
			for end := start; end < len(data); end++ {
				if got := Bytes(data[start:end]); got != want {
					t.Fatalf("[%d:%d] has %d, not %d", start, end, want, got)
				}
				if got := countByWords(data[start:end]); (end-start)%blockBytes == 0 && got != want {
					t.Fatalf("by words, [%d:%d] has %d, not %d", start, end, want, got)
				}
				want += bits.OnesCount8(data[end])
			}
		}
	}
}

func BenchmarkCount(b *testing.B) {
	data := bytes.Repeat([]byte{0x5a}, 3<<20)
	for name, count := range map[string]func([]byte) int{"words": countByWords, "fastest": Bytes} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				count(data)
			}
		})
	}
}
