package importer_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/testing/testcluster/sample"
)

func TestFollowACopyThatLeavesOutExpiredFields(t *testing.T) {
	t.Parallel()
	source := startValkey(t, testcluster.Ports(t, 1), redis.Options{}, "--enable-debug-command", "local")
	c := sample.Connect(t, testcluster.Start(t, testcluster.Options{Partitions: 2}))
	f := follow(t, source.Options().Addr, c)
	f.await(verified)
	do(t, source, words("DEBUG SET-ACTIVE-EXPIRE 0"), words("HSET {h} lasting 1"), words("HSETEX {h} PX 20 FIELDS 1 overdue 5"),
		client.Command{"PEXPIREAT", "{h}", sample.FarFuture})
	time.Sleep(30 * time.Millisecond)
	// Replayed as they are, these would keep the overdue field for good.
	const copies = `
		redis.call('copy', '{h}', '{h}first')
		redis.call('hpexpire', '{h}first', 100000, 'fields', 1, 'lasting')
		redis.call('hpersist', '{h}first', 'fields', 2, 'lasting', 'overdue')
		redis.call('copy', '{h}first', 'second')
		return redis.call('rename', '{h}first', '{h}third')`
	do(t, source, client.Command{"EVAL", copies, 0}, words("DEL {h}"))
	f.cutOver()
	lasting := []string{"lasting", "1"}
	sample.Check(t, c, []sample.Key{
		{Name: "second", Type: "hash", Items: lasting, ExpiresAt: sample.FarFuture},
		{Name: "{h}third", Type: "hash", Items: lasting, ExpiresAt: sample.FarFuture},
	})
}

func TestFollowKeepsWhatTallowWouldWorkOutOtherwise(t *testing.T) {
	t.Parallel()
	source := startValkey(t, testcluster.Ports(t, 1), redis.Options{})
	do(t, source, words("RPUSH list 2 1"), words("MSET {m}kept old w1 2 w2 1"), words("ZADD ranked 1 d 2 a 3 c 4 b 5 e"),
		words("GEOADD places 13 38 a 13.1 38 b 13.2 38 c"))
	c := sample.Connect(t, testcluster.Start(t, testcluster.Options{Partitions: 2}))
	f := follow(t, source.Options().Addr, c)
	f.await(verified)
	block := source.TxPipeline() // so that no result is fetched before the next command
	for _, line := range []string{
		"SORT list STORE {m}replaced", "MSETEX 2 {m}replaced x {m}kept new XX", "SORT list BY w* STORE sorted",
		"GEOSEARCHSTORE near places FROMLONLAT 13 38 BYRADIUS 99 km COUNT 1 ANY",
		"ZRANGESTORE named ranked [b [d BYLEX", "ZREMRANGEBYLEX ranked [b [d",
	} {
		block.Do(t.Context(), words(line)...)
	}
	if _, err := block.Exec(t.Context()); err != nil {
		t.Fatal(err)
	}
	f.cutOver()
	for _, line := range []string{"MGET {m}kept {m}replaced", "LRANGE sorted 0 -1", "ZRANGE near 0 -1", "ZRANGE named 0 -1", "ZRANGE ranked 0 -1"} {
		want, _ := source.Do(t.Context(), words(line)...).StringSlice()
		reply, err := c.Do(t.Context(), words(line)...)
		if got, _ := reply.Strings(); err != nil || len(want) == 0 || !slices.Equal(got, want) {
			t.Errorf("%s gives %q and %v, want %q", line, got, err, want)
		}
	}
}

func TestFollowCommandsThatPassOverAnExpiredField(t *testing.T) {
	t.Parallel()
	source := startValkey(t, testcluster.Ports(t, 1), redis.Options{}, "--enable-debug-command", "local")
	c := sample.Connect(t, testcluster.Start(t, testcluster.Options{Partitions: 1}))
	f := follow(t, source.Options().Addr, c)
	f.await(verified)
	do(t, source, words("DEBUG SET-ACTIVE-EXPIRE 0"))
	for _, key := range []string{"deleted", "taken", "persisted", "extended"} {
		do(t, source, client.Command{"HSET", key, "live", 1}, client.Command{"PEXPIREAT", key, sample.FarFuture},
			client.Command{"HSETEX", key, "PX", 20, "FIELDS", 1, "dead", 2})
	}
	time.Sleep(30 * time.Millisecond)
	do(t, source, words("HDEL deleted live dead"), words("HSET deleted live 1"),
		words("HGETDEL taken FIELDS 2 live dead"), words("HSET taken live 1"),
		words("HEXPIRE persisted 3600 FIELDS 1 live"), words("HPERSIST persisted FIELDS 2 live dead"),
		words("HEXPIRE extended 3600 FIELDS 2 live dead"))
	f.cutOver()
	for _, key := range []string{"deleted", "taken", "persisted", "extended"} {
		if got := sample.Read(t, c, key); !slices.Equal(got.Items, []string{"live", "1"}) || got.ExpiresAt != sample.FarFuture {
			t.Errorf("got %s, want only the live field and the key's expiry", got)
		}
	}
}

// The source keeps such a hash, with its expiry, until it has deleted the field for itself.
func TestFollowAHashThatHasOnlyAnExpiredField(t *testing.T) {
	t.Parallel()
	source := startValkey(t, testcluster.Ports(t, 1), redis.Options{}, "--enable-debug-command", "local")
	c := sample.Connect(t, testcluster.Start(t, testcluster.Options{Partitions: 1}))
	f := follow(t, source.Options().Addr, c)
	f.await(verified)
	do(t, source, words("DEBUG SET-ACTIVE-EXPIRE 0"))
	// Each script runs at one instant, at which the field "near" has a millisecond left.
	const addNear = `redis.call('hsetex', KEYS[1], 'px', 1, 'fields', 1, 'near', 1) `
	const deleteBoth = addNear + `redis.call('hdel', KEYS[1], 'near', 'dead') `
	scripts := map[string]string{
		"at once":    deleteBoth,
		"in two":     `redis.call('hset', KEYS[1], 'other', 1) ` + deleteBoth + `redis.call('hdel', KEYS[1], 'other')`,
		"taken":      addNear + `redis.call('hgetdel', KEYS[1], 'fields', 2, 'near', 'dead')`,
		"renamed":    deleteBoth + `redis.call('rename', KEYS[1], 'away') redis.call('rename', 'away', KEYS[1])`,
		"moved on":   `redis.call('hset', KEYS[1], 'other', 1) ` + deleteBoth + `redis.call('rename', KEYS[1], 'far') redis.call('hdel', 'far', 'other') redis.call('rename', 'far', KEYS[1])`,
		"overridden": `redis.call('hsetex', KEYS[1], 'keepttl', 'fields', 1, 'dead', 1) redis.call('hset', KEYS[1], 'live', 1) redis.call('hdel', KEYS[1], 'dead')`,
		"restored": `redis.call('hset', KEYS[1], 'other', 1) redis.call('restore', KEYS[1], ARGV[1], redis.call('dump', KEYS[1]), 'replace', 'absttl')
			redis.call('hdel', KEYS[1], 'other')`,
	}
	for key := range scripts {
		do(t, source, client.Command{"EVAL", `redis.call('hsetex', KEYS[1], 'px', 1, 'fields', 1, 'dead', 1) return redis.call('pexpireat', KEYS[1], ARGV[1])`, 1, key, sample.FarFuture})
	}
	time.Sleep(5 * time.Millisecond)
	for key, script := range scripts {
		do(t, source, client.Command{"EVAL", script + ` return redis.call('hset', KEYS[1], 'live', 1)`, 1, key, sample.FarFuture})
	}
	f.cutOver()
	for key := range scripts {
		if expiresAt, err := source.Do(t.Context(), "PEXPIRETIME", key).Int64(); expiresAt != sample.FarFuture {
			t.Errorf("the source's %q expires at %d (%v)", key, expiresAt, err)
		}
		if got := sample.Read(t, c, key); !slices.Equal(got.Items, []string{"live", "1"}) || got.ExpiresAt != sample.FarFuture {
			t.Errorf("got %s, want only the live field and the key's expiry", got)
		}
	}
}

func TestFollowFetchesNoHashForTheSourcesOwnExpiries(t *testing.T) {
	t.Parallel()
	source := startValkey(t, testcluster.Ports(t, 1), redis.Options{})
	c := sample.Connect(t, testcluster.Start(t, testcluster.Options{Partitions: 1}))
	f := follow(t, source.Options().Addr, c)
	f.await(verified)
	do(t, source, words("HSET thinned live 1"), words("HSETEX thinned PX 1 FIELDS 2 a 1 b 2"), words("HSETEX emptied PX 1 FIELDS 2 a 1 b 2"))
	testcluster.Eventually(t, func() error {
		if left := source.HLen(t.Context(), "thinned").Val() + source.Exists(t.Context(), "emptied").Val(); left != 1 {
			return errors.New("the fields have yet to be deleted")
		}
		return nil
	})
	do(t, source, words("HSET thinned other 1"), words("HDEL thinned live"))
	f.cutOver()
	sample.Check(t, c, []sample.Key{{Name: "thinned", Type: "hash", Items: []string{"other", "1"}}})
	if stats, err := source.Info(t.Context(), "commandstats").Result(); err != nil || strings.Contains(stats, "cmdstat_dump") {
		t.Errorf("a hash was fetched: %s (%v)", stats, err)
	}
}

// Redis 8.8 sends no DEL after a hash's last field has expired, so any number of keys may be in doubt at once.
func TestFollowFetchesSmallKeysTogether(t *testing.T) {
	t.Parallel()
	const count = 500 // of each kind, so that all are fetched in one round
	source := startValkey(t, testcluster.Ports(t, 1), redis.Options{})
	c := sample.Connect(t, testcluster.Start(t, testcluster.Options{Partitions: 1}))
	f := follow(t, source.Options().Addr, c)
	f.await(verified)
	const doubts = `
		redis.call('rpush', 'list', 2, 1)
		for i = 1, ARGV[1] do
			redis.call('hsetex', 'emptied' .. i, 'px', 1, 'fields', 1, 'f', 1)
			redis.call('hdel', 'emptied' .. i, 'f')
			redis.call('sort', 'list', 'store', 'sorted' .. i)
			redis.call('pexpireat', 'sorted' .. i, ARGV[2])
		end
		redis.call('rpush', 'list', ARGV[3])
		return redis.call('sort', 'list', 'alpha', 'store', 'large')`
	long := strings.Repeat("x", 64<<10)
	do(t, source, client.Command{"EVAL", doubts, 0, count, sample.FarFuture, long})
	f.cutOver()
	want := []sample.Key{{Name: "list", Type: "list", Items: []string{"2", "1", long}}, {Name: "large", Type: "list", Items: []string{"1", "2", long}}}
	for i := range count {
		want = append(want, sample.Key{Name: fmt.Sprint("sorted", i+1), Type: "list", Items: []string{"1", "2"}, ExpiresAt: sample.FarFuture})
	}
	sample.Check(t, c, want)
	if stats, err := source.Info(t.Context(), "commandstats").Result(); err != nil || !strings.Contains(stats, "cmdstat_exec:calls=1,") {
		t.Errorf("want a block for the large key alone: %s (%v)", stats, err)
	}
}

// Valkey 9.1 keeps such a copy for good, with its expiry, and counts it among its keys.
func TestFollowACopyOfAHashWhoseFieldsHaveAllExpired(t *testing.T) {
	t.Parallel()
	source := startValkey(t, testcluster.Ports(t, 1), redis.Options{}, "--enable-debug-command", "local")
	c := sample.Connect(t, testcluster.Start(t, testcluster.Options{Partitions: 1}))
	f := follow(t, source.Options().Addr, c)
	f.await(verified)
	do(t, source, words("DEBUG SET-ACTIVE-EXPIRE 0"),
		client.Command{"EVAL", `redis.call('hsetex', 'h', 'px', 1, 'fields', 1, 'f', 1) return redis.call('pexpireat', 'h', ARGV[1])`, 0, sample.FarFuture})
	time.Sleep(5 * time.Millisecond)
	do(t, source, words("COPY h hollow"), words("COPY h refilled"), words("DEL h"), words("RPUSH list 1"), words("SORT list STORE fetched"))
	testcluster.Eventually(t, func() error { _, err := sample.Do(t, c, "LINDEX", "fetched", 0).Text(); return err })
	do(t, source, words("HSET refilled f 2"), words("DEL list fetched"))
	f.cutOver()
	sample.Check(t, c, []sample.Key{{Name: "refilled", Type: "hash", Items: []string{"f", "2"}, ExpiresAt: sample.FarFuture}})
}
