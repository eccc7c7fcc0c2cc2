package faults

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/client"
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

func TestOpenBugALateReadFromNowSkipsAnEntryOfTheLastPrimary(t *testing.T) {
	r := startQueueRig(t)
	r.startWorker(r.Gateway, "XADD q 1-1 job old").expect("1-1")
	began := time.Now()
	r.expect(`"2-1"`, "XADD", "q", "2-1", "job", "late")
	r.Primary("q").Kill()
	r.expect(":2", "XLEN", "q")
	var symptom error
	read := fmt.Sprint("TALLOW PARK POP ", time.Since(began).Microseconds(), " 0 XREAD BLOCK 0 STREAMS q $")
	if reply := r.startWorker(r.Gateway, read).reply(); !strings.Contains(reply, "late") {
		symptom = fmt.Errorf("the reader got %s", reply)
	}
	knownbug.Expect(t, "N34", symptom)
}

func TestAReadFromNowLacksTheEntryThatPrecedesItInItsPipeline(t *testing.T) {
	r := startQueueRig(t)
	r.expect(`"1-1"`, "XADD", "q", "1-1", "job", "old")
	primary := r.Primary("q")
	for _, controller := range r.Controllers {
		controller.Pause()
		time.AfterFunc(time.Second, controller.Resume)
	}
	primary.Kill()
	results := r.client.Pipeline(t.Context(), client.Command{"XADD", "q", "1-2", "job", "own"}, client.Command{"XREAD", "BLOCK", 2000, "STREAMS", "q", "$"})
	if add, read := results[0], results[1]; add.Err != nil || read.Err != nil || !read.Reply.IsNull() {
		t.Errorf("XADD got %v, and the read %q, %v", add.Err, read.Reply, read.Err)
	}
}
