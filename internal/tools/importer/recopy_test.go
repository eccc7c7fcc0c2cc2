package importer_test

import (
	"slices"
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
