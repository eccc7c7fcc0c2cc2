package main

import (
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// An example is an indented "> command", with its reply on the next line. A reply of OK or QUEUED
// may be left out, and one that ends in "..." is cut short.
var example = regexp.MustCompile(`(?m)^    > (.*)(?:\n    ([^>\n].*))?`)

func TestDocumentedExamples(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Gateway: true})
	reader := visit(t, cluster.Gateway, "")
	ended := strconv.FormatInt(time.Now().UnixMilli(), 10)
	for _, page := range []string{"commands.md", "leaderboards.md"} {
		text, err := os.ReadFile("../../docs/" + page)
		examples := example.FindAllStringSubmatch(string(text), -1)
		if len(examples) == 0 {
			t.Fatalf("%s has no examples: %v", page, err)
		}
		for _, parts := range examples {
			command, want := parts[1], parts[2]
			reader.send(strings.ReplaceAll(command, "$ENDED", ended))
			reply, err := reader.replies.ReadValue()
			if got := asDocumented(reply); err != nil || !agrees(got, want) {
				t.Fatalf("%s gave %q (%v), but %s says %q", command, got, err, page, want)
			}
		}
	}
}

func agrees(got, documented string) bool {
	if documented == "" {
		return got == "OK" || got == "QUEUED"
	}
	if start, cut := strings.CutSuffix(documented, "..."); cut {
		return strings.HasPrefix(got, start)
	}
	return got == documented
}

func asDocumented(reply resp.Value) string {
	switch reply.Kind {
	case resp.Null:
		return "nil"
	case resp.Int:
		return strconv.FormatInt(reply.Int, 10)
	case resp.Array:
		parts := make([]string, len(reply.Elements))
		for i, element := range reply.Elements {
			parts[i] = asDocumented(element)
		}
		return "[" + strings.Join(parts, " ") + "]"
	default:
		return reply.Text()
	}
}
