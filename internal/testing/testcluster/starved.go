package testcluster

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"
)

// A node that gets no processor for as long as --silence is rightly replaced. A test that allows no
// failover would be blunted by a longer --silence, so it sets such a trial aside instead.

// FairTrial runs trial until it is not set aside by [Cluster.SkipIfStarved], and fails if it always is.
// Each trial needs a cluster of its own, since a false alarm makes nodes more patient.
func FairTrial(t *testing.T, trial func(t *testing.T)) {
	t.Helper()
	const most = 8
	for range most {
		skipped := false
		t.Run("trial", func(t *testing.T) {
			defer func() { skipped = t.Skipped() }()
			trial(t)
		})
		if !skipped {
			return
		}
	}
	t.Errorf("a node seemed dead or slow in each of %d trials", most)
}

var seemedDeadOrSlow = regexp.MustCompile(`.*(stopped hearing from it|right to lead changed).*`)

// SkipIfStarved sets a trial aside if a primary has seemed dead or slow, and
// the kernel says that a node has waited for a processor. Call it before failing for a failover.
func (c *Cluster) SkipIfStarved(t *testing.T) {
	t.Helper()
	const starving = 60 * time.Millisecond // half of --silence
	if !slices.ContainsFunc(c.Nodes, func(node *Process) bool { return node.Running() && node.waitForProcessor() >= starving }) {
		return
	}
	for _, seat := range c.Controllers {
		if line := seemedDeadOrSlow.FindString(seat.Log()); line != "" {
			t.Skip("the nodes were starved:", line)
		}
	}
}

// waitForProcessor returns how long the process's threads have been ready but not running. Only Linux tells.
func (p *Process) waitForProcessor() (total time.Duration) {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", p.PID()))
	for _, path := range threads {
		var ran, waited time.Duration
		text, _ := os.ReadFile(path) // the thread may have ended
		_, _ = fmt.Sscan(string(text), &ran, &waited)
		total += waited
	}
	return total
}
