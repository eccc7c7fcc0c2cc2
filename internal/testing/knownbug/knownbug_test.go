package knownbug

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

// spy counts the failures that a test would have had.
type spy struct {
	testing.TB
	failures int
}

func (s *spy) Errorf(string, ...any) { s.failures++ }

func TestOnlyABugThatDoesNotShowFails(t *testing.T) {
	report := filepath.Join(t.TempDir(), "report")
	t.Setenv(reportVariable, report)
	test := &spy{TB: t}

	Expect(test, "X1", errors.New("lost a key\nand more"))
	if test.failures != 0 {
		t.Errorf("%d failures, want none", test.failures)
	}
	Expect(test, "X3", nil)
	if test.failures != 1 {
		t.Errorf("%d failures after a bug did not show, want 1", test.failures)
	}

	want := "EXPECTED FAILURE " + t.Name() + " (X1): lost a key\n" +
		"UNEXPECTED PASS " + t.Name() + " (X3)\n"
	if got, err := os.ReadFile(report); err != nil || string(got) != want {
		t.Errorf("the report is %q, %v; want %q", got, err, want)
	}
}
