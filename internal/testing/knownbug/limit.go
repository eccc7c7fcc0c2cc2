package knownbug

import "testing"

// ExpectLimit is for a fault that no design can survive, and that docs/guarantees.md therefore lists as a limit.
// It fails the test unless the symptom showed, since the test then no longer plays the run that the limit's proof describes.
func ExpectLimit(t testing.TB, symptom error) {
	t.Helper()
	if symptom == nil {
		t.Error("the limit did not show: check its proof in journal/bugs, and narrow it in docs/guarantees.md")
	}
}
