package importer

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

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

// The end of an import closes its link, which the reader may notice before its own context has ended.
func TestARedialThatIsCancelledIsNoOutage(t *testing.T) {
	t.Parallel()
	server := redis.NewClient(&redis.Options{Addr: testcluster.Address(t)})
	defer server.Close()
	s := &shard{importer: &importer{source: &source{UniversalClient: server, masters: []*redis.Client{server}}}}
	s.history.Store(new("a history"))
	stop, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := s.redial(stop, "", 0); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}
