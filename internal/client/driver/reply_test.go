package driver

import (
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/proto/resp"
)

func BenchmarkFrameAndWalkAPage(b *testing.B) {
	page := Reply("*20\r\n" + strings.Repeat("$16\r\nplayer:000123456\r\n$6\r\n123456\r\n", 10))
	for b.Loop() {
		size, _ := new(resp.Framer).Frame(page)
		for _, element := range page[:size].All() {
			if _, err := element.Bytes(); err != nil {
				b.Fatal(err)
			}
		}
	}
}
