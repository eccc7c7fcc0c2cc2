package importer_test

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/testing/testcluster/sample"
)

func fieldExpiry(t *testing.T, c *client.Client, key, field string) (at int64) {
	t.Helper()
	for _, reply := range sample.Do(t, c, "HPEXPIRETIME", key, "FIELDS", 1, field).All() {
		at, _ = reply.Int()
	}
	return at
}

// slowClock returns an address at which the source's TIME is behind, and so is one moment of expiry.
func slowClock(t *testing.T, source *redis.Client, behind time.Duration, moment int64) string {
	r, seconds := startRelay(t, source.Options().Addr, func([]byte) {}), regexp.MustCompile(`^\*2\r\n\$10\r\n(\d{10})`)
	r.edit.Store(func(reply []byte, _ io.Writer) {
		if found := seconds.FindSubmatch(reply); found != nil {
			now, _ := strconv.Atoi(string(found[1]))
			copy(found[1], strconv.Itoa(now-int(behind.Seconds())))
		}
		if moment != 0 {
			copy(reply, bytes.ReplaceAll(reply, fmt.Append(nil, moment), fmt.Append(nil, moment-behind.Milliseconds())))
		}
	})
	return r.address
}

func TestFieldsKeepTheirTimeLeftWhenClocksDiffer(t *testing.T) {
	t.Parallel()
	const behind = 48 * time.Hour
	source, tomorrow := startValkey(t, testcluster.Ports(t, 1), redis.Options{}), time.Now().Add(24*time.Hour).UnixMilli()
	do(t, source, client.Command{"HSETEX", "h", "PXAT", tomorrow, "FIELDS", 1, "token", 1}, client.Command{"SET", "text", 1, "PXAT", tomorrow})
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1})
	c := sample.Connect(t, cluster)
	check := func(want int64) {
		t.Helper()
		for _, at := range []int64{fieldExpiry(t, c, "h", "token"), sample.Read(t, c, "text").ExpiresAt} {
			if late := time.Duration(at-want) * time.Millisecond; late.Abs() > testcluster.Patience {
				t.Errorf("an expiry is %v late", late)
			}
		}
	}
	runImport(t, cluster, []string{"--from", slowClock(t, source, behind, tomorrow)}, true, "verified 2 keys", "clock differs")
	check(tomorrow)

	if err := c.FlushAll(t.Context()); err != nil {
		t.Fatal(err)
	}
	follow(t, slowClock(t, source, behind, 0), c).cutOver()
	check(tomorrow + behind.Milliseconds())
}

func TestFieldThatExpiresAsItIsReadDoesNotStay(t *testing.T) {
	t.Parallel()
	source := startValkey(t, testcluster.Ports(t, 1), redis.Options{})
	do(t, source, words("HSET h lasting 1"), words("HSETEX h PXAT 9000000000000 FIELDS 1 buff 1"))
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1})
	r := startRelay(t, source.Options().Addr, func(request []byte) {
		if bytes.Contains(request, []byte("buff")) { // the import has read the field, and asks for its expiry
			source.Do(t.Context(), words("HPEXPIREAT h 1 FIELDS 1 buff")...)
		}
	})
	runImport(t, cluster, []string{"--from", r.address}, true, "verified 1 key")
	sample.Check(t, sample.Connect(t, cluster), []sample.Key{{Name: "h", Type: "hash", Items: []string{"lasting", "1"}}})
}

func TestFieldExpiryOnOneSideAloneIsADifference(t *testing.T) {
	t.Parallel()
	source := startValkey(t, testcluster.Ports(t, 1), redis.Options{})
	do(t, source, words("HSET h banned 1"))
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1})
	expire := words("HPEXPIREAT h 9000000000000 FIELDS 1 banned")
	runImport(t, cluster, interruptedAt(t, source, "SCAN", 1, func() error { return source.Do(t.Context(), expire...).Err() }), false, "DIFFERENT 1 key")

	do(t, source, words("HPERSIST h FIELDS 1 banned"))
	sample.Do(t, sample.Connect(t, cluster), expire...)
	runImport(t, cluster, []string{"--from", source.Options().Addr}, false, "DIFFERENT 1 key")
}

func TestImportFromATallow(t *testing.T) {
	t.Parallel()
	old := testcluster.Start(t, testcluster.Options{Partitions: 1, Gateway: true})
	source := redis.NewClient(&redis.Options{Addr: old.Gateway.Addr, ReadTimeout: testcluster.Patience})
	defer source.Close()
	do(t, source, words("ACL SETUSER game on >secret ~game:* +@all"), words("ACL SETUSER blind on >secret ~* +@all -frozen"),
		words("ZADD game:season 10 bo"), words("FREEZE game:season"), words("HSETEX game:bo PXAT 9000000000000 FIELDS 1 token 1"), words("SET game:gold 1"))
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1})
	c := sample.Connect(t, cluster)

	t.Run("as a limited user", func(t *testing.T) {
		runImport(t, cluster, []string{"--from", "game:secret@" + old.Gateway.Addr}, true, "verified 3 keys")
		if board, at := sample.Read(t, c, "game:season"), fieldExpiry(t, c, "game:bo", "token"); !board.Frozen || at != 9_000_000_000_000 {
			t.Errorf("the board is %s, and the field expires at %d", board, at)
		}
		runImport(t, cluster, []string{"--from", "blind:secret@" + old.Gateway.Addr}, false, "NOPERM")
	})
	t.Run("whose gateway has no count of keys yet", func(t *testing.T) {
		if err := c.FlushAll(t.Context()); err != nil {
			t.Fatal(err)
		}
		r := startRelay(t, old.Gateway.Addr, func([]byte) {})
		r.edit.Store(func(replies []byte, _ io.Writer) {
			copy(replies, bytes.ReplaceAll(replies, []byte("db0:keys"), []byte("not:here")))
		})
		runImport(t, cluster, []string{"--from", "game:secret@" + r.address}, true, "verified 3 keys")
		if at := fieldExpiry(t, c, "game:bo", "token"); at != 9_000_000_000_000 {
			t.Errorf("the field expires at %d", at)
		}
	})
	t.Run("as a limited user, while a field expires", func(t *testing.T) {
		do(t, source, words("HSETEX game:bo EX 3 FIELDS 1 cooldown 1"))
		flags := interruptedAt(t, source, "EXISTS", 1, func() error {
			for source.HExists(t.Context(), "game:bo", "cooldown").Val() {
				time.Sleep(100 * time.Millisecond)
			}
			return nil
		})
		runImport(t, cluster, []string{"--from", "game:secret@" + flags[1], "--replace"}, true, "verified 3 keys")
	})
	t.Run("that is written to behind the comparison", func(t *testing.T) {
		earn := func() error { return source.Incr(t.Context(), "game:gold").Err() }
		runImport(t, cluster, append(interruptedAt(t, source, "EXISTS", 1, earn), "--replace"), false, "is being written to")
	})
}

func TestFollowTheLatestExpiry(t *testing.T) {
	t.Parallel()
	source := startValkey(t, testcluster.Ports(t, 1), redis.Options{})
	expiries := map[string]int64{"last": math.MaxInt64, "nearly": math.MaxInt64 - 5}
	for field, at := range expiries {
		do(t, source, client.Command{"HSETEX", "h", "PXAT", at, "FIELDS", 1, field, 1})
	}
	c := sample.Connect(t, testcluster.Start(t, testcluster.Options{Partitions: 1}))
	follow(t, source.Options().Addr, c).cutOver()
	for field, want := range expiries {
		if at := fieldExpiry(t, c, "h", field); at != want {
			t.Errorf("a field expires at %d, and not %d", at, want)
		}
	}
}

func TestFollowComparesFieldExpiriesBeforeTheCutover(t *testing.T) {
	t.Parallel()
	source := startValkey(t, testcluster.Ports(t, 1), redis.Options{})
	do(t, source, words("HSETEX h PXAT 9000000000000 FIELDS 1 banned 1"))
	c := sample.Connect(t, testcluster.Start(t, testcluster.Options{Partitions: 1}))
	r := startRelay(t, source.Options().Addr, func([]byte) {})
	r.edit.Store(func(reply []byte, _ io.Writer) { // the snapshot has that moment in binary
		copy(reply, bytes.ReplaceAll(reply, []byte(":9000000000000"), []byte(":8000000000000")))
	})
	follow(t, r.address, c).awaitFailure(`key "h": it differs`)
}
