package engine_test

import (
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

func init() {
	addCostliest(map[string]string{
		"publish":  "{t}channel HUGE",
		"spublish": "{t}channel HUGE",
	})
}

func TestAReadOnlyScriptPublishesOnlyInAnEntryOfLevel4(t *testing.T) {
	const text = "return redis.call('PUBLISH', 'news', 'm')"
	for _, level := range []clustermap.Level{clustermap.Level4, clustermap.Level5} {
		n := newSteppingNodeAt(t, level)
		for name, block := range map[string][][]string{
			"a read":    {{"EVAL_RO", text, "1", "k"}},
			"a write":   {{"INCR", "k"}, {"EVAL_RO", text, "1", "k"}},
			"no-writes": {{"EVAL", "#!lua flags=no-writes\n" + text, "1", "k"}},
		} {
			reply := n.submitBlock(block...)
			publishes := level == clustermap.Level4 && name != "a read"
			isRefused := strings.Contains(string(reply.Body), "not allowed from read-only scripts")
			if (len(reply.Messages) == 1) != publishes || isRefused == publishes {
				t.Errorf("at level %d, %s has %d messages and the reply %q", level, name, len(reply.Messages), reply.Body)
			}
		}
	}
}
