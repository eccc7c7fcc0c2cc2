package top

import (
	"fmt"
	"strings"
	"testing"
	"time"
	"unicode"

	"lanternfall.example/tallow/internal/proto/survey"
	"lanternfall.example/tallow/internal/tools/admin"
)

// sampleOf has nodes that have each served so many GETs, in under 64 µs.
func sampleOf(nodes int, second, gets int64) *sample {
	s := &sample{at: time.Unix(second, 0), status: new(admin.Status), reports: map[string]*survey.Report{}}
	for i := range nodes {
		name := fmt.Sprint("n", i+1)
		s.status.Nodes = append(s.status.Nodes, admin.NodeStatus{Name: name, State: stateUp})
		s.reports[name] = &survey.Report{Traffic: survey.Traffic{Reads: []int64{0, gets}, Commands: map[string]survey.CommandStats{"get": {Calls: gets}}}}
	}
	return s
}

func TestRatesLeaveOutNodesThatRestartedOrAreSilent(t *testing.T) {
	before, now := sampleOf(3, 10, 1000), sampleOf(3, 12, 1200)
	now.reports["n2"].Traffic = survey.Traffic{Since: 1}
	delete(now.reports, "n3")
	f := newFrame(before, now)
	if f.Ops != 100 || span(f.Reads.P50) != "48 µs" || f.Writes.P99 != 0 || f.Nodes[0].Name != "n3" || f.Nodes[0].State != "no answer" {
		t.Errorf("got\n%s", f.Text())
	}
}

func TestAFrameFitsTheScreenAndKeepsUsersTextInert(t *testing.T) {
	const evil = "\x1b[2J\r\n\tx\xff\u202e"
	now := sampleOf(200, 12, 5)
	now.status.Hottest = []admin.KeyStatus{{Key: evil}}
	for i := range 100 {
		now.reports["n1"].Entries = append(now.reports["n1"].Entries, survey.Entry{ID: int64(100 + i), Took: time.Millisecond, Args: [][]byte{[]byte("GET")}})
	}
	now.reports["n2"].Entries = []survey.Entry{{ID: 1, Took: 4 * time.Second, Args: [][]byte{[]byte("SORT"), []byte(evil)}, Sender: []byte("a \x07 \x1b")}}
	f := newFrame(sampleOf(200, 10, 0), now)
	if strings.ContainsFunc(f.Text(), func(r rune) bool { return r != '\n' && !unicode.IsPrint(r) || r == unicode.ReplacementChar }) {
		t.Errorf("got %q", f.Text())
	}
	screen := strings.NewReplacer("\x1b[H", "", "\x1b[K", "", "\x1b[J", "").Replace(f.Screen(80, 24))
	for line := range strings.Lines(screen) {
		if len([]rune(line)) > 80 {
			t.Errorf("too wide: %q", line)
		}
	}
	if strings.Count(screen, "\n") >= 24 || !strings.Contains(screen, "SORT") {
		t.Errorf("got\n%s", screen)
	}
}
