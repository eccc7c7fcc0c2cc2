//go:build !amd64

package popcount

func countBlocks(blocks []byte) int { return countByWords(blocks) }
