package engine_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/testing/storetest"
)

// coolDown applies so many entries that no key is hot.
func (n *node) coolDown() {
	for range 10 {
		n.apply(n.nextEntry(nil), nil)
	}
}

func (n *node) writtenBy(work func()) int64 {
	n.flush()
	before := n.engine.Store().WrittenBytes()
	work()
	n.flush()
	return n.engine.Store().WrittenBytes() - before
}

// checkCharge compares what a call has the store write with its entry and what it draws from the grant.
func (n *node) checkCharge(name string, payload []byte) (written int64) {
	const granted, slack = 1 << 40, 1500
	n.coolDown()
	n.grant(clustermap.DiskGrant{Growth: granted, Spare: granted})
	written = n.writtenBy(func() { n.apply(n.nextEntry(payload), nil) })
	var charge int64
	n.onCore(func() { charge = granted - n.engine.Store().Partition(testPartition).Settings().DiskGrant.Spare })
	if written > 2*(int64(len(payload))+charge)+slack {
		n.t.Errorf("%.80s writes %d bytes, for an entry of %d and a charge of %d", name, written, len(payload), charge)
	}
	return written
}

// Each form names two elements, of values that are one record and of values that are many.
func TestEveryCommandIsChargedForWhatItWrites(t *testing.T) {
	t.Parallel()
	few := &subject{size: 2}
	for name, forms := range costliest {
		if spec := command.Lookup([]byte(name)); spec == nil || !spec.Is(command.Write) {
			continue
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for form := range strings.SplitSeq(forms, "|") {
				for _, size := range []int{120, 600} {
					n := newNode(t, engine.Options{})
					for _, kind := range valueTypes {
						kind.fill(n, &subject{size: size})
					}
					n.checkCharge(fmt.Sprint("at ", size, ", ", form), few.payloadOf(t, name+" "+form))
				}
			}
		})
	}
}

func TestSmallChangesToLongRecordsAreCharged(t *testing.T) {
	t.Parallel()
	const keys = 20
	x := func(count int) string { return strings.Repeat("x", count) }
	text, hash := "SET {t}# "+x(30_000), "HSET {t}# a 1 b 2 long "+x(8000)+"; HEXPIRE {t}# 99 FIELDS 1 b"
	stream := "XGROUP CREATE {t}# g 0 MKSTREAM" + strings.Repeat("; XADD {t}# 1-* f "+x(200), 100) + "; XREADGROUP GROUP g c COUNT 50 STREAMS {t}# >"
	for setup, changes := range map[string][]string{
		text:                  {"EXPIRE {t}# 99", "RENAME {t}# {t}new#", "FREEZE {t}#", "APPEND {t}# x", "SETBIT {t}# 0 1"},
		text + " EX 99":       {"PERSIST {t}#"},
		"SET {t}# " + x(99e3): {"SETBIT {t}# 0 1", "SETRANGE {t}# 32767 ab"},
		hash:                  {"HEXPIRE {t}# 99 FIELDS 1 a", "HPERSIST {t}# FIELDS 1 b", "HDEL {t}# a", "HINCRBY {t}# a 1", "RENAME {t}# {t}a; RENAME {t}a {t}#"},
		stream:                {"XACK {t}# g 1-5", "XDEL {t}# 1-5", "XCLAIM {t}# g d 0 1-5 JUSTID"},
		"RPUSH {t}# " + x(30_000) + " a b c d e f":                  {"LREM {t}# 1 a", "LINSERT {t}# AFTER a z"},
		"SADD {t}# a" + x(30_000) + " b" + x(30_000):                {"SPOP {t}#"},
		"ZADD {t}# 1 a" + x(30_000) + " 2 b" + x(30_000) + " 3 end": {"ZREMRANGEBYRANK {t}# 0 0"},
	} {
		for _, change := range changes {
			n := newNode(t, engine.Options{})
			n.do(lines(setup, keys))
			if written := n.checkCharge(change, payloadOf(n, lines(change, keys))); written < keys*1000 {
				t.Errorf("%s rewrote nothing long", change)
			}
		}
	}
}

const expireEach = "for i=ARGV[1],ARGV[2],ARGV[3] do redis.call('EXPIRE',KEYS[1]..i,999) end"

func TestScriptRunsOnlyIfWhatItRewritesFits(t *testing.T) {
	const keys, size = 100, 30_000
	for level, fits := range map[clustermap.Level]bool{clustermap.Level4: true, clustermap.Level5: false} {
		n := newBlankNode(t, engine.Options{})
		n.changeSettings(func(s *clustermap.Settings) { *s = newestSettings; s.Level = level })
		n.store(size, keys)
		n.grant(clustermap.DiskGrant{Growth: keys * size, Spare: keys * size})
		payload := n.block(words("EVAL", expireEach, "1", "{t}", "0", "99", "1")).AppendPayload(nil)
		if need := n.apply(n.nextEntry(payload), nil); (need == 0) != fits || (n.do("TTL {t}0").String() != ":-1") != fits {
			t.Errorf("at level %d it needs %d bytes more, and leaves a TTL of %s", level, need, n.do("TTL {t}0"))
		}
	}
}

func TestBusyKeysAndDeletesAfterChangesNeedNoGrant(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.fillSources()
	n.store(30_000, 100)
	n.fill("ZADD", "{t}guild", 100, func(i int) []string { return words("1", playerName(i)) })
	n.grant(clustermap.DiskGrant{})
	for i := range 50 {
		if need := n.applyLine(once(fmt.Sprint("id", i), "ZINCRBY {t}guild 1 alice")); need != 0 {
			t.Fatalf("update %d of a small board needs %d bytes", i, need)
		}
	}
	for _, line := range []string{once("id", "ZINCRBY {t}a 1 alice"), lines("EXPIRE {t}# 9; DEL {t}#", 50), lines("SET {t}# 1", 100)} {
		if need := n.applyLine(line); need != 0 {
			t.Fatalf("%.40s needs %d bytes", line, need)
		}
	}
}

// Its charges add up to more than the disk has, though all are for one record.
func TestPipelineOfRewritesIsSeldomStopped(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.call("SET", "{t}bits", strings.Repeat("x", 100_000))
	replies := n.pipeline(space(256<<20), slices.Repeat([]string{"SETBIT {t}bits 0 1"}, 1000)...)
	if stops := n.engine.Stats().GrantsExceeded; replies[999] != "*[:1]" || stops > 3 {
		t.Errorf("got %s, after %d stops", replies[999], stops)
	}
}

func TestFieldsThatExpireTogetherRewriteNothingOnADiskThatIsRunningOut(t *testing.T) {
	const hashes = 600
	n, disk := newSmallNode(t, 96<<20)
	value := make([]byte, 8000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	for i := range hashes {
		n.call("HSET", fmt.Sprint("{t}", i), "brief", "1", "long", string(value))
	}
	n.do(lines("HPEXPIRE {t}# 1000 FIELDS 1 brief", hashes) + "SET {t}last 1 PX 2000")
	n.flush()
	disk.foreign.Store(disk.free() - 12<<20)
	storetest.Eventually(t, "the disk is full", n.engine.DiskIsFull)
	written := n.writtenBy(func() {
		n.now += 3000
		n.applyLine(lines("HLEN {t}#", hashes) + "DEL {t}none")
		storetest.Eventually(t, "the key behind the hashes is swept", func() (swept bool) {
			n.onCore(func() { swept = n.engine.Store().Stats().ExpiredKeys > 0 })
			return swept
		})
	})
	if written > int64(len(value)) {
		t.Errorf("%d bytes were written", written)
	}
	n.expect("HKEYS {t}0", `*["long"]`)
	disk.foreign.Store(0)
	if written = n.writtenBy(n.sweepAll); written < hashes*int64(len(value)) {
		t.Errorf("with room again, the sweep wrote only %d bytes", written)
	}
}

func TestReplicaGetsThroughUnchargedRewritesOfMoreThanItHasFree(t *testing.T) {
	t.Parallel()
	const keys, scripts = 2800, 28
	disk := &smallDisk{FS: vfs.NewMem(), size: 256 << 20}
	n := newBlankNode(t, engine.Options{Store: records.Options{FS: disk, Memory: 64 << 20, DiskReserve: 8 << 20}})
	n.changeSettings(func(s *clustermap.Settings) { *s = newestSettings; s.Level = clustermap.Level4 })
	if stored := n.store(30_000, keys); stored != keys {
		t.Fatalf("the disk took %d values", stored)
	}
	n.flush()
	disk.foreign.Store(disk.free() - 40<<20)
	for i := range scripts {
		script := words("EVAL", expireEach, "1", "{t}", fmt.Sprint(i), fmt.Sprint(keys-1), fmt.Sprint(scripts))
		n.apply(n.nextEntry(n.block(script).AppendPayload(nil)), nil)
	}
	n.flush()
	n.expect(fmt.Sprint("TTL {t}0; TTL {t}", keys-1), "*[:999 :999]")
}

// The hash's header has too late an expiry, so only settling finds that it has gone.
func TestChargeIsTheSameWhetherOrNotAnEmptiedHashHasBeenSwept(t *testing.T) {
	const granted = 1 << 40
	left := func(write string, swept bool) (spare int64) {
		n := newNode(t, engine.Options{})
		n.call("SET", "{t}busy", strings.Repeat("x", 20_000))
		n.do("SADD {t}set a; HSETEX {t}h PX 100 FIELDS 1 a " + strings.Repeat("x", 9000) + "; HSETEX {t}h EX 99999 FIELDS 1 late 1; HDEL {t}h late")
		if swept {
			n.sweepAll()
		}
		n.do("APPEND {t}busy x")
		n.grant(clustermap.DiskGrant{Growth: granted, Spare: granted})
		n.now += 200
		n.applyLine(write + "; APPEND {t}busy x")
		n.onCore(func() { spare = n.engine.Store().Partition(testPartition).Settings().DiskGrant.Spare })
		return spare
	}
	for _, write := range []string{"XADD {t}h * f 1", "XGROUP CREATE {t}h g 0 MKSTREAM", "HSET {t}h a 1", "RPUSH {t}h a", "COPY {t}set {t}h", "DEL {t}h"} {
		if swept, unswept := left(write, true), left(write, false); swept != unswept {
			t.Errorf("%s draws %d bytes where the hash has been swept, and %d elsewhere", write, granted-swept, granted-unswept)
		}
	}
}
