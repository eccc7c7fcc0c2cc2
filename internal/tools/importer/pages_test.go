package importer_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/testing/knownbug"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

func TestOpenBugImportReadsAnUnevenListInOnePage(t *testing.T) {
	t.Parallel()
	const longestReply = "4194304"
	source := startValkey(t, testcluster.Ports(t, 1), redis.Options{}, "--commandlog-reply-larger-than", longestReply)
	push := client.Command{"RPUSH", "list"}
	for range 2000 {
		push = append(push, strings.Repeat("x", 50))
	}
	for range 16 {
		push = append(push, strings.Repeat("x", 512<<10))
	}
	do(t, source, push)
	runImport(t, testcluster.Start(t, testcluster.Options{Partitions: 2}), []string{"--from", source.Options().Addr}, true)
	long, err := source.Do(t.Context(), "COMMANDLOG", "LEN", "LARGE-REPLY").Int()
	if err != nil {
		t.Fatal(err)
	}
	var symptom error
	if long > 0 {
		symptom = errors.New("a page had over " + longestReply + " bytes")
	}
	knownbug.Expect(t, "D87", symptom)
}
