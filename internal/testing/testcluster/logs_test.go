package testcluster

import (
	"slices"
	"strings"
	"testing"
)

func TestFailureShowsTheLastLinesOfAllLogsInOrder(t *testing.T) {
	got := lastLines(map[string]string{
		"c1-0.log": strings.Repeat("time=2027-01-10T23:59:58Z level=INFO msg=old\n", 50) + "time=2027-01-11T00:00:01Z level=WARN msg=third\n",
		"n1-3.log": "time=2027-01-10T23:59:59Z level=INFO msg=first\nsecond\ntime=2027-01-11T00:00:02Z level=DEBUG msg=noise\n",
	})
	want := []string{"n1: 23:59:59Z level=INFO msg=first", "n1: second", "c1: 00:00:01Z level=WARN msg=third"}
	if len(got) != tailLines || !slices.Equal(got[tailLines-len(want):], want) {
		t.Fatalf("got %q, want %d lines that end in %q", got, tailLines, want)
	}
}
