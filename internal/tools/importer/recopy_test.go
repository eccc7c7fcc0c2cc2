package importer_test

import (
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
