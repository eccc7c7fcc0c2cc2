package engine_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/feed"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
)

const feedStream = "tallow-feed:{all.0}"

// feedOf returns events with one feed, whose ID is 1.
func feedOf(pattern string) *clustermap.Events {
	return &clustermap.Events{Revision: 1, Feeds: []clustermap.Feed{{ID: 1, Name: "all", Patterns: []string{pattern}, Shards: 1, MaxBytes: 1 << 20}}}
}

func (n *node) setEvents(events *clustermap.Events) {
	n.changeSettings(func(s *clustermap.Settings) { s.Events = events.Pack() })
}

// outbox returns all of it, as a batch.
func (n *node) outbox() (batch feed.Batch, end uint64) {
	for {
		var view values.OutboxView
		n.onCore(func() { view = n.engine.Store().Partition(testPartition).ViewOutbox(end, 100<<10) })
		part := view.Read()
		if len(part) == 0 {
			return batch, end
		}
		for change := range feed.Changes(view.From, part) {
			batch.Add(feed.Source{Partition: testPartition, Era: view.State.EraAt(change.End)}, change)
			end = change.End
		}
	}
}

// takeRecords empties the outbox, and leaves out the starts of feeds.
func (n *node) takeRecords() (records []resp.Value) {
	batch, end := n.outbox()
	for _, change := range batch.All() {
		if !bytes.Equal(change.Record, feed.Start) {
			records = append(records, n.finish(&call.Reply{Body: feed.AppendFields(nil, change.Record)}))
		}
	}
	n.apply(n.nextEntry(call.DeliveryPayload(end)), nil)
	return records
}

func describeRecord(r resp.Value) string {
	return strings.TrimSpace(fmt.Sprint(r.Field("op").Text(), " ", r.Field("args").Text(), " ", r.Field("reply").Text(), " ", r.Field("id").Text()))
}

func (n *node) expectRecords(want ...string) {
	n.t.Helper()
	var got []string
	for _, r := range n.takeRecords() {
		got = append(got, describeRecord(r))
	}
	if !slices.Equal(got, want) {
		n.t.Fatalf("the outbox has\n%.1000q, want\n%q", got, want)
	}
}

func (n *node) runOwn(spec *command.Spec, args ...[]byte) string {
	return n.finish(n.submit(spec.OwnPayload(args...), true)).String()
}

func (n *node) put(batch feed.Batch) {
	n.t.Helper()
	if reply := n.runOwn(command.FeedPut, []byte(feedStream), []byte{1}, batch.Bytes); reply != "+OK" {
		n.t.Fatal(reply)
	}
}

// reapOverdue does what a primary does every few milliseconds.
func (n *node) reapOverdue() {
	var names [][]byte
	var search func()
	n.await(func(done func()) bool {
		if search = n.engine.Store().Partition(testPartition).SearchOverdue(n.now, 512, func(found [][]byte, _ bool) { names = found; done() }); search != nil {
			go search()
		}
		return search == nil
	})
	if len(names) > 0 {
		n.runOwn(command.Reap, names...)
	}
}

// sweep returns once the node's own sweep has passed all that has expired.
func (n *node) sweep() {
	n.call("SET", "sweep", "1", "PX", "900")
	for swept := uint64(0); swept < 3; time.Sleep(time.Millisecond) { // that key, and the two that no feed follows
		n.now += 1000
		n.apply(n.nextEntry(nil), nil)
		n.onCore(func() { swept = n.engine.Store().Stats().ExpiredKeys })
	}
}

func TestEveryWriteThatChangesAVersionLeavesOneRecord(t *testing.T) {
	t.Parallel()
	n := newNode(t, engine.Options{Packing: values.Packing{Elements: 4}})
	n.setEvents(feedOf("*"))
	g := newGenerator(*seedFlag, 8, func(spec *command.Spec) bool {
		return spec.Is(command.Write) && !spec.Is(command.PerPartition|command.RunsScript)
	})
	told := 0
	for range 5000 {
		args := g.command()
		if g.chance(5) {
			n.submitBlock(g.refill()...)
			n.takeRecords()
		}
		cmd, err := parse(args)
		if err != nil {
			continue
		}
		before := map[string]int64{}
		for key := range cmd.Keys() {
			before[string(key)] = n.call("VERSION", string(key)).Int
		}
		reply := n.call(args...)
		records := n.takeRecords()
		makesTimers := (cmd.Spec.Name == "set" || cmd.Spec.Name == "msetex") && reply.Kind != resp.Error && !slices.Contains(args, "XX")
		for key, was := range before {
			is := n.call("VERSION", key).Int
			own := slices.DeleteFunc(slices.Clone(records), func(r resp.Value) bool { return r.Field("key").Text() != key })
			isLateTimer := was == 0 && is == 0 && len(own) == 1 && own[0].Field("op").Text() == "expired" && makesTimers
			if len(own) > 1 || (len(own) == 1) != (is != was || isLateTimer) || is != was && is != 0 && own[0].Field("version").Text() != fmt.Sprint(is) {
				t.Fatalf("%.300q took %s from version %d to %d, and left %.500v", args, key, was, is, own)
			}
			told += len(own)
		}
	}
	if told < 500 {
		t.Errorf("only %d changes were told", told)
	}
}

func TestRecordsShowWhatCommitted(t *testing.T) {
	t.Parallel()
	n := newNode(t, engine.Options{})
	n.setEvents(feedOf("{q}*"))
	id := fmt.Sprint(n.now, "-a")
	for range 2 {
		n.do("ONCE " + id + " ZINCRBY {q}board 2.5 ann")
	}
	n.do("SET other 1")
	n.do("MSET {q}a 1 {q}b 2")
	n.do("SET {q}a 2 NX")
	n.do("INCR {q}a; STRICT INCR {q}board")
	n.call("EVAL", "redis.call('incr', KEYS[1]); return redis.call('del', KEYS[1], KEYS[2])", "2", "{q}a", "{q}none")
	n.call("RPUSH", "{q}list", "\"é\xff\n", "b")
	n.call("SET", "{q}long", strings.Repeat("x", feed.MaxFieldBytes))
	n.expectRecords(`zincrby ["{q}board","2.5","ann"] "2.5" `+id, `mset ["{q}a","1"] "OK"`, `mset ["{q}b","2"] "OK"`, `incr ["{q}a"] 2`, `del ["{q}a"] 1`,
		`rpush ["{q}list","\"é\udcff\u000a","b"] 2`, `set  "OK"`)

	withdrawn, delivered := n.newPopName(), n.newPopName()
	n.take(withdrawn, "RPOP {q}list")
	n.conclude(withdrawn, false)
	n.take(delivered, "ONCE "+string(delivered)+" RPOP {q}list")
	n.expectRecords()
	n.conclude(delivered, true)
	n.expectRecords(`rpop ["{q}list"] "b" ` + string(delivered))
}

func TestNotificationsLeaveAPopProvisional(t *testing.T) {
	t.Parallel()
	n := newNode(t, engine.Options{})
	n.setEvents(&clustermap.Events{Revision: 1, Notify: clustermap.NotifyGeneric | clustermap.NotifyKeyevent})
	n.do("RPUSH list a")
	name := n.newPopName()
	if reply := n.submit(n.payloadOfPop(name, "LPOP list"), true); len(reply.Messages) > 0 {
		t.Fatalf("the pop has told %v before its verdict", reply.Messages)
	}
	finish := twophase.FinishOfPop(name, clustermap.SlotOf("list"), true)
	if told := n.submit(finish.AppendPayload(nil, nil), true).Messages; len(told) != 1 || told[0].Channel != "__keyevent@0__:del" {
		t.Fatalf("its verdict has told %v", told)
	}
}

func TestExpiryIsToldOnceWhateverEachReplicaHasSwept(t *testing.T) {
	t.Parallel()
	primary, backup := newNode(t, engine.Options{}), newNode(t, engine.Options{Packing: values.Packing{Elements: 1}})
	primary.do("SET s:early v PX 1")
	primary.now += 5
	primary.setEvents(feedOf("s:*"))
	for _, line := range []string{
		"SET other v PX 20", "SET s:text v PX 100", "SET s:overwritten w PX 101", "SADD s:set a b c", "PEXPIRE s:set 102", "SET s:renewed v PX 100", "PEXPIRE s:renewed 100000000",
		"HSET s:emptied a 1 b 2", "HPEXPIRE s:emptied 50 FIELDS 2 a b", "PEXPIRE s:emptied 103",
		"HSET s:hash a 1 b 2", "HPEXPIRE s:hash 50 FIELDS 1 a", "HPEXPIRE s:hash 500 FIELDS 1 b", "PEXPIRE s:hash 104",
	} {
		primary.do(line)
	}
	primary.takeRecords()
	primary.sweep()
	primary.expect("EXISTS s:text", ":0")
	primary.onCore(func() {
		if next := primary.engine.Store().Partition(testPartition).NextExpiry(); next < startTime+50 {
			t.Errorf("the next sweep starts %d ms in, behind keys that are gone", next-startTime)
		}
	})
	primary.replayOn(backup)
	filled := newNode(t, engine.Options{})
	filled.installFrom(backup)
	filled.log = slices.Clone(backup.log)
	filled.reopen()

	primary.do("SET s:overwritten x")
	primary.reapOverdue()
	primary.runOwn(command.Reap, []byte("s:text"), []byte("s:early"), []byte("s:emptied"))
	for _, n := range []*node{backup, filled} {
		if primary.replayOn(n); n.digest() != primary.digest() {
			t.Fatal("the replicas differ")
		}
	}
	filled.now = primary.now
	filled.expectRecords(`expired ["s:overwritten"] "w"`, `set ["s:overwritten","x"] "OK"`, `expired ["s:hash"] null`, `expired ["s:text"] "v"`, `expired ["s:set"] null`)
}

// streamed describes the feed's stream from some ID on.
func (n *node) streamed(from string) (records []string) {
	for _, entry := range n.call("XRANGE", feedStream, from, "+").Elements {
		_, count, _ := strings.Cut(entry.Elements[0].Text(), "-")
		records = append(records, count+" "+describeRecord(entry.Elements[1]))
	}
	return records
}

func TestStreamTakesEachChangeOnceOrShowsAGap(t *testing.T) {
	t.Parallel()
	source, home := newNode(t, engine.Options{}), newNode(t, engine.Options{})
	if reply := home.runOwn(command.FeedPut, []byte(feedStream), []byte{1}, nil); !strings.Contains(reply, "TRYAGAIN") {
		t.Fatalf("a partition that has not heard of the feed answers %s", reply)
	}
	source.setEvents(feedOf("k"))
	home.setEvents(feedOf("k"))
	deliver := func(want ...string) {
		t.Helper()
		batch, _ := source.outbox()
		home.put(batch)
		if got := home.streamed("-"); !slices.Equal(got, want) {
			t.Fatalf("the stream has\n%.1000q, want\n%q", got, want)
		}
	}
	source.do("INCR k")
	stale, _ := source.outbox()
	deliver(`1 incr ["k"] 1`)
	lost := newNode(t, engine.Options{})
	source.replayOn(lost)
	source.do("INCR k")
	deliver(`1 incr ["k"] 1`, `2 incr ["k"] 2`)
	home.put(stale)
	for _, line := range []string{"DEL " + feedStream, "XADD " + feedStream + " * a b", "XTRIM " + feedStream + " MAXLEN 0", "EXPIRE " + feedStream + " 1"} {
		home.expect(line, "-ERR this key belongs to a feed")
	}
	home.expect("DEL tallow-feed:{former.0}", ":0")

	home.do("FLUSHALL")
	source = lost
	source.epoch = source.epoch.NextGeneration()
	source.setEvents(feedOf("k"))
	source.do("INCRBY k 5")
	deliver(`3 gap ["reset"] null`, `4 incrby ["k","5"] 6`)

	source.do("FLUSHALL")
	home.put(stale)
	deliver(`3 gap ["reset"] null`, `4 incrby ["k","5"] 6`, `5 gap ["flushall"] null`)

	home.epoch = home.epoch.NextGeneration()
	home.setEvents(feedOf("k"))
	deliver(`3 gap ["reset"] null`, `4 incrby ["k","5"] 6`, `5 gap ["flushall"] null`, `100000000000006 gap ["reset"] null`)
}

func TestPromotionNeitherLosesNorRepeatsWhatAnOutboxHolds(t *testing.T) {
	t.Parallel()
	source, home := newNode(t, engine.Options{}), newNode(t, engine.Options{})
	source.setEvents(feedOf("k"))
	home.setEvents(feedOf("k"))
	source.do("INCR k")
	batch, _ := source.outbox()
	home.put(batch)
	source.do("INCR k")
	source.epoch = source.epoch.NextGeneration()
	source.setEvents(feedOf("k"))
	source.do("INCR k")
	filled := newNode(t, engine.Options{})
	filled.installFrom(source)
	filled.log = slices.Clone(source.log)
	filled.reopen()
	for _, sender := range []*node{filled, source} {
		batch, _ = sender.outbox()
		home.put(batch)
		if got := home.streamed("-"); !slices.Equal(got, []string{`1 incr ["k"] 1`, `2 incr ["k"] 2`, `3 gap ["recovery"] null`, `4 incr ["k"] 3`}) {
			t.Fatalf("the stream has %q", got)
		}
	}
}

func TestOutboxAndStreamAreBounded(t *testing.T) {
	t.Parallel()
	n, value := newNode(t, engine.Options{}), strings.Repeat("v", 100_000)
	n.setEvents(feedOf("k"))
	for range 84 { // which is just over the limit of 8 MiB
		n.call("SET", "k", value)
	}
	n.do("SET k lost")
	n.do("SET k kept")
	n.expectRecords(`gap ["overflow"] null`, `set ["k","kept"] "OK"`)

	n.put(feed.Batch{})
	n.expect("XGROUP CREATE "+feedStream+" slow $", "+OK")
	for range 30 {
		n.call("SET", "k", value)
		batch, _ := n.outbox()
		n.put(batch)
		n.takeRecords()
	}
	if kept := n.streamed("-"); len(kept) != 11 || kept[0] != `20 gap ["trimmed"] null` || !strings.HasPrefix(kept[1], "21 set") {
		t.Fatalf("a stream of 1 MiB has %.30q", kept)
	}
	if first := n.do("XREADGROUP GROUP slow c COUNT 1 STREAMS " + feedStream + " >").String(); !strings.Contains(first, "trimmed") {
		t.Fatalf("a group that is behind gets %.200s", first)
	}
}

func TestKeysWithLongNamesAreReapedWithinACallsLimits(t *testing.T) {
	t.Parallel()
	const keys = 40
	n, events := newNode(t, engine.Options{}), feedOf("k*")
	events.Feeds[0].OnlyExpired = true
	n.changeSettings(func(s *clustermap.Settings) { s.Events, s.CallBytes = events.Pack(), 2<<20 })
	for i := range keys {
		n.call("SET", fmt.Sprint(strings.Repeat("k", 60_000), i), "v", "PX", "100")
	}
	n.now += 200
	for range keys {
		n.reapOverdue()
	}
	if told := len(n.takeRecords()); told != keys {
		t.Fatalf("%d of %d expiries were told", told, keys)
	}
}

func TestFeedThatIsMadeAgainStartsWithAGapEvenIfItWasEmpty(t *testing.T) {
	t.Parallel()
	n, again := newNode(t, engine.Options{}), feedOf("k")
	n.setEvents(feedOf("k"))
	n.put(feed.Batch{})
	n.setEvents(&clustermap.Events{Revision: 2})
	n.runOwn(command.FeedDrop, []byte(feedStream))
	again.Revision, again.Feeds[0].ID = 3, 3
	n.setEvents(again)
	for range 2 {
		n.runOwn(command.FeedPut, []byte(feedStream), []byte{3}, nil)
	}
	if got := n.streamed("-"); !slices.Equal(got, []string{`1 gap ["reset"] null`}) {
		t.Fatalf("the stream has %q", got)
	}
}

// A reader reloads its keys at the stream's gap. A partition that hears of the feed later has changed them unseen since.
func TestFeedThatIsMadeAgainGetsAGapFromEachPartitionAsThatStarts(t *testing.T) {
	t.Parallel()
	source, home, again := newNode(t, engine.Options{}), newNode(t, engine.Options{}), feedOf("k")
	again.Revision, again.Feeds[0].ID = 3, 3
	home.setEvents(feedOf("k"))
	home.put(feed.Batch{})
	home.setEvents(again)
	home.runOwn(command.FeedPut, []byte(feedStream), []byte{3}, nil)
	source.do("INCR k")
	source.setEvents(again)
	source.do("INCR k")
	batch, _ := source.outbox()
	home.runOwn(command.FeedPut, []byte(feedStream), []byte{3}, batch.Bytes)
	if got := home.streamed("-"); !slices.Equal(got, []string{`1 gap ["reset"] null`, `2 gap ["reset"] null`, `3 incr ["k"] 2`}) {
		t.Fatalf("the stream has %q", got)
	}
}

func TestFeedReplacesAStreamWhoseCountCannotRise(t *testing.T) {
	t.Parallel()
	n := newNode(t, engine.Options{})
	n.do("XADD " + feedStream + " 99999999999999-18446744073709551615 a b")
	n.setEvents(feedOf("k"))
	n.do("INCR k")
	batch, _ := n.outbox()
	n.put(batch)
	if got := n.streamed("-"); !slices.Equal(got, []string{`1 incr ["k"] 1`}) {
		t.Fatalf("the stream has %q", got)
	}
}

func TestNoRecordDependsOnWhereBundlesAreCut(t *testing.T) {
	t.Parallel()
	compareCuts(t, feedOf("*").Pack())
}

func TestReplicasTellAlikeOfMixedFeatures(t *testing.T) {
	t.Parallel()
	events, settings := feedOf("*"), newestSettings
	events.Notify, events.Feeds[0].MaxBytes = clustermap.NotifyGeneric|clustermap.NotifyExpired|clustermap.NotifyKeyspace, 1<<30
	settings.Events = events.Pack()
	for seed := *firstSeed; seed < *firstSeed+max(*mixedSeeds/6, 1); seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			m := newMixture(t, seed)
			m.cluster.logEverywhere(call.SettingsPayload(settings))
			m.play()
		})
	}
}
