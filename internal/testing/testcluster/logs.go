package testcluster

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// A failed test prints few lines, since CI shows only the start of a long output, and the next failure must fit there too.
const tailLines, lineWidth = 10, 240

// reportLogs prints the end of a failed test's logs, and keeps all of them in a folder that outlasts it.
func (c *Cluster) reportLogs() {
	logs := map[string]string{}
	for _, p := range c.all {
		logs[filepath.Base(p.logPath)] = p.Log()
	}
	dir, err := keepLogs(c.t.Name(), logs)
	if err != nil {
		c.t.Logf("the logs could not be kept: %v", err)
	}
	c.t.Logf("the logs in %s end with:\n%s", dir, strings.Join(lastLines(logs), "\n"))
}

var notInNames = regexp.MustCompile(`\W+`)

func keepLogs(test string, logs map[string]string) (dir string, err error) {
	if dir, err = os.MkdirTemp("", fmt.Sprintf("tallow-failed-%.100s-", notInNames.ReplaceAllString(test, "-"))); err != nil {
		return "", err
	}
	for name, text := range logs {
		err = cmp.Or(err, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	return dir, err
}

var timeOfLine = regexp.MustCompile(`^time=\S+T(\S+) `)

// lastLines merges logs by time, and returns their end without what is only for debugging.
func lastLines(logs map[string]string) (last []string) {
	type entry struct{ time, text string }
	var entries []entry
	for name, log := range logs {
		name, _, _ = strings.Cut(name, "-")
		time := "~" // A line without a time goes with the one before it, or else last.
		for line := range strings.Lines(log) {
			if found := timeOfLine.FindStringSubmatch(line); found != nil {
				time, line = found[0], found[1]+" "+line[len(found[0]):]
			}
			if !strings.Contains(line, " level=DEBUG ") {
				entries = append(entries, entry{time, fmt.Sprintf("%s: %.*s", name, lineWidth, strings.TrimSpace(line))})
			}
		}
	}
	slices.SortStableFunc(entries, func(a, b entry) int { return cmp.Compare(a.time, b.time) })
	for _, e := range entries[max(0, len(entries)-tailLines):] {
		last = append(last, e.text)
	}
	return last
}
