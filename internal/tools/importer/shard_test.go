package importer

import (
	"testing"
	"time"

	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/testing/testcluster/sample"
)

// The next snapshot may have a key that the source lacked before. An old note would have it deleted again.
func TestASecondSnapshotOutdatesAllNotesOnKeys(t *testing.T) {
	t.Parallel()
	target := sample.Connect(t, testcluster.Start(t, testcluster.Options{Partitions: 1}))
	s := &shard{importer: &importer{source: new(source), target: target}}
	s.batch = batchFor(target, s.noteEmptied)
	s.keyNotes = newKeyNotes(s.batch, time.Now)
	s.gone["revived"], s.doubted["sorted"] = true, true
	if err := s.clear(t.Context()); err != nil {
		t.Fatal(err)
	}
	if s.isStale("revived") || s.isStale("sorted") {
		t.Errorf("the notes %v and %v are left", s.gone, s.doubted)
	}
}
