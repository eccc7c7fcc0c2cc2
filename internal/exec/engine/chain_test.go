package engine_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/testing/knownbug"
)

// roomy is just over what counts as tight.
var roomy = call.Room{Growth: 2100 << 20, Spare: 2100 << 20}

// A pipeline admits lines as a primary does, and applies them only when one has to wait for that.
type pipeline struct {
	*node
	unapplied []string
	bytes     int64
	waits     int
}

func (q *pipeline) offer(line string, backups call.Room) (admitted bool) {
	c, waits := q.prepare(payloadOf(q.node, line)), false
	c.Backups, c.Unapplied = &backups, clustermap.Seq(len(q.unapplied))
	q.onCore(func() { waits = c.Unapplied > 0 && q.engine.MayOutrunDisk(testPartition, c, q.bytes) })
	if waits {
		q.waits++
		q.drain()
		return q.offer(line, backups)
	}
	q.onCore(func() {
		admitted = q.forecastWhole(testPartition, c) && q.engine.Admit(testPartition, c, q.now, &call.Reply{})
	})
	if admitted {
		q.unapplied, q.bytes = append(q.unapplied, line), q.bytes+int64(len(c.Payload))
	}
	return admitted
}

func (q *pipeline) drain() {
	for _, line := range q.unapplied {
		q.apply(q.nextEntry(payloadOf(q.node, line)), nil)
	}
	q.unapplied, q.bytes = nil, 0
}

func lines(format string, count int) (all string) {
	for i := range count {
		all += strings.NewReplacer("#", fmt.Sprint(i), "@", fmt.Sprint(i+1)).Replace(format) + ";"
	}
	return all
}

func TestResultWaitsForTheUnappliedOneThatItIsMadeFrom(t *testing.T) {
	for both, waits := range map[[2]string]bool{
		{"COPY {t}set {t}a", "COPY {t}a {t}b"}:                             true,
		{"COPY {t}set {t}a; COPY {t}tiny {t}a", "COPY {t}a {t}b"}:          true,
		{"RENAME {t}set {t}a", "SUNIONSTORE {t}b {t}none {t}a"}:            true,
		{"SUNIONSTORE {t}a {t}set", "SORT {t}a STORE {t}b"}:                true,
		{"SORT {t}l ALPHA STORE {t}a", "RENAME {t}a {t}b; COPY {t}b {t}c"}: true,
		{"ZRANGESTORE {t}a {t}z 0 -1", "ZRANGESTORE {t}b {t}a 0 -1"}:       true,
		{"LMOVE {t}l {t}a LEFT LEFT", "COPY {t}a {t}b"}:                    true,
		{"COPY {t}z {t}b; RPOPLPUSH {t}l {t}a", "COPY {t}a {t}c"}:          true,
		{"COPY {t}set {t}a", lines("DEL {t}k#", 300) + "COPY {t}a {t}b"}:   true,

		{"COPY {t}tiny {t}a", "COPY {t}a {t}b"}:                                 false,
		{"COPY {t}set {t}a", "COPY {t}set {t}a REPLACE"}:                        false,
		{"SUNIONSTORE {t}a {t}set", "RENAME {t}a {t}b"}:                         false,
		{"LINSERT {t}l AFTER 1 2", "LINSERT {t}l AFTER 1 2"}:                    false,
		{"LMOVE {t}l {t}a LEFT LEFT", "LPUSH {t}l 1; LREM {t}a 1 1"}:            false,
		{"ZADD {t}z 2 b; ZREMRANGEBYRANK {t}z 0 -9", "ZUNIONSTORE {t}a 1 {t}z"}: false,
	} {
		q := &pipeline{node: newNode(t, engine.Options{})}
		q.do(strings.ReplaceAll("SADD {t}set #; RPUSH {t}l #; ZADD {t}z 1 #; SADD {t}tiny 1", "#", strings.Repeat("1", 100_000)))
		if !q.offer(both[0], roomy) || !q.offer(both[1], roomy) || (q.waits > 0) != waits {
			t.Errorf("%.60q: %d are unapplied, after %d waits", both, len(q.unapplied), q.waits)
		}
	}
}

func TestChainDoesNotForgetWhatItsFirstForecastMissed(t *testing.T) {
	const size, room = 3 << 20, 2100 << 20
	q := &pipeline{node: newNode(t, engine.Options{})}
	q.offer("SET {t}c0 "+strings.Repeat("x", size), roomy)
	q.offer("COPY {t}c0 {t}c1", roomy)
	q.do(q.unapplied[0])
	q.unapplied, q.bytes = q.unapplied[1:], 0
	for i := 1; q.waits == 0; i++ {
		if i*size > room/2 || !q.offer(fmt.Sprintf("COPY {t}c%d {t}c%d", i, i+1), roomy) {
			t.Fatalf("%d copies are under way", i)
		}
	}
}

func TestBlockNeedsRoomForCopiesOfWhatItMakes(t *testing.T) {
	long, copies := strings.Repeat("x", 3<<20), lines("COPY {t}a {t}k#", 800)
	n := newNode(t, engine.Options{})
	members := lines("SADD {t}c0 #"+long[:len(long)/16], 16)
	n.do(members + "RPUSH {t}l " + long + "; SET {t}tiny 1")
	for name, line := range map[string]string{
		"a chain":             lines("COPY {t}c# {t}c@", 800),
		"one copy":            "COPY {t}c0 {t}a;" + copies,
		"a copy that failed":  "COPY {t}c0 {t}a; COPY {t}tiny {t}a;" + copies,
		"a moved element":     "LMOVE {t}l {t}a LEFT LEFT;" + copies,
		"a moved member":      lines("SMOVE {t}c0 {t}a #"+long[:len(long)/16], 16) + copies,
		"an inserted element": "RPUSH {t}a 1; LINSERT {t}a AFTER 1 " + long + ";" + copies,
		"a long last element": "RPUSH {t}a" + strings.Repeat(" 1", 5000) + " " + long + ";" + copies,
		"many short elements": strings.Repeat("RPUSH {t}a "+long[:200]+";", 15_000) + copies,
		"unions put aside":    lines("SUNIONSTORE {t}a {t}a {t}c0; RENAME {t}a {t}k#", 800),
	} {
		if n.admits(line, roomy) {
			t.Errorf("%s: 2,400 MiB were admitted with room for 2,100", name)
		}
	}
}

func TestBlockThatSumsManySmallSetsIsNotRefusedByARoomyDisk(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.do(lines("ZADD {t}day# 1 "+strings.Repeat("x", 10_000), 1000))
	if !n.admits(lines("ZUNIONSTORE {t}total 2 {t}total {t}day#", 1000), roomy) {
		t.Error("it was refused")
	}
}

func TestAllPartitionsTogetherLeaveRoomForCopiesOfUnappliedWrites(t *testing.T) {
	const partitions, written = 256, 3 << 20
	n := newNode(t, engine.Options{})
	c := n.prepare(payloadOf(n, "COPY {t}unapplied {t}c"))
	c.Backups, c.Unapplied = &roomy, clustermap.Seq(roomy.Growth/partitions/written+1)
	n.onCore(func() {
		for id := range clustermap.PartitionID(partitions) {
			n.engine.Store().Partition(id)
		}
		if !n.engine.MayOutrunDisk(testPartition, c, written) {
			t.Errorf("each partition may have %d such copies under way", c.Unapplied)
		}
	})
}

func TestOpenBugCopiesOfASortThatCannotBeMeasuredAreNotForecast(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.do("SET {t}item:1 " + strings.Repeat("x", 1<<20) + "; RPUSH {t}ids" + strings.Repeat(" 1", 30))
	var symptom error
	if n.admits("INCR {t}n;"+fetchingSort+";"+lines("COPY {t}out {t}k#", 100), roomy) {
		symptom = errors.New("3,000 MiB were admitted with room for 2,100")
	}
	knownbug.Expect(t, "D81", symptom)
}

func TestCopiesOfAMovedElementAreNotRefusedByARoomyDisk(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.fill("RPUSH", "{t}queue", 10_000, func(int) []string { return words(strings.Repeat("x", 1000)) })
	var block string
	for i := range 500 {
		block += fmt.Sprintf("LMOVE {t}queue {t}w%d LEFT RIGHT; COPY {t}w%[1]d {t}b%[1]d;", i)
	}
	if _, admitted := n.offer(testPartition, block+"PING", roomy.Growth); !admitted {
		t.Error("a block that stores 1 MB was refused")
	}
}

func TestOpenBugLongChainOfSmallUnionsIsRefusedByARoomyDisk(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.do(lines("SADD {t}s# "+strings.Repeat("x", 10_000), 1000))
	var symptom error
	if !n.admits(lines("SUNIONSTORE {t}r@ {t}r# {t}s#", 1000), roomy) {
		symptom = errors.New("a block that stores 10 MB was refused with room for 2,100")
	}
	knownbug.Expect(t, "D91", symptom)
}
