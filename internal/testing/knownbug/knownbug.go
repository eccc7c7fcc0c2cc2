// Package knownbug marks the tests of open bugs as expected to fail.
//
// Such a test runs in full, and ends by handing over the bug's symptom as an error.
// Anything else that goes wrong in it fails it as usual.
package knownbug

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

// reportVariable names a file that gets a line for each verdict, since `go test` prints nothing of a package that passes.
const reportVariable = "TALLOW_TEST_OPEN_BUGS"

// Expect passes if the bug showed, as symptom describes. Otherwise it fails the test, so that the mark goes when the bug does.
func Expect(t testing.TB, bug string, symptom error) {
	t.Helper()
	report(t, bug, symptom)
	if symptom == nil {
		t.Errorf("%s did not show: if it is fixed, make this an ordinary test and take it out of docs/known-issues.md", bug)
	}
}

func report(t testing.TB, bug string, symptom error) {
	t.Helper()
	line := fmt.Sprintf("UNEXPECTED PASS %s (%s)", t.Name(), bug)
	if symptom != nil {
		firstLine, _, _ := strings.Cut(symptom.Error(), "\n")
		line = fmt.Sprintf("EXPECTED FAILURE %s (%s): %s", t.Name(), bug, firstLine)
	}
	t.Log(line)
	if path := os.Getenv(reportVariable); path != "" {
		if err := appendLine(path, line); err != nil {
			t.Fatal(err)
		}
	}
}

func appendLine(path, line string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = fmt.Fprintln(file, line)
	return err
}
