package engine_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/resp"
)

func init() {
	addCostliest(map[string]string{
		"hexpire":      "{t}hash 100 FIELDS SIZE NAMES",
		"hpexpire":     "{t}hugehash 100 FIELDS 1 f",
		"hexpireat":    "{t}hash 1 FIELDS SIZE NAMES",
		"hpexpireat":   "{t}hash 1 FIELDS 1 new",
		"hpersist":     "{t}hash FIELDS SIZE NAMES",
		"httl":         "{t}hash FIELDS SIZE NAMES",
		"hpttl":        "{t}hash FIELDS 1 new",
		"hexpiretime":  "{t}hash FIELDS 1 new",
		"hpexpiretime": "{t}hash FIELDS 1 new",
		"hgetex":       "{t}hash EX 100 FIELDS SIZE NAMES | {t}hugehash EX 100 FIELDS 1 f",
		"hsetex":       "{t}new EX 100 FIELDS SIZE PAIRS | {t}hash EX 100 FIELDS 1 f HUGE",
		"hexpiries":    "{t}hash",
		"writeversion": "{t}hash",
	})
	for _, word := range words("seconds", "milliseconds") {
		placeholders[groupWord{"hash", word}] = fieldLifetime
	}
}

// fieldLifetime neither ends nor ties with another while Valkey and Tallow are compared, since each runs a command at its own time.
func fieldLifetime(g *generator, _ []string) string {
	if g.chance(30) {
		return g.oneOf(words("0", "0", "-5", "oops", "9223372036854775807"))
	}
	return strconv.Itoa((1 + g.IntN(100_000)) * 10_000_000)
}

// timedField is a field of the model. An expiry of 0 is none.
type timedField struct {
	value  string
	expiry int64
}

// timedHashes is a model, and replicas that differ in their encodings and in how far they have swept.
type timedHashes struct {
	*testing.T
	commandMaker
	model    map[string]map[string]timedField
	replicas []*node
	now      int64
}

// run logs a write on all replicas, and a read on the first. It requires one reply of all replicas.
func (h *timedHashes) run(args ...string) (reply resp.Value) {
	cmd, _ := parse(args)
	for i, n := range h.replicas {
		var raw call.Reply
		n.now = h.now
		entry, answered := n.nextEntry(cmd.AppendPayload(nil)), false
		if !cmd.Writes() && i > 0 { // a plain read must hide what it cannot save
			n.apply(n.nextEntry(nil), nil)
			c := n.prepare(entry.Payload)
			n.onCore(func() { answered = n.readWhole(testPartition, c, h.now, &raw) })
		}
		if !answered {
			n.apply(entry, &raw)
		}
		got := n.finish(&raw)
		if i > 0 && got.String() != reply.String() {
			h.Fatalf("%.200q\nreplica %d: %.300s\nreplica 0: %.300s", args, i, got, reply)
		}
		reply = got
	}
	return reply
}

func (h *timedHashes) change(key, other string) {
	fields, expiry := h.model[key], h.now+int64(1+h.IntN([]int{5, 100, 3000}[h.IntN(3)]))
	names, value := h.repeat(nil, h.member), strconv.Itoa(h.IntN(1000))
	counted, pairs := words("FIELDS", strconv.Itoa(len(names))), []string{}
	each := func(change func(old timedField, present bool) (timedField, bool)) {
		for _, name := range names {
			pairs = append(pairs, name, value)
			old, present := fields[name]
			if fields[name], present = change(old, present); !present {
				delete(fields, name)
			}
		}
	}
	switch h.IntN(12) {
	case 0, 1, 2, 3:
		each(func(timedField, bool) (timedField, bool) { return timedField{value, expiry}, true })
		h.run(slices.Concat(words("hsetex", key, "pxat", fmt.Sprint(expiry)), counted, pairs)...)
	case 4:
		each(func(old timedField, _ bool) (timedField, bool) { return timedField{value, old.expiry}, true })
		h.run(slices.Concat(words("hsetex", key, "keepttl"), counted, pairs)...)
	case 5:
		each(func(timedField, bool) (timedField, bool) { return timedField{value, 0}, true })
		h.run(append(words("hset", key), pairs...)...)
	case 6, 7:
		each(func(old timedField, present bool) (timedField, bool) { return timedField{old.value, expiry}, present })
		h.run(slices.Concat(words("hpexpireat", key, fmt.Sprint(expiry)), counted, names)...)
	case 8:
		each(func(old timedField, present bool) (timedField, bool) { return timedField{old.value, 0}, present })
		h.run(slices.Concat(words("hpersist", key), counted, names)...)
	case 9:
		each(func(old timedField, _ bool) (timedField, bool) { return old, false })
		h.run(append(words("hdel", key), names...)...)
	case 10:
		if h.run("copy", key, other, "replace").Int == 1 {
			h.model[other] = maps.Clone(fields)
		}
	default:
		if h.run("rename", key, other).Kind != resp.Error {
			h.model[key], h.model[other] = map[string]timedField{}, fields
		}
	}
}

func (h *timedHashes) compare(key string) {
	fields, name := h.model[key], h.member()
	var pairs []string
	for name, field := range fields {
		pairs = append(pairs, name, field.value)
	}
	field, present := fields[name]
	for read, agrees := range map[string]bool{
		"HGETALL":      slices.Equal(sortedGroups(flatten(h.run("hgetall", key)), 2), sortedGroups(pairs, 2)),
		"HLEN":         h.run("hlen", key).Int == int64(len(fields)),
		"KEYS":         len(h.run("keys", key).Elements) == min(len(fields), 1),
		"HGET":         string(h.run("hget", key, name).Bytes) == field.value,
		"HEXISTS":      h.run("hexists", key, name).Int == 1 == present,
		"HPEXPIRETIME": max(h.run("hpexpiretime", key, "fields", "1", name).Elements[0].Int, 0) == field.expiry,
	} {
		if !agrees {
			h.Fatalf("%s disagrees with the model on %s, field %q", read, key, name)
		}
	}
	h.run("hscan", key, strconv.Itoa(h.IntN(1<<32)), "count", h.count())
	h.run("hexpiries", key)
	h.run("eval", "return redis.call('hrandfield', KEYS[1], ARGV[1], 'withvalues')", "1", key, h.count())
}

func TestExpiringFieldsFollowAModelOnEveryReplica(t *testing.T) {
	for _, population := range []int{6, 1500} {
		t.Run(fmt.Sprint(population), func(t *testing.T) {
			t.Parallel()
			cramped := newNode(t, engine.Options{Store: records.Options{Memory: 256 << 10}, Packing: values.Packing{Elements: 2, UnorderedHashes: true, StreamedElements: 100}})
			h := &timedHashes{
				T: t, commandMaker: commandMaker{Rand: rand.New(rand.NewPCG(*seedFlag, 2)), population: population, awkward: true},
				model: map[string]map[string]timedField{"{t}a": {}, "{t}b": {}}, now: startTime,
				replicas: []*node{newNode(t, engine.Options{Packing: values.Packing{UnorderedHashes: true}}), cramped,
					newNode(t, engine.Options{Packing: values.Packing{Elements: 4, UnorderedHashes: true}})},
			}
			for step := range min(*stepsFlag/4, *stepsFlag*50/population) {
				keys := words("{t}a", "{t}b", "{t}a")[h.IntN(2):]
				h.change(keys[0], keys[1])
				h.now += int64(h.IntN([]int{2, 20, 400}[h.IntN(3)]))
				for _, fields := range h.model {
					maps.DeleteFunc(fields, func(_ string, field timedField) bool { return field.expiry != 0 && field.expiry <= h.now })
				}
				h.compare(keys[h.IntN(2)])
				if step%20 != 0 {
					continue
				}
				if digest := cramped.digest(); h.replicas[0].digest() != digest || h.replicas[2].digest() != digest {
					t.Fatalf("the digests differ after step %d", step)
				}
				if h.percent(50) {
					cramped.reopen()
				} else {
					cramped.installFrom(h.replicas[2])
				}
			}
		})
	}
}

// inBothEncodings runs a test on a packed hash, and on a spread one.
func inBothEncodings(t *testing.T, test func(n *node)) {
	test(newNode(t, engine.Options{}))
	test(newNode(t, engine.Options{Packing: values.Packing{Elements: 1, UnorderedHashes: true}}))
}

func TestAFieldThatWasSeenToExpireStaysExpired(t *testing.T) {
	inBothEncodings(t, func(n *node) {
		n.expect("HSET {t}h a 1 b 2 c 3; HPEXPIRE {t}h 100 FIELDS 1 a; HINCRBY {t}h a 99", "*[:3 *[:1] :100]")
		token := n.do("WATCHTOKEN {t}h").Elements[0].Int
		watched := fmt.Sprint("HLEN {t}h; IFUNCHANGED {t}h ", token)
		n.expect(watched, "*[:3]")
		n.now += 100
		n.expect("HEXISTS {t}h a", ":0")
		n.now -= 50 // as under a new primary with a slower clock
		n.expect("HLEN {t}h", ":2")
		if reply := n.do(watched); reply.Kind != resp.Null {
			t.Errorf("a watch outlasted a field's expiry: %s", reply)
		}
	})
}

func TestAHashGoesWithItsLastField(t *testing.T) {
	inBothEncodings(t, func(n *node) {
		n.expect("HSETEX {t}h PX 100 FIELDS 2 a 1 b 2; HSETEX {t}h PX 9000 FIELDS 1 c 3; HDEL {t}h c; EXPIRE {t}h 50", "*[:1 :1 :1 :1]")
		n.now += 100
		n.expect("KEYS *", "*[]")
		n.expect("RPUSH {t}h x; TTL {t}h", "*[:1 :-1]")
	})
}

func TestExpiredFieldsLeaveTheDiskUnasked(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.expect("HSET {t}h lasting 1", ":1")
	for batch := range 5 {
		args := words("HSETEX", "{t}h", "PX", "100", "FIELDS", "1000")
		for i := range 1000 {
			args = append(args, playerName(1000*batch+i), strings.Repeat("v", 20))
		}
		n.call(args...)
	}
	n.sweepAll()
	n.reopen()
	var state records.State
	n.onCore(func() { state = *n.engine.Store().Partition(testPartition).State() })
	stored := 0
	n.engine.Store().ScanDisk(records.Span{From: state.Area.Members(0).From, To: state.Area.Members(state.LastGeneration).To}, func(_, _ []byte) bool {
		stored++
		return true
	})
	if stored != 1 || state.Bytes != int64(len("{t}hlasting1")) {
		t.Errorf("%d records and %d bytes are left", stored, state.Bytes)
	}
}

func TestALaterRoundOfABlockBringsBackNoField(t *testing.T) {
	inBothEncodings(t, func(n *node) {
		n.apply(n.nextEntry(call.GrantPayload(clustermap.DiskGrant{Growth: 1 << 30, Spare: 1 << 30})), nil)
		n.expect("HSET {p}h a 1 b 2 c 3; HPEXPIRE {p}h 50 FIELDS 1 a", "*[:3 *[:1]]")
		n.putOffSweep()
		a := n.attempt("one", "INCR board; INCR {p}other")
		a.prepare("INCR {p}other", "agreed...")
		n.now += 100
		a.step.Round++
		a.prepare("INCR {p}other; HPEXPIRE {p}h 20 FIELDS 1 b; HMGET {p}h a b", `agreed *[:1 *[:1] *[_ "2"]]`)
		a.finish(true)
		n.expect("HKEYS {p}h; HLEN {p}h", `*[*["c"] :1]`)
	})
}

func TestASmallHashIsReadOutsideTheLogOnceItsFieldHasExpiredThere(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.expect("HSETEX {t}h PX 50 FIELDS 1 a 1; HSETEX {t}h EX 50 FIELDS 1 b 1", "*[:1 :1]")
	n.putOffSweep()
	n.now += 100
	n.tickIfDue(true)
	n.now++
	entries := len(n.log)
	if n.expect("HLEN {t}h", ":1"); len(n.log) != entries {
		t.Error("the read was logged, so a backup could not have answered it")
	}
}

// putOffSweep has a sweep run 10 ms from now, so that none follows for a while.
func (n *node) putOffSweep() {
	n.expect("SET {t}brief 1 PX 1", "+OK")
	n.now += 10
	n.tickIfDue(true)
	for swept := false; !swept; time.Sleep(time.Millisecond) {
		n.onCore(func() { swept = n.engine.Store().Stats().ExpiredKeys > 0 })
	}
}

func TestTheSweepSparesAFieldThatIsWrittenMeanwhile(t *testing.T) {
	const count = 300
	n, expire := newNode(t, engine.Options{}), words("HPEXPIRE", "{t}h", "50", "FIELDS", strconv.Itoa(count))
	n.fill("HSET", "{t}h", count, func(i int) []string {
		expire = append(expire, playerName(i))
		return words(playerName(i), "old", "lasting", "0")
	})
	n.call(expire...)
	n.putOffSweep()
	n.now += 100
	n.expect("HLEN {t}h", ":1") // which settles it, so that the writes below wait for nothing
	written := 0
	n.onCore(func() {
		n.aroundPosted = func(work func()) {
			if p := n.engine.Store().Partition(testPartition); !p.Busy() && written < count {
				tx := p.Apply(p.Applied(), 0)
				tx.Key([]byte("{t}h")).Hash().Put([]byte(playerName(written)), []byte("new"))
				tx.End()
				written++
			}
			work()
		}
	})
	n.sweepAll()
	n.onCore(func() { n.aroundPosted = nil })
	for i := range written {
		n.expect("HGET {t}h "+playerName(i), `"new"`)
	}
	if fields := len(n.do("HKEYS {t}h").Elements); fields != 1+written || written == 0 {
		t.Errorf("%d fields are left after %d writes", fields, written)
	}
}

// sweepAll lets time pass until nothing has an expiry.
func (n *node) sweepAll() {
	for due, deadline := true, time.Now().Add(patience); due && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		n.now += 1000
		n.apply(n.nextEntry(nil), nil)
		n.onCore(func() { due = n.engine.Store().Partition(testPartition).NextExpiry() != 0 })
	}
}

func TestReadsAfterAMassExpiryDoNotHoldThePartitionForAWalk(t *testing.T) {
	const lasting, batches = 5, 20
	n, want := newNode(t, engine.Options{}), []string{"", "a", "b", "c", "d"}
	for _, field := range want {
		n.call("HSET", "{t}h", field, "of "+field)
	}
	for batch := range batches {
		args := words("HSETEX", "{t}h", "PX", "50", "FIELDS", "1000")
		for i := range 1000 {
			args = append(args, playerName(1000*batch+i), "v")
		}
		n.call(args...)
	}
	n.putOffSweep()
	n.now += 100
	n.expect("HLEN {t}h", fmt.Sprint(":", lasting))
	later := func(line string) resp.Value {
		cmd, _ := parse(strings.Fields(line))
		reply := n.submit(cmd.AppendPayload(nil), false)
		if reply.More == nil {
			t.Errorf("%s found its fields while it held the partition", line)
		}
		return n.finish(reply)
	}
	for _, line := range []string{"HKEYS {t}h", "HRANDFIELD {t}h 9"} {
		if got := slices.Sorted(slices.Values(flatten(later(line)))); !slices.Equal(got, want) {
			t.Errorf("%s gave %q", line, got)
		}
	}
	if got := flatten(later("HRANDFIELD {t}h 2 WITHVALUES")); len(got) != 4 || got[0] == got[2] || got[3] != "of "+got[2] {
		t.Errorf("two random fields are %q", got)
	}
	picked := map[string]bool{}
	for draws := 0; len(picked) < lasting && draws < 200 && !t.Failed(); draws++ {
		if pick := later("HRANDFIELD {t}h"); pick.Kind != resp.Null {
			picked[string(pick.Bytes)] = true
		}
	}
	if got := slices.Sorted(maps.Keys(picked)); !slices.Equal(got, want) {
		t.Errorf("single picks gave %q", got)
	}

	var scanned []string
	pages := 0
	for cursor := "0"; pages == 0 || cursor != "0"; pages++ {
		page := n.call("HSCAN", "{t}h", cursor, "NOVALUES").Elements
		cursor, scanned = string(page[0].Bytes), append(scanned, flatten(page[1])...)
	}
	if slices.Sort(scanned); !slices.Equal(scanned, want) || pages < batches/5 {
		t.Errorf("a scan gave %q in %d pages", scanned, pages)
	}
	// Every replica runs these, so they must not depend on the sweep.
	n.expect("INCR {t}n; HSCAN {t}h 0 NOVALUES MATCH a", `*[:1 *["0" *["a"]]]`)
	if cursor := n.call("EVAL", "return redis.call('HSCAN', KEYS[1], 0)[1]", "1", "{t}h"); string(cursor.Bytes) != "0" {
		t.Errorf("a script's scan stopped at %s", cursor)
	}
}
