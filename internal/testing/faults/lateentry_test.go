package faults

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/testing/knownbug"
)

// The last request is that of a reader which began during the failover, and has only now reached the new primary.
func TestAReadFromNowSkipsNoEntryLongAfterATakeover(t *testing.T) {
	r := startQueueRig(t)
	r.startWorker(r.Gateway, "XADD q 1-1 job old").expect("1-1")
	r.Primary("q").Kill()
	began := time.Now()
	r.expect(":1", "XLEN", "q")
	time.Sleep(6 * time.Second)
	r.expect(`"1-2"`, "XADD", "q", "1-2", "job", "late")
	read := fmt.Sprint("TALLOW PARK POP ", time.Since(began).Microseconds(), " 0 XREAD BLOCK 0 STREAMS q $")
	if reply := r.startWorker(r.Gateway, read).reply(); !strings.Contains(reply, "late") {
		t.Errorf("the reader got %s", reply)
	}
}

// Each form calls begin when the reader does, and add for the entry that it should get.
func TestOpenBugALateReadFromNowSkipsAnEntryThatNoNoteCovers(t *testing.T) {
	for name, form := range map[string]func(r *rig, begin, add func()){
		"begun after the first entry": func(r *rig, begin, add func()) {
			r.Primary("q").Kill()
			r.expect(":1", "XLEN", "q")
			r.expect(`"1-2"`, "XADD", "q", "1-2", "job", "old")
			time.Sleep(100 * time.Millisecond)
			begin()
			add()
		},
		"added by the last primary": func(r *rig, begin, add func()) {
			begin()
			add()
			r.Primary("q").Kill()
			r.expect(":2", "XLEN", "q")
		},
		"no room for the note": func(r *rig, begin, add func()) {
			r.Primary("q").Kill()
			begin()
			r.expect(":1", "XLEN", "q")
			for i := range 140 {
				r.expect(`"1-1"`, "XADD", fmt.Sprint("{q}", i, strings.Repeat("x", 30_000)), "1-1", "job", "other")
			}
			add()
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := startQueueRig(t)
			r.startWorker(r.Gateway, "XADD q 1-1 job old").expect("1-1")
			var began time.Time
			form(r, func() { began = time.Now() }, func() { r.expect(`"2-1"`, "XADD", "q", "2-1", "job", "late") })
			var symptom error
			read := fmt.Sprint("TALLOW PARK POP ", time.Since(began).Microseconds(), " 0 XREAD BLOCK 0 STREAMS q $")
			if reply := r.startWorker(r.Gateway, read).reply(); !strings.Contains(reply, "late") {
				symptom = fmt.Errorf("the reader got %s", reply)
			}
			knownbug.Expect(t, "N34", symptom)
		})
	}
}
