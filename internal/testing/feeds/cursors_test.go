package feeds

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/testing/testcluster"
)

// setAndRead writes a key, and returns the keys and gaps that a reader meets until its record, with that record's ID.
func (r *rig) setAndRead(key, feed, cursor string) (met, last string) {
	r.t.Helper()
	r.do("SET " + key + " 1")
	var keys []string
	last = r.follow(patiently(r.t), "tallow-feed:{"+feed+".0}", cursor, func(record record) bool {
		if record.op == "gap" {
			record.key = "gap"
		}
		keys = append(keys, record.key)
		return record.key != key
	})
	return strings.Join(slices.Compact(keys), " "), last
}

// The keys share a slot, so a partition's gap precedes them all. Other partitions' gaps may come at any time.
func TestCursorStartsAtTheGapOfARestore(t *testing.T) {
	old, backup := start(t, testcluster.Options{}), filepath.Join(t.TempDir(), "backup")
	old.MustRun("feed", "create", "used", "--match", "{k}used:*")
	old.MustRun("feed", "create", "empty", "--match", "{k}empty:*")
	old.setAndRead("{k}used:shared", "used", "0")
	old.MustRun("backup", backup)
	rebuilt := dial(t, testcluster.Start(t, testcluster.Options{Partitions: 4}))
	rebuilt.MustRun("restore", backup)
	expect := func(feed, cursor, key, want string) {
		t.Helper()
		met, _ := rebuilt.setAndRead(key, feed, cursor)
		if !strings.HasPrefix(met, "gap ") || strings.ReplaceAll(met, "gap ", "") != want {
			t.Errorf("after %s, a reader of %s meets %q, want a gap and %q", cursor, feed, met, want)
		}
	}
	for _, feed := range []string{"used", "empty"} { // The old cluster goes on serving.
		key := "{k}" + feed + ":"
		rebuilt.setAndRead(key+"new", feed, "0")
		_, cursor := old.setAndRead(key+"lost", feed, "0")
		expect(feed, cursor, key+"last", key+"new "+key+"last")
	}

	// A second restore sends no reader back to the gap of the first.
	second := filepath.Join(t.TempDir(), "second")
	rebuilt.MustRun("backup", second)
	_, cursor := rebuilt.setAndRead("{k}used:undone", "used", "0")
	if err := rebuilt.client.FlushAll(t.Context()); err != nil {
		t.Fatal(err)
	}
	rebuilt.MustRun("restore", second)
	expect("used", cursor, "{k}used:again", "{k}used:again")
}
