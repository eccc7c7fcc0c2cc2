package engine_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/testing/storetest"
)

const fetchingSort = "SORT {t}ids BY nosort GET {t}item:* STORE {t}out"

// reserve is what the backups have free beyond their room.
const reserve = 4 << 20

// offer takes a line through a primary's checks when the backups have some room. It is not applied.
func (n *node) offer(id clustermap.PartitionID, line string, room int64) (held, admitted bool) {
	c := n.prepareFor(id, payloadOf(n, line))
	c.Backups = &call.Room{Growth: room, Spare: room + reserve}
	n.onCore(func() {
		held = !n.forecastWhole(id, c)
		admitted = !held && n.engine.Admit(id, c, n.now, &call.Reply{})
	})
	return held, admitted
}

func TestWhatAWriteWillStoreIsKnownBeforeItIsLogged(t *testing.T) {
	const size = 1_000_000
	numbered := func(format string, count int) (line string) {
		for i := range count {
			line += fmt.Sprintf(format, i)
		}
		return line
	}
	tiny, tenth := strings.Repeat("COPY {t}tiny {t}a REPLACE;", 290), strings.Repeat("x", size/10)
	for name, line := range map[string]string{
		"strings that SORT fetches":  fetchingSort,
		"fields that SORT fetches":   "SORT {t}ids GET {t}hash:*->f STORE {t}out",
		"two patterns and a limit":   "SORT {t}ids LIMIT 0 5 GET {t}item:* GET {t}hash:*->f STORE {t}out",
		"members that SORT repeats":  "SORT {t}set ALPHA" + strings.Repeat(" GET #", 10) + " STORE {t}out",
		"a copy of what SORT stores": "SORT {t}ids LIMIT 0 5 GET {t}item:* STORE {t}out; COPY {t}out {t}b",
		"a large copy last":          tiny + "COPY {t}large {t}b",
		"a large copy first":         "COPY {t}large {t}b;" + tiny + tiny,
		"a copy behind many keys":    numbered("DEL {t}k%d;", 300) + "COPY {t}large {t}b",
		"a copy behind many members": "SREM {t}none" + numbered(" %d", 1100) + "; COPY {t}large {t}b",
		"a copy of a key filled late": strings.Repeat("INCR {t}n;", 5000) + "SET {t}new " + tenth + ";" +
			numbered("COPY {t}new {t}c%d;", 10),
		"a copy of a key of MSET": "MSET {t}k 1 {t}new " + tenth + ";" + numbered("COPY {t}new {t}c%d;", 10),
		"a union's last source":   "SUNIONSTORE {t}b" + numbered(" {t}k%d", 300) + " {t}members",
	} {
		for _, cold := range []bool{false, true} {
			n := newNode(t, engine.Options{})
			n.do("SET {t}tiny 1; SET {t}large " + strings.Repeat("x", size) + "; RPUSH {t}ids" + strings.Repeat(" 1", 10))
			n.do("SET {t}item:1 " + tenth + "; HSET {t}hash:1 f " + tenth + "; SADD {t}set " + tenth + "; SADD {t}members" + numbered(" %d"+tenth, 10))
			if cold {
				n.reopen()
			}
			_, inLess := n.offer(testPartition, line, size*0.9)
			_, inMore := n.offer(testPartition, line, size*1.1)
			if inLess || !inMore {
				t.Errorf("%s, cold %t: admitted with too little room: %t, and with enough: %t", name, cold, inLess, inMore)
			}
		}
	}
}

func TestRangeOfLongMembersNeedsRoomForItsTrueSize(t *testing.T) {
	const short, long, size = 60_000, 2000, 2_000_000
	n := newNode(t, engine.Options{Packing: streamingPacking})
	n.fill("ZADD", "{t}z", short+long, func(i int) []string {
		if i < short {
			return words("1", fmt.Sprint(i))
		}
		return words("2", fmt.Sprintf("%01000d", i))
	})
	for line, bytes := range map[string]int64{
		"ZRANGESTORE {t}c {t}z -100 -1": size / 20, "ZRANGESTORE {t}c {t}z 0 99 REV": size / 20, "ZRANGESTORE {t}c {t}z -2000 -1": size,
		"ZRANGESTORE {t}c {t}z 2 2 BYSCORE": size, "ZRANGESTORE {t}c {t}z 1 2 BYSCORE LIMIT 60000 100": size / 20,
		"RENAME {t}z {t}y; ZRANGESTORE {t}c {t}y -2000 -1": size,
		"ZREMRANGEBYRANK {t}z 0 49999":                     size, "ZREMRANGEBYSCORE {t}z 1 1": size,
		"ZPOPMIN {t}z 50000": size, "ZMPOP 1 {t}z MIN COUNT 50000": size,
	} {
		for _, cold := range []bool{false, true} {
			n.reopen()                                               // which forgets the promises too
			if !cold || strings.HasPrefix(line, "ZREMRANGEBYRANK") { // a cold set is cut by rank without being loaded
				n.expect("ZRANK {t}z 0", ":0")
			}
			inLess, inMore := n.admits(line, call.Room{Growth: bytes * 9 / 10, Spare: bytes * 9 / 10}), n.admits(line, call.Room{Growth: 2 * size, Spare: 2 * size})
			if inLess || !inMore {
				t.Errorf("%s, cold %t: admitted with too little room: %t, and with enough: %t", line, cold, inLess, inMore)
			}
		}
	}
}

func TestRangeThatEarlierWritesMayShiftWaitsWhileRoomIsShort(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.do("ZADD {t}z 1 " + strings.Repeat("x", 200_000) + " 2 short")
	for room, want := range map[int64]bool{100 << 20: true, 20 << 30: false} {
		c := n.prepare(payloadOf(n, "ZRANGESTORE {t}c {t}z -1 -1"))
		c.Backups, c.Unapplied = &call.Room{Growth: room, Spare: room}, 500
		n.onCore(func() {
			if got := n.engine.MayOutrunDisk(testPartition, c, 100); got != want {
				t.Errorf("with %d MiB it waits: %t", room>>20, got)
			}
		})
	}
}

func TestSortThatFetchesLeavesRoomForThoseOfOtherPrimaries(t *testing.T) {
	const size = 10 * reserve
	n := newNode(t, engine.Options{})
	n.do("SET {t}item:1 " + strings.Repeat("x", reserve) + "; RPUSH {t}ids" + strings.Repeat(" 1", 10))
	_, inTwice := n.offer(testPartition, fetchingSort, 2*size)
	_, inThrice := n.offer(testPartition, fetchingSort, 3*size)
	if inTwice || !inThrice {
		t.Errorf("admitted with room for two: %t, and for three: %t", inTwice, inThrice)
	}
}

func TestForecastsThatRestOnEachOtherDoNotOverflow(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.do("SADD {t}a " + strings.Repeat("x", 1<<10))
	for doublings := 50; doublings < 70; doublings++ {
		if _, admitted := n.offer(testPartition, strings.Repeat("SUNIONSTORE {t}a {t}a {t}a;", doublings), 100); admitted {
			t.Errorf("%d unions were admitted with no room for one", doublings)
		}
	}
}

func TestSortThatIsOnlyRenamedIsNotSurveyedOnARoomyDisk(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.do("SET {t}item:1 x; RPUSH {t}ids 1")
	c := n.prepare(payloadOf(n, fetchingSort+"; RENAME {t}out {t}live"))
	c.Backups = &roomy
	n.onCore(func() { n.engine.Forecast(testPartition, c, func() {}) })
	if c.NeedsSurvey {
		t.Error("it would run twice")
	}
}

func TestCopiedSortIsNotSurveyedIfItsWorstCaseFits(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.do("SET {t}item:1 x; RPUSH {t}ids 1")
	for limits, want := range map[int64]bool{15: true, 17: false} {
		c := n.prepare(payloadOf(n, fetchingSort+"; COPY {t}out {t}b; LPOP {t}out"))
		c.Backups = &call.Room{Growth: limits * newestSettings.CallBytes, Spare: limits * newestSettings.CallBytes}
		n.onCore(func() { n.engine.Forecast(testPartition, c, func() {}) })
		if c.NeedsSurvey != want {
			t.Errorf("with room for %d calls at their limit, it is surveyed: %t", limits, c.NeedsSurvey)
		}
	}
}

func TestSurveyThatMeetsALimitAdmitsNothingUnforecast(t *testing.T) {
	const size, members = 1_000_000, 5000
	n := newNode(t, engine.Options{})
	n.do("SET {t}tiny 1; SET {t}large " + strings.Repeat("x", size))
	for _, board := range []string{"{t}a", "{t}b"} {
		n.fill("ZADD", board, members, func(i int) []string { return words("9", fmt.Sprintf("%0100d", i)) })
	}
	settings := newestSettings
	settings.SortedSetBytes, settings.CallBytes = size, 4*size
	n.apply(n.nextEntry(call.SettingsPayload(settings)), nil)
	block := "DEL {t}a {t}b; ZRANGESTORE {t}c {t}a 0 5 BYSCORE; ZRANGESTORE {t}c {t}b 0 5 BYSCORE;" +
		strings.Repeat("COPY {t}tiny {t}d REPLACE;", 290) + "COPY {t}large {t}e"
	for room, copies := range map[int64]int{size / 2: 0, roomy.Growth: 3000} {
		if _, admitted := n.offer(testPartition, block+";"+lines("COPY {t}large {t}e#", copies), room); admitted {
			t.Errorf("%d large copies were admitted with room for %d bytes", copies+1, room)
		}
	}
}

func TestMalformedBlockIsForecast(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.do("SET {t}s 1")
	for _, line := range []string{"SORT {t}s GET # STORE {t}o", "SORT {t}l GET other* STORE {t}o", "SORT {t}l LIMIT a b GET # STORE {t}o"} {
		if _, admitted := n.offer(testPartition, line+"; COPY {t}s {t}c", 1<<40); !admitted {
			t.Errorf("%s was not left to give its own error", line)
		}
	}
}

func TestSortsThatFetchTakeTurnsWhileRoomIsShort(t *testing.T) {
	const block, partitions = "RPUSH {t}ids 1;" + fetchingSort, 24
	limit := newestSettings.CallBytes
	for _, c := range []struct {
		line   string
		room   int64
		atOnce int
	}{{fetchingSort, 1 << 20, 1}, {block, 2 * limit, 1}, {block, 13 * limit, 3}, {fetchingSort, 7 * limit, 1}, {fetchingSort, 13 * limit, partitions}, {block, 1 << 40, partitions}} {
		n := newNode(t, engine.Options{})
		apply := func(id clustermap.PartitionID, seq clustermap.Seq, payload []byte) {
			entry := n.nextEntry(payload)
			entry.Seq = seq
			n.applyTo(id, entry, n.prepareFor(id, payload), nil)
		}
		var waiting []clustermap.PartitionID
		for id := range clustermap.PartitionID(partitions) {
			apply(id, 1, call.SettingsPayload(newestSettings))
			waiting = append(waiting, id)
		}
		for len(waiting) > 0 {
			var started, still []clustermap.PartitionID
			for _, id := range waiting {
				switch held, admitted := n.offer(id, c.line, c.room); {
				case held:
					still = append(still, id)
				case admitted:
					started = append(started, id)
				default:
					t.Fatalf("%s was refused with %d MiB", c.line, c.room>>20)
				}
			}
			if len(started) != c.atOnce {
				t.Fatalf("%d of %s started together with %d MiB, want %d", len(started), c.line, c.room>>20, c.atOnce)
			}
			for _, id := range started {
				apply(id, 2, payloadOf(n, c.line))
			}
			waiting = still
		}
	}
}

func TestSortThatWaitsIsWokenAndGoesFirst(t *testing.T) {
	const other, room = testPartition + 1, 1 << 20
	n := newNode(t, engine.Options{})
	settings := call.Entry{Payload: call.SettingsPayload(newestSettings)}
	n.applyTo(other, settings, n.prepareFor(other, settings.Payload), nil)
	n.offer(testPartition, fetchingSort, room)
	waiting, woken := n.prepareFor(other, payloadOf(n, fetchingSort)), false
	waiting.Backups = &call.Room{Growth: room, Spare: room}
	ask := func() (mayStart bool) { return n.engine.Forecast(other, waiting, func() { woken = true }) }
	n.onCore(func() {
		entry, next := n.nextEntry(payloadOf(n, fetchingSort)), call.New(payloadOf(n, fetchingSort))
		next.Backups = waiting.Backups
		askedAt := time.Now()
		if ask() {
			t.Error("two sorts started together")
		}
		n.check(n.applyWhole(testPartition, &entry, call.New(entry.Payload), nil))
		passed := n.engine.Forecast(testPartition, next, func() {}) || !ask()
		if passed && time.Since(askedAt) < 500*time.Millisecond { // after that it has lost its place
			t.Error("a partition's next sort passed one that had been waiting")
		}
	})
	storetest.Eventually(t, "it is woken", func() (is bool) {
		n.onCore(func() { is = woken })
		return is
	})
}

func TestSortThatCannotBeMeasuredIsChargedWhatItStored(t *testing.T) {
	const block, size = "RPUSH {t}ids 1 1 1 1 1 1 1 1 1 1;" + fetchingSort, 1 << 20
	n := newNode(t, engine.Options{})
	n.do("SET {t}item:1 " + strings.Repeat("x", size))
	limit := newestSettings.CallBytes
	if _, admitted := n.offer(testPartition, block, 5*size); admitted {
		t.Fatal("it was admitted with room for half of its result")
	}
	if _, admitted := n.offer(testPartition, block, limit+size); !admitted {
		t.Fatal("it was refused with room for its limit")
	}
	began := time.Now()
	n.apply(n.nextEntry(payloadOf(n, block)), nil)
	_, admitted := n.offer(testPartition, "COPY {t}item:1 {t}b", 5*size)
	if admitted && time.Since(began) < time.Second { // after that the backups have told their room again
		t.Error("its result did not count against a room that was told before it ran")
	}
}
