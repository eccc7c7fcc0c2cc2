package testcluster

import (
	"os"
	"slices"
	"strings"
	"testing"
)

func TestMarksAreSharedOnlyWithinATest(t *testing.T) {
	places := func(t *testing.T) (dirs []string) {
		for _, setting := range New(t, Options{}).Nodes[0].Env {
			if name, dir, _ := strings.Cut(setting, "="); strings.HasPrefix(name, "TALLOW_MARKS_") {
				dirs = append(dirs, dir)
			}
		}
		return dirs
	}
	own := places(t)
	if again := places(t); len(own) != 2 || !slices.Equal(own, again) {
		t.Fatalf("two clusters of one test keep their marks in %q and %q", own, again)
	}
	var others []string
	t.Run("another", func(t *testing.T) { others = places(t) })
	for _, dir := range others {
		if _, err := os.Stat(dir); err == nil {
			t.Errorf("%q is shared with another test, or was left behind by it", dir)
		}
	}
}
