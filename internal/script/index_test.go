package script

import (
	"math/rand/v2"
	"strings"
	"testing"
)

func TestPlainSearchFindsWhatIndexDoesInLinearWork(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	word := func(length int) string {
		letters := make([]byte, length)
		for i := range letters {
			letters[i] = "aabbc"[random.IntN(5)]
		}
		return string(letters)
	}
	for range 100_000 {
		unit := word(1 + random.IntN(20))
		needle := word(random.IntN(2)) + strings.Repeat(unit, 1+longestPlainNeedle/len(unit)) + word(random.IntN(3))
		var subject string
		for range random.IntN(8) {
			subject += strings.Repeat(unit, random.IntN(30)) + word(random.IntN(2)) + needle[random.IntN(4):len(needle)-random.IntN(2)]
		}
		if at, compared := indexText(subject, needle); at != strings.Index(subject, needle) || compared > 2*len(subject) {
			t.Fatalf("%q is found at %d of %q, after %d comparisons", needle, at, subject, compared)
		}
	}
}
