// Package popcount counts the set bits of a long string, with vector instructions where the processor has them.
package popcount

import (
	"encoding/binary"
	"math/bits"
)

// blockBytes is what one pass of a loop takes.
const blockBytes = 64

// Bytes returns the number of set bits. It can't be preempted, so a caller with megabytes should give it a piece at a time.
func Bytes(data []byte) int {
	whole := len(data) &^ (blockBytes - 1)
	total := countBlocks(data[:whole])
	for _, last := range data[whole:] {
		total += bits.OnesCount8(last)
	}
	return total
}

func countByWords(blocks []byte) (total int) {
	ones := func(word []byte) int { return bits.OnesCount64(binary.LittleEndian.Uint64(word)) }
	for ; len(blocks) >= 32; blocks = blocks[32:] {
		total += ones(blocks[:8]) + ones(blocks[8:16]) + ones(blocks[16:24]) + ones(blocks[24:32])
	}
	return total
}
