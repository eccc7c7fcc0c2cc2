package importer_test

import (
	"context"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/testing/testcluster/sample"
	"lanternfall.example/tallow/internal/tools/importer"
)

func TestExportToAClusterAndBack(t *testing.T) {
	t.Parallel()
	address := startValkeyCluster(t, 2, 2)[0].Options().Addr
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 4})
	c, keys := sample.Connect(t, cluster), sample.Keys(7, "", 20, 6000)
	sample.Write(t, c, keys)
	for line := range strings.SplitSeq("XADD x 1 a 1,XADD x 9 a 2,XADD x 10 b 3,XADD x 11 b 4,XGROUP CREATE x g 0,XREADGROUP GROUP g ann STREAMS x >,"+
		"XDEL x 1 11,XGROUP CREATECONSUMER x g idle,XGROUP CREATE empty g 0 MKSTREAM,HSET h a 1,HSETEX h PXAT 9000000000000 FIELDS 1 b 2", ",") {
		sample.Do(t, c, words(line)...)
	}
	groups := sample.Do(t, c, "XINFO", "GROUPS", "x").String()
	export := []string{"export", "--seeds", cluster.Seeds()[0], "--to", address}
	if said, want := string(cluster.MustRun(export...)), fmt.Sprintf("exported and verified %d keys", len(keys)+3); !strings.Contains(said, want) {
		t.Errorf("it said %q, and not %q", said, want)
	}
	if _, err := cluster.Run(export...); err == nil || !strings.Contains(err.Error(), "needs an empty database") {
		t.Errorf("a second export got %v", err)
	}
	if err := c.FlushAll(t.Context()); err != nil {
		t.Fatal(err)
	}
	follow(t, address, c).cutOver()
	sample.CheckEach(t, c, keys)
	if expiries := sample.Do(t, c, words("HPEXPIRETIME h FIELDS 2 a b")...).String(); expiries != "*[:-1 :9000000000000]" {
		t.Errorf("the fields expire at %s", expiries)
	}
	if now := sample.Do(t, c, "XINFO", "GROUPS", "x").String(); now != groups {
		t.Errorf("the groups were %s, and are %s", groups, now)
	}
}

func TestExportNamesTheLibrariesThatStayBehind(t *testing.T) {
	t.Parallel()
	valkey := startValkey(t, testcluster.Ports(t, 1), redis.Options{})
	c := sample.Connect(t, testcluster.Start(t, testcluster.Options{Partitions: 1}))
	sample.Do(t, c, "FUNCTION", "LOAD", "#!lua name=rewards\nredis.register_function('one', function() return 1 end)")
	var isNamed atomic.Bool
	_, err := importer.Export(t.Context(), importer.Options{From: importer.Address{HostPort: valkey.Options().Addr}, Target: c, Progress: func(line string) {
		if strings.Contains(line, `library "rewards" was not copied`) {
			isNamed.Store(true)
		}
	}})
	if err != nil || !isNamed.Load() {
		t.Errorf("the library was named: %t (%v)", isNamed.Load(), err)
	}
}

func TestExportFailsIfTallowIsWrittenToAfterItsComparison(t *testing.T) {
	t.Parallel()
	valkey := startValkey(t, testcluster.Ports(t, 1), redis.Options{})
	c := sample.Connect(t, testcluster.Start(t, testcluster.Options{Partitions: 1}))
	sample.Do(t, c, "ZADD", "board", 1, "ann")
	_, err := importer.Export(t.Context(), importer.Options{From: importer.Address{HostPort: valkey.Options().Addr}, Target: c, Progress: func(line string) {
		if strings.HasPrefix(line, "looking for keys") {
			sample.Do(t, c, "ZINCRBY", "board", 1, "ann")
		}
	}})
	if err == nil || !strings.Contains(err.Error(), "written to meanwhile") {
		t.Errorf("the export got %v", err)
	}
}

// A brittleConn breaks once, when all of them together have read what was left.
type brittleConn struct {
	net.Conn
	left *atomic.Int64
}

func (c brittleConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if left := c.left.Add(-int64(count)); left <= 0 && left > -int64(count) {
		_ = c.Close()
	}
	return count, err
}

func TestExportOfJSONLines(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 2})
	c := sample.Connect(t, cluster)
	for _, command := range []client.Command{
		{"SET", "\xff", "", "PXAT", 9_000_000_000_000}, {"HSETEX", "h", "PXAT", 8_000_000_000_000, "FIELDS", 1, "a\n<", "\xfe"}, {"SADD", "s", "\xfd"},
		{"ZADD", "z", 0.1, "ann", "-inf", "bo"}, {"XADD", "x", 1, "f", "v"}, {"XGROUP", "CREATE", "x", "g", 0},
	} {
		sample.Do(t, c, command...)
	}
	want := []string{
		`{"key_base64":"/w==","type":"string","expires_at":9000000000000,"value":""}`,
		`{"key":"h","type":"hash","field":"a\n<","value_base64":"/g==","field_expires_at":8000000000000}`,
		`{"key":"s","type":"set","member_base64":"/Q=="}`,
		`{"key":"z","type":"zset","index":0,"member":"bo","score":"-inf"}`,
		`{"key":"z","type":"zset","index":1,"member":"ann","score":0.1}`,
		`{"key":"x","type":"stream","id":"1-0","fields":[{"field":"f","value":"v"}]}`,
	}
	for i := range 120 { // its read breaks off halfway
		item := strings.Repeat("x", 100_000)
		sample.Do(t, c, "RPUSH", "l", item)
		want = append(want, fmt.Sprintf(`{"key":"l","type":"list","index":%d,"value":%q}`, i, item))
	}
	var left atomic.Int64
	left.Store(8 << 20)
	brittle := sample.ConnectWith(t, client.Options{Seeds: cluster.Seeds(), Timeout: testcluster.Patience, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		return brittleConn{conn, &left}, err
	}})
	path := t.TempDir() + "/all.jsonl"
	if keys, err := importer.ExportLines(t.Context(), brittle, path, func(string) {}); keys != 6 || err != nil {
		t.Fatalf("%d keys, %v", keys, err)
	}
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	slices.Sort(want)
	if diff := cmp.Diff(want, slices.Sorted(strings.FieldsSeq(string(text)))); diff != "" {
		t.Errorf("%.2000s", diff)
	}
}
