package importer_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/testing/testcluster/sample"
)

func TestFollowDecidesFieldExpiriesByTheirTrueTimes(t *testing.T) {
	t.Parallel()
	source := startValkey(t, testcluster.Ports(t, 1), redis.Options{}, "--enable-debug-command", "local")
	do(t, source, words("DEBUG SET-ACTIVE-EXPIRE 0"), words("HSET h lasting 1 deleted 1"), words("HSETEX h EX 170 FIELDS 1 near 1"),
		words("HSETEX h PXAT 9000000000000 FIELDS 1 far 1"), words("HSETEX h PX 1 FIELDS 1 overdue 1"))
	c := sample.Connect(t, testcluster.Start(t, testcluster.Options{Partitions: 2}))
	later := time.Now().Add(time.Hour).UnixMilli()
	change := func() error {
		return errors.Join(source.HDel(t.Context(), "h", "overdue", "deleted").Err(),
			source.Do(t.Context(), "HPEXPIREAT", "h", later, "GT", "FIELDS", 3, "lasting", "near", "far").Err())
	}
	follow(t, interruptedAt(t, source, "SCAN", 1, change)[1], c).cutOver()
	got, want := sample.Do(t, c, words("HPEXPIRETIME h FIELDS 4 lasting near far overdue")...).String(), fmt.Sprintf("*[:-1 :%d :9000000000000 :-2]", later)
	if got != want {
		t.Errorf("the fields expire at %s, and not %s", got, want)
	}
}

func TestImportOfFieldsThatExpire(t *testing.T) {
	t.Parallel()
	source := startValkey(t, testcluster.Ports(t, 1), redis.Options{})
	do(t, source, client.Command{"EVAL", "for i = 1, 9000 do redis.call('hset', KEYS[1], i, i) end return 1", 1, "large"}, words("HSET small 1 a 2 b"),
		words("HPEXPIREAT large 9000000000000 FIELDS 1 2"), words("HPEXPIREAT small 9000000000000 FIELDS 1 2"))
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 2})
	c, flags := sample.Connect(t, cluster), []string{"--from", source.Options().Addr}
	runImport(t, cluster, flags, true, "verified 2 keys")
	for _, key := range []string{"small", "large"} {
		if expiries := sample.Do(t, c, "HPEXPIRETIME", key, "FIELDS", 2, 1, 2).String(); expiries != "*[:-1 :9000000000000]" {
			t.Errorf("the fields of %s expire at %s", key, expiries)
		}
	}
	sample.Do(t, c, words("HPERSIST small FIELDS 1 2")...)
	sample.Do(t, c, words("HSET large extra 1")...)
	runImport(t, cluster, append(flags, "--verify-only"), false, "DIFFERENT 2 keys")
}
