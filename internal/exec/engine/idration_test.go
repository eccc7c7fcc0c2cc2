package engine_test

import (
	"fmt"
	"testing"

	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/call"
)

func TestDiskThatIsRunningOutRationsRequestIDs(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.do("SET {t}s v; HSET {t}h f v; RPUSH {t}l v; ZADD {t}frozen 1 m; FREEZE {t}frozen")
	n.expect(once("early", "DEL {t}none"), ":0")
	nearlyFull, runningOut := call.Room{Growth: -1, Spare: 320_000}, call.Room{Growth: -8 << 20, Spare: 320_000}
	admits := func(line string, room call.Room) (admitted bool) {
		prepared := n.prepare(payloadOf(n, line))
		prepared.Backups = &room
		n.onCore(func() { admitted = n.engine.Admit(testPartition, prepared, n.now, &call.Reply{}) })
		return admitted
	}
	const tries, ration = 3000, 2500
	for _, step := range []struct {
		line string
		room call.Room
		want int
	}{
		{"EXPIRE {t}s 100", nearlyFull, tries},
		{"EXPIRE {t}s 100", runningOut, ration},
		{"DEL {t}none", runningOut, 0},
		{"LPOP {t}none", runningOut, 0},
		{"HDEL {t}h none", runningOut, ration},
		{"EXISTS {t}s", runningOut, 0},
		{"IFVERSION 1 DEL {t}s", runningOut, 0},
		{"DEL {t}frozen", runningOut, 0},
		{"LPOP {t}l 0", runningOut, 0},
		{"SPOP {t}l", runningOut, 0},
		{"LPOP {t}l 2", runningOut, tries},
		{"DEL {t}none {t}s", runningOut, tries},
		{"LPOP {t}l", runningOut, tries},
	} {
		admitted := 0
		for i := range tries {
			if admits(once(fmt.Sprint(i), step.line), step.room) {
				admitted++
			}
		}
		if admitted != step.want {
			t.Errorf("%s with %+v was admitted %d times, want %d", step.line, step.room, admitted, step.want)
		}
	}
	for _, line := range []string{"EXPIRE {t}s 100", once("early", "DEL {t}none")} {
		if !admits(line, runningOut) {
			t.Errorf("%s, which stores nothing, was refused", line)
		}
	}
}
