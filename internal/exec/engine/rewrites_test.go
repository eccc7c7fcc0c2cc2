package engine_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/call"
)

// rewrittenBytes is about what each line in rewritingLines writes.
const rewrittenBytes = 4000

var rewritingLines = []string{
	"EXPIRE {t}s 100", "PERSIST {t}s", "GETEX {t}s EX 5", "FREEZE {t}s", "RENAME {t}s {t}new", "HDEL {t}h old", "DEL {t}none; HDEL {t}h old",
	"LPOP {t}l; LTRIM {t}m 1 -1", "ZPOPMIN {t}z 10", "ZMPOP 2 {t}none {t}z MAX COUNT 10", "ZREMRANGEBYRANK {t}z 0 9", "ZREMRANGEBYSCORE {t}z 0 9",
	"SPOP {t}set 10", "ZREM {t}z" + strings.Repeat(" "+strings.Repeat("m", 400), 10), "LREM {t}long 1 x",
}

func nodeWithLongRecords(t *testing.T) *node {
	n, long := newNode(t, engine.Options{}), strings.Repeat("x", rewrittenBytes)
	n.do("SET {t}s " + long + " EX 1000; HSET {t}h f " + long + " old 1; RPUSH {t}l a " + long[:2000] + "; RPUSH {t}m a " + long[:2000])
	member := func(i int) string { return fmt.Sprintf("%0400d", i) }
	n.fill("ZADD", "{t}z", 200, func(i int) []string { return []string{fmt.Sprint(i), member(i)} })
	n.fill("SADD", "{t}set", 200, func(i int) []string { return words(member(i)) })
	n.fill("RPUSH", "{t}long", 100, func(i int) []string { return words(member(i)) })
	return n
}

func (n *node) countAdmitted(line string, room call.Capacity, tries int) (admitted int) {
	for range tries {
		if n.admits(line, room) {
			admitted++
		}
	}
	return admitted
}

func TestFullDiskRationsRewritesByWhatTheyWrite(t *testing.T) {
	const spare, tries = 4 << 20, 400
	full, fitting := call.Capacity{Growth: -1, Spare: spare}, spare/8/rewrittenBytes
	for _, line := range rewritingLines {
		n := nodeWithLongRecords(t)
		if admitted := n.countAdmitted(line, full, tries); admitted < fitting/2 || admitted > fitting+5 {
			t.Errorf("%.40s was admitted %d times, and about %d fit", line, admitted, fitting)
		}
		if admitted := n.countAdmitted(line, call.Capacity{Growth: 1 << 20, Spare: spare}, tries); admitted != tries {
			t.Errorf("%.40s was admitted %d times of %d with room to grow", line, admitted, tries)
		}
		for _, free := range []string{"DEL {t}s {t}z", "UNLINK {t}h", "GETDEL {t}s", "EXPIRE {t}none 1", once("id", "DEL {t}s")} {
			if !n.admits(free, full) {
				t.Errorf("%s was refused after %.40s", free, line)
			}
		}
	}
}

func TestRewritesAreAdmittedAgainWhileTheRoomLasts(t *testing.T) {
	const line = "EXPIRE {t}s 100"
	n, full := nodeWithLongRecords(t), call.Capacity{Growth: -1, Spare: 18 << 20}
	for tries := 0; n.admits(line, full); tries++ {
		if tries > 18<<20/rewrittenBytes {
			t.Fatal("more was admitted than the disk has left")
		}
	}
	for deadline := time.Now().Add(time.Minute); !n.admits(line, full); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the quota was not renewed")
		}
	}
}

func TestOneRewriteMustFitInAFullDisk(t *testing.T) {
	n, full := newNode(t, engine.Options{}), call.Capacity{Growth: -1, Spare: 2 << 20}
	n.fill("ZADD", "{t}z", 5000, func(i int) []string { return []string{fmt.Sprint(i), fmt.Sprintf("%0400d", i)} })
	if n.admits("ZREMRANGEBYSCORE {t}z 0 2000", full) || !n.admits("ZREMRANGEBYSCORE {t}z 0 200", full) {
		t.Error("the removal of 800 KB should be refused, and that of 80 KB admitted")
	}
}

// Such a write is admitted when the Finish of its key's lock is in the log before it.
func TestFullDiskAdmitsTheRemovalOfARangeFromALockedKey(t *testing.T) {
	n := newSteppingNode(t)
	n.fill("ZADD", "{t}z", 500, func(i int) []string { return []string{fmt.Sprint(i), fmt.Sprintf("%0100d", i)} })
	n.attempt("match", "INCR board; ZCARD {t}z").prepare("ZCARD {t}z", "agreed *[:500]")
	if !n.admits("ZREMRANGEBYSCORE {t}z 0 9", call.Capacity{Growth: -1, Spare: 2 << 20}) {
		t.Error("it was refused")
	}
}

func TestSmallRewritesDoNotShutOutATrimThatFreesMuch(t *testing.T) {
	n, room := newNode(t, engine.Options{}), call.Capacity{Growth: -64 << 20, Spare: 14 << 20}
	n.do("SET {t}session " + strings.Repeat("x", 3000) + " EX 100")
	n.fill("RPUSH", "{t}log", 3000, func(int) []string { return words(strings.Repeat("x", 1000)) })
	n.do("RPUSH {t}uneven " + strings.Repeat("x", 2<<20))
	n.fill("RPUSH", "{t}uneven", 3000, func(int) []string { return words("1") })
	n.countAdmitted("EXPIRE {t}session 100", room, 5000)
	if !n.admits("LTRIM {t}uneven 1 -1", room) {
		t.Error("a trim that frees one element of 2 MiB was refused")
	}
	if n.countAdmitted("LTRIM {t}log 1 -1", room, 1000) == 1000 {
		t.Error("trims that free next to nothing have no quota")
	}
	for _, line := range []string{"LTRIM {t}log -10 -1", "LTRIM {t}log -10 -1; LLEN {t}log"} {
		if !n.admits(line, room) {
			t.Errorf("%s frees 3 MB, and was refused", line)
		}
	}
}

func TestExpiryThatFreesAFullDiskWaitsForTheQuota(t *testing.T) {
	n, full := nodeWithLongRecords(t), call.Capacity{Growth: -64 << 20, Spare: 2 << 20}
	n.countAdmitted("EXPIRE {t}s 2000", full, 5000)
	for line, want := range map[string]string{
		"EXPIRE {t}h 5000": "waits", "EXPIRE {t}s 10": "waits", fmt.Sprint("PEXPIREAT {t}s ", n.now+1): "waits",
		"EXPIRE {t}h 0": "runs", "PEXPIREAT {t}s 1": "runs",
		"EXPIRE {t}s 1000": "is refused", "EXPIRE {t}s soon": "is refused", "HDEL {t}h old": "is refused",
	} {
		c, got := n.prepare(payloadOf(n, line)), "is refused"
		c.Backups = &full
		n.onCore(func() {
			if n.engine.AwaitsDiskSpace(testPartition, c) {
				got = "waits"
			} else if n.engine.Admit(testPartition, c, n.now, &call.Reply{}) {
				got = "runs"
			}
		})
		if got != want {
			t.Errorf("%s %s, but should be one that %s", line, got, want)
		}
	}
}
