package importer_test

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/testing/testcluster/sample"
)

func TestKeyOfAModuleIsReportedAndFailsTheImport(t *testing.T) {
	t.Parallel()
	source := startValkey(t, testcluster.Ports(t, 1), redis.Options{})
	do(t, source, client.Command{"XADD", "settings", "*", "a", 1}, client.Command{"SET", "plain", 1})
	r := startRelay(t, source.Options().Addr, func([]byte) {})
	r.edit.Store(func(replies []byte, _ io.Writer) {
		copy(replies, bytes.ReplaceAll(replies, []byte("+stream\r"), []byte("+module\r")))
	})
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 2})
	runImport(t, cluster, []string{"--from", r.address}, false,
		"verified 1 key", `SKIPPED 1 key (type module, which Tallow lacks): "settings"`, "--allow-partial")
	sample.Check(t, sample.Connect(t, cluster), []sample.Key{{Name: "plain", Type: "string", Items: []string{"1"}}})
}

func TestImportNamesTheLibrariesThatItLeavesBehind(t *testing.T) {
	t.Parallel()
	source := startValkey(t, testcluster.Ports(t, 1), redis.Options{})
	do(t, source, client.Command{"SET", "plain", 1}, client.Command{"FUNCTION", "LOAD", "#!lua name=scores\nredis.register_function('f', function() end)"})
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 2})
	runImport(t, cluster, []string{"--from", source.Options().Addr}, true, "verified 1 key", `function library "scores" was not copied`)
}

func TestListWhosePagesAreAskedForAgainArrivesWholeAndInOrder(t *testing.T) {
	t.Parallel()
	list := sample.Key{Name: "list", Type: "list"}
	for _, run := range []struct{ count, size int }{{2000, 50}, {16, 512 << 10}, {500, 50}, {1, 5 << 20}, {500, 50}} {
		for range run.count {
			list.Items = append(list.Items, fmt.Sprint(len(list.Items), strings.Repeat("x", run.size)))
		}
	}
	source := startValkey(t, testcluster.Ports(t, 1), redis.Options{ReadTimeout: testcluster.Patience})
	do(t, source, list.Commands()...)
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 2})
	runImport(t, cluster, []string{"--from", source.Options().Addr}, true, "verified 1 key")
	sample.Check(t, sample.Connect(t, cluster), []sample.Key{list})
}
