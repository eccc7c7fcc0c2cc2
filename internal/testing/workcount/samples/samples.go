// Package samples has long work of each kind that package workcount must notice. It is apart because tests' own files are not counted.
package samples

import (
	"bytes"
	"crypto/sha256"
	"hash/crc32"
	"hash/fnv"
	"maps"
	"math/big"
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"
)

const megabyte = 1 << 20

// LongWork returns functions that each take some milliseconds of a processor, in few calls and loops of their own.
func LongWork() map[string]func() any {
	text, twin := make([]byte, 32*megabyte), make([]byte, 32*megabyte)
	long, words := string(text), make([][8]uint64, megabyte/2)
	names, numbers := make([]string, 50_000), map[string]int{}
	for i := range names {
		names[i] = strconv.Itoa(i)
		numbers[names[i]] = i
	}
	return map[string]func() any{
		"look-ups": func() any {
			sum := 0
			for _, name := range names {
				sum += numbers[name]
			}
			return sum
		},
		"look-ups in a library": func() any { return maps.Equal(numbers, numbers) },
		"a long key":            func() any { return numbers[long] },
		"XXH3":                  func() any { return xxh3.Hash(text) },
		"CRC-32":                func() any { return crc32.ChecksumIEEE(text) },
		"SHA-256":               func() any { return sha256.Sum256(text[:2*megabyte]) },
		"a hash's interface": func() any {
			hash := fnv.New64a()
			_, _ = hash.Write(text[:4*megabyte])
			return hash.Sum64()
		},
		"equality":            func() any { return bytes.Equal(text, twin) },
		"comparison":          func() any { return bytes.Compare(text, twin) },
		"search":              func() any { return strings.IndexByte(long, 'x') },
		"clearing":            func() any { clear(twin); return nil },
		"moving wide items":   func() any { return copy(words, words[1:]) },
		"deleting wide items": func() any { return slices.Delete(words, 0, 1) },
		"big numbers":         func() any { return new(big.Float).SetMantExp(big.NewFloat(1), -16000).Text('f', 17) },
	}
}
