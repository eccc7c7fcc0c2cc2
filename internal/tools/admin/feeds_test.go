package admin

import (
	"strings"
	"testing"
)

func TestAFeedsPatternsStayText(t *testing.T) {
	summary := FeedStatus{Name: "f", Patterns: []string{"a\x1b[2J\nHEALTHY", "[ab]"}}.Summary()
	if want := `f ("a\x1b[2J\nHEALTHY" "[ab]")`; !strings.HasPrefix(summary, want) {
		t.Errorf("got %q", summary)
	}
}
