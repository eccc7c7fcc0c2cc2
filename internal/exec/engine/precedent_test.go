package engine_test

import (
	"fmt"
	"testing"

	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/call"
)

func TestOnlyAWriteWithRoomIsAPrecedent(t *testing.T) {
	n := newNode(t, engine.Options{})
	roomy, full := space(1<<40), call.Capacity{Growth: -1, Spare: 1 << 30}
	id := fmt.Sprint(n.now, "-a")
	n.expect("ONCE "+id+" ZINCRBY board 1 ann", ",1")
	for _, step := range []struct {
		why                      string
		args                     []string
		backups                  *call.Capacity
		diskNeed                 int64
		admitted, hadRoom, grant bool
	}{
		{"a usual one", nil, &roomy, 0, true, true, true},
		{"one that has exceeded a grant", nil, &roomy, 1 << 20, true, false, true},
		{"one behind a raised grant", nil, &roomy, 0, true, true, true},
		{"one on a full disk", nil, &full, 0, false, false, false},
		{"a retry on a full disk", []string{"ONCE", id}, &full, 0, true, false, true},
	} {
		c := n.prepare(requestFor(append(step.args, "ZINCRBY", "board", "1", "ann")...).Payload)
		c.Backups, c.DiskNeed, c.Unapplied = step.backups, step.diskNeed, 1
		n.onCore(func() {
			if admitted := n.engine.Admit(testPartition, c, n.now, new(call.Reply)); admitted != step.admitted || c.HadRoom != step.hadRoom || (c.Grant != nil) != step.grant {
				t.Errorf("%s: admitted %t, with room %t and grant %x", step.why, admitted, c.HadRoom, c.Grant)
			}
		})
	}
}

func TestOnlyAFreshIDIsAdmittedByItself(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.expect("SET k v", "+OK")
	for id, want := range map[string]bool{
		fmt.Sprint(n.now, "-a"): true, fmt.Sprint(n.now-1000, "-a"): true,
		fmt.Sprint(n.now+3_600_000, "-a"): false, fmt.Sprint(n.now-60_000, "-a"): false, "keep-60-a": false, "nonsense": false,
	} {
		n.onCore(func() {
			if got := n.engine.AdmitsID(testPartition, []byte(id), n.now); got != want {
				t.Errorf("%s: got %t", id, got)
			}
		})
	}
}

// Its watch must hear of the write, or an earlier ID's retry could run behind it.
func TestWatchedIDIsNotAdmittedByItself(t *testing.T) {
	n := newNode(t, engine.Options{})
	watched, other := fmt.Sprint(n.now, "-a"), fmt.Sprint(n.now-1, "-a")
	n.expect("ONCE "+watched+" WATCHID board 7", "+OK")
	for id, want := range map[string]bool{watched: false, other: true} {
		n.onCore(func() {
			if got := n.engine.AdmitsID(testPartition, []byte(id), n.now); got != want {
				t.Errorf("%s: got %t", id, got)
			}
		})
	}
}
