package records

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
)

// Tables record both names, and older releases and the inspection of a store know only the defaults.
func TestGivingWayKeepsPebblesFormat(t *testing.T) {
	var usual, ours pebble.Options
	new(disk).makePebbleGiveWay(&ours)
	usual.EnsureDefaults()
	if ours.Comparer.Name != usual.Comparer.Name || ours.KeySchema != usual.KeySchema {
		t.Errorf("got %q and %q, want %q and %q", ours.Comparer.Name, ours.KeySchema, usual.Comparer.Name, usual.KeySchema)
	}
}
