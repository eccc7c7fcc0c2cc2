package engine_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

const (
	fetchingSort = "SORT {t}ids BY nosort GET {t}item:* STORE {t}out"
	noSpace      = "-OOM a disk of the partition has no room for the result"
	// buffered is what a byte counts that is not written by a job.
	buffered = 3
)

func space(bytes int64) call.Capacity { return call.Capacity{Growth: bytes, Spare: bytes} }

var roomy = space(2100 << 20)

func lines(format string, count int) string {
	var all strings.Builder
	for i := range count {
		all.WriteString(strings.NewReplacer("#", fmt.Sprint(i), "@", fmt.Sprint(i+1)).Replace(format) + ";")
	}
	return all.String()
}

// A pipeline logs as many lines at once as the engine admits, and starts them again as a primary does.
type pipeline struct {
	*node
	// backups is their space at the start. They tell what is left only when a write waits for that.
	backups call.Capacity
	replies []string
	// needs has what each line has needed, at each of its stops.
	needs map[int][]int64
}

func (n *node) pipeline(backups call.Capacity, all ...string) (replies []string) {
	n.onCore(n.engine.ForgetDraws)
	q, told := &pipeline{n, backups, make([]string, len(all)), map[int][]int64{}}, n.storedBytes()
	for first := 0; first < len(all); {
		entries, lineOf, end := q.logFrom(all, first)
		if end == first {
			n.onCore(n.engine.ForgetDraws)
			grown := n.storedBytes() - told
			q.backups.Growth, q.backups.Spare, told = q.backups.Growth-grown, q.backups.Spare-grown, told+grown
		}
		first = min(end, q.applyAll(entries, lineOf))
	}
	return q.replies
}

func (n *node) storedBytes() (bytes int64) {
	n.onCore(func() { bytes = n.engine.Store().Partition(testPartition).State().Bytes })
	return bytes
}

func (q *pipeline) logFrom(all []string, first int) (entries [][]byte, lineOf map[int]int, end int) {
	lineOf = map[int]int{}
	for end = first; end < len(all); end++ {
		c, reply, waits, admitted := q.prepare(payloadOf(q.node, all[end])), &call.Reply{}, false, false
		c.Backups, c.Unapplied = &q.backups, clustermap.Seq(len(entries))
		if c.Stops = len(q.needs[end]); c.Stops > 0 {
			c.DiskNeed = slices.Max(q.needs[end])
		}
		q.onCore(func() {
			waits = q.engine.AwaitsDiskSpace(testPartition, c)
			admitted = !waits && q.engine.Admit(testPartition, c, q.now, reply)
		})
		if waits {
			break
		}
		if !admitted {
			q.replies[end] = q.finish(reply).String()
			continue
		}
		if c.Grant != nil {
			entries = append(entries, c.Grant)
		}
		lineOf[len(entries)], entries = end, append(entries, c.Payload)
	}
	return entries, lineOf, end
}

// applyAll returns the line that has exceeded the grant, or one beyond the last.
func (q *pipeline) applyAll(entries [][]byte, lineOf map[int]int) (stopped int) {
	stopped = len(q.replies)
	for i, payload := range entries {
		line, isLine := lineOf[i]
		if !isLine || line > stopped {
			q.apply(q.nextEntry(payload), nil)
			continue
		}
		reply := &call.Reply{}
		if need := q.apply(q.nextEntry(payload), reply); need > 0 {
			stopped, q.needs[line] = line, append(q.needs[line], need)
		} else {
			q.replies[line] = q.finish(reply).String()
		}
	}
	return stopped
}

// runs reports whether a line runs when the backups have some space. If not, it must have changed no key.
func (n *node) runs(line string, backups call.Capacity) bool {
	n.t.Helper()
	keys, bytes := n.do("DBSIZE").String(), n.storedBytes()
	reply := n.pipeline(backups, line)[0]
	if !strings.HasPrefix(reply, "-") {
		return true
	}
	if !strings.HasPrefix(reply, noSpace) || n.do("DBSIZE").String() != keys || n.storedBytes() != bytes {
		n.t.Fatalf("%.60s got %.100s, and left %d bytes of %d", line, reply, n.storedBytes(), bytes)
	}
	return false
}

func (n *node) grant(grant clustermap.DiskGrant) { n.apply(n.nextEntry(call.GrantPayload(grant)), nil) }

// applyLine logs a line with no question asked, and returns what it needs if it exceeds the grant.
func (n *node) applyLine(line string) (diskNeed int64) {
	return n.apply(n.nextEntry(payloadOf(n, line)), nil)
}

func TestWriteRunsOnlyIfWhatItStoresFits(t *testing.T) {
	const size = 1_000_000
	tiny, tenth := strings.Repeat("COPY {t}tiny {t}a REPLACE;", 290), strings.Repeat("x", size/10)
	for name, line := range map[string]string{
		"strings that SORT fetches":   fetchingSort,
		"fields that SORT fetches":    "SORT {t}ids GET {t}hash:*->f STORE {t}out",
		"two patterns and a limit":    "SORT {t}ids LIMIT 0 5 GET {t}item:* GET {t}hash:*->f STORE {t}out",
		"members that SORT repeats":   "SORT {t}set ALPHA" + strings.Repeat(" GET #", 10) + " STORE {t}out",
		"a copy of what SORT stores":  "SORT {t}ids LIMIT 0 5 GET {t}item:* STORE {t}out; COPY {t}out {t}b",
		"the same, behind a change":   "INCR {t}n; SORT {t}ids LIMIT 0 1 GET {t}item:* STORE {t}out;" + lines("COPY {t}out {t}k#", 9),
		"a large copy last":           tiny + "COPY {t}large {t}b",
		"a large copy first":          "COPY {t}large {t}b;" + tiny + tiny,
		"a copy behind many keys":     lines("DEL {t}k#", 300) + "COPY {t}large {t}b",
		"a copy of a key filled late": strings.Repeat("DEL {t}n;", 500) + "SET {t}new " + tenth + ";" + lines("COPY {t}new {t}c#", 10),
		"a copy of a key of MSET":     "MSET {t}k 1 {t}new " + tenth + ";" + lines("COPY {t}new {t}c#", 10),
		"a copy of a renamed key":     "RENAME {t}large {t}new; COPY {t}new {t}c",
		"a chain of copies":           "RENAME {t}set {t}c0;" + lines("COPY {t}c# {t}c@", 10),
		"a moved element":             "LMOVE {t}list {t}a LEFT LEFT;" + lines("COPY {t}a {t}k#", 9),
		"a moved member":              "SMOVE {t}set {t}a " + tenth + ";" + lines("COPY {t}a {t}k#", 10),
		"an inserted element":         "LINSERT {t}ids AFTER 1 " + tenth + ";" + lines("COPY {t}ids {t}k#", 10),
		"unions put aside":            lines("SUNIONSTORE {t}a {t}a {t}set; RENAME {t}a {t}k#", 10),
		"a union's last source":       "SUNIONSTORE {t}b" + strings.ReplaceAll(lines(" {t}k#", 300), ";", "") + " {t}members",
		"a range":                     "ZRANGESTORE {t}b {t}z 1 -1",
		"padding":                     fmt.Sprint("SETRANGE {t}b ", size, " x"),
		"a stored reply":              once("id", "GETEX {t}large EX 100"),
	} {
		for _, cold := range []bool{false, true} {
			n := newNode(t, engine.Options{})
			n.do("SET {t}tiny 1; SET {t}large " + strings.Repeat("x", size) + "; RPUSH {t}ids" + strings.Repeat(" 1", 10) + "; RPUSH {t}list " + tenth)
			n.do("SET {t}item:1 " + tenth + "; HSET {t}hash:1 f " + tenth + "; SADD {t}set " + tenth + ";" + lines("SADD {t}members #"+tenth, 10))
			n.do("ZADD {t}z 0 short;" + lines("ZADD {t}z 1 #"+tenth, 10))
			if cold {
				n.reopen()
			}
			if inLess, inMore := n.runs(line, space(buffered*size*0.9)), n.runs(line, space(buffered*size*1.1)); inLess || !inMore {
				t.Errorf("%s, cold %t: runs with too little space: %t, and with enough: %t", name, cold, inLess, inMore)
			}
		}
	}
}

func TestStreamedResultNeedsSpaceForItsTrueSize(t *testing.T) {
	const short, long, size = 12_000, 2000, 2_000_000
	for _, line := range []string{
		"COPY {t}z {t}c", "ZUNIONSTORE {t}c 1 {t}z", "ZRANGESTORE {t}c {t}z -2000 -1", "ZRANGESTORE {t}c {t}z 2 2 BYSCORE",
		"RENAME {t}z {t}y; ZRANGESTORE {t}c {t}y -2000 -1", "ZREMRANGEBYRANK {t}z 0 9999", "ZREMRANGEBYSCORE {t}z 1 1",
		"ZPOPMIN {t}z 10000", "ZMPOP 1 {t}z MIN COUNT 10000",
	} {
		for _, cold := range []bool{false, true} {
			n := newNode(t, engine.Options{Packing: streamingPacking})
			n.fill("ZADD", "{t}z", short, func(i int) []string { return words("1", fmt.Sprint(i)) })
			n.fill("ZADD", "{t}z", long, func(i int) []string { return words("2", fmt.Sprintf("%01000d", i)) })
			if cold {
				n.reopen()
			}
			if inLess, inMore := n.runs(line, space(size*0.9)), n.runs(line, space(size*1.3)); inLess || !inMore {
				t.Errorf("%s, cold %t: runs with too little space: %t, and with enough: %t", line, cold, inLess, inMore)
			}
		}
	}
}

func TestPipelineStoresWhatFitsAndNoMore(t *testing.T) {
	const size, fitting = 100_000, 20
	long := strings.Repeat("x", size)
	for _, line := range []string{
		"COPY {t}h {t}c#", "COPY {t}s {t}c#", "SUNIONSTORE {t}c# {t}set {t}none", "ZRANGESTORE {t}c# {t}z 0 -1", "SORT {t}set ALPHA STORE {t}c#",
		"COPY {t}a# {t}a@", "RENAME {t}a# {t}a@; COPY {t}a@ {t}c#", "SORT {t}set BY nosort GET {t}none* GET {t}h*->f STORE {t}c#",
	} {
		n := newNode(t, engine.Options{})
		n.do("HSET {t}h f " + long + "; SET {t}s " + long + "; SADD {t}set " + long + "; ZADD {t}z 1 " + long + "; SET {t}a0 " + long)
		if strings.Contains(line, "->") {
			n.do("DEL {t}set; SADD {t}set 1; RENAME {t}h {t}h1")
		}
		all, before := make([]string, 3*fitting), n.storedBytes()
		for i := range all {
			all[i] = strings.NewReplacer("#", fmt.Sprint(i), "@", fmt.Sprint(i+1)).Replace(line)
		}
		replies := n.pipeline(space(size*fitting), all...)
		if stored := (n.storedBytes() - before) / size; stored > fitting || stored < fitting-buffered-1 || !strings.HasPrefix(replies[stored], noSpace) {
			t.Errorf("%.40s stored %d results, where %d fit, and then got %.60s", line, stored, fitting, replies[stored])
		}
	}
}

func TestCopiesOfASortThatFollowsAChangeCannotFillTheDisk(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.do("SET {t}item:1 " + strings.Repeat("x", 1<<20) + "; RPUSH {t}ids" + strings.Repeat(" 1", 5))
	block := "INCR {t}n;" + fetchingSort + ";"
	if n.runs(block+lines("COPY {t}out {t}k#", 100), space(50<<20)) || !n.runs(block+lines("COPY {t}out {t}k#", 3), space(50<<20)) {
		t.Error("100 copies of 5 MiB should be refused by 50 MiB, and 3 should run")
	}
}

func TestSmallResultsAreNotRefusedByARoomyDisk(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.fill("SADD", "{t}a", 30, func(i int) []string { return []string{playerName(i)} })
	n.fill("ZADD", "{t}board", 30_000, func(i int) []string { return words(fmt.Sprint(i), playerName(i)) })
	n.fill("RPUSH", "{t}queue", 10_000, func(int) []string { return words(strings.Repeat("x", 1000)) })
	n.do("COPY {t}a {t}b;" + lines("SADD {t}s# "+strings.Repeat("x", 10_000), 1000) + lines("ZADD {t}day# 1 "+strings.Repeat("x", 10_000), 1000))
	const unions = "SUNIONSTORE {t}a {t}a {t}b; SUNIONSTORE {t}b {t}a {t}b;"
	for line, times := range map[string]int{
		unions: 100, strings.Repeat(unions, 50): 1, "ZRANGESTORE {t}top {t}board 0 9": 5000,
		lines("SUNIONSTORE {t}r@ {t}r# {t}s#", 1000):                       1,
		lines("ZUNIONSTORE {t}total 2 {t}total {t}day#", 1000):             1,
		lines("LMOVE {t}queue {t}w# LEFT RIGHT; COPY {t}w# {t}copy#", 500): 1,
	} {
		for i, reply := range n.pipeline(roomy, slices.Repeat([]string{line}, times)...) {
			if strings.HasPrefix(reply, "-") {
				t.Fatalf("%.40s got %s after %d times", line, reply, i)
			}
		}
	}
}

func TestLargeCopyRunsOnceOnARoomyDisk(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.storeLargeHash("{t}live")
	replies := n.pipeline(space(1<<30), "COPY {t}live {t}a", "HLEN {t}a; INCR {t}n")
	if got := fmt.Sprint(replies); got != "[*[:1] *[:60000 :1]]" || n.engine.Stats().GrantsExceeded != 0 {
		t.Errorf("got %s, after %d stops", got, n.engine.Stats().GrantsExceeded)
	}
}

func TestBlockOfManyLargeCopiesIsStoppedOnlyAFewTimes(t *testing.T) {
	n := newNode(t, engine.Options{Packing: streamingPacking})
	n.fillSources()
	block := "RENAME {t}hash {t}c0;" + lines("COPY {t}c# {t}c@", 100)
	if !n.runs(block, space(100<<20)) || n.engine.Stats().GrantsExceeded > 4 {
		t.Errorf("it was refused, or stopped %d times", n.engine.Stats().GrantsExceeded)
	}
}

func TestWritesThatCarryTheirDataOrDeleteNeedNoGrant(t *testing.T) {
	n, long := newNode(t, engine.Options{}), strings.Repeat("x", 100_000)
	n.fillSources()
	n.grant(clustermap.DiskGrant{})
	for _, line := range []string{
		once("a", "ZINCRBY {t}a 25 alice"), once("b", "INCRBY {t}n 1000000000000"), "SET {t}s " + long, "APPEND {t}s x", "MSET {t}" + long[:5000] + " 1",
		"HSET {t}h f " + long, "SADD {t}new a b c d e f g h", "RPUSH {t}l a b c d e f g h", "LSET {t}l 0 x", "RENAME {t}s {t}r",
		"ZREMRANGEBYRANK {t}a 0 99", "SPOP {t}set 100", "LTRIM {t}list 0 9", "EXPIRE {t}hash 9", once("c", "DEL {t}a {t}r"),
	} {
		if need := n.applyLine(line); need != 0 {
			t.Fatalf("%.40s needs a grant of %d bytes", line, need)
		}
	}
}

// Each replica takes a different way to the end of the log.
func TestStopHoldsOnEveryReplicaUntilAGrantAnswersIt(t *testing.T) {
	const size = 100_000
	n := newNode(t, engine.Options{})
	n.call("SET", "{t}s", strings.Repeat("x", size))
	n.grant(clustermap.DiskGrant{Growth: buffered * size * 1.5, Spare: 1 << 30})
	first, second := n.applyLine("COPY {t}s {t}a"), n.applyLine(once("id", "INCR {t}n; COPY {t}s {t}b"))
	stop := clustermap.Seq(len(n.log))
	if first != 0 || second < buffered*size*0.9 {
		t.Fatalf("the copies need %d and %d bytes more", first, second)
	}
	n.applyLine("RPUSH {t}log skipped")
	n.grant(clustermap.DiskGrant{Growth: 1 << 30})  // logged before the stop was known
	n.changeSettings(func(*clustermap.Settings) {}) // as at a failover
	n.applyLine("RPUSH {t}log skipped")
	n.expect("EXISTS {t}a {t}b {t}n {t}log", ":1")
	n.grant(clustermap.DiskGrant{Growth: second, StoppedAt: stop})
	n.applyLine(once("id", "INCR {t}n; COPY {t}s {t}b"))
	n.applyLine("RPUSH {t}log ran")
	n.applyLine("COPY {t}s {t}c")
	n.expect("EXISTS {t}b {t}c; GET {t}n; LRANGE {t}log 0 -1", `*[:1 "1" *["ran"]]`)

	restarted, copied := newNode(t, engine.Options{}), newNode(t, engine.Options{})
	for _, entry := range n.log {
		restarted.apply(entry, nil)
		restarted.reopen()
		copied.apply(entry, nil)
		if restarted.digest() != copied.digest() {
			t.Fatalf("replicas differ at %v", entry.Position)
		}
		copied = newNode(t, engine.Options{})
		copied.installFrom(restarted)
	}
	if copied.digest() != n.digest() {
		t.Error("the replicas differ from their primary")
	}
	copied.log = n.log
	copied.expect("COPY {t}s {t}c", ":1") // a new primary answers the stop that it finds
}

func TestPartitionsTogetherAreGrantedNoMoreThanTheDisksHave(t *testing.T) {
	const partitions, free, need = 256, 1 << 30, 100 << 20
	n, backups := newNode(t, engine.Options{}), space(free)
	for id := range clustermap.PartitionID(partitions) {
		n.applyTo(id, call.Entry{Payload: call.SettingsPayload(newestSettings)}, call.New(call.SettingsPayload(newestSettings)), nil)
	}
	granted := func(id clustermap.PartitionID, need int64) (bytes int64) {
		c := n.prepareFor(id, payloadOf(n, "COPY {t}a {t}b"))
		c.Backups, c.DiskNeed = &backups, need
		n.onCore(func() {
			if !n.engine.AwaitsDiskSpace(id, c) && n.engine.Admit(id, c, n.now, &call.Reply{}) {
				grant, _ := call.New(c.Grant).DiskGrant()
				bytes = grant.Growth
			}
		})
		return bytes
	}
	var standing, raised int64
	for id := range clustermap.PartitionID(partitions) {
		standing += granted(id, 0)
	}
	for id := range clustermap.PartitionID(partitions) {
		raised += granted(id, need)
	}
	if standing != free/2 || raised > free || raised < free-need {
		t.Errorf("of %d bytes, %d are in standing grants and %d in raised ones", free, standing, raised)
	}
}

func TestRaiseKeepsToWhatTheReplicasHavePromised(t *testing.T) {
	const need = 1 << 20
	for promised, want := range map[int64]int64{0: 8 * need, 2 * need: 2 * need, call.DiskDenied: 0} {
		n, backups := newNode(t, engine.Options{}), space(100*need)
		c := n.prepare(payloadOf(n, "COPY {t}a {t}b"))
		c.Backups, c.DiskNeed, c.Stops, c.DiskPromised = &backups, need, 2, promised
		n.onCore(func() {
			var grant clustermap.DiskGrant
			if claim := n.engine.DiskClaimOf(c); claim != (call.DiskClaim{Bytes: 8 * need}) {
				t.Errorf("it claims %+v", claim)
			}
			if n.engine.Admit(testPartition, c, n.now, &call.Reply{}) {
				grant, _ = call.New(c.Grant).DiskGrant()
			}
			if grant.Growth != want {
				t.Errorf("with %d promised, %d were granted", promised, grant.Growth)
			}
		})
	}
}

func TestRewriteOfALongListNeedsSpaceForAllOfIt(t *testing.T) {
	n := newNode(t, engine.Options{Packing: streamingPacking})
	n.fillSources()
	if line := "LINSERT {t}list AFTER " + playerName(boardMembers/2) + " x"; n.runs(line, space(boardMembers*20)) || !n.runs(line, space(boardMembers*40)) {
		t.Error("it is not taken for its size")
	}
}

// The disk keeps every rewrite of a list until the call ends.
func TestRewritesOfListsInOneCallNeedSpaceTogether(t *testing.T) {
	const elements, size, marks = 4000, 2_000_000, 100
	for line, rewrites := range map[string]float64{
		lines("LREM {t}l 0 mark#", 10):                                            10,
		"RENAME {t}l {t}m; LREM {t}m 0 mark0":                                     1,
		"RENAME {t}l {t}m0;" + lines("LREM {t}m# 0 mark#; RENAME {t}m# {t}m@", 5): 5,
		strings.Repeat("LINSERT {t}l AFTER mark99 x;", 320):                       10,
		strings.Repeat(lines("LREM {t}l 2 mark#", marks), 2):                      12.5,
		strings.Repeat("LINSERT {t}l AFTER mark0 x; LREM {t}l 1 x;", 320):         1, // next to an end, so only its admission counts
	} {
		n := newNode(t, engine.Options{Packing: streamingPacking})
		n.fill("RPUSH", "{t}l", elements/2, func(i int) []string { return words(fmt.Sprint("mark", i%marks), strings.Repeat("x", 2*size/elements)) })
		if inLess, inMore := n.runs(line, space(int64(size*rewrites*0.9))), n.runs(line, space(int64(size*rewrites*1.1))); inLess || !inMore {
			t.Errorf("%.50s runs with too little space: %t, and with enough: %t", line, inLess, inMore)
		}
	}
}

func TestPopThatExceedsTheGrantPaysTheQuotaOfAFullDiskOnce(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.fill("ZADD", "{t}z", 5000, func(i int) []string { return words(fmt.Sprint(i), fmt.Sprintf("%01000d", i)) })
	reply := n.pipeline(call.Capacity{Growth: -64 << 20, Spare: 14 << 20}, once("id", "ZPOPMIN {t}z 2000"))[0]
	if stops := n.engine.Stats().GrantsExceeded; strings.HasPrefix(reply, "-") || stops != 1 {
		t.Errorf("got %.100s, after %d stops", reply, stops)
	}
}
