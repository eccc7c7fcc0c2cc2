package importer_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/testing/testcluster/sample"
	"lanternfall.example/tallow/internal/tools/importer"
)

func TestFailoverOfTheSourceNeverPicksTheImport(t *testing.T) {
	t.Parallel()
	source := startValkey(t, testcluster.Ports(t, 1), redis.Options{PoolSize: 1, MaxRetries: -1, ReadTimeout: testcluster.Patience}, "--shutdown-timeout", "3600")
	c := sample.Connect(t, testcluster.Start(t, testcluster.Options{Partitions: 1}))
	f := follow(t, source.Options().Addr, c)
	f.await(verified)
	do(t, source, words("SET gold 1"), words("WAIT 1 0"), words("FAILOVER"))
	for range 2 {
		f.await(" 0 B behind")
	}
	if info := source.Info(t.Context(), "replication").Val(); !strings.Contains(info, "master_failover_state:waiting-for-sync") {
		t.Fatalf("the source has chosen its only replica:\n%s", info)
	}
	do(t, source, words("FAILOVER ABORT"), words("INCR gold"))
	if err := source.Shutdown(t.Context()).Err(); err != nil {
		t.Errorf("SHUTDOWN waits for the import: %v", err)
	}
	sample.Check(t, c, []sample.Key{{Name: "gold", Type: "string", Items: []string{"2"}}})
}

func TestFollowStoresTheSourcesOwnSortResult(t *testing.T) {
	t.Parallel()
	source := startValkey(t, testcluster.Ports(t, 1), redis.Options{})
	do(t, source, words("RPUSH {g}queue zoe yan bo al"), words("MSET {g}of:zoe mage {g}of:yan mage {g}of:bo mage {g}of:al mage"))
	c := sample.Connect(t, testcluster.Start(t, testcluster.Options{Partitions: 2}))
	f := follow(t, source.Options().Addr, c)
	f.await(verified)
	const pick = `
		redis.call('sort', '{g}queue', 'by', '{g}of:*', 'alpha', 'limit', 0, 2, 'store', '{g}team')
		return redis.call('lmove', '{g}team', 'captains', 'left', 'left')`
	do(t, source, []any{"EVAL", pick, 0})
	f.cutOver()
	for _, key := range []string{"{g}team", "captains"} {
		sample.CheckEach(t, c, []sample.Key{{Name: key, Type: "list", Items: source.LRange(t.Context(), key, 0, -1).Val()}})
	}
}

func TestExpiryOfAHashsLastFieldIsNoWrite(t *testing.T) {
	t.Parallel()
	source := startValkey(t, testcluster.Ports(t, 1), redis.Options{}, "--enable-debug-command", "local")
	do(t, source, words("DEBUG SET-ACTIVE-EXPIRE 0"), words("HSETEX session PX 50 FIELDS 1 token 1"))
	c := sample.Connect(t, testcluster.Start(t, testcluster.Options{Partitions: 1}))
	f := follow(t, source.Options().Addr, c)
	f.await(verified)
	do(t, source, words("DEBUG SET-ACTIVE-EXPIRE 1"))
	awaitInfo(t, source, "expired_fields:1")
	if f.cutOver(); !strings.Contains(f.report.String(), "followed 0 writes") {
		t.Errorf("the import says: %s", f.report)
	}
}

func TestCutoverWithoutTheNamedNodeAndBesideAnEmptyOne(t *testing.T) {
	t.Parallel()
	servers := startValkeyCluster(t, 3, 1)
	do(t, servers[0], words("SET gold 1"))
	c := sample.Connect(t, testcluster.Start(t, testcluster.Options{Partitions: 1}))
	named := servers[2]
	f := follow(t, named.Options().Addr, c)
	f.await(verified)
	testcluster.Eventually(t, func() error {
		if named.Shutdown(t.Context()); named.Ping(t.Context()).Err() == nil {
			return errors.New("it still runs")
		}
		return nil
	})
	f.cutOver()
	sample.CheckCount(t, c, 1)
}

func TestHashWithMoreExpiriesThanOneReplyHolds(t *testing.T) {
	t.Parallel()
	valkey := startValkey(t, testcluster.Ports(t, 1), redis.Options{})
	padding, at := strings.Repeat("f", 50_000), time.Now().Add(24*time.Hour).UnixMilli()
	for i := range 7 { // which takes three pieces
		do(t, valkey, []any{"HSETEX", "h", "PXAT", at, "FIELDS", 1, fmt.Sprint(i, padding), 1})
	}
	c := connectTapped(t, testcluster.Start(t, testcluster.Options{Partitions: 1}), refuseAsTooLong(`(H)EXPIRIES`))
	follow(t, valkey.Options().Addr, c).cutOver()
	if _, err := c.Multi(t.Context(), words("TYPE h"), words("HEXPIRIES h")); !errors.Is(err, client.ErrOutOfMemory) {
		t.Fatalf("a read of them all got %v", err)
	}
	do(t, valkey, words("FLUSHALL"))
	if _, err := importer.Export(t.Context(), importer.Options{From: importer.Address{HostPort: valkey.Options().Addr}, Target: c, Progress: func(string) {}}); err != nil {
		t.Fatal(err)
	}
	if back := valkey.HPExpireTime(t.Context(), "h", "6"+padding).Val(); back[0] != at {
		t.Errorf("a field expires at %d, and not %d", back[0], at)
	}
}

func TestFollowStoresTheSourcesOwnRanges(t *testing.T) {
	t.Parallel()
	source := startValkey(t, testcluster.Ports(t, 1), redis.Options{})
	for i := range 200 {
		do(t, source, []any{"GEOADD", "{g}", 10 + i%2, 10, fmt.Sprint("p", i)})
	}
	c := sample.Connect(t, testcluster.Start(t, testcluster.Options{Partitions: 1}))
	f := follow(t, source.Options().Addr, c)
	f.await(verified)
	do(t, source, words("GEOSEARCHSTORE {g}near {g} FROMLONLAT 10 10 BYRADIUS 500 km ASC COUNT 5"), words("ZRANGESTORE {g}last {g} -inf +inf BYSCORE LIMIT -3 2"))
	f.cutOver()
	for _, key := range []string{"{g}near", "{g}last"} {
		got, _ := sample.Do(t, c, "ZRANGE", key, 0, -1).Strings()
		if want := source.ZRange(t.Context(), key, 0, -1).Val(); !slices.Equal(got, want) {
			t.Errorf("%s holds %q, and not %q", key, got, want)
		}
	}
}

func TestFollowTakesCommandsThatFitOnlyTheSourcesOwnResult(t *testing.T) {
	t.Parallel()
	source := startValkey(t, testcluster.Ports(t, 1), redis.Options{})
	do(t, source, words("RPUSH {a}list z y a"))
	c := sample.Connect(t, testcluster.Start(t, testcluster.Options{Partitions: 1}))
	f := follow(t, source.Options().Addr, c)
	f.await(verified)
	const sort = "SORT {a}list BY {a}weight* ALPHA LIMIT 0 1 STORE {a}first" // z there, and a in Tallow
	block := source.TxPipeline()
	for _, line := range []string{
		sort, "LREM {a}first 0 a", "LSET {a}first 0 b", "RENAME {a}first {a}kept",
		sort, "LREM {a}first 0 z", "SADD {a}set m n", "SMOVE {a}set {a}first m",
	} {
		block.Do(t.Context(), words(line)...)
	}
	if _, err := block.Exec(t.Context()); err != nil {
		t.Fatal(err)
	}
	f.cutOver()
	if kept, _ := sample.Do(t, c, "LINDEX", "{a}kept", 0).Text(); kept != "b" {
		t.Errorf("the renamed result holds %q", kept)
	}
}

// A deafConn loses the answer to the first request that deletes anything.
type deafConn struct {
	net.Conn
	hasLost *atomic.Bool
	deaf    atomic.Bool
}

func (c *deafConn) Write(request []byte) (int, error) {
	if deletes := bytes.Contains(request, []byte("FLUSHALL")) || bytes.Contains(request, []byte("\nDEL\r")); deletes && !c.hasLost.Swap(true) {
		c.deaf.Store(true)
	}
	return c.Conn.Write(request)
}

func (c *deafConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if c.deaf.Load() {
		return 0, io.EOF
	}
	return count, err
}

func TestFollowOutlastsALostAnswerAsItEmptiesTallow(t *testing.T) {
	t.Parallel()
	source := startValkey(t, testcluster.Ports(t, 1), redis.Options{})
	do(t, source, words("SET before 1"))
	var hasLost atomic.Bool
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1})
	c := sample.ConnectWith(t, client.Options{Seeds: cluster.Seeds(), Timeout: testcluster.Patience, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		return &deafConn{Conn: conn, hasLost: &hasLost}, err
	}})
	f := follow(t, source.Options().Addr, c)
	f.await(verified)
	do(t, source, words("FLUSHALL"), words("SET after 1"))
	f.cutOver()
	if left, _ := sample.Do(t, c, "EXISTS", "before").Int(); left != 0 || !hasLost.Load() {
		t.Errorf("%d old keys are left; an answer was lost: %v", left, hasLost.Load())
	}
}

// Valkey tells no replica of the padding that a failed BITFIELD leaves.
func TestFullComparisonFindsWhatTheSourceNeverSent(t *testing.T) {
	t.Parallel()
	source := startValkey(t, testcluster.Ports(t, 1), redis.Options{})
	do(t, source, words("SET bits a"))
	f := follow(t, source.Options().Addr, sample.Connect(t, testcluster.Start(t, testcluster.Options{Partitions: 1})))
	f.await(verified)
	do(t, source, words("BITFIELD bits OVERFLOW FAIL INCRBY u2 80 9"))
	close(f.finish)
	if <-f.done; f.err == nil || f.report == nil || f.report.Differing.Count != 1 {
		t.Errorf("the cutover got %v, with %+v", f.err, f.report)
	}
}
