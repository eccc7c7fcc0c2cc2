package feeds

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// genericScenes have each way to delete, rename or copy a key, or to change its expiry, and some that do none of that.
var genericScenes = []string{
	"SET {k}a 1; EXPIRE {k}a 100; EXPIRE {k}a 50 GT; PERSIST {k}a; PERSIST {k}a; DEL {k}a {k}a {k}b; DEL {k}a",
	"SET {k}a 1 EX 100; SET {k}a 2 KEEPTTL; INCR {k}a; SET {k}a 3; SETEX {k}a 100 4; GETEX {k}a PERSIST; GETEX {k}a EX 100; GETDEL {k}a",
	"SET {k}a 1; PEXPIREAT {k}a 99999999999999; PEXPIREAT {k}a 99999999999999; EXPIRE {k}a -1; EXPIRE {k}a 100",
	"SET {k}a 1; GETEX {k}a EXAT 1; SET {k}a 1; SET {k}a 2 EXAT 1; SET {k}a 2 EXAT 1; MSETEX 2 {k}a 1 {k}b 2 EX 100; UNLINK {k}b {k}a",
	"SET {k}a 1 EX 100; SET {k}b 2; RENAMENX {k}a {k}b; RENAME {k}a {k}a; RENAME {k}a {k}b; COPY {k}b {k}a; COPY {k}b {k}a; DEL {k}a {k}b",
	"RPUSH {k}a 1 2 3; LPOP {k}a; LTRIM {k}a 1 0; RPUSH {k}a 1; LMOVE {k}a {k}a LEFT RIGHT; LMOVE {k}a {k}b LEFT RIGHT; BLPOP {k}b 1",
	"SADD {k}a 1 2; SMOVE {k}a {k}b 1; SPOP {k}a; SINTERSTORE {k}b {k}a {k}b; SINTERSTORE {k}b {k}a",
	"ZADD {k}a 1 x 2 y; ZPOPMIN {k}a; ZRANGESTORE {k}b {k}a 0 -1; ZREMRANGEBYRANK {k}a 0 -1; ZUNIONSTORE {k}b 1 {k}a",
	"HSET {k}a x 1 y 2; HDEL {k}a x; HGETDEL {k}a FIELDS 1 y; SET {k}b 1; BITOP AND {k}b {k}a; SET {k}b 1; SORT {k}a STORE {k}b",
	"MULTI; SET {k}a 1; EXPIRE {k}a 100; DEL {k}a; EXEC; SET {k}a 1; EVAL return(redis.call('del',KEYS[1])) 1 {k}a",
	"RPUSH a 1 2; LMOVE a b LEFT RIGHT; RENAME a c; COPY c a; SADD d 1; SMOVE d e 1; ZUNIONSTORE f 2 d e; DEL a; DEL b; DEL c; DEL e; DEL f", // across slots
}

// hear returns what each channel has carried during a scene, since only messages on one channel keep their order.
// A pop is told of after its reply, so it waits for some number of messages.
func hear(writer, listener *plain, scene string, least int) (heard map[string][]string, count int) {
	for line := range strings.SplitSeq(scene, ";") {
		writer.do(line)
	}
	writer.do("PUBLISH end now")
	heard = map[string][]string{}
	for ended := false; !ended || count < least; {
		message := listener.read().Elements
		if channel := message[2].Text(); channel == "end" {
			ended = true
		} else {
			heard[channel], count = append(heard[channel], message[3].Text()), count+1
		}
	}
	return heard, count
}

func TestGenericEventsAreValkeys(t *testing.T) {
	valkey := testcluster.Valkey(t)
	r := start(t, testcluster.Options{Gateway: true})
	var writers, listeners []*plain
	for _, address := range []string{valkey.RemoteAddr().String(), r.Gateway.Addr} {
		writers, listeners = append(writers, connect(t, address)), append(listeners, connect(t, address))
		writers[len(writers)-1].expect("CONFIG SET notify-keyspace-events EKxg", "+OK")
		writers[len(writers)-1].expect("CONFIG GET notify-keyspace-events", `"gxKE"`)
		listeners[len(listeners)-1].expect("PSUBSCRIBE *", "psubscribe")
	}
	for _, scene := range genericScenes {
		want, count := hear(writers[0], listeners[0], scene, 0)
		if got, _ := hear(writers[1], listeners[1], scene, count); len(want) == 0 || fmt.Sprint(got) != fmt.Sprint(want) {
			t.Errorf("%s\n got %v\nwant %v", scene, got, want)
		}
	}
	tallow := writers[1]
	tallow.expect("CONFIG SET notify-keyspace-events KEz", "'z' (sorted set) is not supported")
	tallow.expect("CONFIG SET notify-keyspace-events K?", "Invalid event class character")
	tallow.expect("CONFIG SET notify-keyspace-events gx", "+OK")
	if heard, _ := hear(tallow, listeners[1], genericScenes[0], 0); len(heard) > 0 {
		t.Errorf("with no kind of channel, the listener heard %v", heard)
	}
}

// A subscription may be ended if a failover has left its messages in doubt. A feed has no such way out.
func TestEachExpiryIsToldOnceThroughAFailover(t *testing.T) {
	const keys = 600
	r := start(t, testcluster.Options{})
	connect(t, r.Nodes[0].Addr).expect("CONFIG SET notify-keyspace-events Ex", "+OK")
	r.MustRun("feed", "create", "ended", "--match", "session:*", "--only", "expired")
	subscription, err := r.client.Subscribe(t.Context(), client.Channel("__keyevent@0__:expired"))
	if err != nil {
		t.Fatal(err)
	}
	var want []string
	var writes []client.Command
	for i := range keys {
		want = append(want, fmt.Sprint("session:", i))
		writes = append(writes, client.Command{"SET", want[i], want[i], "PX", 1 + 3*i})
	}
	for _, result := range r.client.Pipeline(t.Context(), writes...) {
		if result.Err != nil {
			t.Fatal(result.Err)
		}
	}
	r.Primary("session:1").Kill()

	var fed, heard []string
	ctx := patiently(t)
	cursor := r.follow(ctx, "tallow-feed:{ended.0}", "0", func(record record) bool {
		if fed = append(fed, record.key); record.op != "expired" || record.reply != `"`+record.key+`"` {
			t.Errorf("the feed has %+v", record)
		}
		return len(fed) < keys
	})
	r.do("SET session:last session:last PX 1")
	r.follow(ctx, "tallow-feed:{ended.0}", cursor, func(record record) bool {
		fed = append(fed, record.key)
		return record.key != "session:last"
	})
	want = append(want, "session:last")
	if slices.Sort(want); !slices.Equal(slices.Sorted(slices.Values(fed)), want) {
		t.Errorf("the feed has %d expiries of %d keys", len(fed), len(want))
	}
	for err == nil && len(heard) < len(want) {
		var message client.Message
		if message, err = subscription.Receive(ctx); err == nil {
			heard = append(heard, string(message.Payload))
		}
	}
	slices.Sort(heard)
	if isCutOff := err != nil && ctx.Err() == nil; len(slices.Compact(slices.Clone(heard))) < len(heard) || !isCutOff && !slices.Equal(heard, want) {
		t.Errorf("the subscriber has heard %d expiries of %d keys, and then %v", len(heard), len(want), err)
	}
	t.Logf("the subscriber has heard %d, and then %v", len(heard), err)
}
