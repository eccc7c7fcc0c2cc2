package importer_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"os"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/testing/testcluster/sample"
	"lanternfall.example/tallow/internal/tools/importer"
)

func TestExportSeesAWriteToAHashWhoseFieldsExpire(t *testing.T) {
	t.Parallel()
	valkey := startValkey(t, testcluster.Ports(t, 1), redis.Options{})
	c := sample.Connect(t, testcluster.Start(t, testcluster.Options{Partitions: 1}))
	sample.Do(t, c, words("HSET wallet gold 10")...)
	sample.Do(t, c, words("HSETEX wallet PX 1500 FIELDS 1 cooldown 1")...)
	_, err := importer.Export(t.Context(), importer.Options{From: importer.Address{HostPort: valkey.Options().Addr}, Target: c, Progress: func(line string) {
		if strings.HasPrefix(line, "looking for keys") {
			sample.Do(t, c, words("HINCRBY wallet gold 500")...)
		}
	}})
	if err == nil || !strings.Contains(err.Error(), "written to meanwhile") {
		t.Errorf("the export got %v", err)
	}
}

func TestExportTakesNoExpiryForAWrite(t *testing.T) {
	t.Parallel()
	valkey := startValkey(t, testcluster.Ports(t, 1), redis.Options{})
	c := sample.Connect(t, testcluster.Start(t, testcluster.Options{Partitions: 1}))
	for _, line := range []string{"HSET mixed gold 10", "HSETEX mixed EX 1 FIELDS 1 cooldown 1", "HSETEX session EX 1 FIELDS 1 token 1", "SET text 1 EX 1"} {
		sample.Do(t, c, words(line)...)
	}
	if _, err := importer.Export(t.Context(), importer.Options{From: importer.Address{HostPort: valkey.Options().Addr}, Target: c, Progress: func(line string) {
		if strings.HasPrefix(line, "looking for keys") {
			time.Sleep(1500 * time.Millisecond)
		}
	}}); err != nil {
		t.Error(err)
	}
}

// A tappedConn shows each write to before, and then makes it. Every ERR comes back as OOM.
type tappedConn struct {
	net.Conn
	before func(request []byte)
}

func (c tappedConn) Write(request []byte) (int, error) {
	request = bytes.Clone(request)
	c.before(request)
	return c.Conn.Write(request)
}

func (c tappedConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	copy(buffer, strings.NewReplacer("-ERR ", "-OOM ", "-EXECABORT ", "-OOM ABORT ").Replace(string(buffer[:count])))
	return count, err
}

func connectTapped(t *testing.T, cluster *testcluster.Cluster, before func(request []byte)) *client.Client {
	return sample.ConnectWith(t, client.Options{Seeds: cluster.Seeds(), Timeout: testcluster.Patience, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		return tappedConn{conn, before}, err
	}})
}

// refuseAsTooLong misspells a letter of the requests that match, so that they get OOM without the 34 MiB that a real refusal takes.
func refuseAsTooLong(pattern string) func(request []byte) {
	return func(request []byte) {
		for _, found := range regexp.MustCompile(pattern).FindAllSubmatch(request, -1) {
			found[1][0] = '?'
		}
	}
}

// exportBeside returns the lines of an export, before each of whose requests about the key "busy" the next block runs. No stream can be read at once.
func exportBeside(t *testing.T, cluster *testcluster.Cluster, next func(turn int64) []client.Command) (string, error) {
	t.Helper()
	var turns atomic.Int64
	writer, path := sample.Connect(t, cluster), t.TempDir()+"/all.jsonl"
	write := func(request []byte) {
		if !bytes.Contains(request, []byte("busy")) {
			return
		}
		refuseAsTooLong(`\*4\r\n\$6\r\n(X)RANGE`)(request)
		if _, err := writer.Multi(t.Context(), next(turns.Add(1))...); err != nil {
			t.Error(err)
		}
	}
	reader := connectTapped(t, cluster, write)
	write([]byte("busy"))
	if _, err := importer.ExportLines(t.Context(), reader, path, func(string) {}); err != nil {
		return "", err
	}
	text, err := os.ReadFile(path)
	return string(text), err
}

func TestExportedLinesShowOneInstantOfAKey(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1})
	for _, forms := range [][]string{
		{"SET busy # PXAT #"}, {"HSETEX busy PXAT # FIELDS 1 f #"}, {"HSETEX busy PXAT # FIELDS 1 # v"},
		{"SET busy # PXAT #", "HSETEX busy PXAT # FIELDS 1 f #", "HSETEX busy PXAT # FIELDS 1 f #"},
	} {
		text, err := exportBeside(t, cluster, func(turn int64) []client.Command {
			return []client.Command{{"DEL", "busy"}, words(strings.ReplaceAll(forms[int(turn+1)%len(forms)], "#", fmt.Sprint(9_000_000_000_000+turn)))}
		})
		_, expiry, _ := strings.Cut(text, `expires_at":`)
		if err != nil || expiry == "" || strings.Count(text, expiry[:13]) != 2 {
			t.Errorf("beside %q, the export has %q: %v", forms, text, err)
		}
	}
}

func TestExportOfAStreamThatNoReplyHolds(t *testing.T) {
	t.Parallel()
	const entries = 30
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1, Env: []string{"TALLOW_MEMORY=256MiB"}})
	c := sample.Connect(t, cluster)
	for id := range entries {
		sample.Do(t, c, "XADD", "busy", id+1, "old", 1)
	}
	text, err := exportBeside(t, cluster, func(int64) []client.Command { return []client.Command{words("XADD busy * new 1")} })
	if count := strings.Count(text, `"field":"old"`); err != nil || count != entries {
		t.Errorf("the export has %d entries: %v", count, err)
	}
	_, err = exportBeside(t, cluster, func(turn int64) []client.Command {
		return []client.Command{{"XDEL", "busy", 9_000_000_000_000 + turn - 1}, {"XADD", "busy", 9_000_000_000_000 + turn, "new", 1}}
	})
	if err == nil || !strings.Contains(err.Error(), "keeps changing") {
		t.Errorf("beside deletions, the export got %v", err)
	}
}

func TestExportMixesNoTwoStreamsThatEndAlike(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1})
	text, err := exportBeside(t, cluster, func(turn int64) []client.Command {
		return []client.Command{words("DEL busy"), {"XADD", "busy", 1, "turn", turn}, {"XADD", "busy", 2, "turn", turn}, words("XADD busy 3 same end")}
	})
	if err == nil || !strings.Contains(err.Error(), "keeps changing") {
		t.Errorf("the export has %q: %v", text, err)
	}
}

func TestExportLeavesOutDrafts(t *testing.T) {
	t.Parallel()
	valkey := startValkey(t, testcluster.Ports(t, 1), redis.Options{})
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1})
	c, stem := sample.Connect(t, cluster), clustermap.SlotOf("x").Tag()+rand.Text()
	for _, name := range []string{"tallow-restore:" + stem + ":12", "tallow-import:" + stem, "tallow-restore:notes"} {
		sample.Do(t, c, "SET", name, 1)
	}
	cluster.MustRun("export", "--seeds", cluster.Seeds()[0], "--to", valkey.Options().Addr)
	if names := valkey.Keys(t.Context(), "*").Val(); len(names) != 1 || names[0] != "tallow-restore:notes" {
		t.Errorf("the export has %q", names)
	}
}
