package engine_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/call"
)

func TestDiskThatIsRunningOutRationsRequestIDs(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.do("SET {t}s v; HSET {t}h f v; RPUSH {t}l v; SET {t}large " + strings.Repeat("x", 200) + "; ZADD {t}frozen 1 m; FREEZE {t}frozen")
	n.expect(once("early", "DEL {t}none"), ":0")
	nearlyFull, runningOut := call.Capacity{Growth: -1, Spare: 320_000}, call.Capacity{Growth: -8 << 20, Spare: 320_000}
	const tries, quota = 3000, 2500
	for _, step := range []struct {
		line string
		room call.Capacity
		want int
	}{
		{"EXPIRE {t}s 100", nearlyFull, tries},
		{"EXPIRE {t}s 100", runningOut, quota},
		{"DEL {t}none", runningOut, 0},
		{"LPOP {t}none", runningOut, 0},
		{"HDEL {t}h none", runningOut, quota},
		{"EXISTS {t}s", runningOut, 0},
		{"IFVERSION 1 DEL {t}s", runningOut, 0},
		{"DEL {t}frozen", runningOut, 0},
		{"LPOP {t}l 0", runningOut, 0},
		{"SPOP {t}l", runningOut, 0},
		{"LPOP {t}l", nearlyFull, tries},
		{"LPOP {t}l 2", runningOut, quota},
		{"LPOP {t}l", runningOut, 0},
		{"DEL {t}none {t}s", runningOut, quota},
		{"DEL {t}large {t}frozen", runningOut, 0},
		{"DEL {t}large; LPOP {t}s", runningOut, 0},
		{"DEL {t}none {t}large", runningOut, tries},
	} {
		admitted := 0
		for i := range tries {
			if n.admits(once(fmt.Sprint(i), step.line), step.room) {
				admitted++
			}
		}
		if admitted != step.want {
			t.Errorf("%s with %+v was admitted %d times, want %d", step.line, step.room, admitted, step.want)
		}
	}
	for _, line := range []string{"EXPIRE {t}s 100", "LPOP {t}l", "LPOP {t}l 2", "DEL {t}none {t}s", once("early", "DEL {t}none")} {
		if !n.admits(line, runningOut) {
			t.Errorf("%s, which stores nothing, was refused", line)
		}
	}
	n.onCore(func() { n.engine.SetIDRetention(time.Millisecond) })
	time.Sleep(2 * time.Millisecond)
	for _, line := range []string{"LPOP {t}l", "DEL {t}none {t}s"} {
		if !n.admits(once("late", line), runningOut) {
			t.Errorf("%s is still refused after a retention", line)
		}
	}
}

func TestDiskThatIsRunningOutRationsNewNames(t *testing.T) {
	const tries, quota, spare = 400, 300, 2_400_000
	long := "{t}" + strings.Repeat("n", 465)
	for line, want := range map[string]int{
		"EXPIRE " + long + " 100":                      quota,
		"GETEX " + long + " EX 100":                    quota,
		"RENAME {t}set " + long:                        quota,
		"SMOVE {t}set " + long + " m":                  quota,
		"PERSIST {t}expiring; EXPIRE " + long + " 100": quota,
		"EXPIRE {t}expiring 200":                       tries,
		"EXPIRE {t}none 100":                           tries,
		"DEL " + long:                                  tries,
	} {
		n := newNode(t, engine.Options{})
		n.do("SET " + long + " v; SET {t}expiring v EX 100; SADD {t}set m")
		admitted := 0
		for range tries {
			if n.admits(line, call.Capacity{Growth: -8 << 20, Spare: spare}) {
				admitted++
			}
		}
		if admitted != want {
			t.Errorf("%.40s was admitted %d times, want %d", line, admitted, want)
		}
		if !n.admits(line, call.Capacity{Growth: -1, Spare: spare}) {
			t.Errorf("%.40s was refused before the disk ran out", line)
		}
	}
}

func TestRationCountsRepliesByTheirTrueSize(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.fill("RPUSH", "{t}l", 50_000, func(int) []string { return words("1") })
	n.fill("LPUSH", "{t}l", 100, func(int) []string { return words(strings.Repeat("x", 20_000)) })
	popped := 0
	for ; popped < 100; popped++ {
		line := once(fmt.Sprint(popped), "LPOP {t}l")
		if !n.admits(line, call.Capacity{Growth: -8 << 20, Spare: 400_000}) {
			break
		}
		n.apply(n.nextEntry(payloadOf(n, line)), &call.Reply{})
	}
	if popped < 15 || popped > 21 {
		t.Errorf("%d replies of 20,000 bytes were stored in 400,000", popped)
	}
}
