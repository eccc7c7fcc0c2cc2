package buffers

import (
	"bytes"
	"crypto/rand"
	"testing"
)

func TestLongTextIsAppendedWholeAndLeavesRoomForShortOnes(t *testing.T) {
	var got, want []byte
	for _, size := range []int{0, 3, PieceBytes, 3*PieceBytes + 1} {
		text := make([]byte, size)
		_, _ = rand.Read(text)
		if got, want = Append(got, text), append(want, text...); !bytes.Equal(got, want) {
			t.Fatalf("the bytes differ after %d more", size)
		}
	}
	if cap(got)-len(got) < 1<<10 {
		t.Errorf("%d bytes have room for %d", len(got), cap(got))
	}
}
