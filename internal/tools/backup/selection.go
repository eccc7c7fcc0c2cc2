package backup

import (
	"io"
	"math/rand/v2"
	"strings"

	"lanternfall.example/tallow/internal/base/glob"
	"lanternfall.example/tallow/internal/data/snapshot"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A selection is the keys whose names match a pattern, as for KEYS.
type selection struct{ pattern []byte }

func (s *selection) has(name []byte) bool { return glob.Match(s.pattern, name, func(int) {}) }

// partitions returns those that may have a selected key, shuffled.
func (s *selection) partitions(count int) []int {
	literal := string(s.pattern)
	if special := strings.IndexAny(literal, `*?[\`); special >= 0 {
		literal = literal[:special]
		_, afterBrace, _ := strings.Cut(literal, "{")
		if hasTag := strings.Index(afterBrace, "}") > 0; !hasTag {
			return rand.Perm(count)
		}
	}
	return []int{int(clustermap.SlotOf(literal).Partition(count))}
}

// exportKeys leaves out the request IDs, which may be most of a busy partition.
func exportKeys(into io.Writer, source *snapshot.Snapshot) error {
	stream := snapshot.NewWriter(into)
	if err := source.WalkKeys(stream); err != nil {
		return err
	}
	return stream.Close()
}
