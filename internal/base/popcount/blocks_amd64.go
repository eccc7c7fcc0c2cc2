package popcount

import "golang.org/x/sys/cpu"

func countBlocks(blocks []byte) int {
	if cpu.X86.HasAVX2 {
		return countByVectors(blocks)
	}
	return countByWords(blocks)
}

//go:noescape
func countByVectors(blocks []byte) int
