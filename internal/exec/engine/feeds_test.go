package engine_test

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/data/snapshot"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/feed"
)

// fedNode returns one with a feed of all keys.
func fedNode(t *testing.T) *node {
	n := newNode(t, engine.Options{})
	n.setEvents(feedOf("*"))
	return n
}

// promote starts a generation, as a promotion or a forced recovery does.
func (n *node) promote() {
	n.epoch = n.epoch.NextGeneration()
	n.setEvents(feedOf("*"))
}

func (n *node) deliverTo(home *node) {
	batch, _ := n.outbox()
	home.put(batch)
}

func TestRecordHasTheValueThatStays(t *testing.T) {
	t.Parallel()
	n := fedNode(t)
	n.do("MSET {q}a 1 {q}b 2 {q}a 3")
	n.do("MSETNX {q}c 1 {q}c 2")
	n.do("MSETEX 2 {q}d 1 {q}d 2 EX 9")
	n.expectRecords(`mset ["{q}b","2"] "OK"`, `mset ["{q}a","3"] "OK"`, `msetnx ["{q}c","2"] 1`, `msetex ["1","{q}d","2","EX","9"] 1`)
}

func TestTimerThatFiresAtOnceIsFedWithItsValue(t *testing.T) {
	t.Parallel()
	n, timers := newNode(t, engine.Options{}), feedOf("*")
	timers.Feeds[0].OnlyExpired = true
	n.setEvents(timers)
	n.call("MSET", "{q}a", "1", "{q}b", "2", "{q}c", "3", "{q}empty", "", "{q}long", strings.Repeat("v", 8<<10+1))
	n.do("RPUSH {q}list x")
	n.reopen()
	for _, line := range []string{
		"PEXPIRE {q}a 0", "GETEX {q}b PXAT 1", "SET {q}c new PXAT 1", "EXPIREAT {q}empty 1", "EXPIRE {q}long -1", "EXPIRE {q}list 0",
		"SET {q}late job PXAT 1", "MSETEX 2 {q}twice 1 {q}twice 2 PXAT 1", "EXPIRE {q}none 0",
	} {
		n.do(line)
	}
	n.expectRecords(`expired ["{q}a"] "1"`, `expired ["{q}b"] "2"`, `expired ["{q}c"] "new"`, `expired ["{q}empty"] ""`, `expired ["{q}long"] null`,
		`expired ["{q}list"] null`, `expired ["{q}late"] "job"`, `expired ["{q}twice"] "2"`)
}

func TestLevel6TellsAsItDid(t *testing.T) {
	t.Parallel()
	settings := newestSettings
	settings.Level, settings.Events = clustermap.Level6, feedOf("*").Pack()
	n := newBlankNode(t, engine.Options{})
	n.apply(n.nextEntry(call.SettingsPayload(settings)), nil)
	for _, line := range []string{"MSET {q}a 1 {q}a 3", "PEXPIRE {q}a 0", "SET {q}late job PXAT 1"} {
		n.do(line)
	}
	n.expectRecords(`mset ["{q}a","1"] "OK"`, `expired ["{q}a"] null`)
}

func TestRestoreFiresTheTimersThatFellDue(t *testing.T) {
	t.Parallel()
	n := newNode(t, engine.Options{})
	n.setEvents(feedOf("timer:*"))
	n.now += 5
	var b transfer.Builder
	b.Start(transfer.Place{Attempt: 1})
	for name, kind := range map[string]values.Type{"timer:job": values.TypeString, "timer:set": values.TypeSortedSet, "other": values.TypeString} {
		b.Key([]byte(name), kind)
		b.Element(values.Element{Member: []byte("tower")})
		b.EndKey(startTime-1000, false) // which is before the feed was made
	}
	n.setRestore(1)
	n.expectBatch(b.Payload(), "")
	n.setRestore(0)
	n.expect("EXISTS timer:job", ":0")
	n.reopen()
	n.reapOverdue()
	n.expectRecords(`gap ["restore"] null`, `expired ["timer:job"] "tower"`, `expired ["timer:set"] null`)
}

func TestOneCallFeedsNoMoreThanItMayChange(t *testing.T) {
	t.Parallel()
	const limit = 1 << 20
	n, events := newNode(t, engine.Options{}), feedOf("*")
	events.Revision, events.Feeds = 2, append(events.Feeds, clustermap.Feed{ID: 2, Name: "timers", Patterns: []string{"*"}, OnlyExpired: true, Shards: 1})
	n.changeSettings(func(s *clustermap.Settings) { s.Events, s.CallBytes = events.Pack(), limit })
	key := strings.Repeat("k", 10_000)
	n.call("SET", key, "v")
	n.takeRecords()
	if reply := n.call("EVAL", "for i = 1, 300 do redis.call('expire', KEYS[1], 100 + i) end return 1", "1", key); reply.Int != 1 {
		t.Fatalf("the script got %v", reply)
	}
	var view values.OutboxView
	n.onCore(func() { view = n.engine.Store().Partition(testPartition).ViewOutbox(0, 100*limit) })
	part := view.Read()
	changes := slices.Collect(feed.Changes(view.From, part))
	gaps := slices.DeleteFunc(slices.Clone(changes), func(c feed.Change) bool { op, _ := feed.Peek(c.Record); return op != feed.Gap })
	if len(part) > limit || len(gaps) != 1 || gaps[0].End != changes[len(changes)-1].End || string(gaps[0].Feeds) != "\x01" {
		t.Fatalf("the script has left %d bytes and the gaps %v, want one at the end, for its own feed", len(part), gaps)
	}
	n.takeRecords()
	n.do("INCR k")
	n.expectRecords(`incr ["k"] 1`)
}

func TestOneCallNotifiesNoMoreThanItMayChange(t *testing.T) {
	t.Parallel()
	const limit = 1 << 20
	n, key := newNode(t, engine.Options{}), strings.Repeat("k", 10_000)
	events := &clustermap.Events{Revision: 1, Notify: clustermap.NotifyGeneric | clustermap.NotifyKeyevent | clustermap.NotifyKeyspace}
	n.changeSettings(func(s *clustermap.Settings) { s.Events, s.CallBytes = events.Pack(), limit })
	n.call("SET", key, "v")
	cmd, _ := parse([]string{"EVAL", "for i = 1, 300 do redis.call('expire', KEYS[1], 100 + i) end", "1", key})
	size, lost := 0, []string(nil)
	for _, message := range n.submit(cmd.AppendPayload(nil), true).Messages {
		if size += len(message.Channel) + len(message.Payload); message.Loss == command.ChannelLost {
			lost = append(lost, message.Channel)
		}
	}
	if slices.Sort(lost); size > limit+len(key) || !slices.Equal(lost, []string{"__keyevent@0__:expire", command.KeyspacePrefix + key}) {
		t.Fatalf("the script has told %d bytes, and of losses on %.30q", size, lost)
	}
}

func TestOutboxOutlastsAnyNumberOfPromotions(t *testing.T) {
	t.Parallel()
	source, home := fedNode(t), fedNode(t)
	source.do("INCR k")
	source.deliverTo(home)
	want := []string{`1 incr ["k"] 1`}
	for i := range 3 {
		source.do("INCR k")
		source.promote()
		want = append(want, fmt.Sprintf(`%d incr ["k"] %d`, 2+2*i, 2+i), fmt.Sprintf(`%d gap ["recovery"] null`, 3+2*i))
	}
	filled := newNode(t, engine.Options{})
	filled.installFrom(source)
	filled.log = slices.Clone(source.log)
	filled.reopen()
	for _, sender := range []*node{filled, source} {
		if sender.deliverTo(home); !slices.Equal(home.streamed("-"), want) {
			t.Fatalf("the stream has\n%q, want\n%q", home.streamed("-"), want)
		}
	}
}

func TestCursorOfALostHistoryStartsAtTheGapThatEndedIt(t *testing.T) {
	t.Parallel()
	east, west := fedNode(t), newNode(t, engine.Options{})
	write := func(n *node, line string) (cursor string) {
		n.now += 10
		n.do(line)
		n.deliverTo(n)
		return n.do("XREVRANGE " + feedStream + " + - COUNT 1").Elements[0].Elements[0].Text()
	}
	shared := write(east, "SET shared 1")
	east.replayOn(west)
	west.now = east.now
	west.promote()
	own := write(west, "SET first 1")
	east.now = west.now
	amid := write(east, "SET lost 1")
	west.now = east.now
	write(west, "SET second 1")
	west.promote()
	last := write(west, "SET third 1")
	east.now = west.now
	beyond := write(east, "SET lost 2")

	all, amidTime := "gap first second gap third", strings.Split(amid, "-")[0]
	for cursor, want := range map[string]string{shared: all, amid: all, beyond: all, own: "second gap third", last: "", amidTime + "-0": "second gap third"} {
		entries := west.call("XRANGE", feedStream, "("+cursor, "+").Elements
		var met []string
		for _, entry := range entries {
			met = append(met, cmp.Or(entry.Elements[1].Field("key").Text(), "gap"))
		}
		read, unread := west.call("XREAD", "STREAMS", feedStream, cursor).Elements, 0
		west.onCore(func() { unread = west.engine.Unread(testPartition, []byte(feedStream), call.Cursor{Name: cursor}, 1) })
		if got := strings.Join(met, " "); got != want || (unread > 0) != (want != "") || len(read) != 2*unread || unread > 0 && fmt.Sprint(read[1].Elements) != fmt.Sprint(entries) {
			t.Errorf("after %s, XRANGE meets %q, want %q; XREAD gets %.300v, and a waiter has %d to read", cursor, got, want, read, unread)
		}
	}
}

func TestCursorPastTheEndOfItsHistoryRepeatsNoneOfIt(t *testing.T) {
	t.Parallel()
	east, west := fedNode(t), newNode(t, engine.Options{})
	east.deliverTo(east)
	east.promote()
	east.do("SET shared 1")
	east.deliverTo(east)
	east.replayOn(west)
	east.do("SET lost 1")
	east.deliverTo(east)
	cursor := east.do("XREVRANGE " + feedStream + " + - COUNT 1").Elements[0].Elements[0].Text()
	west.now, west.epoch = east.now+10, east.epoch
	west.promote()
	west.deliverTo(west)
	if met := west.streamed("(" + cursor); len(met) != 1 || !strings.Contains(met[0], "gap") {
		t.Errorf("the cursor %s meets %q", cursor, met)
	}
}

func TestOutboxAndStreamGiveWayWithAGap(t *testing.T) {
	t.Parallel()
	n := fedNode(t)
	for range 4 {
		n.call("SET", "k", strings.Repeat("v", 1000))
	}
	n.deliverTo(n)
	n.runOwn(command.FeedTrim, []byte(feedStream), binary.AppendVarint(nil, 2500))
	if kept := n.streamed("-"); len(kept) != 2 || kept[0] != `3 gap ["trimmed"] null` {
		t.Fatalf("the stream has %.30q", kept)
	}
	n.apply(n.nextEntry(call.DeliveryPayload(feed.ShedAll)), nil)
	n.do("DEL k")
	n.expectRecords(`gap ["overflow"] null`, `del ["k"] 1`)
}

func TestScratchKeysOfRelease04AreNotFed(t *testing.T) {
	t.Parallel()
	n := newSteppingNode(t)
	n.setEvents(feedOf("*:0"))
	a := n.attempt("move", "INCR a; INCR b")
	scratch := fmt.Sprintf("{7}%s:0", a.step.Attempt)
	a.prepare("SET "+scratch+" secret; RENAME "+scratch+" {7}moved:0", "agreed...")
	a.finish(true)
	if records := n.takeRecords(); len(records) != 1 || records[0].Field("key").Text() != "{7}moved:0" {
		t.Fatalf("the feed has %v", records)
	}
}

func TestBackupHasTheKeysThatAwaitReaping(t *testing.T) {
	t.Parallel()
	n := fedNode(t)
	n.do("SET timer tower PX 5")
	n.takeRecords()
	n.now += 10
	n.apply(n.nextEntry(nil), nil)
	var file bytes.Buffer
	var source *snapshot.Snapshot
	n.onCore(func() { source = n.engine.Snapshot(testPartition) })
	defer source.Close()
	n.check(transfer.Export(&file, source))
	if !bytes.Contains(file.Bytes(), []byte("tower")) {
		t.Fatalf("the backup is %q", file.Bytes())
	}
}

func TestCursorOfATwinGenerationMeetsAGap(t *testing.T) {
	t.Parallel()
	one, other := fedNode(t), fedNode(t)
	one.now += 5
	for _, n := range []*node{one, other} {
		n.deliverTo(n)
		n.promote()
		n.now += 10
		n.do("INCR k")
		n.deliverTo(n)
	}
	cursor := one.do("XREVRANGE " + feedStream + " + - COUNT 1").Elements[0].Elements[0].Text()
	if met := other.streamed("(" + cursor); len(met) != 2 || !strings.Contains(met[0], "gap") {
		t.Errorf("the cursor %s of another history meets %q", cursor, met)
	}
	justBefore := fmt.Sprint(other.now, "-100000000000001")
	if met := other.streamed("(" + justBefore); len(met) != 1 {
		t.Errorf("the ID just before the last record's meets %q", met)
	}
}
